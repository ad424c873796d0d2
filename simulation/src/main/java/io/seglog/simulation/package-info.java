/**
 * Runs seeded simulations of whole clusters, and reports their violations and coverage. May depend
 * on every shipped module. One simulation is confined to one thread.
 */
package io.seglog.simulation;
