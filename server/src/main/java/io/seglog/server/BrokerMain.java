package io.seglog.server;

import io.seglog.kafka.KafkaListener;
import io.seglog.membership.gossip.identity.MembershipRefusedException;
import io.seglog.metadata.hosting.store.CopyMarker;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.StorageIdentity;
import io.seglog.protocol.message.raft.CopyState;
import io.seglog.protocol.record.CodecUnavailableException;
import io.seglog.protocol.record.Compression;
import io.seglog.runtime.Environment;
import io.seglog.runtime.Host;
import io.seglog.runtime.config.Settings;
import io.seglog.runtime.disk.Disk;
import io.seglog.runtime.metrics.Metrics;
import io.seglog.runtime.system.FileSystemDisk;
import io.seglog.runtime.system.PacketCounter;
import io.seglog.runtime.system.SystemHost;
import io.seglog.security.SecuritySettings;
import io.seglog.server.http.HttpListener;
import io.seglog.server.operations.GracefulShutdown;
import io.seglog.server.warmup.WarmUp;
import io.seglog.storage.SegmentStores;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one broker as a process. */
public final class BrokerMain {
  /** The exit status of a broker that the cluster refuses, such as a decommissioned one. */
  public static final int EXIT_REFUSED = 3;

  private static final Logger LOG = LoggerFactory.getLogger(BrokerMain.class);
  private static final int EXIT_FAILURE = 1;
  private static final Duration WARM_UP_TIMEOUT = Duration.ofSeconds(6);
  private static final Duration DIRECTORY_CHECK_INTERVAL = Duration.ofMillis(500);
  private static final long SHUTDOWN_TIMEOUT_SECONDS = 60;

  private BrokerMain() {}

  /** The local launcher's entry point. Its brokers share an environment, so it reads none. */
  public static void main(String[] arguments) {
    runBroker(SettingSources.ofFile(Path.of(arguments[0])), /* isRestored= */ false);
  }

  /**
   * Runs until the process is signalled. On a failure, prints its cause and exits with status 1 or
   * {@link #EXIT_REFUSED}.
   */
  public static void runBroker(SettingSources sources, boolean isRestored) {
    try {
      Settings settings = BrokerConfig.loadSettings(sources);
      Path dataDirectory = Path.of(settings.getValue(BrokerSettings.DATA_DIRECTORY));
      try (var disk = new FileSystemDisk(dataDirectory)) {
        if (isRestored) {
          markAsRestored(disk);
        }
        if (Runtime.getRuntime().maxMemory() >= BrokerConfig.MIN_WARM_UP_HEAP_BYTES) {
          Thread.ofPlatform().daemon().name("kafka-loader").start(KafkaListener::loadLibraries);
        }
        loadCodecs();
        if (BrokerConfig.isWarmUpEnabled(settings, Runtime.getRuntime().maxMemory())) {
          boolean isSecured = !settings.getValue(SecuritySettings.DIRECTORY).isEmpty();
          WarmUp.runWarmUp(disk.getPinnedPath(), isSecured, WARM_UP_TIMEOUT);
        }
        var startup = new CompletableFuture<Result<Broker>>();
        Broker.start(
            new SystemHost(BrokerMain::haltAfterError),
            disk,
            applyHostDefaults(settings, disk),
            startup::complete);
        Result<Broker> result = startup.join();
        if (result.isFailure()) {
          haltWithMessage(EXIT_FAILURE, result.getFailure().getMessage());
        }
        HttpListener.startListener(result.getValue());
        if (BrokerConfig.getCoreCount(settings) > 1) {
          // The control loop has its own thread, whose bursts would delay the log's writer.
          result.getValue().getEventLoop().execute(BrokerMain::lowerThreadPriority);
        }
        Environment environment = result.getValue().controlLoop().environment();
        environment.eventLoop().execute(() -> startHeapTrimmer(environment));
        BrokerContext context = result.getValue().context();
        registerHostGauges(environment.metrics(), context.host());
        LOG.info(
            "broker {} of cluster {} listens on {}",
            context.identity().getBrokerId(),
            context.clusterId(),
            BrokerConfig.getListenAddress(settings, BrokerSettings.PORT));
        Runtime.getRuntime()
            .addShutdownHook(new Thread(() -> stopBroker(result.getValue()), "shutdown"));
        while (!disk.isReplaced()) {
          LockSupport.parkNanos(DIRECTORY_CHECK_INTERVAL.toNanos());
        }
        haltWithMessage(EXIT_FAILURE, IdentityFile.describeReplacement(disk));
      }
    } catch (FileSystemException e) {
      haltWithMessage(EXIT_FAILURE, e.toString());
    } catch (IOException | IllegalArgumentException e) {
      haltWithMessage(EXIT_FAILURE, String.valueOf(e.getMessage()));
    }
  }

