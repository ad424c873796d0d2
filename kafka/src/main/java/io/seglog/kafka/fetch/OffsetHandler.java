package io.seglog.kafka.fetch;

import io.seglog.kafka.cluster.AdapterContext;
import io.seglog.kafka.cluster.KafkaErrors;
import io.seglog.kafka.cluster.KnownRoutes;
import io.seglog.kafka.cluster.RangeServices;
import io.seglog.kafka.cluster.TopicDirectory;
import io.seglog.kafka.cluster.TopicSelector;
import io.seglog.kafka.connection.ApiRegistry;
import io.seglog.kafka.connection.ClientProfile;
import io.seglog.kafka.connection.KafkaCall;
import io.seglog.kafka.connection.KafkaConnection;
import io.seglog.kafka.group.StartRecorder;
import io.seglog.metadata.admin.ShardMonitor;
import io.seglog.protocol.Isolation;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.FindOffsetResponse;
import io.seglog.protocol.message.ListSegments;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.OperationResult;
import io.seglog.protocol.message.Route;
import io.seglog.protocol.message.SegmentPage;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.runtime.Cancellable;
import io.seglog.runtime.loop.FanOut;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsTopicResponse;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.EpochEndOffset;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.OffsetForLeaderTopicResult;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochRequest;

/** Serves ListOffsets and OffsetForLeaderEpoch. Neither answers from a deposed leader's state. */
public record OffsetHandler(AdapterContext context, TopicDirectory directory, KnownRoutes routes) {
  public void registerApis(ApiRegistry registry) {
    registry.registerApi(ApiKeys.LIST_OFFSETS, 10, ListOffsetsRequest.class, this::listOffsets);
    registry.registerApi(
        ApiKeys.OFFSET_FOR_LEADER_EPOCH,
        4,
        OffsetsForLeaderEpochRequest.class,
        this::listEpochEnds);
  }

  private void listOffsets(KafkaCall<ListOffsetsRequest> call) {
    FanOut.<ListOffsetsTopic, ListOffsetsTopicResponse>collectValues(
        call.getRequest().topics(),
        (topic, done) ->
            listTopicOffsets(
                topic,
                call.getConnection(),
                Isolation.fromFlag(
                    call.getRequest().data().isolationLevel()
                        != IsolationLevel.READ_UNCOMMITTED.id()),
                done),
        topics ->
            StartRecorder.getRecorder(call.getConnection())
                .recordEnds(
                    call.getRequest(),
                    topics,
                    () -> call.sendResponse(new ListOffsetsResponseData().setTopics(topics))));
  }

  private void listTopicOffsets(
      ListOffsetsTopic request,
      KafkaConnection connection,
      Isolation isolation,
      Consumer<ListOffsetsTopicResponse> callback) {
    var topic = TopicSelector.ofName(request.name());
    FanOut.<ListOffsetsPartition, ListOffsetsPartitionResponse>collectValues(
        request.partitions(),
        (partition, done) ->
            findOffset(
                topic,
                partition,
                connection.getProfile(),
                isolation,
                result -> done.accept(describeOffset(topic, partition, result))),
        partitions ->
            callback.accept(
                new ListOffsetsTopicResponse().setName(request.name()).setPartitions(partitions)));
  }

  private static ListOffsetsPartitionResponse describeOffset(
      TopicSelector topic, ListOffsetsPartition request, Result<FindOffsetResponse> result) {
    var response = new ListOffsetsPartitionResponse().setPartitionIndex(request.partitionIndex());
    if (result.isFailure()) {
      return response.setErrorCode(KafkaErrors.toPartitionError(result.getFailure(), topic).code());
    }
    FindOffsetResponse found = result.getValue();
    boolean hasMatch = found.getTimestamp() >= 0 || isBoundary(request.timestamp());
    return hasMatch
        ? response.setOffset(found.getOffset()).setTimestamp(found.getTimestamp())
        : response;
  }

  private static boolean isBoundary(long timestamp) {
    return timestamp == ListOffsetsRequest.LATEST_TIMESTAMP
        || timestamp == ListOffsetsRequest.EARLIEST_TIMESTAMP
        || timestamp == ListOffsetsRequest.EARLIEST_LOCAL_TIMESTAMP;
  }

  /** All records are local. The search for the last tiered one only checks the partition. */
  private static long translateTimestamp(long timestamp) {
    return timestamp == ListOffsetsRequest.EARLIEST_LOCAL_TIMESTAMP
            || timestamp == ListOffsetsRequest.LATEST_TIERED_TIMESTAMP
        ? ListOffsetsRequest.EARLIEST_TIMESTAMP
        : timestamp;
  }

  private void listEpochEnds(KafkaCall<OffsetsForLeaderEpochRequest> call) {
    FanOut.collectValues(
        List.copyOf(call.getRequest().data().topics()),
        (OffsetForLeaderTopic topic, Consumer<OffsetForLeaderTopicResult> done) ->
            listTopicEpochEnds(topic, done),
        topics -> {
          var response = new OffsetForLeaderEpochResponseData();
          response.topics().addAll(topics);
          call.sendResponse(response);
        });
  }

