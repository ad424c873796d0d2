package io.seglog.metadata.leader;

import io.seglog.metadata.operation.OperationClass;
import io.seglog.metadata.state.SealTimes;
import io.seglog.protocol.message.shard.Command;

/** Proposes {@code limit_seal_times} once the voters' clocks show a seal time to be too late. */
final class SealTimeCorrector {
  /** A smaller error is not worth a pass over all segments. */
  private static final long MAX_EXCESS_MILLIS = 1000;

  private final SealTimes sealTimes;
  private final CommandProposer proposer;
  private boolean running;

  SealTimeCorrector(SealTimes sealTimes, CommandProposer proposer) {
    this.sealTimes = sealTimes;
    this.proposer = proposer;
  }

  void runTick() {
    ShardClock clock = proposer.getClock();
    if (running || !clock.hasBounds() || !hasLaterSeal(clock.getEarliestMillis())) {
      return;
    }
    running = true;
    clock.takeSample(sample -> {
      running = sample != null && hasLaterSeal(sample.getLatestMillis());
      if (running) {
        proposer.proposeCommand(
            OperationClass.TOPIC_CHANGE,
            Command.newBuilder().setLimitSealTimes(true).build(),
            _ -> running = false);
      }
    });
  }

  private boolean hasLaterSeal(long timeMillis) {
    return sealTimes.computeExcessMillis(timeMillis) > MAX_EXCESS_MILLIS;
  }
}
