package io.seglog.membership.gossip.identity;

import io.seglog.membership.Member;
import io.seglog.membership.Membership;
import io.seglog.protocol.Failures;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.MemberRecord;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Refuses brokers of release 0.2 once no member runs it, which is when the shard leaders start to
 * use commands that it cannot apply. A refused broker's record enters no table, so the condition
 * lasts. The initialization id refuses release 0.1. Control loop only.
 */
public final class ReleaseAdmission {
  private static final Logger LOG = LoggerFactory.getLogger(ReleaseAdmission.class);

  private final Membership membership;
  private final Map<Integer, BrokerIdentity> loggedIdentitiesById = new HashMap<>();

  public ReleaseAdmission(Membership membership) {
    this.membership = membership;
  }

  /** Returns null if the broker of {@code record} may be a member. */
  public @Nullable Failure findRefusal(MemberRecord record) {
    return findRefusal(record.getIdentity(), record.getInfo().getPeerProtocolVersion());
  }

  /** Returns null if {@code broker} may be a member. */
  public @Nullable Failure findRefusal(BrokerIdentity broker, int peerProtocolVersion) {
    if (peerProtocolVersion != Member.RELEASE_0_2_PEER_PROTOCOL_VERSION
        || !membership.isReady()
        || !membership.isAdmitted()
        || !membership.haveAllMembersCurrentProtocol()) {
      return null;
    }
    String message =
        ("broker.id=%d is refused because its peerProtocolVersion=%d is below %d: the shards store"
                + " commands that it cannot apply. Start it with release 0.3 or later.")
            .formatted(broker.getBrokerId(), peerProtocolVersion, Member.PEER_PROTOCOL_VERSION);
    if (!broker.equals(loggedIdentitiesById.put(broker.getBrokerId(), broker))) {
      LOG.warn("{}", message);
    }
    // Release 0.2 logs the message of this code at once, and exits if every seed sends it.
    return Failures.create(ErrorCode.WRONG_CLUSTER, message);
  }
}
