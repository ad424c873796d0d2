/**
 * Reports who stores and transfers how much, enforces storage quotas, and changes the cluster's
 * settings. May depend on the assembled {@link io.seglog.server.Broker}. Confined to the control
 * loop, except for sums and rankings, which run on a worker.
 */
package io.seglog.server.usage;
