/**
 * Seeded, virtual-time implementations of the runtime interfaces, with fault injection. Start at
 * {@link io.seglog.runtime.simulated.Simulator}. May depend only on {@code io.seglog.runtime} and
 * {@code io.seglog.protocol}. A simulator and everything in it is confined to one thread; separate
 * simulators share no state.
 */
package io.seglog.runtime.simulated;
