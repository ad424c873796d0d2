package io.seglog.simulation.fuzz;

import static io.seglog.simulation.fixture.ClusterFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.MessageType;
import io.seglog.protocol.message.Hello;
import io.seglog.runtime.Environment;
import io.seglog.runtime.rpc.RpcNode;
import io.seglog.server.BrokerContext;
import io.seglog.simulation.cluster.Sampler;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/** Fuzzed input must stop no broker or shard replica, and must not affect other topics. */
abstract class FuzzTestBase {
  final ClusterFixture fixture = new ClusterFixture(3, settings -> settings);
  final Environment environment = fixture.client.getEnvironment();
  final Sampler sampler = fixture.cluster.getSampler();
  final FuzzInputs inputs = new FuzzInputs(sampler);

  @BeforeEach
  void appendRecords() {
    fixture.appendRecords(20);
    fixture.simulator.getNetwork().setMalformedDataExpected(true);
  }

  @AfterEach
  void requireIntactCluster() {
    fixture.runSeconds(60);
    fixture.appendRecords(20);
    fixture.verifyRecords(TOPIC);
    assertThat(fixture.cluster.getBrokers()).allMatch(SimulatedBroker::isReady);
    assertThat(fixture.cluster.getHistory().getViolations()).isEmpty();
    assertThat(fixture.sumCounter("shard_replica_failures")).isZero();
  }

  static BrokerContext getContext(SimulatedBroker broker) {
    return broker.findInstance().orElseThrow().context();
  }

  /** Returns a node that introduces itself as the first broker. */
  RpcNode createPeerNode() {
    BrokerContext sender = getContext(fixture.cluster.getBrokers().getFirst());
    var rpc =
        new RpcNode(
            environment,
            Hello.newBuilder()
                .setClusterId(sender.clusterId())
                .setBroker(sender.identity())
                .build());
    rpc.registerMessage(MessageType.REPLICATE_ACKNOWLEDGEMENT, (_, _) -> {});
    rpc.registerMessage(MessageType.RANGE_NOTICES, (_, _) -> {});
    return rpc;
  }

  void runRound() {
    fixture.simulator.runFor(Duration.ofMillis(10));
    assertThat(fixture.cluster.getHistory().getViolations()).isEmpty();
  }
}
