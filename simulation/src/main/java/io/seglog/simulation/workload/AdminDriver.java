package io.seglog.simulation.workload;

import io.seglog.client.admin.AdminCore;
import io.seglog.client.common.ClientContext;
import io.seglog.client.common.TopicRange;
import io.seglog.history.RangeHistory;
import io.seglog.history.TopicOperation;
import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.Result;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.Failure;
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
        topic.hasFixedId()
            ? List.of(
                this::lookUpTopic,
                this::findLatestOffset,
                this::findLatestOffset,
                this::findLatestOffset,
                topic.getLifecycle() == WorkloadTopic.Lifecycle.TRIMMED
                    ? this::trimRange
                    : this::alterTopic)
            : List.of(
                this::lookUpTopic,
                this::lookUpTopic,
                this::createTopic,
                this::createTopic,
                this::deleteTopic);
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
