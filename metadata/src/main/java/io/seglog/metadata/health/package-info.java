/**
 * Compares a shard's segments with the member table, to decide what needs repair and to report it.
 * May depend on {@code io.seglog.metadata.state} and lower modules. Changes no state.
 */
package io.seglog.metadata.health;
