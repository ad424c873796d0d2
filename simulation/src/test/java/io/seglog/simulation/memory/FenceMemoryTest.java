package io.seglog.simulation.memory;

import static io.seglog.simulation.fixture.ClusterFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.seglog.protocol.RangeId;
import io.seglog.protocol.ReplicaMethods;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.FenceRequest;
import io.seglog.protocol.message.FenceResponse;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.replication.peer.PeerRequests;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.server.DataLoop;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** A fence that finds no open replica excludes an opening that may still be in flight. */
final class FenceMemoryTest {
  @Test
  @ExpectedToFail(withExceptions = MultipleFailuresError.class)
  void freesFenceOfDeletedTopic() {
    var fixture = new ClusterFixture(3, settings -> settings);
    TopicInfo topic = fixture.requireSuccess(done -> fixture.admin.lookupTopic(TOPIC, done));
    RangeId rangeId = TopicId.fromKey(topic.getTopicId()).getRangeId(0);
    SimulatedBroker fenced = fixture.cluster.getBrokers().getLast();
    DataLoop caller =
        fixture.cluster.getBrokers().getFirst().findInstance().orElseThrow().dataLoops().getFirst();
    Endpoint endpoint =
        Endpoint.ofRange(fenced.findMembership().orElseThrow().getLocalMember().info(), rangeId);
    var request = FenceRequest.newBuilder().addSegments(new SegmentId(rangeId, 1).toKey()).build();
    fixture.<FenceResponse>requireSuccess(done ->
        caller
            .getEventLoop()
            .execute(() ->
                caller
                    .context()
                    .rpc()
                    .call(
                        endpoint,
                        ReplicaMethods.FENCE,
                        request,
                        PeerRequests.TIMEOUT_NANOS,
                        done)));
    assertThat(ClusterFixture.getMetric(fenced, "replication_fenced_ranges")).isOne();

    fixture.<Empty>requireSuccess(done -> fixture.admin.deleteTopic(TOPIC, done));
    fixture.runSeconds(600);

    assertAll(
        () -> assertThat(ClusterFixture.getMetric(fenced, "replication_fenced_ranges")).isZero());
  }
}
