package io.seglog.storage.read;

import io.netty.buffer.ByteBuf;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.storage.context.ReadBufferPool;
import io.seglog.storage.context.StoreContext;
import io.seglog.storage.context.StoreLimits;
import io.seglog.storage.inventory.DataFiles;
import io.seglog.storage.inventory.Replica;
import io.seglog.storage.log.DiskPacer;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Queues disk reads for a bounded set of workers, which are separate from the log's worker. */
public final class ReadScheduler {
  private static final int MAX_QUEUED_READS = 16_384;
  private static final int RETRY_DELAY_MILLIS = 50;
  private static final String HUNG_READ_MESSAGE =
      "an earlier disk read exceeds storage.hung.timeout";

  /** Bounds the device requests that group commits queue behind. */
  private static final int MAX_RUNNING_READS_DURING_APPENDS = 2;

  /** The purpose of a read. */
  public enum Kind {
    ORDINARY,
    /** Appends wait for it. */
    URGENT,
    /** It verifies the device, and so bypasses the page cache. */
    SCRUB
  }

  /** The arguments of {@link StoredSegment#readBatches} or, if {@code shared}, its variant. */
  public record Request(
      Replica replica,
      long offset,
      long limitOffset,
      int maxBytes,
      Kind kind,
      long maxQueueNanos,
      boolean shared,
      Consumer<Result<ByteBuf>> callback) {
    void failRead(ErrorCode code, String reason) {
      callback.accept(Result.ofFailure(createFailure(code, reason)));
    }

    Failure createFailure(ErrorCode code, String reason) {
      return Failures.create(
          code,
          "cannot read segmentId=%s at offset=%d: %s".formatted(replica.segmentId, offset, reason));
    }
  }

  private record QueuedRead(Request request, long startTick) {}

  /** A read that occupies a worker. Ticks do not count a pause of the process as its duration. */
  private record RunningRead(Replica replica, long startTick) {}

  private final StoreContext context;
  private final Consumer<Replica> damageHandler;
  private final Consumer<IOException> errorHandler;
  private final DataFiles files;
  private final ReadBufferPool buffers;
  private final DiskPacer pacer;
  private final FilePrefetcher prefetcher;
  private final Deque<QueuedRead> requests = new ArrayDeque<>();
  private final Deque<QueuedRead> urgentRequests = new ArrayDeque<>();

  /** Alternates with {@link #requests}, behind whose backlog all of these reads would expire. */
  private final Deque<QueuedRead> expiringRequests = new ArrayDeque<>();

  private final List<ReadWorker> workers = new ArrayList<>();

  /** A stack, so that a light load keeps only one thread alive. */
  private final Deque<ReadWorker> idleWorkers = new ArrayDeque<>();

  private final Map<DiskRead, RunningRead> runningReads = new LinkedHashMap<>();

  /** The replica of each running read that has exceeded {@code storage.hung.timeout}. */
  private final Map<DiskRead, Replica> hungReads = new LinkedHashMap<>();

  private long tickCount;
  private boolean wasLastReadExpiring;
  private boolean closed;
  private @Nullable Runnable closeCallback;

  public ReadScheduler(
      StoreContext context,
      DataFiles files,
      ReadBufferPool buffers,
      DiskPacer pacer,
      Consumer<Replica> damageHandler,
      Consumer<IOException> errorHandler) {
    this.context = context;
    this.damageHandler = damageHandler;
    this.errorHandler = errorHandler;
    this.files = files;
    this.buffers = buffers;
    this.pacer = pacer;
    prefetcher = new FilePrefetcher(context, files, pacer, errorHandler);
    for (int i = 0; i < context.limits().readThreadCount(); i++) {
      workers.add(new ReadWorker(context, "read-" + i));
    }
    idleWorkers.addAll(workers);
  }

  public void submitRead(Request request) {
    Deque<QueuedRead> queue = selectQueue(request);
    if (closed) {
      request.failRead(ErrorCode.STORAGE_FAILED, "the store is closed");
    } else if (queue.size() == MAX_QUEUED_READS) {
      rejectRead(request, "the disk read queue is at its limit of " + MAX_QUEUED_READS);
    } else if (isBlockedByHungRead(request)) {
      rejectRead(request, HUNG_READ_MESSAGE);
    } else {
      queue.add(new QueuedRead(request, tickCount));
      dispatchReads();
    }
  }

  /** Detects hung reads, and rejects the queued ones that would wait for them or have expired. */
  public void handleTick() {
    tickCount++;
    workers.forEach(worker -> worker.closeFiles(() -> {}));
    runningReads.forEach((read, running) -> {
      if (tickCount - running.startTick > context.limits().hungTickCount()) {
        hungReads.put(read, running.replica);
      }
    });
    rejectQueuedReads(
        queued ->
            (tickCount - queued.startTick) * StoreLimits.TICK_NANOS > queued.request.maxQueueNanos,
        "the disk is too busy to serve the read within its timeout");
    if (!hungReads.isEmpty()) {
      rejectQueuedReads(queued -> isBlockedByHungRead(queued.request), HUNG_READ_MESSAGE);
      dispatchReads();
    }
  }

