/**
 * Stores the segment replicas of one data loop. This package has the interface and wires the
 * subpackages, which other modules must not use. May depend on {@code io.seglog.runtime} and {@code
 * io.seglog.protocol}. Confined to that loop, except for disk calls, which run on workers.
 */
package io.seglog.storage;
