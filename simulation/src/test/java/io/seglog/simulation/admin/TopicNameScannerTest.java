package io.seglog.simulation.admin;

import static io.seglog.simulation.fixture.ClusterFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.TopicId;
import io.seglog.runtime.memory.MemoryTree;
import io.seglog.runtime.metrics.Metrics;
import io.seglog.security.SharedTopicNames;
import io.seglog.security.TopicNameProbe;
import io.seglog.server.TopicNameScanners;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** After a failed lookup, the active segments supply a topic's name for access rules. */
class TopicNameScannerTest {
  private final ClusterFixture fixture = new ClusterFixture(3, 1, settings -> settings);
  private final TopicNameProbe probe =
      new TopicNameProbe(new SharedTopicNames(new MemoryTree(new Metrics())));

  @BeforeEach
  void attachScanners() {
    for (SimulatedBroker broker : fixture.cluster.getBrokers()) {
      TopicNameScanners.attachScanners(broker.findInstance().orElseThrow(), probe.names());
    }
  }

  @Test
  void findsOnlyRequestedNames() {
    TopicId requestedId = createActiveTopic(TOPIC);
    TopicId otherId = createActiveTopic("other");
    probe.reportLookupFailure(requestedId);
    fixture.runSeconds(2);

    assertThat(probe.findName(requestedId)).isEqualTo(TOPIC);
    assertThat(probe.findName(otherId)).isNull();
  }

  @Test
  void servesRequestThatArrivesBetweenScans() {
    TopicId topicId = createActiveTopic(TOPIC);
    var unknownId = new TopicId(topicId.high(), topicId.low() + 1);
    probe.reportLookupFailure(unknownId);
    probe.reportLookupFailure(topicId);
    fixture.runSeconds(2);

    assertThat(probe.findName(unknownId)).isNull();
    assertThat(probe.findName(topicId)).isEqualTo(TOPIC);
  }

  @Test
  void scansAgainAfterSegmentOpens() {
    TopicId topicId = TopicId.fromKey(fixture.createTopic(TOPIC).getTopicId());
    probe.reportLookupFailure(topicId);
    fixture.runSeconds(2);
    assertThat(probe.findName(topicId)).isNull();

    fixture.appendRecords(1);
    probe.reportLookupFailure(topicId);
    fixture.runSeconds(2);
    assertThat(probe.findName(topicId)).isEqualTo(TOPIC);
  }

  private TopicId createActiveTopic(String name) {
    TopicId topicId = TopicId.fromKey(fixture.createTopic(name).getTopicId());
    fixture.sendRecord(name);
    fixture.awaitAppends();
    return topicId;
  }
}
