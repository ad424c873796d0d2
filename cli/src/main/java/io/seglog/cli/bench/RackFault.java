package io.seglog.cli.bench;

import io.seglog.cli.launcher.BrokerProcesses;
import io.seglog.cli.launcher.LocalBroker;
import io.seglog.client.SeglogClient;
import io.seglog.client.common.ClientConfig;
import io.seglog.loadgen.LoadGenerator;
import io.seglog.loadgen.RangeStalls;
import io.seglog.loadgen.workload.TopicSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Signals the rack of the last of {@code brokers}, and reports the stalls by the role it had. */
record RackFault(Signal signal, List<LocalBroker> brokers, ClientConfig config, TopicSet topics)
    implements BenchEvent {
  private static final int PAUSE_COUNT = 5;
  private static final long PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  enum Signal {
    KILL,
    TERM,
    STOP,
    /** Five times, SIGSTOP for 300 ms and then SIGCONT for as long. */
    PAUSE;

    boolean endsProcess() {
      return this == KILL || this == TERM;
    }
  }

  static List<LocalBroker> selectRack(List<LocalBroker> brokers) {
    return brokers.stream()
        .filter(broker -> broker.rack().equals(brokers.getLast().rack()))
        .toList();
  }

  @Override
  public Supplier<List<Figure>> runEvent(LoadGenerator generator) {
    List<LocalBroker> rack = selectRack(brokers);
    List<Integer> leaderIdsBySlot = lookUpLeaderIds();
    sendSignals(rack);
    IntPredicate lostLeader =
        slot -> rack.stream().anyMatch(broker -> broker.id() == leaderIdsBySlot.get(slot));
    RangeStalls stalls = generator.getStalls();
    return () ->
        List.of(
            new Figure("Stall, leader lost", stalls.findLongestStallMillis(lostLeader), "ms"),
            new Figure(
                "Stall, leader kept", stalls.findLongestStallMillis(lostLeader.negate()), "ms"));
  }

  private void sendSignals(List<LocalBroker> rack) {
    if (signal != Signal.PAUSE) {
      BrokerProcesses.sendSignal(rack, signal.name());
      return;
    }
    for (int i = 0; i < 2 * PAUSE_COUNT; i++) {
      BrokerProcesses.sendSignal(rack, i % 2 == 0 ? "STOP" : "CONT");
      LockSupport.parkNanos(PAUSE_NANOS);
    }
  }

  private List<Integer> lookUpLeaderIds() {
    try (SeglogClient client = SeglogClient.connect(config)) {
      var lookups =
          IntStream.range(0, topics.getTopicCount())
              .mapToObj(index -> client.getAdmin().lookupTopic(topics.getTopicName(index)))
              .toList();
      return lookups.stream()
          .flatMap(lookup -> lookup.join().getRoutesList().stream())
          .map(route -> route.getLeaderId())
          .toList();
    }
  }
}
