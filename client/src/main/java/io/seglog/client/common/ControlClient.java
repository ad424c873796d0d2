package io.seglog.client.common;

import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.MessageLite;
import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.Failures;
import io.seglog.protocol.MessageType;
import io.seglog.protocol.Result;
import io.seglog.protocol.RpcMethod;
import io.seglog.protocol.message.DescribeClusterRequest;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.Liveness;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.OperationResult;
import io.seglog.runtime.Address;
import io.seglog.runtime.Environment;
import io.seglog.runtime.limits.Backoff;
import io.seglog.runtime.rpc.Endpoint;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Sends idempotent requests that the control loop of any broker can answer, and retries them on
 * other brokers until a timeout. It keeps to one broker unless that one fails or is busy, or is its
 * bootstrap broker and has served many lookups. All retries share the same few other brokers, so
 * connections do not grow with the failed requests.
 */
public final class ControlClient {

  /** Requests overflow to the next broker when a link has this many pending. */
  private static final int BUSY_CALL_COUNT = 512;

  /** A client with fewer lookups is not worth another connection. */
  private static final int LOOKUP_COUNT_BEFORE_MOVE = 32;

  private static final int MAX_CANDIDATE_COUNT = 16;
  private static final long MAX_ATTEMPT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long MIN_RETRY_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long CONNECT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long FALLBACK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long SUSPICION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final Backoff BACKOFF = Backoff.ofMillis(10, 500);

  /** Refusals that say nothing about the effect of an earlier attempt. */
  private static final Set<ErrorCode> ADMISSION_ERRORS =
      Set.of(
          ErrorCode.AUTHENTICATION_FAILED,
          ErrorCode.NOT_AUTHORIZED,
          ErrorCode.UNKNOWN_MEMBER,
          ErrorCode.STALE_MEMBER_EPOCH,
          ErrorCode.REBALANCE_IN_PROGRESS,
          ErrorCode.GROUP_NOT_EMPTY);

  private final Environment environment;
  private final BrokerDirectory brokers;
  private final LinkPool<BrokerLink> links;
  private final AttemptWindow window;
  private final BooleanSupplier hasRecentTimeout;
  private final String datacenter;
  private int lookupCount;
  private boolean hasMoved;
  private long nextConnectNanos;
  private boolean isConnectUnanswered;
  private int preferredIndex;
  private int fallbackIndex;
  private long nextFallbackNanos;
  private boolean closed;

  ControlClient(
      Environment environment,
      BrokerDirectory brokers,
      LinkPool<BrokerLink> links,
      String datacenter,
      BooleanSupplier hasRecentTimeout) {
    this.datacenter = datacenter;
    this.hasRecentTimeout = hasRecentTimeout;
    nextConnectNanos = environment.clock().getNanoTime();
    nextFallbackNanos = nextConnectNanos;
    this.environment = environment;
    this.brokers = brokers;
    this.links = links;
    window = new AttemptWindow(environment.eventLoop());
    preferredIndex = environment.random().nextInt(brokers.getAddresses().size());
  }

  /**
   * Executes a metadata operation, and learns the brokers that its result names. With {@code
   * waits_for_backlog}, the timeout limits only the start of an attempt.
   */
  public void executeOperation(
      Operation.Builder operation, long timeoutNanos, Consumer<Result<OperationResult>> callback) {
    call(
        ClientMethods.METADATA,
        operation.build(),
        timeoutNanos,
        result -> {
          if (result.isSuccess()) {
            result.getValue().getBrokersList().forEach(brokers::addBroker);
            if (!hasMoved
                && operation.hasLookupTopic()
                && ++lookupCount % LOOKUP_COUNT_BEFORE_MOVE == 0) {
              moveToKnownBroker();
            }
          }
          callback.accept(result);
        });
  }

