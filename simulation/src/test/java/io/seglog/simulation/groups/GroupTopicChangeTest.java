package io.seglog.simulation.groups;

import static io.seglog.simulation.SimulatedKafkaClient.JAVA;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.seglog.groups.statemachine.TopicUuids;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.cluster.SimulatedBroker;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Subscription;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Kafka members name their topics, and must notice that one was recreated or has grown. */
class GroupTopicChangeTest {
  private static final String TOPIC = "clicks";

  private final GroupCluster cluster = new GroupCluster(3);

  @BeforeEach
  void createTopic() {
    cluster.createTopic(TOPIC, 1);
  }

  @ParameterizedTest
  @CsvSource({"0, false", "12, false", "12, true"})
  void refusesClassicCommitUntilMemberHasDroppedRecreatedTopic(
      int delaySeconds, boolean movesCoordinator) {
    var member = new ClassicMember(cluster, JAVA, TOPIC);
    member.takeRanges(TOPIC, 1);
    recreateTopic();
    cluster.simulator.runFor(Duration.ofSeconds(delaySeconds));
    if (movesCoordinator) {
      cluster.drainCoordinator();
      member.reconnect(JAVA);
    }

    assertThat(member.commitOffset(TOPIC, 100)).isEqualTo(Errors.REBALANCE_IN_PROGRESS);

    assertThat(cluster.fetchOffsets(TOPIC)).isEmpty();
    assertThat(member.sendHeartbeat()).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
    assertThat(member.takeRanges(TOPIC, 1)).isEmpty();
    assertThat(member.sendHeartbeat()).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
    assertThat(member.takeRanges(TOPIC, 1)).hasSize(1);
    assertThat(member.commitOffset(TOPIC, 1)).isEqualTo(Errors.NONE);
  }

  /** Without an offset, the member would apply {@code auto.offset.reset=latest}. */
  @ParameterizedTest
  @CsvSource({"0, false", "400, false", "6, true"})
  void startsClassicMemberAtFirstRecordOfRecreatedTopic(
      int absenceSeconds, boolean movesCoordinator) {
    var member = new ClassicMember(cluster, JAVA, TOPIC);
    member.takeRanges(TOPIC, 1);
    assertThat(fetchKafkaOffset()).isEqualTo(-1);
    deleteTopic();
    cluster.simulator.runFor(Duration.ofSeconds(absenceSeconds));
    cluster.createTopic(TOPIC, 1);
    if (movesCoordinator) {
      cluster.drainCoordinator();
    }
    member.reconnect(JAVA);
    assertThat(member.takeRanges(TOPIC, 1)).isEmpty();
    assertThat(member.takeRanges(TOPIC, 1)).hasSize(1);

    assertThat(fetchKafkaOffset()).isZero();

    assertThat(member.commitOffset(TOPIC, 7)).isEqualTo(Errors.NONE);
    assertThat(fetchKafkaOffset()).isEqualTo(7);
  }

  /** librdkafka omits an absent topic from its subscription, until its next metadata refresh. */
  @ParameterizedTest
  @CsvSource({"80, 0, false", "10, 400, false", "80, 0, true"})
  void startsMemberAtFirstRecordOfTopicThatItOmittedWhileAbsent(
      int absenceSeconds, int refreshSeconds, boolean movesCoordinator) {
    cluster.createTopic("other", 1);
    var member = new ClassicMember(cluster, JAVA, TOPIC);
    member.takeRanges(TOPIC, 1);
    deleteTopic();
    cluster.simulator.runFor(Duration.ofSeconds(6));
    member.subscription = ClassicMember.encodeSubscription("other");
    member.takeRanges("other", 1);
    cluster.simulator.runFor(Duration.ofSeconds(absenceSeconds));
    if (movesCoordinator) {
      cluster.drainCoordinator();
    }
    cluster.createTopic(TOPIC, 1);
    cluster.simulator.runFor(Duration.ofSeconds(refreshSeconds));
    member.reconnect(JAVA);
    member.subscription = ClassicMember.encodeSubscription(TOPIC);
    member.takeRanges(TOPIC, 1);

    assertThat(fetchKafkaOffset()).isZero();
  }

