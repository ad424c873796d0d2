package io.seglog.kafka.group;

import io.seglog.groups.statemachine.GroupErrors;
import io.seglog.groups.statemachine.TopicUuids;
import io.seglog.kafka.cluster.AdapterContext;
import io.seglog.kafka.cluster.TopicDirectory;
import io.seglog.kafka.cluster.TopicSelector;
import io.seglog.kafka.connection.KafkaConnection;
import io.seglog.protocol.Result;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.TopicSummary;
import io.seglog.runtime.limits.ConcurrencyLimiter;
import io.seglog.runtime.loop.FanOut;
import io.seglog.security.TopicAuthorizer;
import io.seglog.security.policy.Permission;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponsePartition;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponseTopic;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.OffsetCommitRequest;
import org.jspecify.annotations.Nullable;

/**
 * Authorizes the topics of one connection's commits, finds the names for ids, and keeps their
 * order. The group knows the topics that it uses, also in a shard outage, so only others need a
 * lookup. Confined to the connection's loop.
 */
final class CommitTopicResolver {
  private static final short LAST_VERSION_WITH_NAMES = 9;

  /** Receives a request with names. It also has the ids, until it is encoded. */
  interface Handler extends BiConsumer<OffsetCommitRequest, Consumer<ApiMessage>> {}

  private final AdapterContext context;
  private final TopicDirectory directory;
  private final KafkaConnection connection;
  private final ConcurrencyLimiter queue;

  CommitTopicResolver(
      AdapterContext context, TopicDirectory directory, KafkaConnection connection) {
    this.context = context;
    this.directory = directory;
    this.connection = connection;
    queue = new ConcurrencyLimiter(context.getEventLoop(), 1);
  }

  void runCommit(OffsetCommitRequest request, Handler handler, Consumer<ApiMessage> callback) {
    queue.<OffsetCommitRequest>startOrQueueTask(
        done -> {
          if (request.version() <= LAST_VERSION_WITH_NAMES) {
            runNamedTopics(request, handler, callback);
            done.accept(request);
          } else {
            resolveTopics(
                request.data(),
                errors -> {
                  runResolvedTopics(request, errors, handler, callback);
                  done.accept(request);
                });
          }
        },
        _ -> {});
  }

  private void runNamedTopics(
      OffsetCommitRequest request, Handler handler, Consumer<ApiMessage> callback) {
    List<Errors> errors =
        request.data().topics().stream().map(topic -> checkPermission(topic.name())).toList();
    if (errors.contains(Errors.TOPIC_AUTHORIZATION_FAILED)) {
      runResolvedTopics(request, errors, handler, callback);
    } else {
      handler.accept(request, callback);
    }
  }

  /** Sets the name of each topic, or reports an error at its index. */
  private void resolveTopics(OffsetCommitRequestData commit, Consumer<List<Errors>> callback) {
    findGroupTopics(
        commit,
        known ->
            FanOut.<OffsetCommitRequestTopic, Errors>collectValues(
                commit.topics(),
                (topic, done) -> {
                  if (known.isFailure()) {
                    done.accept(GroupErrors.toKafkaError(known.getFailure()));
                  } else {
                    resolveTopic(topic, known.getValue().get(getTopicId(topic)), done);
                  }
                },
                callback));
  }

  /** A gateway forwards only the names, so it checks each id with a lookup. */
  private void findGroupTopics(
      OffsetCommitRequestData commit, Consumer<Result<Map<TopicId, TopicSummary>>> callback) {
    if (connection.getProfile().usesGateway()) {
      callback.accept(Result.ofValue(Map.of()));
      return;
    }
    List<TopicId> topicIds = commit.topics().stream().map(CommitTopicResolver::getTopicId).toList();
    Consumer<Result<Map<TopicId, TopicSummary>>> respond =
        context.getEventLoop().bindCallback(callback);
    context
        .broker()
        .controlLoop()
        .execute(() ->
            context
                .broker()
                .groups()
                .getLocalCoordinator()
                .findTopics(commit.groupId(), topicIds, respond));
  }

  /**
   * The coordinator refuses a deleted id under the name of {@code known}, and tells a member why.
   */
  private void resolveTopic(
      OffsetCommitRequestTopic topic, @Nullable TopicSummary known, Consumer<Errors> callback) {
    if (known != null && known.getTopicId().equals(getTopicId(topic).toKey())) {
      callback.accept(authorizeName(topic, known.getName()));
      return;
    }
    directory.lookUpTopic(
        TopicSelector.of(null, topic.topicId()),
        result -> {
          if (result.isSuccess()) {
            callback.accept(authorizeName(topic, result.getValue().getName()));
          } else if (known != null) {
            callback.accept(authorizeName(topic, known.getName()));
          } else {
            callback.accept(
                result.hasErrorCode(ErrorCode.UNKNOWN_TOPIC)
                        || result.hasErrorCode(ErrorCode.INVALID_TOPIC_NAME)
                    ? Errors.UNKNOWN_TOPIC_ID
                    : GroupErrors.toKafkaError(result.getFailure()));
          }
        });
  }

  private Errors authorizeName(OffsetCommitRequestTopic topic, String name) {
    if (name.isEmpty()) {
      return Errors.UNKNOWN_TOPIC_ID;
    }
    Errors error = checkPermission(name);
    if (error == Errors.NONE) {
      topic.setName(name);
    }
    return error;
  }

  private Errors checkPermission(String name) {
    TopicAuthorizer authorizer = connection.getAuthorizer();
    return authorizer != null && authorizer.checkName(Permission.READ, name).isFailure()
        ? Errors.TOPIC_AUTHORIZATION_FAILED
        : Errors.NONE;
  }

  private static void runResolvedTopics(
      OffsetCommitRequest request,
      List<Errors> errors,
      Handler handler,
      Consumer<ApiMessage> callback) {
    OffsetCommitRequestData commit = request.data();
    List<OffsetCommitRequestTopic> topics = commit.topics();
    commit.setTopics(
        IntStream.range(0, topics.size())
            .filter(index -> errors.get(index) == Errors.NONE)
            .mapToObj(topics::get)
            .toList());
    Consumer<ApiMessage> respond =
        response -> {
          Iterator<OffsetCommitResponseTopic> resolved =
              ((OffsetCommitResponseData) response).topics().iterator();
          var merged = new ArrayList<OffsetCommitResponseTopic>();
          for (int index = 0; index < topics.size(); index++) {
            OffsetCommitRequestTopic topic = topics.get(index);
            Errors error = errors.get(index);
            merged.add(
                (error == Errors.NONE ? resolved.next() : createRefusal(topic, error))
                    .setTopicId(topic.topicId()));
          }
          callback.accept(new OffsetCommitResponseData().setTopics(merged));
        };
    if (commit.topics().isEmpty()) {
      respond.accept(new OffsetCommitResponseData());
    } else {
      short version = (short) Math.min(request.version(), LAST_VERSION_WITH_NAMES);
      handler.accept(new OffsetCommitRequest(commit, version), respond);
    }
  }

  private static OffsetCommitResponseTopic createRefusal(
      OffsetCommitRequestTopic topic, Errors error) {
    return new OffsetCommitResponseTopic()
        .setName(topic.name())
        .setPartitions(
            topic.partitions().stream()
                .map(partition ->
                    new OffsetCommitResponsePartition()
                        .setPartitionIndex(partition.partitionIndex())
                        .setErrorCode(error.code()))
                .toList());
  }

  private static TopicId getTopicId(OffsetCommitRequestTopic topic) {
    return TopicUuids.toTopicId(topic.topicId());
  }
}
