package io.seglog.groups.query;

import io.seglog.metadata.operation.OperationValidator;
import io.seglog.metadata.operation.Operations;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.GroupFetchRequest;
import io.seglog.protocol.message.GroupOffsetsResponse;
import io.seglog.protocol.message.GroupTopic;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.TopicKey;
import io.seglog.protocol.message.TopicOffsets;
import io.seglog.runtime.ConcurrencyLimiter;
import io.seglog.runtime.FanOut;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Reads committed offsets from the shards, so a result is current on any broker. */
public record OffsetReader(ShardAccess shards) {
  private static final int MAX_CONCURRENT_TOPIC_COUNT = 1024;

  public void fetchOffsets(
      GroupFetchRequest request, Consumer<Result<GroupOffsetsResponse>> callback) {
    String group = request.getGroup();
    Consumer<List<TopicOffsets>> respond =
        topics ->
            callback.accept(
                Result.ofValue(GroupOffsetsResponse.newBuilder().addAllTopics(topics).build()));
    Failure invalidName = OperationValidator.validateGroup(group);
    if (invalidName != null) {
      callback.accept(Result.ofFailure(invalidName));
    } else if (Set.copyOf(request.getTopicsList()).size() < request.getTopicsCount()) {
      callback.accept(Result.ofFailure(ErrorCode.INVALID_REQUEST, "topics must not repeat a name"));
    } else if (request.getTopicsCount() > 0) {
      fetchTopics(group, request.getTopicsList(), respond);
    } else {
      shards.listAllEntries(
          group,
          Result.forwardFailure(
              callback,
              entries -> fetchTopics(group, ShardAccess.selectTopicNames(entries), respond)));
    }
  }

  void fetchTopics(String group, List<String> topicNames, Consumer<List<TopicOffsets>> callback) {
    var limiter =
        new ConcurrencyLimiter(shards.environment().eventLoop(), MAX_CONCURRENT_TOPIC_COUNT);
    FanOut.<String, TopicOffsets>collectValues(
        topicNames,
        (name, topicCallback) ->
            limiter.<Result<TopicOffsets>>submitTask(
                done -> fetchTopic(group, name, done),
                result ->
                    topicCallback.accept(
                        result.isSuccess()
                            ? result.getValue()
                            : TopicOffsets.newBuilder()
                                .setTopic(name)
                                .setFailure(result.getFailure())
                                .build())),
        callback);
  }

  private void fetchTopic(String group, String name, Consumer<Result<TopicOffsets>> callback) {
    shards
        .metadata()
        .submitOperation(
            Operations.createLookup(name),
            ShardAccess.TIMEOUT_NANOS,
            Result.forwardFailure(
                callback,
                lookup -> {
                  TopicKey topicId = lookup.getTopic().getTopicId();
                  var key = GroupTopic.newBuilder().setGroup(group).setTopicId(topicId);
                  var topic = TopicOffsets.newBuilder().setTopic(name).setTopicId(topicId);
                  shards
                      .metadata()
                      .submitOperation(
                          Operation.newBuilder().setFetchOffsets(key).build(),
                          ShardAccess.TIMEOUT_NANOS,
                          result ->
                              callback.accept(
                                  result.map(value ->
                                      topic
                                          .addAllOffsets(value.getGroupOffsets().getOffsetsList())
                                          .build())));
                }));
  }
}