  /** The member learns of the deletion from its fetch, before the coordinator's next lookup. */
  @Test
  void startsMemberAtFirstRecordOfTopicThatItDroppedBeforeNextLookup() {
    cluster.createTopic("other", 1);
    var member = new ClassicMember(cluster, JAVA, TOPIC);
    member.takeRanges(TOPIC, 1);
    deleteTopic();
    member.subscription = ClassicMember.encodeSubscription("other");
    member.takeRanges("other", 1);
    cluster.simulator.runFor(Duration.ofSeconds(10));
    cluster.createTopic(TOPIC, 1);
    member.subscription = ClassicMember.encodeSubscription(TOPIC);
    member.takeRanges(TOPIC, 1);

    assertThat(fetchKafkaOffset()).isZero();
  }

  @Test
  void givesNoOffsetToMemberThatDroppedTopicBeforeDeletion() {
    cluster.createTopic("other", 1);
    var member = new ClassicMember(cluster, JAVA, TOPIC);
    member.takeRanges(TOPIC, 1);
    member.subscription = ClassicMember.encodeSubscription("other");
    member.takeRanges("other", 1);
    cluster.simulator.runFor(Duration.ofMillis(200));
    recreateTopic();
    cluster.simulator.runFor(Duration.ofSeconds(6));
    member.subscription = ClassicMember.encodeSubscription(TOPIC);
    member.takeRanges(TOPIC, 1);

    assertThat(fetchKafkaOffset()).isEqualTo(-1);
  }

  /** sarama and KafkaJS cannot join while their topic is absent. */
  @ParameterizedTest
  @CsvSource({"6, 80", "6, 900", "0, 10", "0, 80"})
  void startsMemberAtFirstRecordAfterGroupWasEmptyDuringAbsence(
      int leaveDelaySeconds, int absenceSeconds) {
    leaveGroupAfterDeletion(leaveDelaySeconds);
    cluster.simulator.runFor(Duration.ofSeconds(absenceSeconds));
    cluster.createTopic(TOPIC, 1);
    assertThat(fetchKafkaOffset()).as("offset of the group without members").isEqualTo(-1);
    new ClassicMember(cluster, JAVA, TOPIC).takeRanges(TOPIC, 1);

    assertThat(fetchKafkaOffset()).isZero();
  }

  @Test
  void startsMemberAtFirstRecordAfterEmptyGroupMovedDuringAbsence() {
    leaveGroupAfterDeletion(6);
    cluster.drainCoordinator();
    cluster.createTopic(TOPIC, 1);
    new ClassicMember(cluster, JAVA, TOPIC).takeRanges(TOPIC, 1);
    long offset = fetchKafkaOffset();

    assertAll(() -> assertThat(offset).isZero());
  }

  @Test
  void startsMemberAtFirstRecordAfterEachBrokerCrashedDuringAbsence() {
    leaveGroupAfterDeletion(6);
    for (SimulatedBroker broker : cluster.brokers.getBrokers()) {
      restartBrokers(List.of(broker));
    }

    assertThat(fetchOffsetOfNewMemberAfterCreation()).isZero();
  }

