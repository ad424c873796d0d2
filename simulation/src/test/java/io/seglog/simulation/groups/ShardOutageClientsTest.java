package io.seglog.simulation.groups;

import static io.seglog.simulation.SimulatedKafkaClient.JAVA;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.seglog.groups.statemachine.TopicUuids;
import io.seglog.protocol.GroupMethods;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.GroupFetchRequest;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.simulation.SimulatedKafkaClient;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.internals.ClusterResourceListeners;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.DescribeTopicPartitionsRequestData;
import org.apache.kafka.common.message.DescribeTopicPartitionsRequestData.TopicRequest;
import org.apache.kafka.common.message.DescribeTopicPartitionsResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.LogContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Classic groups of particular libraries, with one topic on a shard that has no quorum. */
class ShardOutageClientsTest {
  private static final String AFFECTED_TOPIC = "affected";

  private final GroupCluster cluster =
      new GroupCluster(Long.getLong("simulation.seed", 1), 9, "64MiB");
  private final List<Integer> failingIds;
  private final String healthyTopic;

  ShardOutageClientsTest() {
    List<ShardInfo> shards = cluster.getControlLoop().membership().getShardMap().listShards();
    int coordinatorId = cluster.getCoordinator().getId();
    failingIds =
        shards.get(cluster.createTopic(AFFECTED_TOPIC, 1).getShardId()).getVoterIdsList().stream()
            .filter(id -> id != coordinatorId)
            .limit(3)
            .toList();
    healthyTopic =
        IntStream.range(0, 100)
            .mapToObj(index -> cluster.createTopic("healthy-" + index, 1))
            .filter(
                topic -> !shards.get(topic.getShardId()).getVoterIdsList().containsAll(failingIds))
            .findFirst()
            .orElseThrow()
            .getName();
  }

  /** Streams fails if its partitions differ from the tasks in the assignment's user data. */
  @Test
  void removesNoPartitionFromStreamsAssignment() {
    ClassicMember member = createMember(JAVA);
    byte[] assignment = encodeAssignment(ByteBuffer.wrap(new byte[] {1, 2, 3}));
    assertThat(syncStreamsMember(member, assignment)).hasSize(2);
    assertThat(member.commitOffset(AFFECTED_TOPIC, 0)).isEqualTo(Errors.NONE);

    stopShard();

    assertThat(isRebalanceRequired(member)).isTrue();
    assertThat(syncStreamsMember(member, assignment)).hasSize(2);
  }

  /** librdkafka joins only if the last entry of each subscribed topic has routes. */
  @Test
  void givesRoutesToLibrdkafkaConsumerWithOwnSoftwareName() {
    stopShard();
    assertThat(
            describeAffectedTopic(cluster.connectKafkaClient("librdkafka")).getLast().partitions())
        .hasSize(1);

    MetadataResponseTopic entry =
        describeAffectedTopic(cluster.connectKafkaClient("ClickHouse")).getLast();

    assertAll(() -> assertThat(entry.partitions()).hasSize(1));
  }

  /** The leader of a KafkaJS group cannot assign anything if any entry has an error. */
  @Test
  void requiresNoRebalanceThatKafkaJsCannotComplete() {
    ClassicMember member = startMember("kafkajs");

    stopShard();
    if (isRebalanceRequired(member)) {
      List<MetadataResponseTopic> entries =
          describeAffectedTopic(cluster.connectKafkaClient("kafkajs"));
      assertAll(() ->
          assertThat(entries)
              .map(entry -> Errors.forCode(entry.errorCode()))
              .containsOnly(Errors.NONE));
    }
  }

  /** With {@code allowAutoTopicCreation: false}, its request equals an admin client's lookup. */
  @Test
  @ExpectedToFail(withExceptions = MultipleFailuresError.class)
  void requiresNoRebalanceThatKafkaJsWithoutAutoCreationCannotComplete() {
    ClassicMember member = startMember("kafkajs");

    stopShard();
    if (isRebalanceRequired(member)) {
      List<MetadataResponseTopic> entries =
          describeAffectedTopic(cluster.connectKafkaClient("kafkajs"), false);
      assertAll(() ->
          assertThat(entries)
              .map(entry -> Errors.forCode(entry.errorCode()))
              .containsOnly(Errors.NONE));
    }
  }

  /** The leader of a sarama 1.22 group, which sends no name, needs partitions for each topic. */
  @Test
  void requiresNoRebalanceThatSaramaCannotComplete() {
    ClassicMember member = startMember("unnamed");

    stopShard();
    if (isRebalanceRequired(member)) {
      MetadataResponseTopic entry =
          describeAffectedTopic(cluster.connectKafkaClient("unnamed")).getLast();
      assertAll(() -> assertThat(entry.partitions()).hasSize(1));
    }
  }

  /** Streams survives only this refusal of a commit. */
  @Test
  void fencesStreamsMemberThatCommitsUnassignableTopic() {
    ClassicMember member = createMember(JAVA);
    syncStreamsMember(member, encodeAssignment(ByteBuffer.allocate(0)));

    stopShard();

    assertThat(member.commitOffset(AFFECTED_TOPIC, 0)).isEqualTo(Errors.ILLEGAL_GENERATION);
  }

