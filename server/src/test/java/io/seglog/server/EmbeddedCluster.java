package io.seglog.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.SeglogClient;
import io.seglog.protocol.Result;
import io.seglog.runtime.Address;
import io.seglog.runtime.config.Settings;
import io.seglog.runtime.system.FileSystemDisk;
import io.seglog.runtime.system.SystemHost;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;

/** Three brokers in the test's JVM, with real sockets and files and two data loops each. */
public final class EmbeddedCluster implements AutoCloseable {
  private static final int BROKER_COUNT = 3;
  private static final int SHARD_COUNT = 4;

  private final List<Address> addresses = new ArrayList<>();
  private final List<SystemHost> hosts = new ArrayList<>();
  private final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();

  public EmbeddedCluster(Path directory) throws IOException {
    this(directory, UnaryOperator.identity());
  }

  public EmbeddedCluster(Path directory, UnaryOperator<Settings> overrides) throws IOException {
    for (int brokerId = 0; brokerId < BROKER_COUNT; brokerId++) {
      startBroker(
          brokerId, Files.createDirectories(directory.resolve("broker" + brokerId)), overrides);
    }
    try (SeglogClient client = createClient()) {
      client.getAdmin().initializeCluster(SHARD_COUNT, BROKER_COUNT).join();
    }
  }

  public Address getAddress(int brokerId) {
    return addresses.get(brokerId);
  }

  /** Creates a client whose only bootstrap address is that of broker 0. */
  public SeglogClient createClient() {
    return SeglogClient.connect(getAddress(0).toString());
  }

  /** Returns the sum of a metric over all brokers. */
  public long sumMetric(String name) {
    return hosts.stream().mapToLong(host -> host.getMetrics().getValue(name)).sum();
  }

  /** Stops a broker's threads and closes its sockets, without any handover. */
  public void stopBroker(int brokerId) {
    hosts.get(brokerId).close();
  }

  @Override
  public void close() {
    hosts.forEach(SystemHost::close);
    assertThat(fatalErrors).isEmpty();
  }

  private void startBroker(int brokerId, Path dataDirectory, UnaryOperator<Settings> overrides)
      throws IOException {
    addresses.add(new Address("127.0.0.1", findFreePort()));
    Settings settings =
        BrokerConfig.validateSettings(
            Map.of(
                "broker.id", String.valueOf(brokerId),
                "data.dir", dataDirectory.toString(),
                "datacenter", "dc" + brokerId,
                "port", String.valueOf(getAddress(brokerId).port()),
                "kafka.port", String.valueOf(findFreePort()),
                "http.port", String.valueOf(findFreePort()),
                "seeds", getAddress(0).toString(),
                "data.loops", "2",
                "storage.cache.bytes", "2MiB",
                "storage.file.bytes", "4MiB"));
    var host = new SystemHost(fatalErrors::add);
    hosts.add(host);
    var startup = new CompletableFuture<Result<Broker>>();
    Broker.start(
        host, new FileSystemDisk(dataDirectory), overrides.apply(settings), startup::complete);
    assertThat(startup.orTimeout(1, TimeUnit.MINUTES).join()).matches(Result::isSuccess);
  }

  private static int findFreePort() throws IOException {
    try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return socket.getLocalPort();
    }
  }
}
