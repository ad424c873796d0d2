package io.seglog.kafka.group;

import io.seglog.security.TopicAuthorizer;
import io.seglog.security.policy.Permission;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestTopic;
import org.apache.kafka.common.message.OffsetDeleteResponseData;
import org.apache.kafka.common.message.OffsetDeleteResponseData.OffsetDeleteResponsePartition;
import org.apache.kafka.common.message.OffsetDeleteResponseData.OffsetDeleteResponseTopic;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopic;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopics;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartition;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartitions;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseTopic;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseTopics;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.OffsetDeleteRequest;
import org.apache.kafka.common.requests.OffsetFetchRequest;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the denied topics of an OffsetFetch or OffsetDelete from its handler, and refuses their
 * partitions in the response. {@link CommitTopicResolver} does that for OffsetCommit.
 */
record DeniedTopics(TopicAuthorizer authorizer) {
  private static final short DENIAL_CODE = Errors.TOPIC_AUTHORIZATION_FAILED.code();
  private static final int NO_OFFSET = -1;

  interface Handler {
    void handleRequest(AbstractRequest request, Consumer<ApiMessage> callback);
  }

  void runPermittedTopics(AbstractRequest request, Handler handler, Consumer<ApiMessage> callback) {
    switch (request) {
      case OffsetFetchRequest fetch -> {
        Consumer<OffsetFetchResponseData> addRefusals =
            fetch.version() < OffsetFetchRequest.BATCH_MIN_VERSION
                ? removeFromSingleFetch(fetch.data())
                : removeFromBatchFetch(fetch.data());
        handler.handleRequest(
            fetch,
            response -> {
              addRefusals.accept((OffsetFetchResponseData) response);
              callback.accept(response);
            });
      }
      case OffsetDeleteRequest deletion -> runDeletion(deletion, handler, callback);
      default -> handler.handleRequest(request, callback);
    }
  }

  private Consumer<OffsetFetchResponseData> removeFromSingleFetch(OffsetFetchRequestData fetch) {
    Map<Boolean, List<OffsetFetchRequestTopic>> topics =
        partitionTopics(Permission.DESCRIBE, fetch.topics(), OffsetFetchRequestTopic::name);
    if (topics.getOrDefault(false, List.of()).isEmpty()) {
      return _ -> {};
    }
    fetch.setTopics(topics.get(true));
    return response ->
        response.setTopics(
            Stream.concat(
                    response.topics().stream(),
                    topics.getOrDefault(false, List.of()).stream().map(DeniedTopics::createRefusal))
                .toList());
  }

  private Consumer<OffsetFetchResponseData> removeFromBatchFetch(OffsetFetchRequestData fetch) {
    var deniedByGroup = new HashMap<String, List<OffsetFetchRequestTopics>>();
    for (var group : fetch.groups()) {
      Map<Boolean, List<OffsetFetchRequestTopics>> topics =
          partitionTopics(Permission.DESCRIBE, group.topics(), OffsetFetchRequestTopics::name);
      List<OffsetFetchRequestTopics> denied = topics.getOrDefault(false, List.of());
      if (!denied.isEmpty()) {
        group.setTopics(topics.get(true));
        deniedByGroup.computeIfAbsent(group.groupId(), _ -> new ArrayList<>()).addAll(denied);
      }
    }
    return response -> {
      for (var group : response.groups()) {
        List<OffsetFetchRequestTopics> denied = deniedByGroup.remove(group.groupId());
        if (denied != null) {
          group.setTopics(
              Stream.concat(
                      group.topics().stream(), denied.stream().map(DeniedTopics::createRefusal))
                  .toList());
        }
      }
    };
  }

  /** Leaves {@code request} unchanged, because the audit log lists its topics. */
  private void runDeletion(
      OffsetDeleteRequest request, Handler handler, Consumer<ApiMessage> callback) {
    Map<Boolean, List<OffsetDeleteRequestTopic>> topics =
        partitionTopics(
            Permission.READ, request.data().topics().valuesList(), OffsetDeleteRequestTopic::name);
    List<OffsetDeleteRequestTopic> denied = topics.getOrDefault(false, List.of());
    if (denied.isEmpty()) {
      handler.handleRequest(request, callback);
      return;
    }
    Consumer<ApiMessage> respond =
        response -> {
          denied.forEach(
              topic -> ((OffsetDeleteResponseData) response).topics().add(createRefusal(topic)));
          callback.accept(response);
        };
    var permitted = new OffsetDeleteRequestData().setGroupId(request.data().groupId());
    topics
        .getOrDefault(true, List.of())
        .forEach(topic -> permitted.topics().add(topic.duplicate()));
    if (permitted.topics().isEmpty()) {
      respond.accept(new OffsetDeleteResponseData());
    } else {
      handler.handleRequest(new OffsetDeleteRequest(permitted, request.version()), respond);
    }
  }

  /** Returns the permitted topics under true, and the others under false. */
  private <T> Map<Boolean, List<T>> partitionTopics(
      Permission permission, @Nullable List<T> topics, Function<T, String> getName) {
    return Stream.ofNullable(topics)
        .flatMap(List::stream)
        .collect(
            Collectors.partitioningBy(
                topic -> authorizer.checkName(permission, getName.apply(topic)).isSuccess()));
  }

  private static OffsetFetchResponseTopic createRefusal(OffsetFetchRequestTopic topic) {
    var refusal = new OffsetFetchResponseTopic().setName(topic.name());
    for (int index : topic.partitionIndexes()) {
      refusal
          .partitions()
          .add(
              new OffsetFetchResponsePartition()
                  .setPartitionIndex(index)
                  .setCommittedOffset(NO_OFFSET)
                  .setErrorCode(DENIAL_CODE));
    }
    return refusal;
  }

  private static OffsetFetchResponseTopics createRefusal(OffsetFetchRequestTopics topic) {
    var refusal = new OffsetFetchResponseTopics().setName(topic.name());
    for (int index : topic.partitionIndexes()) {
      refusal
          .partitions()
          .add(
              new OffsetFetchResponsePartitions()
                  .setPartitionIndex(index)
                  .setCommittedOffset(NO_OFFSET)
                  .setErrorCode(DENIAL_CODE));
    }
    return refusal;
  }

  private static OffsetDeleteResponseTopic createRefusal(OffsetDeleteRequestTopic topic) {
    var refusal = new OffsetDeleteResponseTopic().setName(topic.name());
    for (var partition : topic.partitions()) {
      refusal
          .partitions()
          .add(
              new OffsetDeleteResponsePartition()
                  .setPartitionIndex(partition.partitionIndex())
                  .setErrorCode(DENIAL_CODE));
    }
    return refusal;
  }
}
