/**
 * Stores the segment replicas of one data loop. May depend on {@code io.seglog.runtime} and {@code
 * io.seglog.protocol}. Confined to that loop, except for disk calls, which run on workers.
 */
package io.seglog.storage;
