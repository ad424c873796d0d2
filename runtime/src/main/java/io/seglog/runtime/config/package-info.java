/**
 * Typed configuration keys and their values. May depend only on {@code io.seglog.protocol}.
 * Immutable.
 */
package io.seglog.runtime.config;
