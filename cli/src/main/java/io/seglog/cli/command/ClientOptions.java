package io.seglog.cli.command;

import io.seglog.cli.launcher.ClusterState;
import io.seglog.client.SeglogClient;
import io.seglog.client.admin.Admin;
import io.seglog.client.common.ClientConfig;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The options with which a command connects to a cluster. */
public final class ClientOptions extends CommonOptions {
  private static final String DEFAULT_BOOTSTRAP = "127.0.0.1:9093";

  @Spec(Spec.Target.MIXEE)
  CommandSpec command;

  @Option(
      names = "--bootstrap",
      order = 100,
      paramLabel = "HOST:PORT[,...]",
      description =
          "Brokers to contact first. Default: SEGLOG_BOOTSTRAP, or else the local cluster.")
  @Nullable String bootstrap;

  @Option(
      names = "--timeout",
      order = 102,
      paramLabel = "DURATION",
      defaultValue = "10s",
      description = "Time for which an operation is retried. Default: ${DEFAULT-VALUE}")
  public Duration timeout;

  @Option(
      names = "--client-config",
      order = 104,
      paramLabel = "FILE",
      defaultValue = "${env:SEGLOG_CLIENT_CONFIG}",
      description =
          "Properties file with TLS settings and credentials. Default: SEGLOG_CLIENT_CONFIG, or"
              + " else admin.properties of a secured local cluster.")
  @Nullable Path clientConfigFile;

  public ClientConfig createConfig() {
    return createConfig(
        findBootstrap()
            .or(() -> findLocalCluster().map(ClusterState::bootstrap))
            .orElse(DEFAULT_BOOTSTRAP),
        findLocalCluster());
  }

  /** Applies the options to a client of {@code cluster}. */
  public ClientConfig createConfig(ClusterState cluster) {
    return createConfig(cluster.bootstrap(), Optional.of(cluster));
  }

  private ClientConfig createConfig(String addresses, Optional<ClusterState> localCluster) {
    ClientConfig config = ClientConfig.of(addresses).withTimeout(timeout);
    return clientConfigFile != null
        ? config.withSecurityFile(clientConfigFile)
        : localCluster.map(state -> state.options().addAdminCredentials(config)).orElse(config);
  }

  /** Returns the local cluster that the options select, if they select one. */
  public Optional<ClusterState> findLocalCluster() {
    return findBootstrap().isEmpty()
            && (hasOption("--dir") || ClusterState.existsIn(clusterDirectory))
        ? Optional.of(ClusterState.readFrom(clusterDirectory))
        : Optional.empty();
  }

  /** Returns whether the command line contains the option. */
  public boolean hasOption(String optionName) {
    return command.commandLine().getParseResult().hasMatchedOption(optionName);
  }

  SeglogClient connectClient() {
    return SeglogClient.connect(createConfig());
  }

  <T> T callAdmin(Function<Admin, CompletableFuture<T>> operation) {
    return callClient(operation.compose(SeglogClient::getAdmin));
  }

  /** Connects, waits for the result of one operation, and disconnects. */
  <T> T callClient(Function<SeglogClient, CompletableFuture<T>> operation) {
    try (SeglogClient client = connectClient()) {
      return operation.apply(client).join();
    }
  }

  private Optional<String> findBootstrap() {
    return bootstrap != null || hasOption("--dir")
        ? Optional.ofNullable(bootstrap)
        : Optional.ofNullable(System.getenv("SEGLOG_BOOTSTRAP"));
  }
}
