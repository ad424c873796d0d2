package io.seglog.simulation.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.seglog.client.admin.AdminCore;
import io.seglog.client.common.ClientConfig;
import io.seglog.client.common.ClientContext;
import io.seglog.protocol.message.ManageBrokerRequest;
import io.seglog.protocol.message.ManageBrokerResponse;
import io.seglog.replication.maintenance.MaintenanceSettings;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import io.seglog.simulation.fixture.KafkaTopicProbe;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

class DecommissionListenerTest {
  @Test
  void acceptsKafkaConnectionsForAsLongAsMetadataListsTheBroker() {
    var fixture =
        new ClusterFixture(
            4, settings -> settings.withValue(MaintenanceSettings.REPAIR_RATE, "64KiB"));
    fixture.appendRecords(2000);
    SimulatedBroker target = fixture.listReplicas(fixture.listSegments().getFirst()).getLast();
    var topic = new KafkaTopicProbe(fixture, ClusterFixture.TOPIC);
    MemoryRecords batch =
        MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[1]));
    var producer = topic.connectTo(target, "");
    producer.callApi(topic.createRequest(-1, batch), 7);
    fixture.cluster.getOperator().startAction(target, ManageBrokerRequest.Action.DECOMMISSION);
    fixture.runSeconds(10);
    assertThat(fixture.cluster.getBrokers()).contains(target);

    var metadata =
        (MetadataResponseData)
            topic.connectTo(topic.findLeader(), "").callApi(new MetadataRequestData(), 8);

    if (metadata.brokers().find(target.getId()) != null) {
      assertAll(() -> assertThatCode(() -> topic.connectTo(target, "")).doesNotThrowAnyException());
    }
    producer.sendRequest(topic.createRequest(-1, batch), 7);
    assertThat(KafkaTopicProbe.awaitResult(producer).errorCode()).isZero();
  }

  /** The target exits at its removal, possibly before it has relayed the last response. */
  @Test
  void confirmsDecommissionOfOnlyBootstrapBroker() {
    var fixture = new ClusterFixture(4, settings -> settings);
    SimulatedBroker target = fixture.cluster.getBrokers().getLast();
    var info = target.findMembership().orElseThrow().getLocalMember().info();
    var admin =
        new AdminCore(
            new ClientContext(
                fixture.client.getEnvironment(),
                ClientConfig.of(List.of(Endpoint.ofControlLoop(info).address()))));
    var action = ManageBrokerRequest.Action.DECOMMISSION;
    fixture.cluster.getOperator().startAction(target, action);
    var request =
        ManageBrokerRequest.newBuilder().setBrokerId(target.getId()).setAction(action).build();
    fixture.<ManageBrokerResponse>requireSuccess(done -> admin.manageBroker(request, done));
    fixture.waitUntil(() -> !fixture.cluster.getBrokers().contains(target));

    ManageBrokerResponse response =
        fixture.requireSuccess(done -> admin.manageBroker(request, done));

    assertThat(response.getRemainingWork()).isEmpty();
  }
}
