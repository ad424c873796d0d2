/**
 * Detects that the local broker is alive but much slower than others, from measurements that its
 * peers make. May depend on the assembled {@link io.seglog.server.Broker}. Confined to the control
 * loop.
 */
package io.seglog.server.degradation;
