package io.seglog.kafka.admin;

import io.seglog.kafka.admin.AdminOperations.Options;
import io.seglog.kafka.cluster.KafkaErrors;
import io.seglog.kafka.cluster.TopicSelector;
import io.seglog.kafka.connection.ApiRegistry;
import io.seglog.kafka.connection.KafkaCall;
import io.seglog.kafka.connection.KeyedArrayCost;
import io.seglog.kafka.connection.UnkeyedTopicResult;
import io.seglog.metadata.operation.TopicConfigs;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.DeleteTopic;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.OperationResult;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.protocol.message.TrimRange;
import io.seglog.runtime.loop.FanOut;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.function.Consumer;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsPartition;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsTopic;
import org.apache.kafka.common.message.DeleteRecordsResponseData;
import org.apache.kafka.common.message.DeleteRecordsResponseData.DeleteRecordsPartitionResult;
import org.apache.kafka.common.message.DeleteRecordsResponseData.DeleteRecordsPartitionResultCollection;
import org.apache.kafka.common.message.DeleteRecordsResponseData.DeleteRecordsTopicResult;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.message.DeleteTopicsResponseData.DeletableTopicResult;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiError;
import org.apache.kafka.common.requests.DeleteRecordsRequest;
import org.apache.kafka.common.requests.DeleteRecordsResponse;
import org.apache.kafka.common.requests.DeleteTopicsRequest;

/** Serves DeleteTopics and DeleteRecords. */
public record DeletionHandler(AdminOperations operations) {
  public void registerApis(ApiRegistry registry) {
    registry.registerApi(
        ApiKeys.DELETE_TOPICS,
        6,
        DeleteTopicsRequest.class,
        operations.guardHandler(
            (guarded, call) -> new DeletionHandler(guarded).deleteTopics(call)));
    registry.registerApi(
        ApiKeys.DELETE_RECORDS,
        2,
        DeleteRecordsRequest.class,
        operations.guardHandler(
            (guarded, call) -> new DeletionHandler(guarded).deleteRecords(call)));
  }

  private void deleteTopics(KafkaCall<DeleteTopicsRequest> call) {
    DeleteTopicsRequestData request = call.getRequest().data();
    var options = new Options(request.timeoutMs(), /* validateOnly= */ false);
    if (request.topics().stream()
        .anyMatch(topic -> topic.name() != null && !topic.topicId().equals(Uuid.ZERO_UUID))) {
      // The name may belong to a newer topic than the id does.
      call.sendError(
          Errors.INVALID_REQUEST.exception("a topic must have a name or an id, not both"));
      return;
    }
    var topics = new LinkedHashSet<TopicSelector>();
    request.topicNames().forEach(name -> topics.add(TopicSelector.ofName(name)));
    request.topics().forEach(topic -> topics.add(TopicSelector.of(topic.name(), topic.topicId())));
    FanOut.<TopicSelector, DeletableTopicResult>collectValues(
        List.copyOf(topics),
        (topic, done) -> deleteTopic(topic, options, done),
        results -> {
          var response = new DeleteTopicsResponseData();
          response.responses().addAll(results);
          call.sendResponse(response);
        });
  }

  private void deleteTopic(
      TopicSelector topic, Options options, Consumer<DeletableTopicResult> callback) {
    operations
        .directory()
        .lookUpTopic(
            topic,
            lookup -> {
              Consumer<Result<OperationResult>> done =
                  result -> {
                    ApiError error = options.toError(result, topic);
                    callback.accept(
                        new UnkeyedTopicResult()
                            .setName(
                                result.isSuccess() ? lookup.getValue().getName() : topic.findName())
                            .setTopicId(topic.id())
                            .setErrorCode(error.error().code())
                            .setErrorMessage(error.message()));
                  };
              if (lookup.isFailure()) {
                done.accept(Result.ofFailure(lookup.getFailure()));
                return;
              }
              var deletion =
                  DeleteTopic.newBuilder()
                      .setTopicId(lookup.getValue().getTopicId())
                      .setRequestId(operations.generateRequestId());
              operations.executeOperation(
                  Operation.newBuilder().setDeleteTopic(deletion).build(), options, done);
            });
  }

  private void deleteRecords(KafkaCall<DeleteRecordsRequest> call) {
    DeleteRecordsRequestData request = call.getRequest().data();
    var options = new Options(request.timeoutMs(), /* validateOnly= */ false);
    FanOut.<DeleteRecordsTopic, DeleteRecordsTopicResult>collectValues(
        request.topics(),
        (topic, done) -> trimTopic(topic, options, done),
        results -> {
          var response = new DeleteRecordsResponseData();
          response.topics().addAll(results);
          call.sendResponse(response);
        });
  }

  private void trimTopic(
      DeleteRecordsTopic request, Options options, Consumer<DeleteRecordsTopicResult> callback) {
    var topic = TopicSelector.ofName(request.name());
    operations
        .directory()
        .lookUpTopic(
            topic,
            lookup ->
                FanOut.<DeleteRecordsPartition, DeleteRecordsPartitionResult>collectValues(
                    request.partitions(),
                    (partition, done) -> trimPartition(topic, lookup, partition, options, done),
                    partitions -> {
                      var response =
                          new DeleteRecordsTopicResult()
                              .setName(request.name())
                              .setPartitions(
                                  new DeleteRecordsPartitionResultCollection(
                                      partitions.size() + KeyedArrayCost.PRESIZE_MARGIN));
                      response.partitions().addAll(partitions);
                      callback.accept(response);
                    }));
  }

  private void trimPartition(
      TopicSelector topic,
      Result<TopicInfo> lookup,
      DeleteRecordsPartition request,
      Options options,
      Consumer<DeleteRecordsPartitionResult> callback) {
    var response =
        new DeleteRecordsPartitionResult()
            .setPartitionIndex(request.partitionIndex())
            .setLowWatermark(DeleteRecordsResponse.INVALID_LOW_WATERMARK);
    if (lookup.isFailure()) {
      callback.accept(
          response.setErrorCode(KafkaErrors.toAdminError(lookup, topic).error().code()));
      return;
    }
    TopicInfo info = lookup.getValue();
    if (!TopicConfigs.hasDeletePolicy(TopicConfigs.createSettings(info.getConfigOverridesList()))) {
      callback.accept(response.setErrorCode(Errors.POLICY_VIOLATION.code()));
      return;
    }
    RangeId rangeId = TopicId.fromKey(info.getTopicId()).getRangeId(request.partitionIndex());
    var trim = TrimRange.newBuilder().setRange(rangeId.toKey()).setStartOffset(request.offset());
    operations.executeOperation(
        Operation.newBuilder().setTrimRange(trim).build(),
        options,
        result -> {
          if (result.isSuccess()) {
            response.setLowWatermark(result.getValue().getStartOffset());
          }
          callback.accept(
              response.setErrorCode(KafkaErrors.toAdminError(result, topic).error().code()));
        });
  }
}
