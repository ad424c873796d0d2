package io.seglog.metadata.admin;

import io.seglog.metadata.MetadataService;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ChangeOrigin;
import io.seglog.protocol.message.ChangeTimes;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.OperationResult;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Reads the monotonic clocks of shard leaders. Callers share a reading only until its request is
 * sent, so each reading is taken after the call that gets it.
 */
final class LeaderClockReader {
  private final MetadataService metadata;
  private final Executor eventLoop;
  private final Map<Integer, List<Consumer<Result<ChangeTimes>>>> callbacksByShardId =
      new HashMap<>();

  LeaderClockReader(MetadataService metadata, Executor eventLoop) {
    this.metadata = metadata;
    this.eventLoop = eventLoop;
  }

  void readClock(int nameHash, long timeoutNanos, Consumer<Result<ChangeTimes>> callback) {
    int shardId = metadata.getShardId(nameHash);
    List<Consumer<Result<ChangeTimes>>> callbacks =
        callbacksByShardId.computeIfAbsent(shardId, _ -> new ArrayList<>());
    callbacks.add(callback);
    if (callbacks.size() == 1) {
      eventLoop.execute(() -> {
        callbacksByShardId.remove(shardId);
        metadata.submitOperation(
            Operation.newBuilder()
                .setCheckChange(ChangeOrigin.newBuilder().setNameHash(nameHash))
                .build(),
            timeoutNanos,
            result -> {
              Result<ChangeTimes> times = result.map(OperationResult::getChangeTimes);
              callbacks.forEach(waiting -> waiting.accept(times));
            });
      });
    }
  }
}
