package io.seglog.simulation.groups;

import static io.seglog.simulation.SimulatedKafkaClient.JAVA;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seglog.groups.coordinator.HostedGroup;
import io.seglog.groups.statemachine.MemberClient;
import io.seglog.metadata.MetadataService;
import io.seglog.metadata.operation.Operations;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.OperationResult;
import io.seglog.simulation.SimulatedKafkaClient;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.message.OffsetDeleteResponseData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Subscriptions, assignments and ids that the coordinator cannot parse or encode again. */
class GroupPayloadTest {
  /** Stands for as many invalid bytes, each of which decodes to a character of three bytes. */
  private static final String PLACEHOLDER = "~".repeat(11_000);

  private static final String TOPIC = "clicks";

  private final GroupCluster cluster = new GroupCluster(3);

  @BeforeEach
  void createTopic() {
    cluster.createTopic(TOPIC, 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsOffsetsOfMemberWithIrregularSubscription(boolean isTruncated) {
    byte[] subscription = ClassicMember.encodeSubscription(TOPIC);
    subscription[1] = 1; // KafkaJS 2.1 sends version 1 without its additional field.
    cluster.sendCommit(null, TOPIC, 10);
    cluster.simulator.runFor(Duration.ofSeconds(70));
    var member =
        new ClassicMember(
            cluster, "kafkajs", isTruncated ? Arrays.copyOf(subscription, 5) : subscription);
    member.takeRanges(TOPIC, 1);

    cluster.simulator.runFor(Duration.ofMinutes(5));

    assertThat(cluster.fetchOffsets(TOPIC)).containsExactly(10L);
    var response =
        (OffsetDeleteResponseData)
            cluster.connectKafkaClient().callApi(GroupRequests.createOffsetDeletion(TOPIC), 0);
    assertThat(response.topics().find(TOPIC).partitions())
        .map(partition -> Errors.forCode(partition.errorCode()))
        .containsExactly(Errors.GROUP_SUBSCRIBED_TO_TOPIC);
  }

  @Test
  void refusesJoinThatCannotBeCopied() {
    var member = new ClassicMember(cluster, JAVA, TOPIC);
    HostedGroup group = cluster.acquireGroup();
    var client = new MemberClient("\uFFFD".repeat(11_000), "192.0.2.1", 5);

    assertThatThrownBy(
            () -> group.getClassicMembership().joinGroup(client, member.createJoin(), _ -> {}))
        .isInstanceOf(InvalidRequestException.class);
    assertThat(member.takeRanges(TOPIC, 1)).hasSize(1);
  }

  @Test
  void handsOverGroupAfterRefusingSubscriptionThatCannotBeEncoded() {
    GroupCluster.TestMember member = cluster.addMember(TOPIC);
    member.awaitRangeCount(1);
    SimulatedKafkaClient client = cluster.connectKafkaClient();
    sendInvalidText(
        client, GroupRequests.createJoin().setSubscribedTopicNames(List.of(PLACEHOLDER)), 1);
    client.awaitResponse();

    cluster.drainCoordinator();

    assertThat(cluster.describeGroup().getMembersList()).hasSize(1);
  }

  @Test
  void keepsLookingUpTopicAfterAssignmentThatCannotBeEncoded() {
    var member = new ClassicMember(cluster, JAVA, "views");
    member.joinGroup();
    var assignment =
        new ConsumerPartitionAssignor.Assignment(
            List.of(new TopicPartition("views", 0), new TopicPartition(PLACEHOLDER, 0)));

    SyncGroupResponseData response =
        member.syncGroup(
            replacePlaceholder(Utils.toArray(ConsumerProtocol.serializeAssignment(assignment))));

    assertThat(Errors.forCode(response.errorCode())).isEqualTo(Errors.INVALID_REQUEST);
    cluster.createTopic("views", 1);
    assertThat(cluster.fetchOffsets("views")).isEmpty();
  }

  @Test
  void completesOtherLookupsAfterExceptionInCallback() {
    MetadataService metadata = cluster.getControlLoop().router();
    var results = new ArrayList<Result<OperationResult>>();
    long timeoutNanos = Duration.ofSeconds(2).toNanos();
    metadata.submitOperation(
        Operations.createLookup(TOPIC),
        timeoutNanos,
        _ -> {
          throw new IllegalStateException("a defect of one caller");
        });

    for (int i = 0; i < 2; i++) {
      results.add(
          cluster.simulator.awaitResult(callback ->
              metadata.submitOperation(Operations.createLookup(TOPIC), timeoutNanos, callback)));
    }

    assertThat(results).allMatch(Result::isSuccess);
  }

  private static void sendInvalidText(
      SimulatedKafkaClient client, ApiMessage request, int version) {
    byte[] body =
        Utils.toArray(MessageUtil.toByteBufferAccessor(request, (short) version).buffer());
    client.sendBody(
        ApiKeys.forId(request.apiKey()),
        (short) version,
        ByteBuffer.wrap(replacePlaceholder(body)));
  }

  private static byte[] replacePlaceholder(byte[] bytes) {
    return new String(bytes, StandardCharsets.ISO_8859_1)
        .replace(PLACEHOLDER, "\u00FF".repeat(PLACEHOLDER.length()))
        .getBytes(StandardCharsets.ISO_8859_1);
  }
}