  @Test
  void startsMemberAtFirstRecordAfterAllBrokersCrashedTogetherDuringAbsence() {
    leaveGroupAfterDeletion(6);
    restartBrokers(cluster.brokers.getBrokers());
    long offset = fetchOffsetOfNewMemberAfterCreation();

    assertAll(() -> assertThat(offset).isZero());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void marksTopicDeletedAfterAllBrokersCrashedOnlyIfItHadReader(boolean hasReader) {
    var member = new ClassicMember(cluster, JAVA, TOPIC);
    member.takeRanges(TOPIC, 1);
    cluster.simulator.runFor(Duration.ofSeconds(6));
    if (!hasReader) {
      member.leaveGroup();
    }
    restartBrokers(cluster.brokers.getBrokers());
    deleteTopic();

    assertThat(fetchOffsetOfNewMemberAfterCreation()).isEqualTo(hasReader ? 0 : -1);
  }

  @ParameterizedTest
  @CsvSource({"false, true, 0", "true, true, 0", "false, false, -1", "true, false, -1"})
  void startsAtFirstRecordOnlyIfCrashedCoordinatorMissedDeletionUnderMember(
      boolean isStatic, boolean keepsMember, long expectedOffset) {
    var member =
        isStatic
            ? new ClassicMember(cluster, JAVA, TOPIC, "instance")
            : new ClassicMember(cluster, JAVA, TOPIC);
    member.takeRanges(TOPIC, 1);
    cluster.simulator.runFor(Duration.ofSeconds(6));
    if (!keepsMember) {
      member.leaveGroup();
      cluster.simulator.runFor(Duration.ofSeconds(6));
    }
    cluster.getCoordinator().getMachine().killProcess();
    deleteTopic();
    cluster.simulator.runFor(Duration.ofSeconds(10));

    assertThat(fetchOffsetOfNewMemberAfterCreation()).isEqualTo(expectedOffset);
  }

  @Test
  void givesNoOffsetIfMemberLeftBeforeDeletionWhileCoordinatorWasDown() {
    var member = new ClassicMember(cluster, JAVA, TOPIC);
    member.takeRanges(TOPIC, 1);
    cluster.simulator.runFor(Duration.ofSeconds(6));
    SimulatedBroker coordinator = cluster.getCoordinator();
    coordinator.getMachine().killProcess();
    cluster.simulator.runFor(Duration.ofSeconds(10));
    member.reconnect(JAVA);
    member.leaveGroup();
    cluster.simulator.runFor(Duration.ofMinutes(2));
    deleteTopic();
    restartBrokers(List.of(coordinator));
    long offset = fetchOffsetOfNewMemberAfterCreation();

    assertAll(() -> assertThat(offset).isEqualTo(-1));
  }

  @Test
  void givesNoOffsetAfterDeletionOfGroupAndCoordinatorCrash() {
    leaveGroupAfterDeletion(6);
    cluster
        .connectKafkaClient(JAVA)
        .callApi(new DeleteGroupsRequestData().setGroupsNames(List.of(GroupCluster.GROUP)), 2);
    restartBrokers(List.of(cluster.getCoordinator()));

    assertThat(fetchOffsetOfNewMemberAfterCreation()).isEqualTo(-1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 80})
  void givesNoOffsetAfterDeletionOfGroup(int idleSeconds) {
    leaveGroupAfterDeletion(6);
    cluster.simulator.runFor(Duration.ofSeconds(idleSeconds));
    cluster
        .connectKafkaClient(JAVA)
        .callApi(new DeleteGroupsRequestData().setGroupsNames(List.of(GroupCluster.GROUP)), 2);
    cluster.createTopic(TOPIC, 1);
    new ClassicMember(cluster, JAVA, TOPIC).takeRanges(TOPIC, 1);

    assertThat(fetchKafkaOffset()).isEqualTo(-1);
  }

  @ParameterizedTest
  @CsvSource({"false, -1", "true, 0"})
  void startsAtFirstRecordOnlyIfKip848MemberLeftAfterDeletion(
      boolean leavesAfterDeletion, long expectedOffset) {
    SimulatedKafkaClient client = cluster.connectKafkaClient();
    var heartbeat = GroupRequests.createJoin().setSubscribedTopicNames(List.of(TOPIC));
    client.callApi(heartbeat, 1);
    cluster.simulator.runFor(Duration.ofSeconds(2));
    client.callApi(heartbeat, 1);
    if (leavesAfterDeletion) {
      deleteTopic();
    }
    client.callApi(heartbeat.duplicate().setMemberEpoch(-1), 1);
    cluster.simulator.runFor(Duration.ofMillis(200));
    if (!leavesAfterDeletion) {
      deleteTopic();
    }
    cluster.createTopic(TOPIC, 1);
    cluster.simulator.runFor(Duration.ofSeconds(6));
    client.callApi(heartbeat, 1);

    assertThat(fetchKafkaOffset()).isEqualTo(expectedOffset);
  }

  /** librdkafka omits an absent topic from its subscription, and refreshes it after 5 minutes. */
  @Test
  @ExpectedToFail(withExceptions = MultipleFailuresError.class)
  void tellsLibrdkafkaMemberOfCreatedTopicThatItOmits() {
    var member = new ClassicMember(cluster, "librdkafka", TOPIC);
    member.takeRanges(TOPIC, 1);
    cluster.createTopic("created", 1);
    cluster.simulator.runFor(Duration.ofSeconds(6));
    Errors error = member.sendHeartbeat();

    assertAll(() -> assertThat(error).isEqualTo(Errors.REBALANCE_IN_PROGRESS));
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 400})
  void tellsLibrdkafkaMemberOfRecreatedTopicThatItOmits(int absenceSeconds) {
    cluster.createTopic("other", 1);
    var member = new ClassicMember(cluster, "librdkafka", TOPIC);
    member.takeRanges(TOPIC, 1);
    deleteTopic();
    member.subscription = ClassicMember.encodeSubscription("other");
    member.takeRanges("other", 1);
    cluster.simulator.runFor(Duration.ofSeconds(absenceSeconds));
    cluster.createTopic(TOPIC, 1);
    cluster.simulator.runFor(Duration.ofSeconds(6));
    Errors error = member.sendHeartbeat();

    assertAll(() -> assertThat(error).isEqualTo(Errors.REBALANCE_IN_PROGRESS));
    // The member may have dropped the topic on purpose.
    assertThat(List.of(member.sendHeartbeat(), member.sendHeartbeat())).endsWith(Errors.NONE);
  }

