package io.seglog.simulation.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.seglog.membership.Membership;
import io.seglog.membership.gossip.persistence.HintStore;
import io.seglog.protocol.message.MemberRecord;
import io.seglog.protocol.message.MembershipHints;
import io.seglog.runtime.disk.AtomicFile;
import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A broker restarts with hints of 4,000 members, and answers before it suspects many of them. */
class LargeMemberTableTest {
  private static final int MEMBER_COUNT = 4000;

  private final ClusterFixture fixture = new ClusterFixture(3, settings -> settings);
  private final SimulatedBroker broker = fixture.cluster.getBrokers().getFirst();
  private final MetadataRequestData request = new MetadataRequestData().setTopics(List.of());

  @BeforeEach
  void restartWithManyMembers() throws IOException {
    broker.getMachine().killProcess();
    var file = new AtomicFile(broker.getMachine().getDisk(), HintStore.PATH, 1);
    MembershipHints.Builder hints =
        MembershipHints.parseFrom(file.readPayload().orElseThrow()).toBuilder();
    MemberRecord template = hints.getState().getMembers(0);
    for (int brokerId = 3; brokerId < MEMBER_COUNT; brokerId++) {
      MemberRecord.Builder record = template.toBuilder();
      record.getIdentityBuilder().setBrokerId(brokerId).setStorageId(brokerId);
      record
          .getInfoBuilder()
          .setBrokerId(brokerId)
          .setHost("broker-%d.example.com".formatted(brokerId));
      hints.getStateBuilder().addMembers(record);
    }
    file.writePayload(hints.build().toByteArray());
    broker.startIfStopped();
    fixture.simulator.runUntil(
        () -> broker.findMembership().filter(Membership::isReady).isPresent(),
        Duration.ofSeconds(1));
  }

  @Test
  void listsEveryBrokerInEachVersion() {
    SimulatedKafkaClient client = connectClient();
    // Version 0 has no request for zero topics.
    for (int version = 1; version <= ApiKeys.METADATA.latestVersion(); version++) {
      var response = (MetadataResponseData) client.callApi(request, version);
      assertThat(response.brokers()).as("version=%d", version).hasSize(MEMBER_COUNT);
      assertThat(response.brokers().find(3999).host()).isEqualTo("broker-3999.example.com");
    }
  }

  @Test
  void allocatesNoObjectPerBrokerForMetadataAfterLoadChange() {
    SimulatedKafkaClient client = connectClient();
    long responseBytes =
        client.callApi(request, 12).size(new ObjectSerializationCache(), (short) 12);
    client.disableDecoding();
    Membership membership = broker.findMembership().orElseThrow();
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    int requestCount = 100;

    for (int index = 0; index < requestCount; index++) {
      membership.setLocalLoad(
          membership.getLocalMember().load().toBuilder().setWriteBytesPerSecond(index).build());
      client.callApi(request, 12);
    }

    // The frame is one copy, and the simulated network makes another.
    assertThat((threads.getCurrentThreadAllocatedBytes() - startBytes) / requestCount)
        .isLessThan(3 * responseBytes);
  }

  private SimulatedKafkaClient connectClient() {
    return new SimulatedKafkaClient(
        fixture.cluster,
        fixture.simulator.createEnvironment("kafka-client"),
        broker,
        SimulatedKafkaClient.JAVA);
  }
}
