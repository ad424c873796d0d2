package io.seglog.cli.command;

import io.seglog.cli.launcher.ClusterOptions;
import io.seglog.cli.launcher.ClusterState;
import io.seglog.cli.launcher.HostShare;
import io.seglog.cli.launcher.LocalCluster;
import io.seglog.cli.output.Terminal;
import io.seglog.client.admin.Admin;
import io.seglog.security.SecuritySettings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code seglog cluster}. */
@Command(description = "Runs a local cluster, and initializes or inspects any cluster.")
public final class ClusterCommand {
  /** The options of the subcommands that start or stop processes. */
  static final class LocalOptions extends CommonOptions {
    /** The default exceeds the 60 s after which a stopping broker exits by itself. */
    @Option(
        names = "--timeout",
        order = 102,
        paramLabel = "DURATION",
        defaultValue = "2m",
        description = "Limit for each stage of starting or stopping. Default: ${DEFAULT-VALUE}")
    Duration timeout;
  }

  /** Selects one host's share of a multi-host cluster. */
  static final class TopologyOptions {
    @Option(
        names = "--topology",
        required = true,
        paramLabel = "FILE",
        description =
            "Properties with cluster.id, seeds, and for each host: host.NAME=DATACENTER RACK"
                + " FIRST_ID-LAST_ID")
    Path file;

    @Option(
        names = "--host",
        required = true,
        paramLabel = "NAME",
        description = "This host's name in the topology, at which the others reach it.")
    String host;
  }

  private final Terminal terminal;

  public ClusterCommand(Terminal terminal) {
    this.terminal = terminal;
  }

  @Command(
      name = "start",
      description = {
        "Starts a cluster on this host, and waits until every shard has a leader.",
        "By default it has 3 brokers and Kafka on port 9092. If the directory contains a cluster,"
            + " starts its stopped brokers with their data and previous options."
      },
      footer = {
        "  seglog cluster start",
        "  seglog cluster start --dir /tmp/large --brokers 12 --racks 6 --base-port 19092",
        "  seglog cluster start --topology hosts.properties --host host7.example.com"
      })
  void startCluster(
      @Mixin LaunchOptions launch,
      @ArgGroup(exclusive = false) @Nullable TopologyOptions topology,
      @Option(
              names = "--set",
              paramLabel = "KEY=VALUE",
              description = "Broker setting; an empty value restores the default. Repeatable.")
          @Nullable Map<String, String> settings,
      @Mixin LocalOptions options)
      throws IOException {
    int brokerCount = LaunchOptions.DEFAULT_BROKER_COUNT;
    ClusterOptions baseOptions = ClusterOptions.createDefault(ClusterOptions.DEFAULT_BASE_PORT);
    if (ClusterState.existsIn(options.clusterDirectory)) {
      ClusterState previousState = ClusterState.readFrom(options.clusterDirectory);
      brokerCount = previousState.brokers().size();
      baseOptions = previousState.options();
    }
    if (topology != null) {
      baseOptions = baseOptions.withHostShare(HostShare.readFrom(topology.file, topology.host));
    }
    HostShare share = baseOptions.hostShare();
    if (share != null) {
      if (launch.rackCount != null || launch.shardCount != null) {
        throw new IllegalArgumentException(
            "a topology excludes --racks; pass --shards to: seglog cluster init");
      }
      if (!ClusterState.existsIn(options.clusterDirectory)) {
        brokerCount = share.getBrokerCount();
      }
    }
    ClusterState state =
        openCluster(options)
            .startCluster(
                Objects.requireNonNullElse(launch.brokerCount, brokerCount),
                launch.applyTo(baseOptions, Objects.requireNonNullElse(settings, Map.of())));
    terminal.printResult(
        options.json,
        state,
        """
        %s, with %d brokers.
          Native: %s
          Kafka:  %s
          HTTP:   %s://%s/\
        """
            .formatted(
                share == null
                    ? "The cluster is ready"
                    : "This host listens (a new cluster also needs: seglog cluster init)",
                state.brokers().size(),
                state.bootstrap(),
                state.kafkaBootstrap(),
                state.options().settings().containsKey(SecuritySettings.DIRECTORY.key())
                    ? "https"
                    : "http",
                state.brokers().getFirst().httpAddress()));
  }

