package io.seglog.replication.maintenance;

import io.seglog.protocol.Result;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.replication.peer.ShardAvailability;
import io.seglog.runtime.EventLoop;
import io.seglog.runtime.limits.ConcurrencyLimiter;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Limits the concurrent shard requests of one loop's reconciliation. Requests to an unavailable
 * shard would hold their slots until they time out, so a few run outside that limit, to detect the
 * shard's return, and the others fail at once.
 */
final class ShardRequestLimiter {
  private static final int MAX_RUNNING_COUNT = 256;
  private static final int MAX_PROBE_COUNT_PER_SHARD = 16;

  private static final class Shard {
    final ShardAvailability availability = new ShardAvailability();
    int probeCount;
  }

  private final ConcurrencyLimiter limiter;
  private final Map<Integer, Shard> shardsById = new HashMap<>();

  ShardRequestLimiter(EventLoop eventLoop) {
    limiter = new ConcurrencyLimiter(eventLoop, MAX_RUNNING_COUNT);
  }

  /** Starts {@code request} later, never inline. */
  <T> void submitRequest(
      int shardId, Consumer<Consumer<Result<T>>> request, Consumer<Result<T>> callback) {
    Shard shard = shardsById.computeIfAbsent(shardId, _ -> new Shard());
    // The task reports what to run once its slot is free.
    limiter.<Runnable>submitTask(
        done -> {
          if (shard.availability.isUnavailable()) {
            done.accept(() -> sendProbe(shard, request, callback));
          } else {
            request.accept(
                shard.availability.trackOperation(
                    result -> done.accept(() -> callback.accept(result))));
          }
        },
        Runnable::run);
  }

  private static <T> void sendProbe(
      Shard shard, Consumer<Consumer<Result<T>>> request, Consumer<Result<T>> callback) {
    if (shard.probeCount == MAX_PROBE_COUNT_PER_SHARD) {
      callback.accept(
          Result.ofFailure(
              ErrorCode.SHARD_UNAVAILABLE, "the shard has not answered since a request timed out"));
      return;
    }
    shard.probeCount++;
    request.accept(
        shard.availability.trackOperation(result -> {
          shard.probeCount--;
          callback.accept(result);
        }));
  }
}
