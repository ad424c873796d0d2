package io.seglog.kafka.cluster;

import io.seglog.kafka.connection.ClientNetwork;
import io.seglog.membership.Member;
import io.seglog.membership.Membership;
import io.seglog.protocol.message.BrokerInfo;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Collects the brokers to which one response redirects a client (KIP-951). */
public final class LeaderHints {
  private final Membership membership;
  private final ClientNetwork network;
  private final boolean enabled;
  private final Map<Integer, BrokerInfo> brokersById = new TreeMap<>();

  /** {@code enabled} tells whether the version of the response has fields for hints. */
  public LeaderHints(Membership membership, ClientNetwork network, boolean enabled) {
    this.network = network;
    this.enabled = enabled;
    this.membership = membership;
  }

  public boolean isEnabled() {
    return enabled;
  }

  /** Returns whether the route of {@code failure} names a live leader, and if so adds it. */
  public boolean addLeader(Failure failure) {
    BrokerInfo leader = enabled ? findLiveLeader(failure) : null;
    if (leader != null) {
      brokersById.put(leader.getBrokerId(), leader);
    }
    return leader != null;
  }

  /** Returns whether {@code failure} only says that another live broker leads the range. */
  public boolean isLeaderChange(Failure failure) {
    BrokerInfo leader = failure.getCode() == ErrorCode.NOT_LEADER ? findLiveLeader(failure) : null;
    return leader != null && leader.getBrokerId() != membership.getLocalMember().getBrokerId();
  }

  public Collection<BrokerInfo> getBrokers() {
    return brokersById.values();
  }

  private @Nullable BrokerInfo findLiveLeader(Failure failure) {
    Member leader =
        failure.hasRoute() ? membership.findMember(failure.getRoute().getLeaderId()) : null;
    return leader == null || leader.isDead() ? null : network.findBrokerInfo(leader.info());
  }
}
