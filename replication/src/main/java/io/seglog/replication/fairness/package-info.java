/**
 * Shares a data loop's append bandwidth between tenants while it is congested. A tenant is a
 * principal, or without security a topic prefix. Depends on no other package of this module.
 * Confined to one data loop, except for {@link io.seglog.replication.fairness.BrokerTenants}.
 */
package io.seglog.replication.fairness;