  /**
   * Calls {@code method}. {@code callback} runs once, never inline. After the timeout, the failure
   * is {@code TIMEOUT} if any attempt may have taken effect, and otherwise the last refusal.
   */
  public <Q extends MessageLite, R extends MessageLite> void call(
      RpcMethod<Q, R> method, Q request, long timeoutNanos, Consumer<Result<R>> callback) {
    call(method, request, timeoutNanos, Result::ofValue, callback);
  }

  /** Like the other overload, but {@code responseCheck} may turn a response into a failure. */
  public <Q extends MessageLite, R extends MessageLite> void call(
      RpcMethod<Q, R> method,
      Q request,
      long timeoutNanos,
      Function<R, Result<R>> responseCheck,
      Consumer<Result<R>> callback) {
    new Request<>(method, request, timeoutNanos, responseCheck, callback).enqueueAttempt();
  }

  /**
   * Runs {@code callback} only if a broker answers that the one at {@code address} is dead, or that
   * gossip has suspected it for {@code minSuspectedMillis}.
   */
  void runIfSuspected(Address address, long minSuspectedMillis, Runnable callback) {
    List<Integer> brokerIds = brokers.listBrokerIds(address);
    if (brokerIds.isEmpty()) {
      return;
    }
    call(
        ClientMethods.DESCRIBE_CLUSTER,
        DescribeClusterRequest.newBuilder().addAllBrokerIds(brokerIds).setOmitShards(true).build(),
        SUSPICION_TIMEOUT_NANOS,
        result -> {
          if (result.isSuccess()
              && result.getValue().getBrokersList().stream()
                  .noneMatch(broker ->
                      broker.getLiveness() == Liveness.ALIVE
                          || (broker.getLiveness() == Liveness.SUSPECT
                              && broker.getSuspectedMillis() < minSuspectedMillis))) {
            callback.run();
          }
        });
  }

  /**
   * Pings up to {@code count} brokers, and runs {@code answerTask} for each answer. Those at {@code
   * silentAddresses} are the last choice.
   */
  void pingRandomBrokers(int count, Set<Address> silentAddresses, Runnable answerTask) {
    List<Address> addresses = brokers.getAddresses();
    environment
        .random()
        .ints(MAX_CANDIDATE_COUNT, 0, addresses.size())
        .distinct()
        .boxed()
        .filter(index -> getLink(index).getOutage() == null)
        .sorted(Comparator.comparing(index -> silentAddresses.contains(addresses.get(index))))
        .limit(count)
        .forEach(index -> {
          getLink(index).setTemporary(index != preferredIndex);
          getLink(index).callPing(answerTask);
        });
  }

  void close() {
    closed = true;
  }

  /**
   * All clients of a cluster tend to have the same few bootstrap brokers, which their lookups would
   * saturate after a failure. The move takes effect only once the new broker has answered.
   */
  private void moveToKnownBroker() {
    List<Address> candidates = brokers.listNearestAddresses(datacenter);
    if (candidates.isEmpty()) {
      return;
    }
    Address address = candidates.get(environment.random().nextInt(candidates.size()));
    Runnable move =
        () -> {
          int index = brokers.getAddresses().indexOf(address);
          if (index >= 0 && !hasMoved) {
            hasMoved = true;
            setPreferredIndex(index);
          }
        };
    BrokerLink link = links.getLink(Endpoint.ofControlLoop(address));
    if (link.getOutage() == null && !link.tryConnect(move) && link.hasAnswered()) {
      move.run();
    }
  }

  private BrokerLink getLink(int index) {
    List<Address> addresses = brokers.getAddresses();
    return links.getLink(Endpoint.ofControlLoop(addresses.get(index % addresses.size())));
  }

  /** Returns where retries start. It changes, because a broker's neighbors may be cut off too. */
  private int selectFallbackIndex() {
    long nowNanos = environment.clock().getNanoTime();
    if (nowNanos - nextFallbackNanos >= 0) {
      nextFallbackNanos = nowNanos + FALLBACK_INTERVAL_NANOS;
      fallbackIndex = environment.random().nextInt(brokers.getAddresses().size());
    }
    return fallbackIndex;
  }

