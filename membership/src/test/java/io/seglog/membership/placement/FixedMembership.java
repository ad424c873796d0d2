package io.seglog.membership.placement;

import io.seglog.membership.Member;
import io.seglog.membership.Membership;
import io.seglog.membership.TestBrokers;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.BrokerInfo;
import io.seglog.protocol.message.BrokerLoad;
import io.seglog.protocol.message.BrokerState;
import io.seglog.protocol.message.Liveness;
import io.seglog.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** A member table that only the test changes. Broker 0 is local by default. */
final class FixedMembership implements Membership {
  private final List<Member> members = new ArrayList<>();
  private int localBrokerId;

  void setLocalBrokerId(int brokerId) {
    localBrokerId = brokerId;
  }

  void addMembers(int count, int datacenterCount, int rackCount) {
    for (int i = 0; i < count; i++) {
      int brokerId = members.size();
      members.add(
          createMember(
              TestBrokers.createInfo(brokerId, datacenterCount, rackCount),
              Liveness.ALIVE,
              TestBrokers.createLoad(50 << 20, 80)));
    }
  }

  void setLoad(int brokerId, BrokerLoad load) {
    members.set(brokerId, createMember(members.get(brokerId).info(), Liveness.ALIVE, load));
  }

  void markDead(IntPredicate brokerIdFilter) {
    members.replaceAll(member ->
        brokerIdFilter.test(member.getBrokerId())
            ? createMember(member.info(), Liveness.DEAD, member.load())
            : member);
  }

  int getSize() {
    return members.size();
  }

  @Override
  public Member getLocalMember() {
    return members.get(localBrokerId);
  }

  @Override
  public @Nullable Member findMember(int brokerId) {
    return brokerId < members.size() ? members.get(brokerId) : null;
  }

  @Override
  public List<Member> listMembers() {
    return List.copyOf(members);
  }

  @Override
  public boolean isReady() {
    return true;
  }

  @Override
  public boolean isLost(BrokerIdentity broker) {
    return false;
  }

  @Override
  public void addListener(EventLoop eventLoop, Consumer<Member> listener) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void reportUnreachable(int brokerId) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void setLocalState(BrokerState state) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void setLocalLoad(BrokerLoad load) {
    setLoad(0, load);
  }

  private static Member createMember(BrokerInfo info, Liveness liveness, BrokerLoad load) {
    BrokerIdentity identity = BrokerIdentity.newBuilder().setBrokerId(info.getBrokerId()).build();
    return new Member(identity, info, liveness, 0, BrokerState.ACTIVE, load);
  }
}
