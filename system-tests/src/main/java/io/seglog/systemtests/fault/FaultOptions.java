package io.seglog.systemtests.fault;

import io.seglog.cli.command.Converters;
import io.seglog.cli.launcher.Ports;
import io.seglog.security.SecuritySettings;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** The options that the fault suite and the audit share: the local cluster, and its faults. */
public final class FaultOptions {
  @Option(
      names = "--faults",
      split = ",",
      showDefaultValue = CommandLine.Help.Visibility.NEVER,
      description = "Each entry is injected. Default: all of ${COMPLETION-CANDIDATES}.")
  public List<ProcessFaultType> faultTypes = new ArrayList<>(EnumSet.allOf(ProcessFaultType.class));

  @Option(
      names = "--splits",
      converter = Converters.Index.class,
      description = "Shard splits that are requested around the start of each fault.")
  public int splitsPerFault = 2;

  @Option(
      names = "--base-port",
      converter = Converters.Index.class,
      description = "The first of 300 ports for local brokers; 0 finds free ones.")
  int basePort;

  @Option(names = "--set", paramLabel = "KEY=VALUE", description = "Broker setting. Repeatable.")
  Map<String, String> brokerSettings = new HashMap<>();

  /** Throws {@link IllegalArgumentException} if the options contradict each other. */
  public void validateOptions() {
    if (needsRelay() && brokerSettings.containsKey(SecuritySettings.DIRECTORY.key())) {
      throw new IllegalArgumentException(
          "with security.dir, --faults must omit all partitions, because the relay"
              + " cannot identify the sender of an encrypted connection");
    }
  }

  /** Returns a cluster that has not started. */
  public FaultCluster createCluster(int brokerCount) {
    return FaultCluster.create(
        brokerCount,
        basePort == 0 ? Ports.findFreeBasePort(FaultCluster.MAX_BROKER_COUNT) : basePort,
        needsRelay(),
        brokerSettings);
  }

  private boolean needsRelay() {
    return faultTypes.stream().anyMatch(ProcessFaultType::needsRelay);
  }
}
