/**
 * The accounting of a process's heap, as one tree with limits and pressure levels. May depend on
 * {@code io.seglog.runtime.config} and {@code io.seglog.runtime.metrics}.
 */
package io.seglog.runtime.memory;
