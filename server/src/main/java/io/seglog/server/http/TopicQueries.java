package io.seglog.server.http;

import io.seglog.membership.Member;
import io.seglog.metadata.admin.TopicAdmin;
import io.seglog.metadata.health.ReplicaClassifier;
import io.seglog.metadata.operation.Operations;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.InspectRangeRequest;
import io.seglog.protocol.message.ListSegments;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.OperationResult;
import io.seglog.protocol.message.RangeInspection;
import io.seglog.protocol.message.SegmentPage;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.protocol.message.Usage;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.server.ControlLoop;
import io.seglog.server.activity.RangeInspector;
import io.seglog.server.usage.ConsoleQueries;
import java.util.List;
import java.util.function.Consumer;

/**
 * Answers the console's queries about the topic {@code name}, if {@code topicAdmin} may describe
 * it.
 */
record TopicQueries(ControlLoop control, TopicAdmin topicAdmin, String name) {
  private static final int MAX_SEGMENT_COUNT = 100;

  /** {@code replicaAvailability} has one element for each replica of each segment of the page. */
  record SegmentListing(
      SegmentPage page, List<List<Boolean>> replicaAvailability, boolean isLeaderDown) {}

  /** If {@code isPartial}, the figures may be too low. */
  record TopicUsage(Usage usage, boolean isPartial) {}

  void lookupTopic(Consumer<Result<TopicInfo>> callback) {
    topicAdmin.executeOperation(
        Operations.createLookup(name),
        ConsoleApi.TIMEOUT_NANOS,
        result -> callback.accept(result.map(OperationResult::getTopic)));
  }

  void measureUsage(ConsoleQueries queries, Consumer<Result<TopicUsage>> callback) {
    lookupTopic(
        Result.forwardFailure(
            callback,
            _ ->
                queries.queryTopicUsage(
                    name,
                    result ->
                        callback.accept(
                            result.map(tables ->
                                new TopicUsage(
                                    tables.getTopics().getRowsList().stream()
                                        .findFirst()
                                        .orElse(Usage.getDefaultInstance()),
                                    tables.getMissingBrokerIdsCount()
                                            + tables.getMissingShardIdsCount()
                                        > 0))))));
  }

  /** Lists the last sealed segments that end at or below {@code endOffset}, and the active one. */
  void listSegments(int rangeIndex, long endOffset, Consumer<Result<SegmentListing>> callback) {
    lookupTopic(
        Result.forwardFailure(
            callback,
            topic -> {
              var request =
                  ListSegments.newBuilder()
                      .setRange(getRangeId(topic, rangeIndex).toKey())
                      .setBackwardFromOffset(endOffset)
                      .setLimit(MAX_SEGMENT_COUNT);
              topicAdmin.executeOperation(
                  Operation.newBuilder().setListSegments(request).build(),
                  ConsoleApi.TIMEOUT_NANOS,
                  result ->
                      callback.accept(
                          result.map(value -> describeSegments(value.getSegmentPage()))));
            }));
  }

  /** For {@code includesRecords}, the caller must have checked the read permission. */
  void inspectRange(
      int rangeIndex, boolean includesRecords, Consumer<Result<RangeInspection>> callback) {
    lookupTopic(
        Result.forwardFailure(
            callback,
            topic -> {
              if (rangeIndex >= topic.getRoutesCount()) {
                callback.accept(
                    Result.ofFailure(
                        ErrorCode.UNKNOWN_RANGE,
                        "range=%d must be below rangeCount=%d"
                            .formatted(rangeIndex, topic.getRoutesCount())));
              } else {
                askLeader(
                    topic.getRoutes(rangeIndex).getLeaderId(),
                    getRangeId(topic, rangeIndex),
                    includesRecords,
                    callback);
              }
            }));
  }

  private void askLeader(
      int leaderId,
      RangeId rangeId,
      boolean includesRecords,
      Consumer<Result<RangeInspection>> callback) {
    Member leader = control.membership().findMember(leaderId);
    if (leader == null || leader.isDead()) {
      callback.accept(
          Result.ofFailure(
              ErrorCode.UNREACHABLE, "the range's leader, broker " + leaderId + ", is down"));
      return;
    }
    control
        .rpc()
        .call(
            Endpoint.ofRange(leader.info(), rangeId),
            RangeInspector.INSPECT_RANGE,
            InspectRangeRequest.newBuilder()
                .setRange(rangeId.toKey())
                .setIncludesRecords(includesRecords)
                .build(),
            ConsoleApi.TIMEOUT_NANOS,
            callback);
  }

  private static RangeId getRangeId(TopicInfo topic, int rangeIndex) {
    return TopicId.fromKey(topic.getTopicId()).getRangeId(rangeIndex);
  }

  private SegmentListing describeSegments(SegmentPage page) {
    var classifier =
        new ReplicaClassifier(
            control.membership(), control.environment().clock(), /* gracePeriodNanos= */ 0);
    Member leader = control.membership().findMember(page.getRoute().getLeaderId());
    return new SegmentListing(
        page,
        page.getSegmentsList().stream()
            .map(segment ->
                segment.getReplicasList().stream()
                    .map(replica ->
                        segment.hasEndOffset()
                            ? classifier.isReadable(replica)
                            : classifier.isRunning(replica))
                    .toList())
            .toList(),
        leader == null || leader.isDead());
  }
}