  private static void markAsRestored(Disk disk) throws IOException {
    StorageIdentity identity = IdentityFile.readIdentity(disk);
    if (identity == null) {
      throw new IOException(
          "--restored needs a restored data directory, but %s has no identity file. Correct data.dir."
              .formatted(disk));
    }
    // A marker would make an empty mount point look used.
    VolumeGuard.checkVolumes(disk, identity);
    CopyMarker.writeState(disk, CopyState.RESTORED);
    for (int loopIndex = 0; loopIndex < identity.getDataLoopCount(); loopIndex++) {
      SegmentStores.markAsRestored(disk, loopIndex);
    }
  }

  private static void registerHostGauges(Metrics metrics, Host host) {
    metrics.registerGauge(
        "process_cpu_microseconds",
        "CPU time of the broker's process.",
        () -> TimeUnit.NANOSECONDS.toMicros(host.getCpuNanos()));
    metrics.registerGauge(
        "host_sent_packets",
        "TCP segments that all processes of the broker's host have sent.",
        PacketCounter::readSentPacketCount);
  }

  /** A codec's first use opens files, and a failure then lasts as long as the process. */
  private static void loadCodecs() {
    for (Compression compression : Compression.values()) {
      try {
        compression.requireAvailable();
      } catch (CodecUnavailableException e) {
        LOG.warn("batches will be refused: {}", e.getMessage());
      }
    }
  }

  @SuppressWarnings("ThreadPriorityCheck") // Only latency depends on it.
  private static void lowerThreadPriority() {
    Thread.currentThread().setPriority(Thread.MIN_PRIORITY);
  }

  /**
   * Trimming saves a small broker about 30 MB after a failover. It is off by default because its
   * pause grows with the live heap; the launcher turns it on for small nodes. See
   * journal/small-broker.md.
   */
  private static void startHeapTrimmer(Environment environment) {
    Long thresholdBytes = Long.getLong(HeapTrimmer.THRESHOLD_PROPERTY);
    if (thresholdBytes != null) {
      new HeapTrimmer(thresholdBytes, Runtime.getRuntime()::totalMemory, System::gc)
          .startChecks(environment);
    }
  }

  private static Settings applyHostDefaults(Settings settings, Disk disk) throws IOException {
    return MemoryBudgets.applyDefaults(
        BrokerConfig.applyFrameInterval(IdentityFile.applyDataLoopCount(disk, settings)),
        Runtime.getRuntime().maxMemory(),
        SystemHost.getMaxDescriptorCount());
  }

  private static void stopBroker(Broker broker) {
    var exitStatus = new CompletableFuture<Integer>();
    broker
        .getEventLoop()
        .execute(() -> GracefulShutdown.stopBroker(broker, () -> exitStatus.complete(0)));
    Runtime.getRuntime()
        .halt(
            exitStatus
                .completeOnTimeout(EXIT_FAILURE, SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .join());
  }

  private static void haltAfterError(Throwable cause) {
    try {
      if (cause instanceof MembershipRefusedException) {
        haltWithMessage(EXIT_REFUSED, String.valueOf(cause.getMessage()));
      }
      LOG.error("stopping after an internal error", cause);
    } finally {
      Runtime.getRuntime().halt(EXIT_FAILURE);
    }
  }

  private static void haltWithMessage(int exitStatus, String message) {
    System.err.println("error: " + message);
    Runtime.getRuntime().halt(exitStatus);
  }
}