  private void setPreferredIndex(int index) {
    getLink(preferredIndex).setTemporary(true);
    preferredIndex = index;
    getLink(index).setTemporary(false);
  }

  /** Returns the first available broker that is not busy, else the least busy one, else -1. */
  private int selectBrokerIndex(int firstIndex, List<Integer> skippedIndexes) {
    int addressCount = brokers.getAddresses().size();
    int bestIndex = -1;
    int bestCallCount = Integer.MAX_VALUE;
    for (int i = 0;
        i < Math.min(addressCount, MAX_CANDIDATE_COUNT) && bestCallCount >= BUSY_CALL_COUNT;
        i++) {
      BrokerLink link = getLink(firstIndex + i);
      if (!skippedIndexes.contains((firstIndex + i) % addressCount)
          && link.checkAvailable()
          && checkResponsive((firstIndex + i) % addressCount)
          && link.getPendingCallCount() < bestCallCount) {
        bestIndex = (firstIndex + i) % addressCount;
        bestCallCount = link.getPendingCallCount();
      }
    }
    return bestIndex;
  }

  /**
   * After a timeout, a new connection may be silent for seconds before it fails, and its broker may
   * have failed too, or left long ago. Requests therefore wait for the first broker that answers,
   * while connections open at intervals. Adjacent addresses often share a rack, so a connection
   * that follows an unanswered one goes to a random broker.
   */
  private boolean checkResponsive(int index) {
    if (getLink(index).hasAnswered() || !hasRecentTimeout.getAsBoolean()) {
      return true;
    }
    long nowNanos = environment.clock().getNanoTime();
    if (nowNanos - nextConnectNanos >= 0
        && ((isConnectUnanswered
                && tryConnect(environment.random().nextInt(brokers.getAddresses().size())))
            || tryConnect(index))) {
      nextConnectNanos = nowNanos + CONNECT_INTERVAL_NANOS;
      isConnectUnanswered = true;
    }
    return false;
  }

  /** The broker becomes the fallback when it answers, so that the waiting requests find it. */
  private boolean tryConnect(int index) {
    BrokerLink link = getLink(index);
    return link.getOutage() == null
        && link.tryConnect(() -> {
          isConnectUnanswered = false;
          fallbackIndex = index;
          nextFallbackNanos = environment.clock().getNanoTime() + FALLBACK_INTERVAL_NANOS;
        });
  }

  private final class Request<Q extends MessageLite, R extends MessageLite> {
    private final RpcMethod<Q, R> method;
    private final Q request;
    private final AttemptWindow.Bucket bucket;
    private final long deadlineNanos;
    private final Function<R, Result<R>> responseCheck;
    private final Consumer<Result<R>> callback;

    /** The brokers on which attempts have failed. Each may be cut off from its cluster. */
    private final List<Integer> failedIndexes = new ArrayList<>(0);

    private int retryCount;
    private boolean outcomeUnknown;
    private @Nullable Failure lastFailure;

    /** The last failure that a broker sent. It explains more than a later timeout does. */
    private @Nullable Failure lastRefusal;

    Request(
        RpcMethod<Q, R> method,
        Q request,
        long timeoutNanos,
        Function<R, Result<R>> responseCheck,
        Consumer<Result<R>> callback) {
      this.method = method;
      this.request = request;
      this.responseCheck = responseCheck;
      this.callback = callback;
      bucket = window.getBucket(request);
      deadlineNanos = environment.clock().getNanoTime() + timeoutNanos;
    }

    void enqueueAttempt() {
      window.submitAttempt(bucket, this::startAttempt);
    }

