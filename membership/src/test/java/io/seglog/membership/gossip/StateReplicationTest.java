package io.seglog.membership.gossip;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.Result;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.BrokerState;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Registrations and exclusions while the brokers that store them leave or are replaced. */
class StateReplicationTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final GossipCluster cluster = GossipCluster.startCluster(7, 24);
  private final GossipNode seed = cluster.nodes.getFirst();
  private final GossipNode subject = cluster.nodes.getLast();
  private final List<GossipNode> others = cluster.nodes.subList(1, cluster.nodes.size());

  @Test
  void registersWithSeedAfterAllKnownMembersHaveLeft() {
    seed.machine.killProcess();
    cluster.awaitAll(node -> node.getMember(seed).isDead());
    var newNode =
        new GossipNode(
            cluster.simulator,
            subject.info.toBuilder().setBrokerId(99).setHost("broker-99").build(),
            subject.seeds);
    newNode.startProcess();
    cluster.simulator.runUntil(() -> newNode.getService().findMember(1) != null, TIMEOUT);
    others.forEach(node -> node.machine.killProcess());
    seed.startProcess();

    assertThat(cluster.simulator.tryRunUntil(newNode.getService()::isReady, TIMEOUT)).isTrue();
  }

  @Test
  void storesExclusionOnBrokerThatStays() {
    others.forEach(node -> node.getService().setLocalState(BrokerState.DECOMMISSIONING));
    cluster.runSeconds(5);
    BrokerIdentity removed = subject.getIdentity();

    Result<?> result =
        cluster.simulator.<Result<?>>awaitResult(
            callback -> others.getFirst().getService().removeMember(removed, callback::accept));
    others.forEach(node -> node.machine.killProcess());
    cluster.runSeconds(1);

    assertThat(result.isSuccess()).isTrue();
    assertThat(seed.getService().isLost(removed)).isTrue();
  }
}