  @Command(
      name = "stop",
      description = "Stops the local brokers, including paused ones, and keeps their data.",
      footer = "  seglog cluster stop")
  void stopCluster(@Mixin LocalOptions options) {
    ClusterState state = openCluster(options).stopCluster(options.timeout);
    terminal.printResult(
        options.json,
        state,
        "The cluster is stopped. Its data remains in " + options.clusterDirectory);
  }

  @Command(
      name = "add",
      description = "Starts more local brokers, and waits until they have joined.",
      footer = "  seglog cluster add --brokers 3")
  void addBrokers(
      @Option(
              names = "--brokers",
              paramLabel = "N",
              required = true,
              converter = Converters.Count.class,
              description = "Brokers to add.")
          int addedCount,
      @Mixin LocalOptions options) {
    ClusterState state = openCluster(options).addBrokers(addedCount);
    terminal.printResult(
        options.json, state, "The cluster has " + state.brokers().size() + " brokers.");
  }

  @Command(
      name = "restart",
      description = "Starts one local broker, stopping it first if it runs.",
      footer = "  seglog cluster restart --broker 2")
  void restartBroker(
      @Option(
              names = "--broker",
              paramLabel = "ID",
              required = true,
              converter = Converters.Index.class,
              description = "Id of the broker.")
          int brokerId,
      @Mixin LocalOptions options) {
    ClusterState state = openCluster(options).restartMember(brokerId, options.timeout);
    terminal.printResult(
        options.json,
        state,
        "Broker %d runs with pid %d.".formatted(brokerId, state.getBroker(brokerId).pid()));
  }

  @Command(
      name = "status",
      description = {
        "Reports the health of the brokers and shards.",
        "Exits with 75 if the cluster does not answer, or if it reports anything as unavailable."
      },
      footer = {
        "  seglog cluster status",
        "  seglog cluster status --bootstrap broker1.example.com:9093 --json"
      })
  void printStatus(@Mixin ClientOptions options) {
    ClusterStatus.printStatus(options, terminal);
  }

  @Command(
      name = "init",
      description = {
        "Creates the metadata shards of brokers that were started with `seglog server`.",
        "Has no effect on an initialized cluster, and fails if --shards differs from its count."
      },
      footer = "  seglog cluster init --bootstrap broker1.example.com:9093 --brokers 6")
  void initializeCluster(
      @Option(
              names = "--brokers",
              paramLabel = "N",
              defaultValue = "3",
              converter = Converters.Count.class,
              description = "Waits until N brokers are live. Default: ${DEFAULT-VALUE}")
          int brokerCount,
      @Option(
              names = "--shards",
              paramLabel = "S",
              converter = Converters.Count.class,
              description = "Metadata shards. Default: 16, or one per 8 brokers if that is more.")
          int shardCount,
      @Mixin ClientOptions options) {
    options.callAdmin(admin -> admin.initializeCluster(shardCount, brokerCount));
    // The count is 0 until the broker has learned all shards that this request has created.
    long actualShardCount =
        options.callAdmin(Admin::describeCluster).getShardsList().stream()
            .filter(shard -> !shard.hasParentShardId())
            .count();
    if (shardCount != 0 && actualShardCount != 0 && actualShardCount != shardCount) {
      throw new CommandException(
          CommandException.FAILURE_STATUS,
          "--shards=%d has no effect: the cluster was initialized with %d shards, and only splits add more"
              .formatted(shardCount, actualShardCount));
    }
    terminal.printResult(options.json, Map.of("initialized", true), "The cluster is initialized.");
  }

  private LocalCluster openCluster(LocalOptions options) {
    return new LocalCluster(
        options.clusterDirectory, true, options.timeout, terminal::printMessage);
  }
}
