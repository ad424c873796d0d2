package io.seglog.simulation.client;

import static io.seglog.simulation.fixture.ClusterFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.admin.TopicDescription;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.Hello;
import io.seglog.protocol.message.ReadSegmentRequest;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.replication.DataLoopContext;
import io.seglog.replication.read.ReplicaChecker;
import io.seglog.replication.read.SegmentReader;
import io.seglog.runtime.rpc.RpcNode;
import io.seglog.server.Broker;
import io.seglog.server.DataLoop;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReadFailoverTest {
  private final ClusterFixture fixture = ClusterFixture.createWithFewVotingReplicas(100);

  @Test
  void reconnectsToTheLiveReplicaBeforeReadingFromPausedOnes() {
    TopicDescription topic =
        fixture.requireSuccess(callback -> fixture.admin.describeTopic(TOPIC, callback));
    SegmentInfo segment = fixture.listSegments().getFirst();
    var segmentId =
        new SegmentId(TopicId.fromKey(topic.info().getTopicId()).getRangeId(0), segment.getEpoch());
    var request =
        ReadSegmentRequest.newBuilder().setSegment(segmentId.toKey()).setMaxBytes(1024).build();
    List<SimulatedBroker> replicas = fixture.listReplicas(segment);
    SimulatedBroker remoteBroker =
        fixture.cluster.getBrokers().stream()
            .filter(broker -> !replicas.contains(broker))
            .findFirst()
            .orElseThrow();
    Broker instance = remoteBroker.findInstance().orElseThrow();
    DataLoop loop = instance.dataLoops().getFirst();
    ClusterFixture.setPaused(replicas.subList(1, 3), true);
    fixture.runSeconds(10);

    var outcomes = new ArrayList<Boolean>();
    loop.getEventLoop()
        .execute(() -> {
          SegmentReader reader = createReader(instance, loop);
          reader.readBatches(
              request,
              segment.getReplicasList(),
              firstResult -> {
                outcomes.add(firstResult.isSuccess());
                reader.readBatches(
                    request, segment.getReplicasList(), result -> outcomes.add(result.isSuccess()));
                fixture
                    .simulator
                    .getNetwork()
                    .resetConnections(remoteBroker.getMachine().getHostName(), 1.0);
              });
        });
    fixture.runSeconds(2);

    assertThat(outcomes).containsExactly(true, true);
  }

  /** The reader has its own RPC node, because the loop's node already serves its method. */
  private static SegmentReader createReader(Broker broker, DataLoop loop) {
    DataLoopContext context = loop.context();
    var activeReplicas = loop.replication().getActiveReplicas();
    return new SegmentReader(
        new DataLoopContext(
            context.loopIndex(),
            context.loopCount(),
            context.identity(),
            context.settings(),
            context.environment(),
            new RpcNode(context.environment(), Hello.getDefaultInstance()),
            context.store(),
            context.metadata(),
            context.membership(),
            context.placement()),
        activeReplicas,
        new ReplicaChecker(context, activeReplicas),
        broker.context().repairThrottles().outbound(),
        loop.replication().getLostMarkers());
  }
}
