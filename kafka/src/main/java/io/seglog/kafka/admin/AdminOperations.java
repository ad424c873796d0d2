package io.seglog.kafka.admin;

import io.seglog.kafka.cluster.AdapterContext;
import io.seglog.kafka.cluster.KafkaErrors;
import io.seglog.kafka.cluster.MinorityRouting;
import io.seglog.kafka.cluster.TopicDirectory;
import io.seglog.kafka.cluster.TopicSelector;
import io.seglog.kafka.connection.KafkaCall;
import io.seglog.membership.TopicCap;
import io.seglog.metadata.admin.TopicAdmin;
import io.seglog.metadata.operation.OperationValidator;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.AlterTopic;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.OperationResult;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.security.TopicAuthorizer;
import io.seglog.security.policy.Permission;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.ApiError;
import org.jspecify.annotations.Nullable;

/**
 * Executes the shard operations of all admin APIs.
 *
 * @param validationAuthorizer checks the changes that are only validated, and so never reach {@code
 *     admin}
 */
public record AdminOperations(
    AdapterContext context,
    TopicDirectory directory,
    TopicAdmin admin,
    @Nullable TopicAuthorizer validationAuthorizer) {
  public AdminOperations(AdapterContext context, TopicDirectory directory, TopicAdmin admin) {
    this(context, directory, admin, /* validationAuthorizer= */ null);
  }

  /** The options of one request. */
  record Options(int timeoutMillis, boolean validateOnly) {
    /** Old clients send a timeout of 0 to mean that they do not wait for the result. */
    private static final int MIN_TIMEOUT_MILLIS = 2000;

    /** Limits how long a dead shard delays the other topics of a request. */
    private static final int MAX_TIMEOUT_MILLIS = 5000;

    Options(boolean validateOnly) {
      this(MAX_TIMEOUT_MILLIS, validateOnly);
    }

    /** Without a timeout, librdkafka reports {@code REQUEST_TIMED_OUT} as a success. */
    ApiError toError(Result<?> result, TopicSelector topic) {
      ApiError error = KafkaErrors.toAdminError(result, topic);
      return timeoutMillis <= 0 && error.is(Errors.REQUEST_TIMED_OUT)
          ? new ApiError(Errors.LEADER_NOT_AVAILABLE, error.message())
          : error;
    }

    long getTimeoutNanos() {
      return TimeUnit.MILLISECONDS.toNanos(
          Math.clamp(timeoutMillis, MIN_TIMEOUT_MILLIS, MAX_TIMEOUT_MILLIS));
    }
  }

  /**
   * Returns a handler that passes a request to {@code handler} unless it may be a late copy,
   * together with the instance that must execute its changes.
   */
  <R extends AbstractRequest> Consumer<KafkaCall<R>> guardHandler(
      BiConsumer<AdminOperations, KafkaCall<R>> handler) {
    return call -> {
      TopicChanges request = TopicChanges.fromRequest(call.getRequest().data());
      List<String> topicNames =
          request.changes().stream().map(LateChangeCheck.Change::topicName).toList();
      var routing = new MinorityRouting(context);
      // A trim goes to the range's leader, and a config change to any broker.
      boolean isRedirected =
          switch (request.kind()) {
            case TRIM -> false;
            case CONFIGURE -> routing.tryRedirectCall(call, topicNames);
            default -> routing.tryRedirectChange(call, topicNames);
          };
      if (isRedirected) {
        return;
      }
      var lateChangeCheck = new LateChangeCheck(context, call, request.kind());
      TopicAdmin guardedAdmin =
          admin.wrapMetadata((metadata, _) -> lateChangeCheck.wrapMetadata(metadata));
      lateChangeCheck.admitChanges(
          request.changes(),
          request.options().getTimeoutNanos(),
          () ->
              handler.accept(
                  new AdminOperations(
                      context, directory, guardedAdmin, call.getConnection().getAuthorizer()),
                  call));
    };
  }

  /** Executes {@code operation}, or with {@code validateOnly} checks it and reports no result. */
  void executeOperation(
      Operation operation, Options options, Consumer<Result<OperationResult>> callback) {
    if (options.validateOnly()) {
      authorizeValidation(
          operation,
          access ->
              callback.accept(
                  access
                      .flatMap(
                          _ -> Result.fromRefusal(OperationValidator.validateOperation(operation)))
                      .map(_ -> OperationResult.getDefaultInstance())));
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
            callback.accept(options.toError(lookup, topic));
            return;
          }
          AlterTopic.Builder change;
          try {
            change = planner.apply(lookup.getValue());
          } catch (ApiException e) {
            callback.accept(ApiError.fromThrowable(e));
            return;
          }
          int addedRangeCount = change.getRangeCount() - lookup.getValue().getRoutesCount();
          change.setTopicId(lookup.getValue().getTopicId()).setRequestId(generateRequestId());
          executeOperation(
              Operation.newBuilder().setAlterTopic(change).build(),
              options,
              result -> {
                if (result.hasErrorCode(ErrorCode.CONFIG_MISMATCH)) {
                  // Another change was applied after the lookup.
                  alterTopic(name, planner, options, callback);
                } else if (change.getRequiresNewRanges()
                    && !options.validateOnly()
                    && result.hasErrorCode(ErrorCode.INVALID_REQUEST)) {
                  // After a concurrent expansion, the planner has the precise error.
                  alterTopic(
                      name,
                      planner,
                      new Options(options.timeoutMillis(), /* validateOnly= */ true),
                      error ->
                          callback.accept(
                              error.isFailure() ? error : options.toError(result, topic)));
                } else if (options.validateOnly() && result.isSuccess() && addedRangeCount > 0) {
                  new CapValidator(context)
                      .checkGrowth(
                          name,
                          new TopicCap(0, addedRangeCount),
                          check -> callback.accept(options.toError(check, topic)));
                } else {
                  callback.accept(options.toError(result, topic));
                }
              });
        });
  }

  private void authorizeValidation(Operation operation, Consumer<Result<Empty>> callback) {
    if (validationAuthorizer == null) {
      callback.accept(Result.DONE);
    } else if (operation.hasCreateTopic()) {
      callback.accept(
          validationAuthorizer.checkName(Permission.CREATE, operation.getCreateTopic().getName()));
    } else {
      validationAuthorizer.authorizeAlteration(operation.getAlterTopic(), callback);
    }
  }

  long generateRequestId() {
    return context.getEnvironment().random().nextLong();
  }
}