  @Test
  void reportsErrorInEachEntryToLookupOfUnknownLibrary() {
    stopShard();

    List<MetadataResponseTopic> entries =
        describeAffectedTopic(cluster.connectKafkaClient("unnamed"), false);

    assertThat(entries).hasSize(2);
    assertThat(entries.getFirst().errorCode()).isEqualTo(Errors.LEADER_NOT_AVAILABLE.code());
    assertThat(entries.getLast().partitions())
        .singleElement()
        .satisfies(partition -> assertThat(partition.errorCode()).isNotZero());
  }

  @Test
  void reportsNoPartitionErrorToKafkaJsIfRangeHasNoLeader() {
    stopShard();
    // Placement decides whether the range's leader is among the stopped voters.
    SimulatedKafkaClient client = cluster.connectKafkaClient("kafkajs");
    cluster
        .brokers
        .findBroker(
            describeAffectedTopic(client)
                .getLast()
                .partitions()
                .getFirst()
                .replicaNodes()
                .getFirst())
        .ifPresent(leader -> leader.getMachine().killProcess());
    cluster.simulator.runFor(Duration.ofSeconds(20));

    assertThat(describeAffectedTopic(cluster.connectKafkaClient("kafkajs")).getLast().partitions())
        .singleElement()
        .satisfies(partition -> {
          assertThat(cluster.brokers.findBroker(partition.leaderId()).orElseThrow().isReady())
              .as("the gateway runs")
              .isTrue();
          assertThat(partition.errorCode()).isZero();
        });
  }

  /** A Java consumer removes a topic without partitions from its pattern subscription. */
  @Test
  void listsRoutesOfUnavailableTopicForJavaConsumer() {
    stopShard();

    var listing =
        (MetadataResponseData)
            cluster.connectKafkaClient(JAVA).callApi(new MetadataRequestData().setTopics(null), 12);

    assertThat(listing.topics())
        .filteredOn(entry -> entry.name().equals(AFFECTED_TOPIC))
        .map(entry -> Errors.forCode(entry.errorCode()) + " " + entry.partitions().size())
        .containsExactly("LEADER_NOT_AVAILABLE 0", "NONE 1");
  }

  /** That assignment stops a job permanently, which is right only if an input is deleted. */
  @Test
  void refusesStreamsAssignmentThatReportsUnavailableInputAsMissing() {
    // Version 11, without tasks and hosts, and with INCOMPLETE_SOURCE_TOPIC_METADATA.
    ByteBuffer userData = ByteBuffer.allocate(40).putInt(0, 11).putInt(4, 11).putInt(28, 1);
    byte[] assignment =
        Utils.toArray(
            ConsumerProtocol.serializeAssignment(
                new ConsumerPartitionAssignor.Assignment(List.of(), userData)));
    ClassicMember member = createMember(JAVA);
    member.protocolName = "stream";
    stopShard();

    for (int attempt = 0; attempt < 10; attempt++) {
      member.joinGroup();
      assertThat(Errors.forCode(member.syncGroup(assignment).errorCode()))
          .isEqualTo(Errors.REBALANCE_IN_PROGRESS);
    }

    restartShard();
    member.joinGroup();
    assertThat(Errors.forCode(member.syncGroup(assignment).errorCode()))
        .isEqualTo(Errors.REBALANCE_IN_PROGRESS);
    cluster.<Empty>awaitValue(callback -> cluster.admin.deleteTopic(healthyTopic, callback));
    member.joinGroup();
    assertThat(member.syncGroup(assignment).assignment()).isEqualTo(assignment);
  }

