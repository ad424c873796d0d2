package io.seglog.metadata.register;

import io.seglog.metadata.operation.Registers;
import io.seglog.protocol.message.RegisterEntry;
import io.seglog.protocol.message.RegisterKey;
import java.util.List;

/** Passes the values of a shard's own interval to the listeners that expire them. */
final class RegisterSweeper {
  private static final int ENTRIES_PER_TICK = 256;
  private static final int PAUSE_TICK_COUNT = 60;

  private final RegisterClient client;
  private final RegisterMaintenance.LocalShard shard;
  private RegisterKey nextKey = RegisterKey.getDefaultInstance();
  private int remainingPauseTickCount = PAUSE_TICK_COUNT;
  private boolean isSampling;

  RegisterSweeper(RegisterClient client, RegisterMaintenance.LocalShard shard) {
    this.client = client;
    this.shard = shard;
  }

  void runTick() {
    if (isSampling) {
      return;
    }
    if (remainingPauseTickCount > 0) {
      remainingPauseTickCount--;
      return;
    }
    List<RegisterEntry> entries =
        shard.table().listEntries(shard.shardId(), nextKey, ENTRIES_PER_TICK);
    if (!entries.isEmpty()) {
      isSampling = true;
      shard.clockSampler().accept(earliestMillis -> reportValues(entries, earliestMillis));
    }
    if (entries.size() < ENTRIES_PER_TICK) {
      nextKey = RegisterKey.getDefaultInstance();
      remainingPauseTickCount = PAUSE_TICK_COUNT;
    } else {
      nextKey = Registers.computeSuccessor(entries.getLast().getKey());
    }
  }

  private void reportValues(List<RegisterEntry> entries, long earliestMillis) {
    isSampling = false;
    for (RegisterEntry entry : entries) {
      if (entry.getAccepted().hasData()) {
        client.reportSweptValue(entry.getKey(), entry.getAccepted().getData(), earliestMillis);
      }
    }
  }
}