  public boolean hasHungRead(Replica replica) {
    return hungReads.containsValue(replica);
  }

  /** Returns whether more than a single background reader is reading. */
  public boolean isBusy() {
    return hasQueuedReads() || getRunningCount() > 1;
  }

  /** Refuses new reads, and runs {@code callback} once the accepted ones are complete. */
  public void close(Runnable callback) {
    closed = true;
    closeCallback = callback;
    dispatchReads();
  }

  private Deque<QueuedRead> selectQueue(Request request) {
    if (request.kind == Kind.URGENT) {
      return urgentRequests;
    }
    return request.maxQueueNanos == Long.MAX_VALUE ? requests : expiringRequests;
  }

  private boolean hasQueuedReads() {
    return !requests.isEmpty() || !expiringRequests.isEmpty();
  }

  /** Retries at one bad sector would otherwise occupy every worker. */
  private boolean isBlockedByHungRead(Request request) {
    return request.kind == Kind.ORDINARY
        && (hungReads.size() == context.limits().readThreadCount() || hasHungRead(request.replica));
  }

  private void rejectQueuedReads(Predicate<QueuedRead> filter, String message) {
    List<QueuedRead> rejectedReads =
        Stream.concat(requests.stream(), expiringRequests.stream()).filter(filter).toList();
    requests.removeIf(filter);
    expiringRequests.removeIf(filter);
    rejectedReads.forEach(queued -> rejectRead(queued.request, message));
  }

  private void rejectRead(Request request, String message) {
    context.metrics().rejectedReads.increment();
    request.callback.accept(
        Result.ofFailure(Failures.createOverloaded(message, RETRY_DELAY_MILLIS)));
  }

  private int getRunningCount() {
    return context.limits().readThreadCount() - idleWorkers.size();
  }

  private boolean canStartRead() {
    return !idleWorkers.isEmpty()
        && (getRunningCount() - hungReads.size() < MAX_RUNNING_READS_DURING_APPENDS
            || !pacer.hasRecentCommits());
  }

  private void dispatchReads() {
    while (!urgentRequests.isEmpty() && !idleWorkers.isEmpty()) {
      startRead(urgentRequests.remove().request, idleWorkers.pop());
    }
    while (hasQueuedReads() && canStartRead()) {
      wasLastReadExpiring =
          requests.isEmpty() || (!wasLastReadExpiring && !expiringRequests.isEmpty());
      Deque<QueuedRead> queue = wasLastReadExpiring ? expiringRequests : requests;
      startRead(queue.remove().request, idleWorkers.pop());
    }
    if (closeCallback != null && getRunningCount() == 0) {
      Runnable callback = closeCallback;
      closeCallback = null;
      closeWorkers(0, () -> prefetcher.close(callback));
    }
  }

  private void closeWorkers(int firstIndex, Runnable callback) {
    if (firstIndex == workers.size()) {
      callback.run();
    } else {
      workers.get(firstIndex).closeFiles(() -> closeWorkers(firstIndex + 1, callback));
    }
  }

  private void startRead(Request request, ReadWorker worker) {
    context.metrics().diskReads.increment();
    StoreLimits limits = context.limits();
    int maxRegionBytes =
        pacer.hasRecentCommits() ? limits.getMaxReadBytes() : limits.getMaxIdleReadBytes();
    var read = new DiskRead(context, files, prefetcher, buffers, request, maxRegionBytes);
    long startNanos = context.getNanoTime();
    runningReads.put(read, new RunningRead(request.replica, tickCount));
    worker.submitRead(
        read,
        outcome -> {
          finishRead(request, read, worker, startNanos);
          deliverResult(request, outcome);
          if (outcome.batches() != null) {
            outcome.batches().release();
          }
        },
        error -> {
          finishRead(request, read, worker, startNanos);
          errorHandler.accept(error);
          request.failRead(ErrorCode.STORAGE_FAILED, error.toString());
        });
  }

  private void finishRead(Request request, DiskRead read, ReadWorker worker, long startNanos) {
    runningReads.remove(read);
    hungReads.remove(read);
    read.releaseFiles(prefetcher);
    Runnable releaseWorker =
        () -> {
          idleWorkers.push(worker);
          dispatchReads();
        };
    if (request.kind == Kind.URGENT) {
      releaseWorker.run();
      return;
    }
    if (pacer.areCommitsSlow()) {
      context.metrics().throttledReads.increment();
    }
    pacer.awaitNextStep(startNanos, 0, releaseWorker);
  }

  private void deliverResult(Request request, DiskRead.Outcome outcome) {
    if (request.replica.deleted) {
      request.failRead(ErrorCode.REPLICA_UNAVAILABLE, "the replica was deleted");
      return;
    }
    if (outcome.foundDamage()) {
      damageHandler.accept(request.replica);
    }
    request.callback.accept(
        outcome.batches() != null
            ? Result.ofValue(outcome.batches())
            : Result.ofFailure(
                request
                    .createFailure(ErrorCode.DATA_DAMAGED, "the stored data is damaged")
                    .toBuilder()
                    .setDamageEndOffset(outcome.damageEndOffset())
                    .build()));
  }
}
