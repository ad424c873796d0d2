package io.seglog.kafka.admin;

import io.seglog.kafka.cluster.AdapterContext;
import io.seglog.kafka.cluster.KafkaErrors;
import io.seglog.kafka.cluster.TopicDirectory;
import io.seglog.kafka.cluster.TopicSelector;
import io.seglog.metadata.admin.TopicAdmin;
import io.seglog.metadata.operation.OperationValidator;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.AlterTopic;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.OperationResult;
import io.seglog.protocol.message.TopicInfo;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.requests.ApiError;

/** Executes the shard operations of all admin APIs. */
public record AdminOperations(AdapterContext context, TopicDirectory directory, TopicAdmin admin) {
  /** The options of one request. */
  record Options(int timeoutMillis, boolean validateOnly) {
    /** Old clients send a timeout of 0 to mean that they do not wait for the result. */
    private static final int MIN_TIMEOUT_MILLIS = 2000;

    /** Limits how long a dead shard delays the other topics of a request. */
    private static final int MAX_TIMEOUT_MILLIS = 5000;

    Options(boolean validateOnly) {
      this(MAX_TIMEOUT_MILLIS, validateOnly);
    }

    long getTimeoutNanos() {
      return TimeUnit.MILLISECONDS.toNanos(
          Math.clamp(timeoutMillis, MIN_TIMEOUT_MILLIS, MAX_TIMEOUT_MILLIS));
    }
  }

  /** Executes {@code operation}, or with {@code validateOnly} checks it and reports no result. */
  void executeOperation(
      Operation operation, Options options, Consumer<Result<OperationResult>> callback) {
    if (options.validateOnly()) {
      Failure failure = OperationValidator.validateOperation(operation);
      callback.accept(
          failure == null
              ? Result.ofValue(OperationResult.getDefaultInstance())
              : Result.ofFailure(failure));
    } else {
      admin.executeOperation(operation, options.getTimeoutNanos(), callback);
    }
  }

  /**
   * Applies the change that {@code planner} derives from the topic, or its {@code ApiException}.
   */
  void alterTopic(
      String name,
      Function<TopicInfo, AlterTopic.Builder> planner,
      Options options,
      Consumer<ApiError> callback) {
    var topic = TopicSelector.ofName(name);
    directory.lookUpTopic(
        topic,
        lookup -> {
          if (lookup.isFailure()) {
            callback.accept(KafkaErrors.toAdminError(lookup, topic));
            return;
          }
          AlterTopic.Builder change;
          try {
            change = planner.apply(lookup.getValue());
          } catch (ApiException e) {
            callback.accept(ApiError.fromThrowable(e));
            return;
          }
          change.setTopicId(lookup.getValue().getTopicId()).setRequestId(generateRequestId());
          executeOperation(
              Operation.newBuilder().setAlterTopic(change).build(),
              options,
              result -> callback.accept(KafkaErrors.toAdminError(result, topic)));
        });
  }

  long generateRequestId() {
    return context.getEnvironment().random().nextLong();
  }
}
