package io.seglog.replication.testing;

import io.seglog.membership.Member;
import io.seglog.membership.Membership;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.BrokerLoad;
import io.seglog.protocol.message.BrokerState;
import io.seglog.runtime.EventLoop;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * One broker's view of the cluster's member table. It reports a failure only through {@link
 * TestCluster#reportSuspicion}.
 */
record TestMembership(TestCluster cluster, int localBrokerId) implements Membership {
  @Override
  public Member getLocalMember() {
    return findMember(localBrokerId);
  }

  @Override
  public Member findMember(int brokerId) {
    return cluster.getBroker(brokerId).getMember();
  }

  @Override
  public List<Member> listMembers() {
    return cluster.listBrokers().stream()
        .map(TestBroker::getMember)
        .filter(Objects::nonNull)
        .toList();
  }

  @Override
  public boolean isReady() {
    return true;
  }

  @Override
  public boolean isLost(BrokerIdentity broker) {
    return cluster.getBroker(broker.getBrokerId()).isDeclaredLost();
  }

  /** The write path finds changes other than suspicions at its next periodic sweep. */
  @Override
  public void addListener(EventLoop eventLoop, Consumer<Member> listener) {
    cluster.suspicionListeners.add(eventLoop.bindCallback(listener));
  }

  @Override
  public void reportUnreachable(int brokerId) {}

  @Override
  public void setLocalState(BrokerState state) {
    cluster.getBroker(localBrokerId).setState(state);
  }

  @Override
  public void setLocalLoad(BrokerLoad load) {}
}
