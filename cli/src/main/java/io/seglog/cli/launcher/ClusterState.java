package io.seglog.cli.launcher;

import static java.util.stream.Collectors.joining;

import com.google.gson.JsonParseException;
import io.seglog.cli.output.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The content of {@code cluster.json}.
 *
 * @param initialized whether the metadata shards have been created
 * @param brokers in the order of their consecutive ids
 */
public record ClusterState(
    int version,
    String clusterId,
    boolean initialized,
    String bootstrap,
    String kafkaBootstrap,
    ClusterOptions options,
    List<LocalBroker> brokers) {
  private static final int VERSION = 1;
  private static final String FILE_NAME = "cluster.json";
  private static final int MAX_BOOTSTRAP_ADDRESS_COUNT = 9;

  static ClusterState create(
      String clusterId, boolean initialized, ClusterOptions options, List<LocalBroker> brokers) {
    return new ClusterState(
        VERSION,
        clusterId,
        initialized,
        joinAddresses(brokers, LocalBroker::address),
        joinAddresses(brokers, LocalBroker::kafkaAddress),
        options,
        List.copyOf(brokers));
  }

  public static boolean existsIn(Path directory) {
    return Files.exists(directory.resolve(FILE_NAME));
  }

  public static ClusterState readFrom(Path directory) {
    if (!existsIn(directory)) {
      throw new LauncherException(
          "%s contains no cluster; create one with: seglog cluster start --dir %s"
              .formatted(directory, directory));
    }
    Path file = directory.resolve(FILE_NAME);
    try {
      ClusterState state = Json.GSON.fromJson(Files.readString(file), ClusterState.class);
      if (state == null
          || state.version != VERSION
          || Stream.of(state.bootstrap, state.options, state.brokers).anyMatch(Objects::isNull)) {
        throw new LauncherException(file + " is not a cluster file of version " + VERSION);
      }
      Path realDirectory = directory.toRealPath();
      return state.withBrokers(
          state.brokers.stream()
              .map(broker ->
                  wasMovedWhileRunning(broker) ? broker : broker.withDirectory(realDirectory))
              .toList());
    } catch (IOException | JsonParseException e) {
      throw new LauncherException("cannot read " + file, e);
    }
  }

  public LocalBroker getBroker(int brokerId) {
    int index = options.getLocalIndex(brokerId);
    if (index < 0 || index >= brokers.size()) {
      throw new LauncherException(
          "broker %d does not exist; the ids are %d to %d"
              .formatted(brokerId, brokers.getFirst().id(), brokers.getLast().id()));
    }
    return brokers.get(index);
  }

  ClusterState withBroker(LocalBroker broker) {
    var updatedBrokers = new ArrayList<>(brokers);
    updatedBrokers.set(options.getLocalIndex(broker.id()), broker);
    return withBrokers(updatedBrokers);
  }

  ClusterState withBrokers(List<LocalBroker> newBrokers) {
    return create(clusterId, initialized, options, newBrokers);
  }

  void writeTo(Path directory) throws IOException {
    Path temporaryFile = directory.resolve(FILE_NAME + ".tmp");
    Files.writeString(
        temporaryFile,
        Json.GSON.toJson(this) + "\n",
        StandardOpenOption.CREATE,
        StandardOpenOption.TRUNCATE_EXISTING,
        StandardOpenOption.DSYNC);
    Files.move(temporaryFile, directory.resolve(FILE_NAME), StandardCopyOption.ATOMIC_MOVE);
  }

  /** Such a process still belongs to this directory, and is known only by its former path. */
  private static boolean wasMovedWhileRunning(LocalBroker broker) {
    return Files.notExists(Path.of(broker.configFile()))
        && BrokerProcesses.findProcess(broker).isPresent();
  }

  private static String joinAddresses(
      List<LocalBroker> brokers, Function<LocalBroker, String> getAddress) {
    return brokers.stream()
        .limit(MAX_BOOTSTRAP_ADDRESS_COUNT)
        .map(getAddress)
        .collect(joining(","));
  }
}
