/**
 * Measures what clients experience, for the metrics and the console: recent latency, errors and
 * throttling, and the lag of groups. May depend on the assembled {@link io.seglog.server.Broker}.
 * Confined to the control loop, except for pure functions.
 */
package io.seglog.server.activity;