  @ParameterizedTest
  @CsvSource({"10, ''", "11, ''", "12,", "13,"})
  void describesDeletedTopicIdWithoutName(int version, @Nullable String expectedName) {
    Uuid topicId = TopicUuids.toUuid(cluster.createTopic("other", 1).getTopicId());
    cluster.<Empty>awaitValue(callback -> cluster.admin.deleteTopic("other", callback));
    var request = new MetadataRequestData();
    request.topics().add(new MetadataRequestTopic().setName(null).setTopicId(topicId));

    var response =
        (MetadataResponseData) cluster.connectKafkaClient("librdkafka").callApi(request, version);

    assertThat(response.topics())
        .extracting(topic -> topic.name(), topic -> topic.topicId(), topic -> topic.errorCode())
        .containsExactly(tuple(expectedName, topicId, Errors.UNKNOWN_TOPIC_ID.code()));
  }

  /** A KIP-848 member with a pattern learns the names of its assigned topics in this way. */
  @Test
  void letsJavaConsumerResolveOnlyExistingTopicIds() {
    Uuid keptId = TopicUuids.toUuid(cluster.createTopic("kept", 1).getTopicId());
    Uuid deletedId = TopicUuids.toUuid(cluster.createTopic("other", 1).getTopicId());
    cluster.<Empty>awaitValue(callback -> cluster.admin.deleteTopic("other", callback));
    var request = new MetadataRequestData();
    for (Uuid topicId : List.of(deletedId, keptId)) {
      request.topics().add(new MetadataRequestTopic().setTopicId(topicId));
    }

    var response =
        new MetadataResponse(
            (MetadataResponseData) cluster.connectKafkaClient(JAVA).callApi(request, 13),
            (short) 13);

    // The consumer calls errors(), which throws for a null name.
    assertThat(response.errors()).isEmpty();
    assertThat(response.topicMetadata())
        .extracting(topic -> topic.topicId(), topic -> topic.topic())
        .containsExactly(tuple(keptId, "kept"));
  }

  @Test
  void namesTopicInDeletionByIdOnlyIfItExisted() {
    Uuid topicId = TopicUuids.toUuid(cluster.createTopic("other", 1).getTopicId());
    var request = new DeleteTopicsRequestData().setTimeoutMs(10_000);
    request.topics().add(new DeleteTopicsRequestData.DeleteTopicState().setTopicId(topicId));
    SimulatedKafkaClient client = cluster.connectKafkaClient(JAVA);
    client.callApi(new MetadataRequestData(), 12);

    var first = (DeleteTopicsResponseData) client.callApi(request, 6);
    var second = (DeleteTopicsResponseData) client.callApi(request, 6);

    assertThat(Stream.concat(first.responses().stream(), second.responses().stream()))
        .extracting(topic -> topic.name(), topic -> Errors.forCode(topic.errorCode()))
        .containsExactly(tuple("other", Errors.NONE), tuple(null, Errors.UNKNOWN_TOPIC_ID));
  }

  @Test
  void startsKip848MemberAtFirstRecordOfRecreatedTopic() {
    SimulatedKafkaClient client = cluster.connectKafkaClient();
    var heartbeat = GroupRequests.createJoin().setSubscribedTopicNames(List.of(TOPIC));
    client.callApi(heartbeat, 1);
    cluster.simulator.runFor(Duration.ofSeconds(2));
    client.callApi(heartbeat, 1);
    recreateTopic();
    cluster.simulator.runFor(Duration.ofSeconds(6));

    assertThat(fetchKafkaOffset()).isZero();
  }

  /** A static member's session outlasts its process, so it can return after any delay. */
  @ParameterizedTest
  @ValueSource(ints = {0, 400})
  void stopsStartingUncommittedRangeAtFirstRecordFiveMinutesAfterItsOwnerHasFetched(
      int absenceSeconds) {
    var member = new ClassicMember(cluster, JAVA, TOPIC, "instance");
    member.takeRanges(TOPIC, 1);
    recreateTopic();
    cluster.appendRecords(TOPIC, 0, 3);
    cluster.simulator.runFor(Duration.ofSeconds(absenceSeconds));
    member.reconnect(JAVA);
    assertThat(member.takeRanges(TOPIC, 1)).isEmpty();
    assertThat(member.takeRanges(TOPIC, 1)).hasSize(1);
    assertThat(ClassicMember.fetchOffset(member.client, TOPIC, 5)).isZero();

    cluster.simulator.runFor(Duration.ofSeconds(290));
    assertThat(fetchKafkaOffset()).isZero();
    cluster.simulator.runFor(Duration.ofSeconds(30));
    assertThat(fetchKafkaOffset()).isEqualTo(-1);
  }

