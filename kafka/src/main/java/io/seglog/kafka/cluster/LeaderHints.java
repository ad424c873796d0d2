package io.seglog.kafka.cluster;

import io.seglog.membership.Member;
import io.seglog.membership.Membership;
import io.seglog.protocol.message.BrokerInfo;
import io.seglog.protocol.message.Failure;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;

/** Collects the brokers to which one response redirects a client (KIP-951). */
public final class LeaderHints {
  private final Membership membership;
  private final boolean enabled;
  private final Map<Integer, BrokerInfo> brokersById = new TreeMap<>();

  /** {@code enabled} tells whether the version of the response has fields for hints. */
  public LeaderHints(Membership membership, boolean enabled) {
    this.enabled = enabled;
    this.membership = membership;
  }

  public boolean isEnabled() {
    return enabled;
  }

  /** Returns whether the route of {@code failure} names a live leader, and if so adds it. */
  public boolean addLeader(Failure failure) {
    Member leader =
        enabled && failure.hasRoute()
            ? membership.findMember(failure.getRoute().getLeaderId())
            : null;
    if (leader == null || leader.isDead()) {
      return false;
    }
    brokersById.put(leader.getBrokerId(), leader.info());
    return true;
  }

  public Collection<BrokerInfo> getBrokers() {
    return brokersById.values();
  }
}
