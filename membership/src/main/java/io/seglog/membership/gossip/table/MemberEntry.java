package io.seglog.membership.gossip.table;

import io.seglog.membership.Member;
import io.seglog.protocol.Hashes;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.BrokerState;
import io.seglog.protocol.message.Liveness;
import io.seglog.protocol.message.MemberRecord;
import io.seglog.runtime.Address;
import io.seglog.runtime.rpc.Endpoint;
import org.jspecify.annotations.Nullable;

/**
 * A row of the member table: a member and the version of its record.
 *
 * @param restartState as in {@code MemberRecord}, or null if absent
 * @param provisional as in {@code MemberRecord}
 */
public record MemberEntry(
    Member member, long version, @Nullable BrokerState restartState, boolean provisional) {
  public int getBrokerId() {
    return member.getBrokerId();
  }

  public boolean isAlive() {
    return member.liveness() == Liveness.ALIVE;
  }

  public boolean hasIdentity(BrokerIdentity identity) {
    return member.identity().equals(identity);
  }

  public Address getAddress() {
    return Endpoint.ofControlLoop(member.info()).address();
  }

  /** Omits the load and the difference between SUSPECT and DEAD, on which brokers may disagree. */
  public long computeChecksum() {
    return Hashes.mixBits(
        Hashes.mixBits(member.identity().getIncarnation())
            + ((long) getBrokerId() << 32)
            + 2 * version
            + (isAlive() ? 0 : 1));
  }

  public MemberRecord toRecord() {
    return toRecordBuilder().build();
  }

  public MemberRecord.Builder toRecordBuilder() {
    MemberRecord.Builder record = MemberRecord.newBuilder();
    if (restartState != null) {
      record.setRestartState(restartState);
    }
    return record
        .setIdentity(member.identity())
        .setInfo(member.info())
        .setVersion(version)
        .setProvisional(provisional)
        .setLiveness(member.liveness())
        .setState(member.state())
        .setLoad(member.load());
  }
}
