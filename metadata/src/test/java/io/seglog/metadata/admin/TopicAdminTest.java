package io.seglog.metadata.admin;

import static io.seglog.metadata.MetadataCluster.TIMEOUT_NANOS;
import static io.seglog.metadata.TestOperations.assertFailure;
import static io.seglog.metadata.TestOperations.buildAdvance;
import static io.seglog.metadata.TestOperations.buildCreate;
import static io.seglog.metadata.TestOperations.buildGroupKey;
import static io.seglog.metadata.TestOperations.buildSeal;
import static io.seglog.metadata.TestOperations.buildSealAndOpen;
import static io.seglog.metadata.TestOperations.buildTrim;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.metadata.MetadataCluster;
import io.seglog.metadata.TestBroker;
import io.seglog.metadata.operation.Operations;
import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.BrokerInfo;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.GroupTopicSummary;
import io.seglog.protocol.message.ListSegments;
import io.seglog.protocol.message.ListTopics;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.OperationResult;
import io.seglog.protocol.message.TopicSummary;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TopicAdminTest {
  private final MetadataCluster cluster = new MetadataCluster(4, 2);
  private final TestBroker broker = cluster.brokers.getLast();

  @Test
  void addsAddressesOfExactlyTheBrokersThatResultNames() {
    RangeId rangeId = cluster.createTopic("t", 1).getRangeId(0);
    cluster.rollRange(rangeId, 0, null, cluster.brokers.subList(0, 2));
    cluster.rollRange(rangeId, 1, buildSeal(5), cluster.brokers.subList(1, 3));
    Operation listSegments =
        Operation.newBuilder()
            .setListSegments(ListSegments.newBuilder().setRange(rangeId.toKey()))
            .build();

    assertThat(sendAsClient(Operations.createLookup("t")).getValue().getBrokersList())
        .extracting(BrokerInfo::getHost)
        .containsExactly("b1", "b2");
    assertThat(sendAsClient(listSegments).getValue().getBrokersList())
        .extracting(BrokerInfo::getHost)
        .containsExactlyInAnyOrder("b0", "b1", "b2");
  }

  @Test
  void refusesInvalidRequestsBeforeTheyReachShard() {
    var wrongId = new TopicId(0, 0);

    assertFailure(sendAsClient(Operation.getDefaultInstance()), ErrorCode.UNSUPPORTED);
    assertFailure(
        sendAsClient(buildSealAndOpen(wrongId.getRangeId(0), 0, null, List.of())),
        ErrorCode.NOT_AUTHORIZED);
    assertFailure(sendAsClient(cluster.generateCreate("a/b", 1)), ErrorCode.INVALID_TOPIC_NAME);
    assertFailure(sendAsClient(Operations.createLookup("")), ErrorCode.INVALID_TOPIC_NAME);
    assertFailure(sendAsClient(cluster.generateCreate("t", 0)), ErrorCode.INVALID_REQUEST);
    assertFailure(sendAsClient(cluster.generateCreate("t", 10_001)), ErrorCode.INVALID_REQUEST);
    assertFailure(
        sendAsClient(cluster.generateCreate("t", 1, "cleanup.policy=unknown")),
        ErrorCode.INVALID_CONFIG);
    assertFailure(sendAsClient(buildCreate("t", wrongId, 1, 0)), ErrorCode.INVALID_REQUEST);
    assertFailure(
        sendAsClient(
            Operation.newBuilder().setListTopics(ListTopics.newBuilder().setShardId(-1)).build()),
        ErrorCode.INVALID_REQUEST);
    assertThat(cluster.sumMetric("shard_commands") + cluster.sumMetric("shard_reads")).isZero();
  }

  @Test
  void trimsAtMostToCommitOffset() {
    RangeId rangeId = cluster.createTopic("t", 1).getRangeId(0);
    cluster.rollRange(rangeId, 0, null, cluster.brokers.subList(0, 3));

    assertFailure(
        sendAsClient(buildTrim(rangeId, TestBroker.COMMIT_OFFSET + 1)),
        ErrorCode.OFFSET_OUT_OF_RANGE);
    assertFailure(sendAsClient(buildTrim(rangeId, -2)), ErrorCode.OFFSET_OUT_OF_RANGE);
    assertThat(sendAsClient(buildTrim(rangeId, 10)).getValue().getStartOffset()).isEqualTo(10);
    assertThat(
            sendAsClient(buildTrim(rangeId, TopicAdmin.TRIM_TO_COMMIT_OFFSET))
                .getValue()
                .getStartOffset())
        .isEqualTo(TestBroker.COMMIT_OFFSET);
  }

  @Test
  void mergesPagesOfAllShardsInNameOrder() {
    List<String> names = IntStream.range(10_000, 15_000).mapToObj(index -> "t" + index).toList();
    names.forEach(name ->
        broker.router.submitOperation(cluster.generateCreate(name, 1), TIMEOUT_NANOS, _ -> {}));
    cluster.runForSeconds(1);

    Listing<TopicSummary> first = listTopics("", 2500);
    Listing<TopicSummary> second = listTopics(first.items().getLast().getName(), 2500);

    assertThat(
            Stream.concat(first.items().stream(), second.items().stream())
                .map(TopicSummary::getName)
                .toList())
        .isEqualTo(names);
    assertThat(first.hasMore()).isTrue();
    assertThat(second.hasMore()).isFalse();
    assertThat(second.unavailableShardIds()).isEmpty();
  }

  @Test
  void listsTopicsOfOneGroupAcrossShards() {
    List<String> names = List.of("a", "b", "c", "d", "e");
    for (String name : names) {
      TopicId topicId = cluster.createTopic(name, 1);
      List.of("g", "h")
          .forEach(group ->
              cluster.executeOperation(
                  buildAdvance(buildGroupKey(group, topicId), 1, Long.MAX_VALUE)));
    }

    Result<Listing<GroupTopicSummary>> listing =
        cluster.simulator.awaitResult(
            callback -> broker.admin.listGroupTopics("g", 100, TIMEOUT_NANOS, callback));

    assertThat(listing.getValue().items())
        .extracting(GroupTopicSummary::getTopicName)
        .containsExactlyInAnyOrderElementsOf(names);
  }

  private Result<OperationResult> sendAsClient(Operation operation) {
    return cluster.callBroker(broker, ClientMethods.METADATA, operation);
  }

  private Listing<TopicSummary> listTopics(String afterName, int limit) {
    Result<Listing<TopicSummary>> result =
        cluster.simulator.awaitResult(
            callback -> broker.admin.listTopics("t", afterName, limit, TIMEOUT_NANOS, callback));
    return result.getValue();
  }
}
