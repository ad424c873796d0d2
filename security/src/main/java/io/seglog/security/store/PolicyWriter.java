package io.seglog.security.store;

import io.seglog.protocol.Failures;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.AccessChange;
import io.seglog.protocol.message.AccessDocument;
import io.seglog.protocol.message.AccessHead;
import io.seglog.protocol.message.AccessVersion;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.runtime.Environment;
import io.seglog.runtime.memory.MemoryKind;
import io.seglog.security.policy.AccessChanges;
import io.seglog.security.policy.StoredPolicy;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Commits this broker's changes in order. Waiting changes share one update of the head. */
final class PolicyWriter {
  /** The documents of one commit, and so each document, must fit into the head's register. */
  private static final int MAX_COMMIT_BYTES = 60 << 10;

  private static final int DOCUMENT_FRAMING_BYTES = 16;
  private static final int MAX_BATCH_SIZE = 1000;
  private static final int MAX_QUEUE_SIZE = 100_000;
  private static final int RECENT_COMMIT_COUNT = 64;
  private static final int STATE_LIMIT_DIVISOR = 4;
  private static final int DENY_RESERVE_DIVISOR = 4;
  private static final long QUEUE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(25);
  private static final long MAX_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final int RETRY_DELAY_MILLIS = 1000;

  private static final class PendingChange {
    final AccessChange change;
    final long deadlineNanos;
    final Consumer<Result<Boolean>> callback;

    /** Set once the register of the document has refused to grow. */
    @Nullable Failure growthRefusal;

    PendingChange(AccessChange change, long deadlineNanos, Consumer<Result<Boolean>> callback) {
      this.change = change;
      this.deadlineNanos = deadlineNanos;
      this.callback = callback;
    }
  }

  private final PolicyRegisters registers;
  private final PolicyLoader loader;
  private final StoredPolicy policy;
  private final Environment environment;
  private final int brokerId;
  private final Queue<PendingChange> queue = new ArrayDeque<>();
  private boolean running;

  PolicyWriter(PolicyRegisters registers, PolicyPeers peers, PolicyLoader loader) {
    this.registers = registers;
    this.loader = loader;
    policy = peers.policy();
    environment = peers.rpc().getEnvironment();
    brokerId = peers.membership().getLocalMember().getBrokerId();
  }

  static List<Long> appendCommitId(AccessHead head, RandomGenerator random) {
    var commitIds = new ArrayList<>(head.getRecentCommitIdsList());
    commitIds.add(random.nextLong());
    return commitIds.subList(Math.max(0, commitIds.size() - RECENT_COMMIT_COUNT), commitIds.size());
  }

  /** Reports whether the valid {@code change} altered its document, once that is durable. */
  void submitChange(AccessChange change, Consumer<Result<Boolean>> callback) {
    if (queue.size() >= MAX_QUEUE_SIZE) {
      callback.accept(
          Result.ofFailure(
              Failures.createOverloaded(
                  MAX_QUEUE_SIZE + " access changes already wait", RETRY_DELAY_MILLIS)));
      return;
    }
    queue.add(
        new PendingChange(
            change, environment.clock().getNanoTime() + QUEUE_TIMEOUT_NANOS, callback));
    if (!running) {
      running = true;
      environment.eventLoop().execute(this::startBatch);
    }
  }

  private void startBatch() {
    long nowNanos = environment.clock().getNanoTime();
    while (!queue.isEmpty() && nowNanos - queue.element().deadlineNanos > 0) {
      queue
          .remove()
          .callback
          .accept(Result.ofFailure(ErrorCode.TIMEOUT, "the change waited too long behind others"));
    }
    running = !queue.isEmpty();
    if (running) {
      loader.synchronizeCopy(head -> {
        if (head.isFailure()) {
          failChanges(queue.size(), head.getFailure());
        } else if (head.getValue().getState().equals(policy.getState())) {
          new Batch(head.getValue()).commitChanges();
        } else {
          retryBatch();
        }
      });
    }
  }

  private void retryBatch() {
    environment
        .eventLoop()
        .schedule(environment.random().nextLong(1, MAX_BACKOFF_NANOS), this::startBatch);
  }

  private void failChanges(int changeCount, Failure failure) {
    for (int index = 0; index < changeCount; index++) {
      queue.remove().callback.accept(Result.ofFailure(failure));
    }
    environment.eventLoop().execute(this::startBatch);
  }

  /** The first changes of the queue, applied to the state of one head. */
  private final class Batch {
    private final AccessHead head;
    private final Map<String, AccessDocument> documentsByName = new LinkedHashMap<>();

    /** The documents that a change other than a revocation enlarges. */
    private final Set<String> grownNames = new LinkedHashSet<>();

    private final List<Result<Boolean>> results = new ArrayList<>();
    private final AccessVersion.Builder state;
    private int sizeBytes;

    Batch(AccessHead head) {
      this.head = head;
      state = head.getState().toBuilder();
      for (PendingChange pending : queue) {
        if (results.size() == MAX_BATCH_SIZE || !tryAddChange(pending)) {
          break;
        }
      }
    }

