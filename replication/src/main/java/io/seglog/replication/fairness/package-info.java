/**
 * Shares a data loop's append bandwidth between tenants while it is congested. A tenant is a
 * principal, or without security a topic prefix. Depends only on {@code io.seglog.runtime}.
 * Confined to one data loop, except for {@link io.seglog.replication.fairness.RecentTenants}.
 */
package io.seglog.replication.fairness;
