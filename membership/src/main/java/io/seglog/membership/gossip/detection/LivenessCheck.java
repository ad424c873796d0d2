package io.seglog.membership.gossip.detection;

import io.seglog.membership.gossip.table.MemberEntry;
import io.seglog.membership.gossip.table.MemberTable;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.runtime.EventLoop;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Finds the ALIVE members that have failed too recently for gossip to suspect them. */
public final class LivenessCheck {
  private static final long PING_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final int MAX_PING_COUNT = 12;

  /** The replies to one batch must fit into the socket's receive buffer. */
  private static final int PINGS_PER_BATCH = 64;

  private static final long BATCH_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  private record Round(Set<BrokerIdentity> silentProcesses, Consumer<List<Integer>> callback) {}

  private final MemberTable table;
  private final FailureDetector detector;
  private final EventLoop eventLoop;
  private final List<Round> rounds = new ArrayList<>();

  public LivenessCheck(MemberTable table, FailureDetector detector, EventLoop eventLoop) {
    this.table = table;
    this.detector = detector;
    this.eventLoop = eventLoop;
  }

  /** Reports the broker ids of the {@code processes} that send no datagram after this call. */
  public void findSilentBrokers(List<BrokerIdentity> processes, Consumer<List<Integer>> callback) {
    var round = new Round(new LinkedHashSet<>(processes), callback);
    rounds.add(round);
    sendPings(round, MAX_PING_COUNT);
  }

  public void recordDatagram(BrokerIdentity sender) {
    if (!rounds.isEmpty()) {
      for (Round round : List.copyOf(rounds)) {
        if (round.silentProcesses().remove(sender) && round.silentProcesses().isEmpty()) {
          finishRound(round);
        }
      }
    }
  }

  private void sendPings(Round round, int remainingCount) {
    if (remainingCount == 0 || round.silentProcesses().isEmpty()) {
      finishRound(round);
      return;
    }
    sendBatch(round, List.copyOf(round.silentProcesses()), remainingCount);
  }

  private void sendBatch(Round round, List<BrokerIdentity> processes, int remainingCount) {
    int batchSize = Math.min(PINGS_PER_BATCH, processes.size());
    for (BrokerIdentity process : processes.subList(0, batchSize)) {
      MemberEntry entry = table.findEntry(process.getBrokerId());
      if (entry != null) {
        detector.sendPing(entry);
      }
    }
    if (batchSize < processes.size()) {
      List<BrokerIdentity> unsentProcesses = processes.subList(batchSize, processes.size());
      eventLoop.schedule(
          BATCH_INTERVAL_NANOS, () -> sendBatch(round, unsentProcesses, remainingCount));
    } else {
      eventLoop.schedule(PING_INTERVAL_NANOS, () -> sendPings(round, remainingCount - 1));
    }
  }

  private void finishRound(Round round) {
    if (rounds.remove(round)) {
      round
          .callback()
          .accept(round.silentProcesses().stream().map(BrokerIdentity::getBrokerId).toList());
    }
  }
}