    /** Returns whether an attempt was sent. */
    boolean startAttempt() {
      if (closed) {
        reportFailure(Failures.create(ErrorCode.UNREACHABLE, "the client is closed"));
      } else if (getRemainingNanos() <= 0) {
        reportFailure(
            requireNonNullElse(
                lastFailure,
                Failures.createOverloaded("the request expired in the client's queue", 0)));
      } else {
        return sendAttempt();
      }
      return false;
    }

    private int selectUntriedIndex() {
      int index =
          selectBrokerIndex(
              failedIndexes.contains(preferredIndex) ? selectFallbackIndex() : preferredIndex,
              failedIndexes);
      if (index >= 0) {
        return index;
      }
      failedIndexes.clear();
      return selectBrokerIndex(selectFallbackIndex(), failedIndexes);
    }

    private boolean sendAttempt() {
      int index = selectUntriedIndex();
      if (index < 0) {
        Failure outage = getLink(preferredIndex).getOutage();
        scheduleRetry(
            Failures.create(
                ErrorCode.UNREACHABLE,
                "no broker is reachable: "
                    + (outage == null
                        ? "new connections have not been answered"
                        : outage.getMessage())));
        return false;
      }
      BrokerLink link = getLink(index);
      link.setTemporary(index != preferredIndex);
      link.call(
          method,
          request,
          request instanceof Operation operation && operation.getWaitsForBacklog()
              ? ClientMethods.MAX_BACKLOG_WAIT_NANOS + MAX_ATTEMPT_TIMEOUT_NANOS
              : Math.clamp(getRemainingNanos(), 1, MAX_ATTEMPT_TIMEOUT_NANOS),
          (result, _) ->
              handleResult(
                  index,
                  link,
                  result.isSuccess() ? responseCheck.apply(result.getValue()) : result));
      return true;
    }

    private void handleResult(int brokerIndex, BrokerLink link, Result<R> result) {
      window.finishAttempt(bucket);
      if (result.isFailure()
          && Failures.isRetryable(result.getFailure())
          // Only the caller's next poll ends a rebalance.
          && !result.hasErrorCode(ErrorCode.REBALANCE_IN_PROGRESS)) {
        failedIndexes.add(brokerIndex);
        if (!Failures.isOutcomeUnknown(result.getFailure()) && link.hasAnswered()) {
          lastRefusal = result.getFailure();
        }
        scheduleRetry(result.getFailure());
        return;
      }
      if (outcomeUnknown
          && result.isFailure()
          && (ADMISSION_ERRORS.contains(result.getFailure().getCode())
              // An earlier attempt may have deleted the group.
              || (method.type() == MessageType.DELETE_GROUP
                  && result.hasErrorCode(ErrorCode.UNKNOWN_GROUP)))) {
        reportFailure(result.getFailure());
        return;
      }
      if (retryCount > 0 || getLink(preferredIndex).getOutage() != null) {
        setPreferredIndex(brokerIndex);
      }
      callback.accept(result);
    }

    private void scheduleRetry(Failure failure) {
      lastFailure = failure;
      outcomeUnknown |= Failures.isOutcomeUnknown(failure);
      long delayNanos = BACKOFF.computeDelayNanos(retryCount++, failure, environment.random());
      if (closed || delayNanos + MIN_RETRY_TIMEOUT_NANOS > getRemainingNanos()) {
        reportFailure(failure);
      } else {
        environment.eventLoop().schedule(delayNanos, this::enqueueAttempt);
      }
    }

    private void reportFailure(Failure failure) {
      Failure.Builder reported = failure.toBuilder();
      if (outcomeUnknown) {
        reported.setCode(ErrorCode.TIMEOUT);
      }
      if (lastRefusal != null && !lastRefusal.equals(failure) && Failures.isRetryable(failure)) {
        reported.setMessage(
            lastRefusal.getMessage() + "; the last attempt failed: " + failure.getMessage());
      }
      callback.accept(Result.ofFailure(reported.build()));
    }

    private long getRemainingNanos() {
      return deadlineNanos - environment.clock().getNanoTime();
    }
  }
}
