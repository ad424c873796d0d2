package io.seglog.simulation.guarantees;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.seglog.protocol.message.ManageBrokerRequest;
import io.seglog.replication.maintenance.MaintenanceSettings;
import io.seglog.simulation.cluster.SimulatedBroker;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

class DecommissionListenerTest {
  @Test
  @ExpectedToFail(withExceptions = MultipleFailuresError.class)
  void acceptsKafkaConnectionsForAsLongAsMetadataListsTheBroker() {
    var fixture =
        new ClusterFixture(
            4, settings -> settings.withValue(MaintenanceSettings.REPAIR_RATE, "64KiB"));
    fixture.appendRecords(2000);
    SimulatedBroker target = fixture.listReplicas(fixture.listSegments().getFirst()).getLast();
    var topic = new KafkaTopicProbe(fixture, ClusterFixture.TOPIC);
    MemoryRecords batch =
        MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[1]));
    topic.connectTo(target, "unnamed").callApi(topic.createRequest(-1, batch), 7);
    fixture.cluster.getOperator().startAction(target, ManageBrokerRequest.Action.DECOMMISSION);
    fixture.runSeconds(10);
    assertThat(fixture.cluster.getBrokers()).contains(target);

    var metadata =
        (MetadataResponseData)
            topic.connectTo(topic.findLeader(), "unnamed").callApi(new MetadataRequestData(), 8);

    if (metadata.brokers().find(target.getId()) != null) {
      assertAll(() ->
          assertThatCode(() -> topic.connectTo(target, "unnamed")).doesNotThrowAnyException());
    }
  }
}