  /** Without an offset, {@code latest} would skip the records that precede the rebalance. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void startsRangeThatIsAddedUnderReadersAtFirstRecord(boolean killsCoordinator) {
    var member = new ClassicMember(cluster, JAVA, TOPIC);
    member.takeRanges(TOPIC, 1);
    fetchKafkaOffset();
    if (killsCoordinator) {
      cluster.getCoordinator().getMachine().killProcess();
    }
    cluster.<TopicInfo>awaitValue(
        callback -> cluster.admin.alterTopic(TOPIC, 2, Map.of(), Set.of(), callback));
    cluster.appendRecords(TOPIC, 1, 3);
    cluster.simulator.runFor(Duration.ofSeconds(10));
    member.reconnect(JAVA);
    assertThat(member.takeRanges(TOPIC, 2)).hasSize(2);

    var fetch = GroupRequests.createOffsetFetch(TOPIC);
    fetch.topics().getFirst().setPartitionIndexes(List.of(1));
    var response = (OffsetFetchResponseData) member.client.callApi(fetch, 5);

    assertThat(response.topics().getFirst().partitions().getFirst().committedOffset()).isZero();
  }

  /** A member with {@code earliest} sends the same requests, and needs offset 0 instead of 1. */
  @Test
  @ExpectedToFail(withExceptions = MultipleFailuresError.class)
  void keepsLatestPositionAcrossRebalanceBeforeFirstCommit() {
    cluster.appendRecords(TOPIC, 0, 1);
    var member = new ClassicMember(cluster, JAVA, TOPIC);
    member.takeRanges(TOPIC, 1);
    ClassicMember.fetchOffset(member.client, TOPIC, 5);
    cluster.appendRecords(TOPIC, 0, 3);
    member.takeRanges(TOPIC, 1);

    long offset = ClassicMember.fetchOffset(member.client, TOPIC, 5);

    assertAll(() -> assertThat(offset).isOne());
  }

  @Test
  void givesNoOffsetToMemberThatJoinedAfterRecreation() {
    var formerMember = new ClassicMember(cluster, JAVA, TOPIC);
    formerMember.takeRanges(TOPIC, 1);
    formerMember.leaveGroup();
    recreateTopic();
    new ClassicMember(cluster, JAVA, TOPIC).takeRanges(TOPIC, 1);

    assertThat(fetchKafkaOffset()).isEqualTo(-1);
  }

  @Test
  void acceptsCommitOfMemberThatJoinedAfterRecreation() {
    cluster.sendCommit(null, TOPIC, 100);
    recreateTopic();
    var member = new ClassicMember(cluster, JAVA, TOPIC);

    assertThat(member.takeRanges(TOPIC, 1)).hasSize(1);
    assertThat(member.commitOffset(TOPIC, 1)).isEqualTo(Errors.NONE);
  }