  private void listTopicEpochEnds(
      OffsetForLeaderTopic request, Consumer<OffsetForLeaderTopicResult> callback) {
    var topic = TopicSelector.ofName(request.topic());
    FanOut.<OffsetForLeaderPartition, EpochEndOffset>collectValues(
        request.partitions(),
        (partition, done) ->
            findEpochEnd(
                topic,
                partition,
                result -> done.accept(describeEpochEnd(topic, partition, result))),
        partitions ->
            callback.accept(
                new OffsetForLeaderTopicResult()
                    .setTopic(request.topic())
                    .setPartitions(partitions)));
  }

  private static EpochEndOffset describeEpochEnd(
      TopicSelector topic, OffsetForLeaderPartition request, Result<Long> result) {
    var response = new EpochEndOffset().setPartition(request.partition());
    return result.isSuccess()
        ? response.setLeaderEpoch(request.leaderEpoch()).setEndOffset(result.getValue())
        : response.setErrorCode(KafkaErrors.toPartitionError(result.getFailure(), topic).code());
  }

  /** Needs no leader: librdkafka would wait 500 ms after a refusal by one that has just changed. */
  private void findEpochEnd(
      TopicSelector topic, OffsetForLeaderPartition request, Consumer<Result<Long>> callback) {
    listFirstSegment(
        topic,
        request.partition(),
        result ->
            callback.accept(result.map(page -> computeEpochEnd(page, request.leaderEpoch()))));
  }

  /**
   * A consumer only checks that its position is not above the end, and otherwise seeks back to it.
   * librdkafka compares the position that it has when the answer arrives, so any current offset
   * could make it repeat records. No offset is reused, so an epoch has an end only if it belongs to
   * a deleted topic of the same name.
   */
  private static long computeEpochEnd(SegmentPage page, int epoch) {
    // No record has epoch 0, so such a position is an application's, or one from another cluster.
    boolean isOfDeletedTopic = epoch > 0 && epoch < page.getTopicFirstEpoch();
    return isOfDeletedTopic ? page.getStartOffset() : Long.MAX_VALUE;
  }

  private void listFirstSegment(
      TopicSelector topic, int partitionIndex, Consumer<Result<SegmentPage>> callback) {
    directory.readTopic(
        topic,
        (topicId, done) -> {
          var request =
              ListSegments.newBuilder()
                  .setRange(topicId.getRangeId(partitionIndex).toKey())
                  .setLimit(1);
          directory
              .getShardMonitor()
              .submitRead(
                  Operation.newBuilder().setListSegments(request).build(),
                  result -> done.accept(result.map(OperationResult::getSegmentPage)));
        },
        callback);
  }

  /**
   * An unknown library may repeat a refused search here, so the broker forwards it to the leader.
   */
  private void findOffset(
      TopicSelector topic,
      ListOffsetsPartition request,
      ClientProfile profile,
      Isolation isolation,
      Consumer<Result<FindOffsetResponse>> callback) {
    boolean forwards = !profile.handlesAllRetries();
    BiConsumer<TopicId, Consumer<Result<FindOffsetResponse>>> search =
        (topicId, done) ->
            new OffsetSearch(done)
                .startSearch(
                    topic,
                    topicId.getRangeId(request.partitionIndex()),
                    translateTimestamp(request.timestamp()),
                    isolation,
                    forwards);
    TopicInfo hint =
        forwards && directory.isKnownAllowed(topic) ? routes.findOutageHint(topic) : null;
    if (hint == null) {
      directory.readTopic(topic, search, callback);
    } else {
      search.accept(TopicId.fromKey(hint.getTopicId()), callback);
    }
  }

  /** Reports the answer of the range's loop, or fails earlier if the range's shard is down. */
  private final class OffsetSearch {
    private final Consumer<Result<FindOffsetResponse>> callback;
    private Cancellable probeTimer = Cancellable.NONE;
    private boolean reported;

    OffsetSearch(Consumer<Result<FindOffsetResponse>> callback) {
      this.callback = callback;
    }

    /** With {@code forwards}, it asks the leader if that is another broker. */
    void startSearch(
        TopicSelector topic,
        RangeId rangeId,
        long timestamp,
        Isolation isolation,
        boolean forwards) {
      probeTimer =
          context
              .getEventLoop()
              .schedule(
                  ShardMonitor.PROBE_DELAY_NANOS,
                  () ->
                      directory
                          .getShardMonitor()
                          .probeShard(
                              rangeId.getTopicId(),
                              () ->
                                  reportResult(Result.ofFailure(ShardMonitor.SHARD_UNAVAILABLE))));
      Route describedRoute = forwards ? routes.findDescribedRoute(topic, rangeId) : null;
      RangeServices owner = context.getOwnerLoop(rangeId);
      Consumer<Result<FindOffsetResponse>> done =
          context.getEventLoop().bindCallback(this::reportResult);
      context.runOnLoop(
          owner,
          () -> {
            if (forwards) {
              owner.remoteRanges().findOffset(rangeId, describedRoute, timestamp, isolation, done);
            } else {
              owner.remoteRanges().findLocalOffset(rangeId, timestamp, isolation, done);
            }
          });
    }

    private void reportResult(Result<FindOffsetResponse> result) {
      if (!reported) {
        reported = true;
        probeTimer.cancel();
        callback.accept(result);
      }
    }
  }
}
