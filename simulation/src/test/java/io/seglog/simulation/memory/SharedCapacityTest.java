package io.seglog.simulation.memory;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.metadata.MetadataSettings;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.runtime.memory.MemoryKind;
import io.seglog.server.BrokerSettings;
import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Limits that hold for a shard as a whole, but not for each tenant or each replica. */
class SharedCapacityTest {
  @Test
  void admitsFirstTopicOfTenantAfterAnotherHasFilledShards() {
    requireAdmissionAfterCreations("first.topic-%d");
  }

  @Test
  @ExpectedToFail(
      value = "the reserve is for name prefixes, of which a tenant may use many",
      withExceptions = AssertionError.class)
  void admitsFirstTopicOfTenantAfterAnotherHasFilledShardsUnderManyPrefixes() {
    requireAdmissionAfterCreations("first%d.topic");
  }

  private static void requireAdmissionAfterCreations(String nameFormat) {
    var fixture =
        new ClusterFixture(
            3, settings -> settings.withValue(MetadataSettings.SHARD_MAX_RANGES, "10"));
    for (int index = 0; index < 60; index++) {
      var _ = tryCreateTopic(fixture, nameFormat.formatted(index));
    }

    assertThat(tryCreateTopic(fixture, "second.topic"))
        .as("second tenant's topic")
        .matches(Result::isSuccess);
  }

  @Test
  void refusesOffsetsOfNewGroupWhileFollowerOfShardIsFull() {
    assertThat(commitWithFollowerState(/* statePercent= */ 100)).doesNotContain(Errors.NONE);
  }

  @Test
  void admitsOffsetsOfNewGroupWhileFollowerOfShardOnlyRefusesTopics() {
    assertThat(commitWithFollowerState(/* statePercent= */ 80)).contains(Errors.NONE);
  }

  private static List<Errors> commitWithFollowerState(int statePercent) {
    var fixture = new ClusterFixture(3, settings -> settings);
    int leaderId = fixture.getShard(0).getLeaderId();
    for (SimulatedBroker broker : fixture.cluster.getBrokers()) {
      if (broker.getId() != leaderId) {
        long stateBytes =
            broker.getSettings().getValue(BrokerSettings.STATE_BYTES) * statePercent / 100;
        broker
            .getMachine()
            .getProcess()
            .getMemory()
            .addSource(MemoryKind.SHARD_STATE, () -> stateBytes);
      }
    }
    fixture.runSeconds(3);
    var topic =
        new OffsetCommitRequestTopic()
            .setName(ClusterFixture.TOPIC)
            .setPartitions(List.of(new OffsetCommitRequestPartition()));
    var request = new OffsetCommitRequestData().setGroupId("group").setTopics(List.of(topic));

    // Only the group's coordinator accepts the commit.
    return fixture.cluster.getBrokers().stream()
        .map(broker ->
            new SimulatedKafkaClient(
                fixture.cluster,
                fixture.client.getEnvironment(),
                broker,
                SimulatedKafkaClient.JAVA))
        .map(client -> (OffsetCommitResponseData) client.callApi(request, 8))
        .map(response ->
            Errors.forCode(response.topics().getFirst().partitions().getFirst().errorCode()))
        .toList();
  }

  private static Result<TopicInfo> tryCreateTopic(ClusterFixture fixture, String name) {
    return fixture.simulator.awaitResult(
        done -> fixture.admin.createTopic(name, 1, Map.of(), done));
  }
}
