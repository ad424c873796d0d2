package io.seglog.cli.bench;

import io.seglog.cli.launcher.BrokerProcesses;
import io.seglog.cli.launcher.LocalBroker;
import io.seglog.client.SeglogClient;
import io.seglog.client.common.ClientConfig;
import io.seglog.loadgen.LoadGenerator;
import io.seglog.loadgen.RangeStalls;
import io.seglog.loadgen.workload.TopicSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Signals the rack of the last of {@code brokers}, and reports the stalls by the role it had. */
record RackFault(Signal signal, List<LocalBroker> brokers, ClientConfig config, TopicSet topics)
    implements BenchEvent {
  enum Signal {
    KILL,
    STOP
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
    BrokerProcesses.sendSignal(rack, signal.name());
    IntPredicate lostLeader =
        slot -> rack.stream().anyMatch(broker -> broker.id() == leaderIdsBySlot.get(slot));
    RangeStalls stalls = generator.getStalls();
    return () ->
        List.of(
            new Figure("Stall, leader lost", stalls.findLongestStallMillis(lostLeader), "ms"),
            new Figure(
                "Stall, leader kept", stalls.findLongestStallMillis(lostLeader.negate()), "ms"));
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
