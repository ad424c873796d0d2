package io.seglog.simulation.seal;

import static io.seglog.simulation.fixture.ClusterFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.common.TopicRange;
import io.seglog.client.consumer.ConsumerConfig;
import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.OperatorMethods;
import io.seglog.protocol.Result;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.Hello;
import io.seglog.protocol.message.PingResponse;
import io.seglog.protocol.message.RangeKey;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.runtime.rpc.RpcNode;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** A request that has failed for its sender must not drop records once its broker resumes. */
class LateUncleanSealTest {
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(4);

  @Test
  void keepsActiveSegment() {
    var fixture = ClusterFixture.createWithFewVotingReplicas(2);
    fixture.runSeconds(1);
    fixture.loseBrokers(fixture.listActiveReplicas().subList(0, 2));
    fixture.waitUntil(() -> fixture.cluster.getOperator().completeActions().isEmpty());
    fixture.runSeconds(30);

    requireSealOnlyByAwaitedRequest(fixture);
  }

  /** The range is idle, so the request is not refused on behalf of an active segment. */
  @Test
  void keepsSealedSegment() throws IOException {
    var fixture = new ClusterFixture(6, 1, settings -> settings);
    fixture.<TopicInfo>requireSuccess(
        callback -> fixture.admin.createTopic(TOPIC, 1, Map.of("segment.ms", "5000"), callback));
    fixture.appendRecords(300);
    fixture.runSeconds(10);
    for (SimulatedBroker replica : fixture.listReplicas(fixture.listSegments().getFirst())) {
      ClusterFixture.damageRecord(replica, 0);
    }
    fixture.startConsumer(TOPIC, ConsumerConfig.DEFAULT, new TreeMap<>());
    fixture.runSeconds(60);
    assertThat(fixture.listSegments()).allMatch(SegmentInfo::hasEndOffset);

    requireSealOnlyByAwaitedRequest(fixture);
  }

  private static void requireSealOnlyByAwaitedRequest(ClusterFixture fixture) {
    TopicInfo topic =
        fixture.requireSuccess(callback -> fixture.admin.lookupTopic(TOPIC, callback));
    RangeKey range = TopicId.fromKey(topic.getTopicId()).getRangeId(0).toKey();
    var rpc = new RpcNode(fixture.simulator.createEnvironment("late"), Hello.getDefaultInstance());
    SimulatedBroker broker = fixture.cluster.getBrokers().getFirst();
    Endpoint endpoint =
        Endpoint.ofControlLoop(broker.findInstance().orElseThrow().context().info());
    fixture.<PingResponse>requireSuccess(callback ->
        rpc.call(
            endpoint, ClientMethods.PING, Empty.getDefaultInstance(), TIMEOUT_NANOS, callback));
    ClusterFixture.setPaused(List.of(broker), true);
    Result<Empty> result =
        fixture.simulator.awaitResult(callback ->
            rpc.call(endpoint, OperatorMethods.SEAL_UNCLEANLY, range, TIMEOUT_NANOS, callback));
    assertThat(result).matches(Result::isFailure);
    fixture.runSeconds(2);

    ClusterFixture.setPaused(List.of(broker), false);
    fixture.runSeconds(30);

    assertThat(fixture.listSegments()).noneMatch(SegmentInfo::getUnclean);
    fixture.<Empty>requireSuccess(
        callback -> fixture.admin.sealUncleanly(new TopicRange(TOPIC, 0), callback));
    assertThat(fixture.listSegments().getFirst().getUnclean()).isTrue();
  }
}