  /** A rebalance would make the member apply {@code auto.offset.reset} after the outage. */
  @ParameterizedTest
  @ValueSource(strings = {JAVA, "librdkafka"})
  void leavesUncommittedRangeWithItsOwnerDuringOutage(String library) {
    ClassicMember member = startMember(library);

    stopShard();
    assertThat(member.sendHeartbeat()).isEqualTo(Errors.NONE);
    assertThat(member.commitOffset(healthyTopic, 1)).isEqualTo(Errors.NONE);

    restartShard();
    assertThat(member.sendHeartbeat()).isEqualTo(Errors.NONE);
    assertThat(member.commitOffset(AFFECTED_TOPIC, 1)).isEqualTo(Errors.NONE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leavesUncommittedRangeWithKip848OwnerUntilRequestIsRefused(boolean sendsCommit) {
    SimulatedKafkaClient client = cluster.connectKafkaClient();
    var heartbeat = GroupRequests.createJoin().setSubscribedTopicNames(List.of(AFFECTED_TOPIC));
    client.callApi(heartbeat, 1);
    cluster.simulator.runFor(Duration.ofSeconds(2));
    var joined = (ConsumerGroupHeartbeatResponseData) client.callApi(heartbeat, 1);
    assertThat(joined.assignment().topicPartitions()).hasSize(1);
    heartbeat.setMemberEpoch(joined.memberEpoch()).setTopicPartitions(null);
    client.callApi(GroupRequests.createOffsetFetch(AFFECTED_TOPIC), 5);

    stopShard();

    var response = (ConsumerGroupHeartbeatResponseData) client.callApi(heartbeat, 1);
    assertThat(Errors.forCode(response.errorCode())).isEqualTo(Errors.NONE);
    assertThat(response.assignment()).isNull();

    if (sendsCommit) {
      client.callApi(
          GroupCluster.createKafkaCommit(AFFECTED_TOPIC, new OffsetCommitRequestPartition())
              .setMemberId(joined.memberId())
              .setGenerationIdOrMemberEpoch(joined.memberEpoch()),
          9);
    } else {
      client.callApi(GroupRequests.createOffsetFetch(AFFECTED_TOPIC), 5);
    }
    cluster.simulator.runFor(Duration.ofSeconds(2));
    response = (ConsumerGroupHeartbeatResponseData) client.callApi(heartbeat, 1);
    assertThat(response.assignment().topicPartitions()).isEmpty();
  }

  /** Java's consumer retries the refused OffsetFetch for 60 s, and then throws from poll. */
  @Test
  void assignsNoUnavailableRangeToKip848MemberThatJoinsDuringOutage() {
    SimulatedKafkaClient client = cluster.connectKafkaClient(JAVA);
    var owner = GroupRequests.createJoin().setSubscribedTopicNames(List.of(AFFECTED_TOPIC));
    client.callApi(owner, 1);
    cluster.simulator.runFor(Duration.ofSeconds(2));
    var joined = (ConsumerGroupHeartbeatResponseData) client.callApi(owner, 1);
    assertThat(joined.assignment().topicPartitions()).hasSize(1);
    stopShard();
    var newMember = owner.duplicate().setMemberId("new");
    client.callApi(newMember, 1);

    // The topic has one range, so it moves only if its owner leaves.
    client.callApi(owner.setMemberEpoch(-1), 1);
    cluster.simulator.runFor(Duration.ofSeconds(2));

    var response = (ConsumerGroupHeartbeatResponseData) client.callApi(newMember, 1);
    assertThat(Errors.forCode(response.errorCode())).isEqualTo(Errors.NONE);
    assertAll(() -> assertThat(response.assignment().topicPartitions()).isEmpty());

    restartShard();
    newMember.setMemberEpoch(response.memberEpoch());
    var resumed = (ConsumerGroupHeartbeatResponseData) client.callApi(newMember, 1);
    assertThat(resumed.assignment().topicPartitions()).hasSize(1);
  }

  @Test
  void givesJavaClientsRetriableErrorButNoNameForUnavailableTopicId() {
    var listing =
        (MetadataResponseData)
            cluster.connectKafkaClient(JAVA).callApi(new MetadataRequestData().setTopics(null), 12);
    Uuid affectedId = listing.topics().find(AFFECTED_TOPIC).topicId();
    Uuid healthyId = listing.topics().find(healthyTopic).topicId();
    stopShard();

    MetadataRequestData request =
        new MetadataRequestData()
            .setTopics(
                MetadataRequest.convertTopicIdsToMetadataRequestTopic(
                    List.of(affectedId, healthyId)));
    var response =
        new MetadataResponse(
            (MetadataResponseData) cluster.connectKafkaClient(JAVA).callApi(request, 12),
            (short) 12);

    // The admin client reads the error of an id only if the id has a name.
    assertThat(response.buildCluster().topicName(affectedId)).isNotNull();
    assertThat(response.errorsByTopicId())
        .containsEntry(affectedId, Errors.LEADER_NOT_AVAILABLE)
        .doesNotContainKey(healthyId);
    assertThat(response.errors()).hasSize(1);
    try (var cache = new Metadata(0, 0, 0, new LogContext(), new ClusterResourceListeners())) {
      cache.updateWithCurrentRequestVersion(response, false, 0);
      assertThat(cache.topicNames())
          .containsEntry(healthyId, healthyTopic)
          .doesNotContainKey(affectedId);
    }
  }

  /** Java's admin client reports an id as not found unless it has an entry without an error. */
  @Test
  void reportsNoUnavailableTopicIdAsAbsentToJavaAdminClient() {
    SimulatedKafkaClient client = cluster.connectKafkaClient(JAVA);
    var request = new MetadataRequestData().setAllowAutoTopicCreation(false);
    request.setTopics(List.of(new MetadataRequestTopic().setName(AFFECTED_TOPIC)));
    var topicId =
        ((MetadataResponseData) client.callApi(request, 12))
            .topics()
            .find(AFFECTED_TOPIC)
            .topicId();
    request.setTopics(List.of(new MetadataRequestTopic().setTopicId(topicId)));
    assertThat(((MetadataResponseData) client.callApi(request, 12)).topics()).hasSize(1);
    stopShard();

    client.sendRequest(request, 12);

    // The client retries if it gets no response.
    client
        .awaitResponse()
        .map(MetadataResponseData.class::cast)
        .ifPresent(response ->
            assertAll(
                () -> assertThat(response.topics()).anyMatch(entry -> entry.errorCode() == 0)));
  }

  /** Any final refusal makes Java join again. The healthy topic would lose its position too. */
  @ParameterizedTest
  @CsvSource({
    "true, false, apache-kafka-java",
    "false, false, apache-kafka-java",
    "true, true, apache-kafka-java",
    "true, false, kafka-python"
  })
  void refusesCommitRetryablyWhileRebalanceWouldLosePosition(
      boolean isInAffectedTopic, boolean movesCoordinator, String library) {
    cluster.appendRecords(isInAffectedTopic ? AFFECTED_TOPIC : healthyTopic, 0, 1);
    ClassicMember member = startMember(library);
    assertThat(member.commitOffset(isInAffectedTopic ? healthyTopic : AFFECTED_TOPIC, 0))
        .isEqualTo(Errors.NONE);
    stopShard();
    if (movesCoordinator) {
      cluster.drainCoordinator();
      member.reconnect(library);
      cluster.simulator.runFor(Duration.ofSeconds(10));
    }

    assertThat(member.sendHeartbeat()).isEqualTo(Errors.NONE);
    assertThat(member.commitOffset(AFFECTED_TOPIC, 1))
        .isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
    assertThat(member.sendHeartbeat()).isEqualTo(Errors.NONE);

    // Java retries that refusal before it joins, which would stall a rebalance that is not
    // deferred.
    ClassicMember newMember = createMember(JAVA);
    newMember.client.sendRequest(newMember.createJoin(), 5);
    cluster.simulator.runFor(Duration.ofSeconds(1));
    assertThat(member.commitOffset(AFFECTED_TOPIC, 1))
        .isEqualTo(
            isInAffectedTopic ? Errors.COORDINATOR_LOAD_IN_PROGRESS : Errors.REBALANCE_IN_PROGRESS);
  }

  /** The member would drop its position, and apply {@code latest} only after the outage. */
  @ParameterizedTest
  @CsvSource({
    "librdkafka, 20, false",
    "librdkafka, 0, false",
    "kafka-python, 20, false",
    "apache-kafka-java, 20, true"
  })
  void defersRebalanceForNewMemberWhileOwnerHasUnknownPosition(
      String library, int joinDelaySeconds, boolean movesCoordinator) {
    cluster.appendRecords(AFFECTED_TOPIC, 0, 1);
    cluster.appendRecords(healthyTopic, 0, 1);
    ClassicMember member = startMember(library);
    ClassicMember newMember = createMember(library);
    killVoters();
    cluster.simulator.runFor(Duration.ofSeconds(joinDelaySeconds));
    newMember.client.sendRequest(newMember.createJoin(), 5);
    cluster.simulator.runFor(Duration.ofMillis(100));
    if (movesCoordinator) {
      cluster.drainCoordinator();
      member.reconnect(library);
    }

    assertStableBeyondRebalanceTimeout(member);
    assertThat(member.commitOffset(healthyTopic, 1)).isEqualTo(Errors.NONE);

    restartShard();
    assertThat(member.sendHeartbeat()).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
  }

  /** A deferral would make the next owner of an uncommitted healthy range skip records instead. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void defersRebalanceAfterLeaveUnlessHealthyRangeLacksOwnerAndOffset(boolean isCommitted) {
    cluster.appendRecords(AFFECTED_TOPIC, 0, 1);
    cluster.appendRecords(healthyTopic, 0, 1);
    ClassicMember member = startMember("librdkafka");
    ClassicMember other = createMember("librdkafka");
    other.client.sendRequest(other.createJoin(), 5);
    cluster.simulator.runFor(Duration.ofSeconds(1));
    member.joinGroup();
    other.awaitJoin();
    member.syncGroup(
        Map.of(
            member.memberId,
            ClassicMember.encodeAssignment(AFFECTED_TOPIC, 1),
            other.memberId,
            ClassicMember.encodeAssignment(healthyTopic, 1)));
    other.syncGroup(Map.of());
    ClassicMember.fetchOffset(member.client, AFFECTED_TOPIC, 5);
    ClassicMember.fetchOffset(other.client, healthyTopic, 5);
    if (isCommitted) {
      assertThat(other.commitOffset(healthyTopic, 1)).isEqualTo(Errors.NONE);
    }
    stopShard();

    other.leaveGroup();

    if (isCommitted) {
      assertStableBeyondRebalanceTimeout(member);
    } else {
      assertThat(member.sendHeartbeat()).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
    }
  }

  @Test
  void rebalancesForNewMemberOnceOwnerOfUnknownPositionHasLeft() {
    cluster.appendRecords(AFFECTED_TOPIC, 0, 1);
    ClassicMember member = startMember("librdkafka");
    stopShard();
    ClassicMember newMember = createMember("librdkafka");
    newMember.client.sendRequest(newMember.createJoin(), 5);
    assertStableBeyondRebalanceTimeout(member);

    member.leaveGroup();

    newMember.awaitJoin();
  }

  private void assertStableBeyondRebalanceTimeout(ClassicMember member) {
    for (int count = 0; count < 30; count++) {
      assertThat(member.sendHeartbeat()).isEqualTo(Errors.NONE);
      cluster.simulator.runFor(Duration.ofSeconds(3));
    }
  }

  @ParameterizedTest
  @CsvSource({"false, NONE", "true, REBALANCE_IN_PROGRESS"})
  void givesUpUnknownPositionOnlyForFetchOfNewOwner(boolean hasNewOwner, Errors expectedError) {
    cluster.appendRecords(AFFECTED_TOPIC, 0, 1);
    ClassicMember member = startMember(JAVA);
    if (hasNewOwner) {
      member.takeRanges(AFFECTED_TOPIC, 1);
    }
    stopShard();

    cluster.connectKafkaClient().callApi(GroupRequests.createOffsetFetch(AFFECTED_TOPIC), 5);
    assertThat(member.sendHeartbeat()).as("after a lag monitor's fetch").isEqualTo(Errors.NONE);
    member.client.callApi(GroupRequests.createOffsetFetch(AFFECTED_TOPIC), 5);

    assertThat(member.sendHeartbeat()).isEqualTo(expectedError);
  }

  /** Without the rebalance, the new owner would read none of its topics until the shard returns. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rebalancesForNewOwnerAfterFetchOfAnotherClient(boolean movesCoordinator) {
    cluster.appendRecords(AFFECTED_TOPIC, 0, 1);
    ClassicMember member = startMember(JAVA);
    member.takeRanges(AFFECTED_TOPIC, 1);
    ClassicMember.fetchOffset(cluster.connectKafkaClient(), AFFECTED_TOPIC, 5);
    stopShard();
    if (movesCoordinator) {
      cluster.drainCoordinator();
      member.reconnect(JAVA);
      cluster.simulator.runFor(Duration.ofSeconds(10));
    }
    assertThat(member.sendHeartbeat()).isEqualTo(Errors.NONE);

    member.client.callApi(GroupRequests.createOffsetFetch(AFFECTED_TOPIC), 5);

    assertThat(member.sendHeartbeat()).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
  }

  /** The leader also gives the member range 1, whose owner has left. */
  @Test
  void leavesOnlyOwnedRangesWithCooperativeMemberInRebalance() {
    cluster.<Empty>awaitValue(callback -> cluster.admin.deleteTopic(AFFECTED_TOPIC, callback));
    cluster.createTopic(AFFECTED_TOPIC, 2);
    cluster.appendRecords(AFFECTED_TOPIC, 0, 1);
    var member = new ClassicMember(cluster, JAVA, AFFECTED_TOPIC);
    member.takeRanges(AFFECTED_TOPIC, 1);
    ClassicMember.fetchOffset(member.client, AFFECTED_TOPIC, 5);
    stopShard();
    var owned = new TopicPartition(AFFECTED_TOPIC, 0);
    member.subscription =
        Utils.toArray(
            ConsumerProtocol.serializeSubscription(
                new ConsumerPartitionAssignor.Subscription(
                    List.of(AFFECTED_TOPIC), null, List.of(owned))));

    assertThat(member.takeRanges(AFFECTED_TOPIC, 2)).containsExactly(owned);
    assertThat(member.sendHeartbeat()).isEqualTo(Errors.NONE);
    assertThat(member.commitOffset(AFFECTED_TOPIC, 1))
        .isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);

    restartShard();
    assertThat(member.sendHeartbeat()).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
    assertThat(member.takeRanges(AFFECTED_TOPIC, 2)).hasSize(2);
  }

  /** The leader moves the unavailable range to the new member, which could get no position. */
  @ParameterizedTest
  @CsvSource({"0, false", "20, false", "20, true"})
  void rebalancesCooperativeGroupAndLeavesUnknownPositionWithItsOwner(
      int joinDelaySeconds, boolean movesCoordinator) {
    cluster.appendRecords(AFFECTED_TOPIC, 0, 1);
    cluster.appendRecords(healthyTopic, 0, 1);
    var affectedRange = new TopicPartition(AFFECTED_TOPIC, 0);
    var healthyRange = new TopicPartition(healthyTopic, 0);
    ClassicMember member = createCooperativeMember();
    member.joinGroup();
    member.syncGroup(encodeAssignment(ByteBuffer.allocate(0)));
    ClassicMember.fetchOffset(member.client, AFFECTED_TOPIC, 5);
    assertThat(member.commitOffset(healthyTopic, 1)).isEqualTo(Errors.NONE);
    killVoters();
    cluster.simulator.runFor(Duration.ofSeconds(joinDelaySeconds));
    if (movesCoordinator) {
      cluster.drainCoordinator();
      member.reconnect("librdkafka");
    }
    ClassicMember newMember = createCooperativeMember();
    newMember.client.sendRequest(newMember.createJoin(), 5);
    cluster.simulator.runFor(Duration.ofMillis(100));

    assertThat(member.sendHeartbeat()).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
    member.subscription = encodeSubscription(List.of(affectedRange));
    member.joinGroup();
    newMember.awaitJoin();
    SyncGroupResponseData ownerResponse =
        member.syncGroup(
            Map.of(
                member.memberId,
                ClassicMember.encodeAssignment(AFFECTED_TOPIC, 0),
                newMember.memberId,
                encodeAssignment(ByteBuffer.allocate(0))));

    assertThat(decodeAssignment(ownerResponse)).containsExactly(affectedRange);
    assertThat(decodeAssignment(newMember.syncGroup(Map.of()))).containsExactly(healthyRange);
    assertThat(ClassicMember.fetchOffset(newMember.client, healthyTopic, 5)).isOne();
    assertStableBeyondRebalanceTimeout(member);
    assertThat(newMember.sendHeartbeat()).isEqualTo(Errors.NONE);
    restartShard();
    // A restarted broker may have taken the group.
    List.of(member, newMember).forEach(each -> each.reconnect("librdkafka"));
    assertThat(member.commitOffset(AFFECTED_TOPIC, 1)).isEqualTo(Errors.NONE);
    assertThat(newMember.sendHeartbeat()).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
  }

  private ClassicMember createCooperativeMember() {
    return new ClassicMember(
        cluster, "librdkafka", encodeSubscription(List.of()), "cooperative-sticky");
  }

  private byte[] encodeSubscription(List<TopicPartition> ownedRanges) {
    return Utils.toArray(
        ConsumerProtocol.serializeSubscription(
            new ConsumerPartitionAssignor.Subscription(
                List.of(AFFECTED_TOPIC, healthyTopic), null, ownedRanges)));
  }

  private static List<TopicPartition> decodeAssignment(SyncGroupResponseData response) {
    return ConsumerProtocol.deserializeAssignment(ByteBuffer.wrap(response.assignment()))
        .partitions();
  }

  /** A retryable refusal would delay its next join, for which the healthy topic's range waits. */
  @Test
  void refusesCommitOfRevokingCooperativeMemberFinally() {
    cluster.appendRecords(AFFECTED_TOPIC, 0, 1);
    ClassicMember member = startMember(JAVA);
    stopShard();
    var owned = List.of(new TopicPartition(AFFECTED_TOPIC, 0), new TopicPartition(healthyTopic, 0));
    member.subscription =
        Utils.toArray(
            ConsumerProtocol.serializeSubscription(
                new ConsumerPartitionAssignor.Subscription(
                    List.of(AFFECTED_TOPIC, healthyTopic), null, owned)));

    assertThat(member.takeRanges(AFFECTED_TOPIC, 1)).containsExactly(owned.getFirst());

    assertThat(member.commitOffset(AFFECTED_TOPIC, 1)).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
  }

  /** The first commit has no earlier one from which the coordinator could know the names. */
  @Test
  void commitsHealthyTopicByIdWithoutWaitingForUnavailableShard() {
    ClassicMember member = startMember(JAVA);
    var commit = member.createCommit(AFFECTED_TOPIC, 1);
    commit.setTopics(
        Stream.of(AFFECTED_TOPIC, healthyTopic)
            .map(name ->
                commit
                    .topics()
                    .getFirst()
                    .duplicate()
                    .setName("")
                    .setTopicId(TopicUuids.toUuid(cluster.fetchTopic(name).getTopicId())))
            .toList());
    stopShard();

    member.client.sendRequest(commit, 10);
    cluster.simulator.runFor(Duration.ofMillis(200));

    assertThat(member.client.hasResponse()).isTrue();
    assertThat(((OffsetCommitResponseData) member.client.awaitResponse().orElseThrow()).topics())
        .map(topic -> Errors.forCode(topic.partitions().getFirst().errorCode()))
        .containsExactly(Errors.REBALANCE_IN_PROGRESS, Errors.NONE);
  }

  @Test
  void leavesRangeWithUnknownPositionWithKip848OwnerThatCommits() {
    cluster.appendRecords(AFFECTED_TOPIC, 0, 1);
    SimulatedKafkaClient client = cluster.connectKafkaClient();
    var heartbeat = GroupRequests.createJoin().setSubscribedTopicNames(List.of(AFFECTED_TOPIC));
    client.callApi(heartbeat, 1);
    cluster.simulator.runFor(Duration.ofSeconds(2));
    var joined = (ConsumerGroupHeartbeatResponseData) client.callApi(heartbeat, 1);
    heartbeat.setMemberEpoch(joined.memberEpoch()).setTopicPartitions(null);
    client.callApi(GroupRequests.createOffsetFetch(AFFECTED_TOPIC), 5);
    stopShard();

    var commit =
        GroupCluster.createKafkaCommit(AFFECTED_TOPIC, new OffsetCommitRequestPartition())
            .setMemberId(joined.memberId())
            .setGenerationIdOrMemberEpoch(joined.memberEpoch());
    assertThat(GroupCluster.listErrors(client.callApi(commit, 9)))
        .containsExactly(Errors.COORDINATOR_LOAD_IN_PROGRESS);

    cluster.simulator.runFor(Duration.ofSeconds(2));
    assertThat(((ConsumerGroupHeartbeatResponseData) client.callApi(heartbeat, 1)).assignment())
        .isNull();
  }

  /** KafkaJS joins again in each outage, and behind its gateway it tells its position. */
  @Test
  void keepsListedEndOfKafkaJsMemberAcrossOutage() {
    cluster.appendRecords(AFFECTED_TOPIC, 0, 1);
    ClassicMember member = startMember(/* library= */ "");
    assertThat(member.resolvePosition(AFFECTED_TOPIC, ListOffsetsRequest.LATEST_TIMESTAMP))
        .isEqualTo(1);

    stopShard();
    assertThat(isRebalanceRequired(member)).isTrue();
    member.joinGroup();
    member.syncGroup(encodeAssignment(ByteBuffer.allocate(0)));
    restartShard();
    cluster.appendRecords(AFFECTED_TOPIC, 0, 3);
    member.takeRanges(AFFECTED_TOPIC, 1);

    assertThat(member.resolvePosition(AFFECTED_TOPIC, ListOffsetsRequest.LATEST_TIMESTAMP))
        .isEqualTo(1);
  }

  /** The member loses its position, and applies {@code auto.offset.reset} without an offset. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsPositionInUncommittedRangeAcrossRebalanceDuringOutage(boolean movesCoordinator) {
    verifyPositionAfterRebalanceDuringOutage(startMember("librdkafka"), 0, movesCoordinator);
  }

  /** The position is 0 or 1, depending on a reset policy that the coordinator does not know. */
  @Test
  @ExpectedToFail(withExceptions = MultipleFailuresError.class)
  void keepsPositionInUncommittedRangeWithEarlierRecordAcrossRebalanceDuringOutage() {
    cluster.appendRecords(AFFECTED_TOPIC, 0, 1);
    verifyPositionAfterRebalanceDuringOutage(startMember("librdkafka"), 1, false);
  }

  /** The group opens the topic before it has a Kafka member. */
  @Test
  void keepsPositionInEmptyRangeOfTopicThatNativeMemberOpened() {
    GroupCluster.TestMember nativeMember = cluster.addMember(AFFECTED_TOPIC);
    nativeMember.awaitRangeCount(1);
    nativeMember.machine.killProcess();
    cluster.simulator.runFor(Duration.ofSeconds(40));
    ClassicMember member = startMember("librdkafka");
    cluster.simulator.runFor(Duration.ofSeconds(6));

    verifyPositionAfterRebalanceDuringOutage(member, 0, false);
  }

  @Test
  void keepsPositionOfStaticMemberAfterQuickRestartOfCoordinator() {
    var member = new ClassicMember(cluster, "librdkafka", AFFECTED_TOPIC, "instance");
    member.joinGroup();
    member.syncGroup(encodeAssignment(ByteBuffer.allocate(0)));
    verifyPositionAfterRebalanceDuringOutage(member, 0, false);
    cluster.appendRecords(AFFECTED_TOPIC, 0, 1);

    cluster.getCoordinator().restartProcess();
    cluster.simulator.runFor(Duration.ofSeconds(5));

    member.reconnect("librdkafka");
    member.memberId = "";
    member.takeRanges(AFFECTED_TOPIC, 1);
    verifyPosition(member, 0);
  }

  private void verifyPositionAfterRebalanceDuringOutage(
      ClassicMember member, long endOffset, boolean movesCoordinator) {
    stopShard();
    member.joinGroup();
    member.syncGroup(encodeAssignment(ByteBuffer.allocate(0)));
    restartShard();
    if (movesCoordinator) {
      cluster.appendRecords(AFFECTED_TOPIC, 0, 1);
      cluster.drainCoordinator();
    }
    verifyPosition(member, endOffset);
  }

  private static void verifyPosition(ClassicMember member, long endOffset) {
    var response =
        (OffsetFetchResponseData)
            member.client.callApi(GroupRequests.createOffsetFetch(AFFECTED_TOPIC), 5);

    long offset = response.topics().getFirst().partitions().getFirst().committedOffset();
    assertAll(() -> assertThat(offset).isBetween(0L, endOffset));
  }

  /** Java's {@code commitSync} throws for this refusal, long after the outage has begun. */
  @Test
  @ExpectedToFail(withExceptions = MultipleFailuresError.class)
  void keepsGenerationOfMemberThatCommitsIdleTopicDuringOutage() {
    ClassicMember member = startMember(JAVA);

    stopShard();
    if (!isRebalanceRequired(member)) {
      Errors error = member.commitOffset(AFFECTED_TOPIC, 1);
      assertAll(
          () -> assertThat(error).isNotIn(Errors.REBALANCE_IN_PROGRESS, Errors.ILLEGAL_GENERATION));
    }
  }

  /** The Streams leader blocks in each rebalance until it has described its changelog topics. */
  @Test
  @ExpectedToFail(withExceptions = MultipleFailuresError.class)
  void requiresNoRebalanceThatStatefulStreamsJobCannotComplete() {
    ClassicMember member = createMember(JAVA);
    syncStreamsMember(member, encodeAssignment(ByteBuffer.allocate(0)));
    assertThat(member.commitOffset(AFFECTED_TOPIC, 0)).isEqualTo(Errors.NONE);

    stopShard();
    if (isRebalanceRequired(member)) {
      var request = new DescribeTopicPartitionsRequestData();
      request.topics().add(new TopicRequest().setName(AFFECTED_TOPIC));
      var page = (DescribeTopicPartitionsResponseData) member.client.callApi(request, 0);
      short errorCode = page.topics().find(AFFECTED_TOPIC).errorCode();
      assertAll(() -> assertThat(Errors.forCode(errorCode)).isEqualTo(Errors.NONE));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void withholdsTopicWhoseRangesAreAllCommitted(boolean movesCoordinator) {
    ClassicMember member = startMember("librdkafka");
    assertThat(member.commitOffset(AFFECTED_TOPIC, 1)).isEqualTo(Errors.NONE);

    stopShard();
    if (movesCoordinator) {
      cluster.drainCoordinator();
      member.reconnect("librdkafka");
      cluster.simulator.runFor(Duration.ofSeconds(10));
    }

    assertThat(member.sendHeartbeat()).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
  }

  @Test
  void withholdsUncommittedRangeWhoseOwnerWaitsForItsOffset() {
    ClassicMember member = startMember(JAVA);
    stopShard();

    member.client.callApi(GroupRequests.createOffsetFetch(AFFECTED_TOPIC), 5);

    assertThat(member.sendHeartbeat()).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
  }

  @Test
  void withholdsUncommittedRangeSoThatKip848MemberCanJoin() {
    ClassicMember member = startMember(JAVA);
    stopShard();

    cluster
        .connectKafkaClient()
        .callApi(GroupRequests.createJoin().setSubscribedTopicNames(List.of(healthyTopic)), 1);

    assertThat(member.sendHeartbeat()).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
  }

  private void restartShard() {
    failingIds.forEach(id -> cluster.brokers.findBroker(id).orElseThrow().restartProcess());
    cluster.simulator.runFor(Duration.ofSeconds(20));
    assertThat(cluster.fetchTopic(AFFECTED_TOPIC).hasFailure()).isFalse();
  }

  private void killVoters() {
    failingIds.forEach(
        id -> cluster.brokers.findBroker(id).orElseThrow().getMachine().killProcess());
  }

  private void stopShard() {
    killVoters();
    cluster.simulator.runFor(Duration.ofSeconds(20));
    // A fetch of the group's own offsets would tell the coordinator that a member waits for them.
    var fetch = GroupFetchRequest.newBuilder().setGroup("observer").addTopics(AFFECTED_TOPIC);
    assertThat(
            GroupCluster.findError(cluster.callMethod(GroupMethods.FETCH_OFFSETS, fetch.build())))
        .isPresent();
    assertThat(cluster.fetchTopic(healthyTopic).hasFailure()).isFalse();
  }

  private ClassicMember createMember(String library) {
    var subscription =
        new ConsumerPartitionAssignor.Subscription(List.of(AFFECTED_TOPIC, healthyTopic));
    return new ClassicMember(
        cluster, library, Utils.toArray(ConsumerProtocol.serializeSubscription(subscription)));
  }

  private ClassicMember startMember(String library) {
    ClassicMember member = createMember(library);
    member.joinGroup();
    member.syncGroup(encodeAssignment(ByteBuffer.allocate(0)));
    member.client.callApi(GroupRequests.createOffsetFetch(AFFECTED_TOPIC), 5);
    member.client.callApi(GroupRequests.createOffsetFetch(healthyTopic), 5);
    assertThat(member.sendHeartbeat()).isEqualTo(Errors.NONE);
    return member;
  }

  private byte[] encodeAssignment(ByteBuffer userData) {
    var partitions =
        List.of(new TopicPartition(AFFECTED_TOPIC, 0), new TopicPartition(healthyTopic, 0));
    return Utils.toArray(
        ConsumerProtocol.serializeAssignment(
            new ConsumerPartitionAssignor.Assignment(partitions, userData)));
  }

  private static List<TopicPartition> syncStreamsMember(ClassicMember member, byte[] assignment) {
    member.client.sendRequest(
        ClassicJoins.createJoin(member, ConsumerProtocol.PROTOCOL_TYPE, "stream"), 5);
    member.awaitJoin();
    return ConsumerProtocol.deserializeAssignment(
            ByteBuffer.wrap(member.syncGroup(assignment).assignment()))
        .partitions();
  }

  private static boolean isRebalanceRequired(ClassicMember member) {
    Errors error = member.sendHeartbeat();
    assertThat(error).isIn(Errors.NONE, Errors.REBALANCE_IN_PROGRESS);
    return error == Errors.REBALANCE_IN_PROGRESS;
  }

  /** Asks for both topics, as a consumer does, and returns the entries of the affected one. */
  private List<MetadataResponseTopic> describeAffectedTopic(SimulatedKafkaClient client) {
    return describeAffectedTopic(client, true);
  }

  private List<MetadataResponseTopic> describeAffectedTopic(
      SimulatedKafkaClient client, boolean allowsCreation) {
    var request =
        new MetadataRequestData()
            .setAllowAutoTopicCreation(allowsCreation)
            .setTopics(
                List.of(
                    new MetadataRequestTopic().setName(AFFECTED_TOPIC),
                    new MetadataRequestTopic().setName(healthyTopic)));
    return ((MetadataResponseData) client.callApi(request, 5))
        .topics().stream().filter(entry -> entry.name().equals(AFFECTED_TOPIC)).toList();
  }
}
