package io.seglog.simulation.locality;

import io.seglog.server.BrokerSettings;
import io.seglog.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Prints a {@link LocalitySample} per interval, for each cluster size. */
@Command(
    name = "locality",
    showDefaultValues = true,
    description = "Shows leaders per team, links and frames per record as teams' traffic runs.")
public final class LocalityCommand implements Runnable {
  private enum Event {
    NONE,
    /** Adds one broker per data center. */
    GROW,
    /** Cuts the power of one rack. */
    RACK_LOSS,
    /** Makes one broker's disk take 15 to 20 ms per operation. */
    SLOW_DISK,
    END_SKEW
  }

  @Option(names = "--brokers", split = ",", defaultValue = "6,48", description = "Cluster sizes.")
  private List<Integer> brokerCounts = List.of();

  @Option(names = "--brokers-per-team", defaultValue = "1", description = "Brokers per team.")
  private int brokersPerTeam;

  @Option(names = "--loops", defaultValue = "1", description = "Data loops per broker.")
  private int loopCount;

  @Option(names = "--rate", defaultValue = "1000", description = "Records/s per broker.")
  private int recordsPerSecond;

  @Option(names = "--readers", defaultValue = "3", description = "Readers per team.")
  private int readerCount;

  @Option(names = "--variant", defaultValue = "PLAIN", description = "${COMPLETION-CANDIDATES}.")
  private TeamProfile.Variant variant = TeamProfile.Variant.PLAIN;

  @Option(
      names = "--event",
      defaultValue = "NONE",
      description = "At half time: ${COMPLETION-CANDIDATES}.")
  private Event event = Event.NONE;

  @Option(names = "--seconds", defaultValue = "20", description = "Virtual seconds of load.")
  private int durationSeconds;

  @Option(names = "--interval", defaultValue = "2", description = "Virtual seconds per row.")
  private int intervalSeconds;

  @Option(names = "--seed", defaultValue = "1", description = "The seed.")
  private long seed;

  @Override
  public void run() {
    System.out.println("brokers  second  " + LocalitySample.HEADER);
    for (int brokerCount : brokerCounts) {
      var profile =
          new TeamProfile(
              brokerCount / brokersPerTeam,
              100 * brokersPerTeam,
              recordsPerSecond * brokersPerTeam,
              readerCount,
              variant);
      var simulation = new LocalitySimulation(seed, brokerCount, loopCount, profile);
      int rowCount = durationSeconds / intervalSeconds;
      for (int row = 0; row < rowCount; row++) {
        if (row == rowCount / 2) {
          applyEvent(simulation);
        }
        System.out.printf(
            "%7d %7d  %s%n",
            brokerCount,
            (row + 1) * intervalSeconds,
            simulation.runLoad(intervalSeconds).formatRow());
      }
    }
  }

  private void applyEvent(LocalitySimulation simulation) {
    SimulatedCluster cluster = simulation.getCluster();
    switch (event) {
      case NONE -> {}
      case GROW -> IntStream.range(0, 3).forEach(_ -> cluster.addBroker());
      case RACK_LOSS ->
          cluster
              .listNeighbors(
                  cluster.getBrokers().getLast(),
                  List.of(BrokerSettings.DATACENTER, BrokerSettings.RACK))
              .forEach(broker -> broker.getMachine().cutPower());
      case SLOW_DISK ->
          cluster
              .getBrokers()
              .getLast()
              .getMachine()
              .getDisk()
              .setLatency(Duration.ofMillis(15), Duration.ofMillis(20));
      case END_SKEW -> simulation.endSkew();
    }
  }
}
