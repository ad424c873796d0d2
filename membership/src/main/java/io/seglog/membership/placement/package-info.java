/**
 * Chooses peers, replica sets and leaders from the member table. May depend on {@code
 * io.seglog.membership} and {@code io.seglog.protocol}. Thread-safe; performs no I/O.
 */
package io.seglog.membership.placement;
