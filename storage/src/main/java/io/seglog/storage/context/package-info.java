/**
 * Provides the limits, metrics, workers and buffers that all parts of a store share. May depend on
 * {@code io.seglog.storage.format} and its dependencies. Each class states its own threading.
 */
package io.seglog.storage.context;
