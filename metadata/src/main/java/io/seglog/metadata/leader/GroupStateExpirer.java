package io.seglog.metadata.leader;

import io.seglog.metadata.operation.OperationClass;
import io.seglog.metadata.state.GroupStateTable;
import io.seglog.protocol.message.shard.Command;
import java.util.concurrent.TimeUnit;

/**
 * Removes the group states that no coordinator refreshes. It counts only the time of this
 * leadership, so a stopped cluster keeps its groups for any duration.
 */
final class GroupStateExpirer {
  /** The longest session timeout: a live member makes a coordinator load its group by then. */
  private static final long INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(30);

  private final GroupStateTable states;
  private final CommandProposer proposer;
  private long elapsedNanos;

  /** The last write before the current interval. */
  private long earlierWrite;

  GroupStateExpirer(GroupStateTable states, CommandProposer proposer) {
    this.states = states;
    this.proposer = proposer;
    earlierWrite = states.getLastWrite();
  }

  void runTick(long tickNanos) {
    elapsedNanos += tickNanos;
    if (elapsedNanos < INTERVAL_NANOS) {
      return;
    }
    if (states.hasIdleEntry(earlierWrite)) {
      proposer.proposeCommand(
          OperationClass.OFFSET_CHANGE,
          Command.newBuilder().setExpireGroupStates(earlierWrite).build(),
          _ -> {});
    }
    elapsedNanos = 0;
    earlierWrite = states.getLastWrite();
  }
}