    void commitChanges() {
      if (documentsByName.isEmpty()) {
        reportResults();
        return;
      }
      List<AccessDocument> grownDocuments =
          documentsByName.values().stream()
              .filter(document -> grownNames.contains(document.getName()))
              .toList();
      // The next head no longer holds the documents of this one.
      registers.writeDocuments(
          state.getEpoch(),
          head.getDocumentsList(),
          continueOnSuccess(_ ->
              registers.reserveMemory(
                  state.getEpoch(), grownDocuments, continueOnSuccess(this::handleReservation))));
    }

    /** A full register fails only the changes that grow it, so that removals still succeed. */
    private void handleReservation(Map<String, Failure> refusalsByName) {
      if (refusalsByName.isEmpty()) {
        replaceHead();
        return;
      }
      queue.stream()
          .limit(results.size())
          .filter(pending -> refusalsByName.containsKey(pending.change.getName()))
          .forEach(pending -> pending.growthRefusal = refusalsByName.get(pending.change.getName()));
      environment.eventLoop().execute(PolicyWriter.this::startBatch);
    }

    private boolean tryAddChange(PendingChange queued) {
      AccessChange change = queued.change;
      String name = change.getName();
      AccessDocument pending = documentsByName.get(name);
      AccessDocument previous = pending != null ? pending : policy.getDocument(name);
      AccessDocument changed = AccessChanges.applyChange(previous, change);
      if (changed.equals(previous)) {
        results.add(Result.ofValue(false));
        return true;
      }
      AccessDocument next = changed.toBuilder().setVersion(state.getVersion() + 1).build();
      // The later version can take one more byte, which does not count as growth.
      boolean grows = changed.getSerializedSize() > previous.getSerializedSize();
      Failure refusal = grows ? checkLimits(queued, next).orElse(null) : null;
      if (refusal != null) {
        results.add(Result.ofFailure(refusal));
        return true;
      }
      int addedBytes =
          next.getSerializedSize()
              + (pending == null ? DOCUMENT_FRAMING_BYTES : -pending.getSerializedSize());
      if (sizeBytes > 0 && sizeBytes + addedBytes > MAX_COMMIT_BYTES + DOCUMENT_FRAMING_BYTES) {
        return false;
      }
      sizeBytes += addedBytes;
      documentsByName.put(name, next);
      if (grows && !AccessChanges.addsOnlyDenyRules(change)) {
        grownNames.add(name);
      }
      state
          .setVersion(next.getVersion())
          .setVersionSum(state.getVersionSum() + next.getVersion() - previous.getVersion());
      results.add(Result.ofValue(true));
      return true;
    }

    private Optional<Failure> checkLimits(PendingChange queued, AccessDocument next) {
      long limitBytes = environment.memory().getLimitBytes(MemoryKind.STATE) / STATE_LIMIT_DIVISOR;
      if (next.getSerializedSize() > MAX_COMMIT_BYTES) {
        return Optional.of(
            Failures.create(
                ErrorCode.STORAGE_QUOTA_EXCEEDED,
                "the rules and quotas of %s would take %d bytes, and the limit is %d; use prefixes"
                    .formatted(
                        Failures.quoteText(next.getName()),
                        next.getSerializedSize(),
                        MAX_COMMIT_BYTES)));
      }
      boolean isRevocation = AccessChanges.addsOnlyDenyRules(queued.change);
      long reserveBytes = isRevocation ? limitBytes / DENY_RESERVE_DIVISOR : 0;
      if (policy.getHeapBytes() - reserveBytes > limitBytes) {
        return Optional.of(
            Failures.create(
                ErrorCode.STORAGE_QUOTA_EXCEEDED,
                "the access policy has reached %d bytes, a quarter of state.bytes"
                    .formatted(limitBytes)));
      }
      return Optional.ofNullable(isRevocation ? null : queued.growthRefusal);
    }

    private void replaceHead() {
      AccessHead next =
          AccessHead.newBuilder()
              .setState(state)
              .addAllDocuments(documentsByName.values())
              .setWriterId(brokerId)
              .addAllRecentCommitIds(appendCommitId(head, environment.random()))
              .addAllShardGenerations(head.getShardGenerationsList())
              .build();
      registers.replaceHead(
          head,
          next,
          result -> {
            if (result.isFailure()) {
              failChanges(
                  results.size(),
                  Failures.create(
                      ErrorCode.OUTCOME_UNKNOWN,
                      "the change may still take effect: " + result.getFailure().getMessage()));
            } else if (result.getValue()) {
              policy.applyDocuments(next.getState(), next.getDocumentsList());
              reportResults();
            } else {
              retryBatch();
            }
          });
    }

    private void reportResults() {
      results.forEach(result -> queue.remove().callback.accept(result));
      environment.eventLoop().execute(PolicyWriter.this::startBatch);
    }

    private <T> Consumer<Result<T>> continueOnSuccess(Consumer<T> nextStep) {
      return Result.<T, T>forwardFailure(
          failure -> failChanges(results.size(), failure.getFailure()), nextStep);
    }
  }
}
