/**
 * Measures how placement concentrates the traffic of teams. Virtual time has no CPU cost, so the
 * results are counts of leaders, links and frames, not rates.
 */
package io.seglog.simulation.locality;
