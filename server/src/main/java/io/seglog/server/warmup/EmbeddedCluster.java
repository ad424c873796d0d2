package io.seglog.server.warmup;

import io.seglog.client.SeglogClient;
import io.seglog.client.common.ClientConfig;
import io.seglog.client.common.ClientSecurity;
import io.seglog.protocol.Result;
import io.seglog.runtime.Address;
import io.seglog.runtime.config.Settings;
import io.seglog.runtime.memory.MemoryTree;
import io.seglog.runtime.system.FileSystemDisk;
import io.seglog.runtime.system.SystemHost;
import io.seglog.security.SecuritySettings;
import io.seglog.server.Broker;
import io.seglog.server.BrokerConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Three brokers in this JVM, with real sockets on the loopback interface and real files. */
public final class EmbeddedCluster implements AutoCloseable {
  public static final Duration DEFAULT_TIMEOUT = Duration.ofMinutes(1);

  private static final int BROKER_COUNT = 3;
  private static final int SHARD_COUNT = 6;
  private static final String HOST = "127.0.0.1";

  private final Duration timeout;
  private final @Nullable ClientSecurity clientSecurity;
  private final List<Address> addresses = new ArrayList<>();
  private final List<SystemHost> hosts = new ArrayList<>();
  private final List<FileSystemDisk> disks = new ArrayList<>();
  private final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();

  public EmbeddedCluster(Path directory) throws IOException {
    this(directory, DEFAULT_TIMEOUT, UnaryOperator.identity());
  }

  public EmbeddedCluster(Path directory, Duration timeout, UnaryOperator<Settings> overrides)
      throws IOException {
    this(directory, timeout, /* isSecured= */ false, overrides);
  }

  /**
   * Starts and initializes the cluster. {@code timeout} limits each client operation. A secured
   * cluster admits only the clients of {@link #createClient}.
   */
  public EmbeddedCluster(
      Path directory, Duration timeout, boolean isSecured, UnaryOperator<Settings> overrides)
      throws IOException {
    this.timeout = timeout;
    Path securityDirectory = directory.resolve("security");
    clientSecurity =
        isSecured ? TemporaryCredentials.createSecurityDirectory(securityDirectory) : null;
    String securityPath = isSecured ? securityDirectory.toString() : "";
    try {
      for (int brokerId = 0; brokerId < BROKER_COUNT; brokerId++) {
        startBroker(
            brokerId,
            directory.resolve("broker" + brokerId),
            settings ->
                overrides.apply(settings.withValue(SecuritySettings.DIRECTORY, securityPath)));
      }
      try (SeglogClient client = createClient()) {
        client.getAdmin().initializeCluster(SHARD_COUNT, BROKER_COUNT).join();
      }
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }

  public Address getAddress(int brokerId) {
    return addresses.get(brokerId);
  }

  /** Creates a client whose only bootstrap address is that of broker 0. */
  public SeglogClient createClient() {
    ClientConfig config = ClientConfig.of(getAddress(0).toString()).withTimeout(timeout);
    return SeglogClient.connect(
        clientSecurity == null ? config : config.withSecurity(clientSecurity));
  }

  /** Returns the sum of a metric over all brokers. */
  public long sumMetric(String name) {
    return hosts.stream().mapToLong(host -> host.getMetrics().getValue(name)).sum();
  }

  public List<MemoryTree> listMemoryTrees() {
    return hosts.stream().map(SystemHost::getMemory).toList();
  }

  /** Stops a broker's threads and closes its sockets, without any handover. */
  public void stopBroker(int brokerId) {
    hosts.get(brokerId).close();
  }

  /** Stops all brokers. Throws {@link IllegalStateException} if one had an internal error. */
  @Override
  public void close() throws IOException {
    hosts.forEach(SystemHost::close);
    for (FileSystemDisk disk : disks) {
      disk.close();
    }
    if (!fatalErrors.isEmpty()) {
      throw new IllegalStateException("an embedded broker failed", fatalErrors.getFirst());
    }
  }

  private void startBroker(int brokerId, Path dataDirectory, UnaryOperator<Settings> overrides)
      throws IOException {
    int kafkaPort;
    // Both stay bound until both are chosen, or the kernel could return one port twice.
    try (ServerSocket nativeSocket = bindFreePort();
        ServerSocket kafkaSocket = bindFreePort()) {
      addresses.add(new Address(HOST, nativeSocket.getLocalPort()));
      kafkaPort = kafkaSocket.getLocalPort();
    }
    Settings settings =
        BrokerConfig.validateSettings(
            Map.of(
                "broker.id", String.valueOf(brokerId),
                "data.dir", dataDirectory.toString(),
                "datacenter", "dc" + brokerId,
                "port", String.valueOf(getAddress(brokerId).port()),
                "kafka.port", String.valueOf(kafkaPort),
                "seeds", getAddress(0).toString(),
                "data.loops", "2",
                "storage.cache.bytes", "2MiB",
                "storage.file.bytes", "4MiB"));
    disks.add(new FileSystemDisk(dataDirectory));
    hosts.add(new SystemHost(fatalErrors::add));
    var startup = new CompletableFuture<Result<Broker>>();
    Broker.start(hosts.getLast(), disks.getLast(), overrides.apply(settings), startup::complete);
    Result<Broker> result =
        startup.orTimeout(DEFAULT_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS).join();
    if (result.isFailure()) {
      throw new IOException(result.getFailure().getMessage());
    }
  }

  private static ServerSocket bindFreePort() throws IOException {
    return new ServerSocket(0, 1, InetAddress.ofLiteral(HOST));
  }
}