  /** Streams fails on a modified assignment, and on {@code REBALANCE_IN_PROGRESS} for a commit. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fencesStreamsMemberUntilItJoinsWithoutRecreatedTopic(boolean movesCoordinator) {
    var member = new ClassicMember(cluster, JAVA, TOPIC);
    member.protocolName = "stream";
    List<TopicPartition> ranges = member.takeRanges(TOPIC, 1);
    recreateTopic();
    if (movesCoordinator) {
      cluster.drainCoordinator();
      member.reconnect(JAVA);
    }

    assertThat(member.commitOffset(TOPIC, 100)).isEqualTo(Errors.NONE);
    assertThat(cluster.fetchOffsets(TOPIC)).isEmpty();
    assertThat(member.sendHeartbeat()).isEqualTo(Errors.ILLEGAL_GENERATION);

    member.subscription =
        Utils.toArray(
            ConsumerProtocol.serializeSubscription(new Subscription(List.of(TOPIC), null, ranges)));
    assertThat(member.takeRanges(TOPIC, 1)).isEqualTo(ranges);
    assertThat(member.commitOffset(TOPIC, 100)).isEqualTo(Errors.NONE);
    assertThat(member.sendHeartbeat()).isEqualTo(Errors.ILLEGAL_GENERATION);
    assertThat(cluster.fetchOffsets(TOPIC)).isEmpty();

    member.subscription = ClassicMember.encodeSubscription(TOPIC);
    assertThat(member.takeRanges(TOPIC, 1)).isEqualTo(ranges);
    assertThat(member.sendHeartbeat()).isEqualTo(Errors.NONE);
    assertThat(member.commitOffset(TOPIC, 1)).isEqualTo(Errors.NONE);
    assertThat(cluster.fetchOffsets(TOPIC)).containsExactly(1L);
  }

  /** Streams commits a topic that leaves its pattern, and fails on a refusal or a fence then. */
  @Test
  void letsStreamsMemberRevokeDeletedTopic() {
    var member = new ClassicMember(cluster, JAVA, TOPIC);
    member.protocolName = "stream";
    member.takeRanges(TOPIC, 1);
    deleteTopic();

    assertThat(member.commitOffset(TOPIC, 100)).isEqualTo(Errors.NONE);
    assertThat(member.sendHeartbeat()).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
    member.takeRanges(TOPIC, 1);
    assertThat(member.commitOffset(TOPIC, 100)).isEqualTo(Errors.NONE);

    cluster.createTopic(TOPIC, 1);
    assertThat(member.commitOffset(TOPIC, 100)).isEqualTo(Errors.ILLEGAL_GENERATION);
    assertThat(cluster.fetchOffsets(TOPIC)).isEmpty();
  }

  /** After that error, Streams drops its member id without leaving the group. */
  @Test
  void rebalancesPromptlyAfterFencedStreamsMemberJoinsWithNewId() {
    var member = new ClassicMember(cluster, JAVA, TOPIC);
    member.protocolName = "stream";
    member.takeRanges(TOPIC, 1);
    recreateTopic();
    member.commitOffset(TOPIC, 100);
    Errors error = member.sendHeartbeat();
    assertThat(error).isNotEqualTo(Errors.NONE);

    if (error == Errors.ILLEGAL_GENERATION) {
      member.memberId = "";
      member.memberId =
          ((JoinGroupResponseData) member.client.callApi(member.createJoin(), 5)).memberId();
    }
    member.client.sendRequest(member.createJoin(), 5);
    cluster.simulator.runFor(Duration.ofSeconds(10));

    assertAll(() -> assertThat(member.client.hasResponse()).isTrue());
  }

