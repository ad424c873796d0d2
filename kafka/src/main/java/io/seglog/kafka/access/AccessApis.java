package io.seglog.kafka.access;

import io.seglog.kafka.cluster.AdapterContext;
import io.seglog.kafka.connection.ApiRegistry;
import io.seglog.kafka.connection.KafkaCall;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.AccessChange;
import io.seglog.protocol.message.AccessDocument;
import io.seglog.protocol.message.Failure;
import io.seglog.runtime.loop.FanOut;
import io.seglog.security.AuditLog;
import io.seglog.security.store.AccessService;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiError;
import org.jspecify.annotations.Nullable;

/** Connects this package's handlers to the {@link AccessService} on the control loop. */
public record AccessApis(AdapterContext context) {
  /** The outcome of one item of a request. */
  record Outcome(ApiError error, boolean changed) {
    short getErrorCode() {
      return error.error().code();
    }

    @Nullable String getMessage() {
      return error.message();
    }
  }

  public void registerApis(ApiRegistry registry) {
    new AclHandler(this).registerApis(registry);
    new ScramHandler(this).registerApis(registry);
    new ClientQuotaHandler(this).registerApis(registry);
  }

  /** Passes the documents of {@code name}, or all if it is empty, or else fails {@code call}. */
  void readDocuments(KafkaCall<?> call, String name, Consumer<List<AccessDocument>> callback) {
    Consumer<Result<List<AccessDocument>>> completion =
        context
            .getEventLoop()
            .bindCallback(result -> {
              if (result.isSuccess()) {
                call.runWhenWritable(() -> callback.accept(result.getValue()));
              } else {
                call.sendError(toError(result.getFailure()).exception());
              }
            });
    context.broker().controlLoop().execute(() -> getService().readDocuments(name, completion));
  }

  /**
   * Applies and logs one change per item. {@code createChange} refuses an item with an {@link
   * ApiException}.
   */
  <T> void applyChanges(
      KafkaCall<?> call,
      List<T> items,
      Function<T, AccessChange> createChange,
      boolean validateOnly,
      Consumer<List<Outcome>> callback) {
    AuditLog audit = call.getConnection().createAuditLog();
    var changes = new ArrayList<AccessChange>();
    var refusals = new ArrayList<ApiError>();
    for (T item : items) {
      try {
        changes.add(createChange.apply(item));
        refusals.add(ApiError.NONE);
      } catch (ApiException e) {
        ApiError refusal = ApiError.fromThrowable(e);
        refusals.add(refusal);
        if (!validateOnly) {
          audit.logChange(
              "change-access", "", refusal.messageWithFallback(), refusal.error().name());
        }
      }
    }
    Consumer<List<Result<Boolean>>> completion =
        context
            .getEventLoop()
            .bindCallback(results -> {
              for (int index = 0; index < changes.size() && !validateOnly; index++) {
                audit.logAccessChange(changes.get(index), results.get(index));
              }
              Iterator<Result<Boolean>> remaining = results.iterator();
              var outcomes = new ArrayList<Outcome>();
              for (ApiError refusal : refusals) {
                outcomes.add(
                    refusal.isFailure()
                        ? new Outcome(refusal, false)
                        : toOutcome(remaining.next()));
              }
              callback.accept(outcomes);
            });
    context
        .broker()
        .controlLoop()
        .execute(() -> {
          if (validateOnly) {
            FanOut.collectValues(
                changes,
                (change, done) -> done.accept(getService().validateChange(change).map(_ -> true)),
                completion);
          } else {
            getService().applyChanges(changes, completion);
          }
        });
  }

  private AccessService getService() {
    return context.broker().access();
  }

  private static Outcome toOutcome(Result<Boolean> result) {
    return result.isSuccess()
        ? new Outcome(ApiError.NONE, result.getValue())
        : new Outcome(toError(result.getFailure()), false);
  }

  private static ApiError toError(Failure failure) {
    Errors error =
        switch (failure.getCode()) {
          case UNSUPPORTED -> Errors.SECURITY_DISABLED;
          case STORAGE_QUOTA_EXCEEDED, DATA_DAMAGED -> Errors.POLICY_VIOLATION;
          default ->
              Failures.isRetryable(failure) || Failures.isOutcomeUnknown(failure)
                  ? Errors.REQUEST_TIMED_OUT
                  : Errors.INVALID_REQUEST;
        };
    return new ApiError(error, failure.getMessage());
  }
}
