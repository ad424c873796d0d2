package io.seglog.simulation.workload;

import io.seglog.client.admin.AdminCore;
import io.seglog.client.common.ClientContext;
import io.seglog.client.common.TopicRange;
import io.seglog.history.RangeHistory;
import io.seglog.history.TopicOperation;
import io.seglog.history.Violation;
import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.Result;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.FindOffsetResponse;
import io.seglog.protocol.message.TopicInfo;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Runs topic operations and offset queries through one production admin client. */
final class AdminDriver {
  private final Workload workload;
  private final AdminCore admin;

  AdminDriver(Workload workload, ClientContext client) {
    this.workload = workload;
    admin = new AdminCore(client);
  }

  void runOperation() {
    WorkloadTopic topic = workload.sampler.drawElement(workload.getTopics());
    List<Consumer<WorkloadTopic>> operations =
        switch (topic.getLifecycle()) {
          case PERMANENT ->
              List.of(
                  this::lookUpTopic,
                  this::findLatestOffset,
                  this::findLatestOffset,
                  this::findOffsetByTime,
                  this::alterTopic);
          case TRIMMED -> List.of(this::lookUpTopic, this::findLatestOffset, this::trimRange);
          case SIZE_RETENTION, TIME_RETENTION ->
              List.of(this::findLatestOffset, this::findLatestOffset, this::alterTopic);
          case RECREATED ->
              List.of(
                  this::lookUpTopic,
                  this::lookUpTopic,
                  this::createTopic,
                  this::createTopic,
                  this::deleteTopic);
        };
    workload.sampler.drawElement(operations).accept(topic);
  }

  void createTopic(WorkloadTopic topic) {
    admin.createTopic(
        topic.getName(),
        topic.getRangeCount(),
        topic.drawConfig(),
        recordTopicResult("create", topic, topic.getHistory().beginCreate()));
  }

  void lookUpTopic(WorkloadTopic topic) {
    admin.lookupTopic(
        topic.getName(), recordTopicResult("lookup", topic, topic.getHistory().beginLookup()));
  }

  private void deleteTopic(WorkloadTopic topic) {
    TopicId topicId = topic.getLastKnownId();
    TopicOperation operation = topic.getHistory().beginDelete(topicId);
    admin.deleteTopic(
        topicId,
        monitorResult(
            "delete", topic, _ -> operation.recordSuccess(topicId), operation::recordFailure));
  }

  private void alterTopic(WorkloadTopic topic) {
    admin.alterTopic(
        topic.getName(),
        0,
        topic.drawConfig(),
        Set.of(),
        monitorResult("alter", topic, _ -> {}, _ -> {}));
  }

  private void trimRange(WorkloadTopic topic) {
    TopicRange range = topic.drawRange();
    RangeHistory history = topic.getHistory().getRange(range.index());
    long offset = topic.drawCommittedOffset(range.index());
    history.permitTrim(offset);
    admin.trimRange(
        range, offset, monitorResult("trim", topic, history::recordStartOffset, _ -> {}));
  }

  private void findLatestOffset(WorkloadTopic topic) {
    TopicRange range = topic.drawRange();
    var query =
        topic.getHistory().getRange(range.index()).beginLatestOffsetQuery(topic.getLastKnownId());
    admin.findOffset(
        range,
        ClientMethods.LATEST_TIMESTAMP,
        monitorResult(
            "find_offset", topic, response -> query.recordResult(response.getOffset()), _ -> {}));
  }

  private void findOffsetByTime(WorkloadTopic topic) {
    TopicRange range = topic.drawRange();
    RangeHistory history = topic.getHistory().getRange(range.index());
    TopicId topicId = topic.getLastKnownId();
    long endOffset = history.getCommittedEndOffset(topicId);
    long timestamp =
        Payloads.getTimestamp(
            history.findRecordId(topicId, topic.drawCommittedOffset(range.index())));
    Consumer<FindOffsetResponse> check =
        response -> {
          // A record that was committed after the search may be at the returned end offset.
          long lastOffset =
              response.getTimestamp() < 0
                  ? Math.max(endOffset, response.getOffset()) - 1
                  : response.getOffset();
          long firstOffset = Math.min(history.getMaxStartOffset(), response.getOffset());
          for (long offset = firstOffset;
              offset <= lastOffset;
              offset = history.skipGaps(topicId, offset + 1)) {
            long recordId = history.findRecordId(topicId, offset);
            // Compaction may have removed an earlier match.
            if (recordId != 0
                && (!topic.isCompacted() || offset == response.getOffset())
                && (Payloads.getTimestamp(recordId) >= timestamp)
                    != (offset == response.getOffset())) {
              workload
                  .cluster
                  .getHistory()
                  .addViolation(
                      Violation.Kind.WRONG_OFFSET_FOR_TIME,
                      "range=%s: timestamp=%d found offset=%d, but offset=%d has timestamp=%d"
                          .formatted(
                              range,
                              timestamp,
                              response.getOffset(),
                              offset,
                              Payloads.getTimestamp(recordId)));
            }
          }
        };
    admin.findOffset(range, timestamp, monitorResult("find_time", topic, check, _ -> {}));
  }

  private Consumer<Result<TopicInfo>> recordTopicResult(
      String operationName, WorkloadTopic topic, TopicOperation operation) {
    return monitorResult(
        operationName,
        topic,
        info -> {
          topic.setLastKnownId(TopicId.fromKey(info.getTopicId()));
          operation.recordSuccess(topic.getLastKnownId());
        },
        operation::recordFailure);
  }

  private <T> Consumer<Result<T>> monitorResult(
      String operationName,
      WorkloadTopic topic,
      Consumer<T> onSuccess,
      Consumer<Failure> onFailure) {
    OperationMonitor.Completion completion =
        workload.getMonitor().beginOperation(operationName, topic);
    return result -> {
      if (result.isSuccess()) {
        onSuccess.accept(result.getValue());
        completion.recordOutcome(null);
      } else {
        onFailure.accept(result.getFailure());
        completion.recordOutcome(result.getFailure());
      }
    };
  }
}
