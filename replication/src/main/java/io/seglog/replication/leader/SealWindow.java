package io.seglog.replication.leader;

import io.seglog.runtime.EventLoop;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Limits the concurrent seal commands of one data loop. A leader that loses its followers, as after
 * a pause, freezes all its segments at once. Without a limit, their commands would time out in the
 * shards' queues, and their retries would delay the ranges for which clients wait. Each unavailable
 * shard has a window of its own, because its commands only time out.
 */
final class SealWindow {
  /**
   * Unlike the window of recoveries, this does not grow with the rate of answers. A shard answers a
   * superseded seal at once, and no client waits for a queued one.
   */
  private static final int MAX_RUNNING_COUNT = 24;

  private final EventLoop eventLoop;
  private final SequencedSet<SealProposal> queuedProposals = new LinkedHashSet<>();
  private int runningCount;
  private boolean drainScheduled;

  SealWindow(EventLoop eventLoop) {
    this.eventLoop = eventLoop;
  }

  /** Sends the command of {@code proposal} at once if it is urgent, and otherwise in FIFO order. */
  void submitProposal(SealProposal proposal) {
    if (proposal.isUrgent() || (queuedProposals.isEmpty() && runningCount < MAX_RUNNING_COUNT)) {
      startCommand(proposal);
    } else {
      queuedProposals.add(proposal);
    }
  }

  /** Sends the command of {@code proposal} in the next task, if it is queued. */
  void prioritizeProposal(SealProposal proposal) {
    if (queuedProposals.remove(proposal)) {
      eventLoop.execute(() -> startCommand(proposal));
    }
  }

  void onCommandCompleted() {
    runningCount--;
    // A command can fail inline, so starting the next one here could recurse without a bound.
    if (!drainScheduled && !queuedProposals.isEmpty()) {
      drainScheduled = true;
      eventLoop.execute(this::drainQueue);
    }
  }

  private void drainQueue() {
    drainScheduled = false;
    int freeCount = MAX_RUNNING_COUNT - runningCount;
    while (freeCount > 0 && !queuedProposals.isEmpty()) {
      SealProposal proposal = queuedProposals.removeFirst();
      if (proposal.selectWindow().equals(this)) {
        freeCount--;
        startCommand(proposal);
      } else {
        proposal.submitCommand();
      }
    }
  }

  private void startCommand(SealProposal proposal) {
    runningCount++;
    proposal.sendCommand();
  }
}
