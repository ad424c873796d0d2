/**
 * Gathers affinity groups and evens out write load by rolling active segments early; it never
 * copies data. May depend on the assembled {@link io.seglog.server.Broker}. Confined to the control
 * loop.
 */
package io.seglog.server.balancing;
