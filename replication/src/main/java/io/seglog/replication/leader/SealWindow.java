package io.seglog.replication.leader;

import io.seglog.replication.BackgroundBudget;
import io.seglog.replication.peer.PeerContext;
import io.seglog.runtime.EventLoop;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Limits the concurrent seal commands of one data loop. A leader that loses its followers, as after
 * a pause, freezes all its segments at once. Without a limit, their commands would time out in the
 * shards' queues, and their retries would delay the ranges for which clients wait. Queued commands
 * start within the {@link BackgroundBudget}. Each unavailable shard has a window of its own,
 * because its commands only time out.
 */
final class SealWindow {
  /**
   * Unlike the window of recoveries, this does not grow with the rate of answers. A shard answers a
   * superseded seal at once, and no client waits for a queued one.
   */
  private static final int MAX_RUNNING_COUNT = 24;

  private final EventLoop eventLoop;
  private final BackgroundBudget budget;
  private final int maxRunningCount;
  private final Runnable drainTask = this::drainQueue;
  private final SequencedSet<SealProposal> queuedProposals = new LinkedHashSet<>();
  private int runningCount;

  SealWindow(PeerContext context) {
    this(context, MAX_RUNNING_COUNT);
  }

  private SealWindow(PeerContext context, int maxRunningCount) {
    eventLoop = context.getEventLoop();
    budget = context.budget();
    this.maxRunningCount = maxRunningCount;
  }

  /** One request detects the return of a shard. More would all reach it at that moment. */
  static SealWindow createOutageWindow(PeerContext context) {
    return new SealWindow(context, 1);
  }

  /** Sends the command of {@code proposal} at once if it is urgent, and otherwise in FIFO order. */
  void submitProposal(SealProposal proposal) {
    if (proposal.isUrgent()) {
      startCommand(proposal);
    } else {
      queuedProposals.add(proposal);
      requestDrain();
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
    requestDrain();
  }

  private void requestDrain() {
    if (!queuedProposals.isEmpty() && runningCount <= maxRunningCount / 2) {
      budget.requestTurn(drainTask);
    }
  }

  private void drainQueue() {
    int freeCount = maxRunningCount - runningCount;
    while (freeCount > 0 && !queuedProposals.isEmpty()) {
      SealProposal proposal = queuedProposals.removeFirst();
      if (proposal.selectWindow().equals(this)) {
        freeCount--;
        proposal.chargeCommand(budget);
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