  /** After a refused heartbeat, the next commit fails inside the client, with the same effect. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void removesStreamsMemberFencedByHeartbeatAtNextNewJoin(boolean movesCoordinator) {
    var member = new ClassicMember(cluster, JAVA, TOPIC);
    member.protocolName = "stream";
    member.takeRanges(TOPIC, 1);
    recreateTopic();
    cluster.simulator.runFor(Duration.ofSeconds(6));
    assertThat(member.sendHeartbeat()).isEqualTo(Errors.ILLEGAL_GENERATION);
    if (movesCoordinator) {
      cluster.drainCoordinator();
      member.reconnect(JAVA);
    }

    member.memberId = "";
    member.client.callApi(member.createJoin(), 5);

    assertThat(cluster.describeGroup().getMembersList()).isEmpty();
  }

  @Test
  void refusesClassicCommitOfDeletedTopicWithFinalError() {
    var member = new ClassicMember(cluster, JAVA, TOPIC);
    member.takeRanges(TOPIC, 1);
    deleteTopic();

    assertThat(member.commitOffset(TOPIC, 100)).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
  }

  /**
   * The Java client retries {@code STALE_MEMBER_EPOCH} before a revocation, and {@code
   * UNKNOWN_TOPIC_OR_PARTITION} in {@code commitSync}.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesKip848CommitOfRecreatedTopicWithFinalError(boolean recreatesTopic) {
    SimulatedKafkaClient client = cluster.connectKafkaClient();
    var heartbeat = GroupRequests.createJoin().setSubscribedTopicNames(List.of(TOPIC));
    client.callApi(heartbeat, 1);
    cluster.simulator.runFor(Duration.ofSeconds(2));
    var joined = (ConsumerGroupHeartbeatResponseData) client.callApi(heartbeat, 1);
    assertThat(joined.assignment().topicPartitions()).hasSize(1);
    deleteTopic();
    if (recreatesTopic) {
      cluster.createTopic(TOPIC, 1);
    }
    cluster.simulator.runFor(Duration.ofSeconds(6));
    client.callApi(heartbeat.setMemberEpoch(joined.memberEpoch()).setTopicPartitions(null), 1);

    OffsetCommitRequestData commit =
        GroupCluster.createKafkaCommit(
                TOPIC, new OffsetCommitRequestPartition().setCommittedOffset(100))
            .setMemberId(joined.memberId())
            .setGenerationIdOrMemberEpoch(joined.memberEpoch());

    assertThat(GroupCluster.listErrors(client.callApi(commit, 9)))
        .containsExactly(Errors.UNKNOWN_MEMBER_ID);
    if (recreatesTopic) {
      assertThat(cluster.fetchOffsets(TOPIC)).isEmpty();
    }
  }

  /**
   * A rebalance or a disconnect makes the leader refresh its metadata, depending on the library.
   */
  @ParameterizedTest
  @CsvSource({
    "apache-kafka-java, NONE, true",
    "librdkafka, REBALANCE_IN_PROGRESS, false",
    "kafkajs, REBALANCE_IN_PROGRESS, true"
  })
  void tellsClassicLeaderOfAddedRange(String library, Errors expectedError, boolean disconnects) {
    var member = new ClassicMember(cluster, library, TOPIC);
    member.takeRanges(TOPIC, 1);
    cluster.<TopicInfo>awaitValue(
        callback -> cluster.admin.alterTopic(TOPIC, 2, Map.of(), Set.of(), callback));
    cluster.simulator.runFor(Duration.ofSeconds(6));

    assertThat(member.sendHeartbeat()).isEqualTo(expectedError);
    member.client.sendRequest(new ApiVersionsRequestData(), 0);
    assertThat(member.client.awaitResponse().isEmpty()).isEqualTo(disconnects);

    member.reconnect(library);
    member.takeRanges(TOPIC, 2);
    assertThat(List.of(member.sendHeartbeat(), member.sendHeartbeat())).containsOnly(Errors.NONE);
  }

  /** The new process already knows the range, so a refresh of its metadata shows no change. */
  @Test
  void rebalancesForRangeAddedDuringRestartOfStaticJavaLeader() {
    var member = new ClassicMember(cluster, JAVA, TOPIC, "instance");
    member.takeRanges(TOPIC, 1);
    assertThat(member.sendHeartbeat()).isEqualTo(Errors.NONE);
    member.restartStaticLeader(JAVA);
    assertThat(member.sendHeartbeat()).isEqualTo(Errors.NONE);
    cluster.<TopicInfo>awaitValue(
        callback -> cluster.admin.alterTopic(TOPIC, 2, Map.of(), Set.of(), callback));
    cluster.simulator.runFor(Duration.ofSeconds(6));
    member.restartStaticLeader(JAVA);

    assertThat(member.sendHeartbeat()).isEqualTo(Errors.REBALANCE_IN_PROGRESS);

    member.reconnect(JAVA);
    member.takeRanges(TOPIC, 2);
    assertThat(List.of(member.sendHeartbeat(), member.sendHeartbeat())).containsOnly(Errors.NONE);
  }

  @Test
  void rebalancesForTopicCreatedDuringRestartOfStaticJavaLeader() {
    var member = new ClassicMember(cluster, JAVA, "created", "instance");
    member.takeRanges("created", 0);
    assertThat(member.sendHeartbeat()).isEqualTo(Errors.NONE);
    cluster.createTopic("created", 1);
    cluster.simulator.runFor(Duration.ofSeconds(6));
    member.restartStaticLeader(JAVA);

    assertThat(member.sendHeartbeat()).isEqualTo(Errors.REBALANCE_IN_PROGRESS);

    member.reconnect(JAVA);
    assertThat(member.takeRanges("created", 1)).hasSize(1);
    assertThat(List.of(member.sendHeartbeat(), member.sendHeartbeat())).containsOnly(Errors.NONE);
  }

  /** The leader's metadata keeps the deleted topic's range count through both rebalances. */
  @ParameterizedTest
  @ValueSource(ints = {0, 6})
  void tellsClassicLeaderOfRangesThatRecreationHasAdded(int absenceSeconds) {
    var member = new ClassicMember(cluster, "librdkafka", TOPIC);
    member.takeRanges(TOPIC, 1);
    assertThat(member.sendHeartbeat()).isEqualTo(Errors.NONE);
    deleteTopic();
    cluster.simulator.runFor(Duration.ofSeconds(absenceSeconds));
    cluster.createTopic(TOPIC, 3);
    cluster.simulator.runFor(Duration.ofSeconds(6));
    assertThat(member.takeRanges(TOPIC, 1)).isEmpty();
    assertThat(member.takeRanges(TOPIC, 1)).hasSize(1);

    assertThat(member.sendHeartbeat()).isEqualTo(Errors.REBALANCE_IN_PROGRESS);

    member.takeRanges(TOPIC, 3);
    assertThat(member.sendHeartbeat()).isEqualTo(Errors.NONE);
  }

