package io.seglog.systemtests.fault;

import io.seglog.cli.launcher.ClusterOptions;
import io.seglog.cli.launcher.LauncherException;
import io.seglog.cli.launcher.LocalBroker;
import io.seglog.cli.launcher.Ports;
import io.seglog.security.SecuritySettings;
import io.seglog.systemtests.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Local brokers in three data centers of two racks each, with limits and intervals so small that a
 * short run rolls, compacts, scrubs and repairs.
 */
public final class FaultCluster extends TestCluster {
  public static final int MAX_BROKER_COUNT = 100;

  static final Duration DISK_REPLACEMENT_DELAY = Duration.ofSeconds(2);

  private static final int RACK_COUNT = 6;
  private static final int SHARD_COUNT = 8;
  private static final Map<String, String> SETTINGS =
      Map.of(
          "storage.file.bytes",
          "512KiB",
          "storage.cache.bytes",
          "1MiB",
          "storage.reserved.bytes",
          "16MiB",
          "shard.compaction.min.bytes",
          "16KiB",
          "shard.member.replacement.delay",
          "5s",
          "repair.grace.period",
          "4s",
          "disk.replacement.delay",
          DISK_REPLACEMENT_DELAY.toSeconds() + "s",
          "scrub.interval",
          "3s",
          "reconcile.interval",
          "20s");

  private final ClusterOptions options;
  private final RelayNetwork network = new RelayNetwork();
  private final Set<Integer> removedIds = new HashSet<>();
  private int relayedBrokerCount;

  private FaultCluster(int brokerCount, ClusterOptions options) {
    super(brokerCount, options);
    this.options = options;
  }

  /** Unless {@code relayed}, brokers connect directly, so that a dead one refuses connections. */
  static FaultCluster create(
      int brokerCount, int basePort, boolean relayed, Map<String, String> overrides) {
    var settings = new TreeMap<>(SETTINGS);
    settings.putAll(overrides);
    if (relayed) {
      ClusterOptions defaults = ClusterOptions.createDefault(basePort);
      settings.put("advertised.host", RelayNetwork.HOST);
      settings.put(
          "seeds",
          IntStream.range(0, brokerCount)
              .mapToObj(id -> RelayNetwork.HOST + ":" + Ports.getNativePort(defaults, id))
              .collect(Collectors.joining(",")));
    }
    return new FaultCluster(
        brokerCount, createOptions(SHARD_COUNT, RACK_COUNT, basePort, settings));
  }

  /** Makes the relay listen for the next {@code count} broker ids. */
  public void addRelays(int count) throws IOException {
    for (int i = 0; i < count; i++) {
      int id = relayedBrokerCount++;
      network.addBroker(id, Ports.getNativePort(options, id), Ports.getFirstPort(options, id));
    }
  }

  public KafkaEndpoint getKafkaEndpoint() {
    return new KafkaEndpoint(
        readState().kafkaBootstrap(), options.settings().get(SecuritySettings.DIRECTORY.key()));
  }

  RelayNetwork getNetwork() {
    return network;
  }

  /** Returns the brokers that have not been decommissioned. */
  public List<LocalBroker> listMembers() {
    return readState().brokers().stream()
        .filter(broker -> !removedIds.contains(broker.id()))
        .toList();
  }

  void decommissionBroker(int brokerId) {
    runCommand("broker decommission " + brokerId).requireSuccess();
    removedIds.add(brokerId);
    stopBrokers(List.of(brokerId));
  }

  /** Starts a broker. Returns false if it exits because its data directory was declared lost. */
  boolean tryRejoin(int brokerId) throws IOException {
    List<Integer> brokerIds = List.of(brokerId);
    Path logFile = Path.of(readState().getBroker(brokerId).logFile());
    int logLength = Files.readString(logFile).length();
    try {
      restartBrokers(brokerIds);
      waitUntilHealthy();
      return true;
    } catch (LauncherException | AssertionError e) {
      if (!Files.readString(logFile).substring(logLength).contains("was declared lost. If")) {
        throw e;
      }
      stopBrokers(brokerIds);
      return false;
    }
  }

  /** Describes an exception that a broker contained. Unlike metrics, logs survive restarts. */
  public Optional<String> findContainedException() throws IOException {
    for (LocalBroker broker : readState().brokers()) {
      if (Files.readString(Path.of(broker.logFile())).contains("stops after an exception")) {
        return Optional.of("an exception stopped a shard replica; see " + broker.logFile());
      }
    }
    return Optional.empty();
  }

  @Override
  public synchronized void close() {
    try (network) {
      network.unblockLinks();
      super.close();
    }
  }
}
