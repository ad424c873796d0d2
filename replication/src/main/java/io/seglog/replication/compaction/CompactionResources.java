package io.seglog.replication.compaction;

import io.seglog.protocol.MalformedDataException;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.CompactionPass;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.record.CodecUnavailableException;
import io.seglog.runtime.Environment;
import io.seglog.runtime.EventLoop;
import io.seglog.runtime.Host;
import io.seglog.runtime.config.Settings;
import io.seglog.runtime.limits.ConcurrencyLimiter;
import io.seglog.runtime.limits.RateLimiter;
import io.seglog.runtime.memory.MemoryKind;
import io.seglog.runtime.memory.MemoryTree;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The thread, memory and read rate that the data loops of a broker use in turn. Thread-safe. */
public final class CompactionResources {
  private static final int MIN_CHUNK_BYTES = 256;
  private static final int MAX_CHUNK_BYTES = 1 << 20;

  private final Host host;
  private final EventLoop controlLoop;
  private final ConcurrencyLimiter passes;
  private final RateLimiter rateLimiter;
  private final MemoryTree memory;
  private final long indexBytes;
  private volatile @Nullable RecordSelector runningSelector;
  private @Nullable Executor worker;

  public CompactionResources(Host host, Environment controlEnvironment, Settings settings) {
    this.host = host;
    controlLoop = controlEnvironment.eventLoop();
    passes = new ConcurrencyLimiter(controlLoop, 1);
    rateLimiter =
        new RateLimiter(
            controlEnvironment.clock(),
            (double) settings.getValue(CompactionSettings.RATE),
            TimeUnit.MILLISECONDS.toNanos(50));
    indexBytes = settings.getValue(CompactionSettings.INDEX_BYTES);
    memory = controlEnvironment.memory();
    memory.addSource(MemoryKind.COMPACTION, this::getRunningIndexBytes);
  }

  /** Creates the index of the running pass, within the heap that the broker's state leaves. */
  RecordSelector createSelector(CompactionPass pass, long startOffset, long seed) {
    long maxBytes = Math.min(indexBytes, memory.getSampledLimitBytes(MemoryKind.COMPACTION));
    var selector = new RecordSelector(pass, startOffset, maxBytes, seed);
    runningSelector = selector;
    return selector;
  }

  private long getRunningIndexBytes() {
    RecordSelector selector = runningSelector;
    return selector == null ? 0 : selector.getIndexBytes();
  }

  /** Returns the size of one read or write. A pass holds about four at a time. */
  int getChunkBytes() {
    return Math.clamp(indexBytes / 32, MIN_CHUNK_BYTES, MAX_CHUNK_BYTES);
  }

  /** Accounts for a read, and returns the nanoseconds to wait before the next one. */
  long chargeRead(int sizeBytes) {
    return rateLimiter.takeTokens(sizeBytes);
  }

  /** Runs {@code pass} and then {@code callback} on {@code eventLoop}, after all earlier passes. */
  <T> void submitPass(EventLoop eventLoop, Consumer<Consumer<T>> pass, Consumer<T> callback) {
    controlLoop.execute(() ->
        passes.<T>submitTask(
            done -> eventLoop.execute(() -> pass.accept(controlLoop.bindCallback(done))),
            result -> {
              runningSelector = null;
              eventLoop.execute(() -> callback.accept(result));
            }));
  }

  /** Runs {@code task} on the compaction thread, and {@code callback} on {@code eventLoop}. */
  void runTask(EventLoop eventLoop, Runnable task, Consumer<Result<Empty>> callback) {
    Consumer<Result<Empty>> done = eventLoop.bindCallback(callback);
    getWorker()
        .execute(() -> {
          try {
            task.run();
            done.accept(Result.DONE);
          } catch (MalformedDataException | CodecUnavailableException e) {
            done.accept(Result.ofFailure(ErrorCode.DATA_DAMAGED, String.valueOf(e.getMessage())));
          }
        });
  }

  private synchronized Executor getWorker() {
    if (worker == null) {
      worker = host.createWorker("compaction");
    }
    return worker;
  }
}