  /** The disconnect refreshes the leader's metadata before the recreated topic is assigned. */
  @Test
  void disconnectsJavaLeaderAtFirstHeartbeatAfterRecreationWithMoreRanges() {
    var member = new ClassicMember(cluster, JAVA, TOPIC);
    member.takeRanges(TOPIC, 1);
    assertThat(member.sendHeartbeat()).isEqualTo(Errors.NONE);
    deleteTopic();
    cluster.createTopic(TOPIC, 3);
    cluster.simulator.runFor(Duration.ofSeconds(6));

    assertThat(member.sendHeartbeat()).isEqualTo(Errors.REBALANCE_IN_PROGRESS);

    member.client.sendRequest(new ApiVersionsRequestData(), 0);
    assertThat(member.client.awaitResponse()).isEmpty();
  }

  @Test
  void tellsClassicLeaderOfRangeThatWasAddedBeforeItsFirstJoin() {
    var member = new ClassicMember(cluster, "librdkafka", TOPIC);
    cluster.<TopicInfo>awaitValue(
        callback -> cluster.admin.alterTopic(TOPIC, 2, Map.of(), Set.of(), callback));
    member.takeRanges(TOPIC, 1);

    assertThat(member.sendHeartbeat()).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
  }

  /** The reports end, because the leader may be unable to describe that topic. */
  @Test
  void tellsClassicLeaderOfUnassignedTopicOfFollower() {
    cluster.createTopic("views", 1);
    var leader = new ClassicMember(cluster, "librdkafka", TOPIC);
    leader.takeRanges(TOPIC, 1);
    var follower = new ClassicMember(cluster, "librdkafka", "views");
    var errors = new ArrayList<Errors>();

    for (int round = 0; round < 4; round++) {
      // A new member or the leader starts the rebalance.
      for (var member : round == 0 ? List.of(follower, leader) : List.of(leader, follower)) {
        member.client.sendRequest(member.createJoin(), 5);
        cluster.simulator.runFor(Duration.ofSeconds(1));
      }
      leader.awaitJoin();
      leader.syncGroup(ClassicMember.encodeAssignment(TOPIC, 1));
      follower.awaitJoin();
      errors.add(leader.sendHeartbeat());
    }

    assertThat(errors.subList(0, 3)).containsOnly(Errors.REBALANCE_IN_PROGRESS);
    assertThat(errors.getLast()).isEqualTo(Errors.NONE);
  }

  private void leaveGroupAfterDeletion(int delaySeconds) {
    var member = new ClassicMember(cluster, JAVA, TOPIC);
    member.takeRanges(TOPIC, 1);
    deleteTopic();
    cluster.simulator.runFor(Duration.ofSeconds(delaySeconds));
    member.leaveGroup();
  }

  private void restartBrokers(List<SimulatedBroker> brokers) {
    cluster.simulator.runFor(Duration.ofSeconds(1));
    brokers.forEach(SimulatedBroker::restartProcess);
    cluster.runUntil(() -> brokers.stream().allMatch(SimulatedBroker::isReady));
  }

  private long fetchOffsetOfNewMemberAfterCreation() {
    cluster.createTopic(TOPIC, 1);
    new ClassicMember(cluster, JAVA, TOPIC).takeRangeAfterRebalanceTimeout(TOPIC);
    return fetchKafkaOffset();
  }

  private long fetchKafkaOffset() {
    var response =
        (OffsetFetchResponseData)
            cluster.connectKafkaClient().callApi(GroupRequests.createOffsetFetch(TOPIC), 5);
    assertThat(Errors.forCode(response.errorCode())).isEqualTo(Errors.NONE);
    return response.topics().getFirst().partitions().getFirst().committedOffset();
  }

  private void deleteTopic() {
    cluster.<Empty>awaitValue(callback -> cluster.admin.deleteTopic(TOPIC, callback));
  }

  private void recreateTopic() {
    deleteTopic();
    cluster.createTopic(TOPIC, 1);
  }
}
