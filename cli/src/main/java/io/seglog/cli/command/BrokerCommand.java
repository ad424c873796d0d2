package io.seglog.cli.command;

import static java.util.Objects.requireNonNull;

import io.seglog.cli.launcher.Polling;
import io.seglog.cli.output.Terminal;
import io.seglog.client.SeglogClient;
import io.seglog.client.admin.Admin;
import io.seglog.protocol.message.BrokerDescription;
import io.seglog.protocol.message.BrokerInfo;
import io.seglog.protocol.message.BrokerState;
import io.seglog.protocol.message.DescribeClusterResponse;
import io.seglog.protocol.message.Liveness;
import io.seglog.protocol.message.ManageBrokerRequest;
import io.seglog.protocol.message.ManageBrokerResponse;
import io.seglog.runtime.Address;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code seglog broker}. */
@Command(description = "Administers brokers.")
public final class BrokerCommand {
  record BrokerRow(
      int id,
      String address,
      String datacenter,
      String rack,
      Liveness liveness,
      BrokerState state,
      boolean lost,
      int activeReplicas,
      long writeBytesPerSecond,
      long freeDiskBytes) {}

  /** The broker to which a subcommand applies. */
  static final class Target {
    @Parameters(paramLabel = "ID", converter = Converters.Index.class, description = "Broker id.")
    int brokerId;

    ManageBrokerRequest.Builder createRequest(ManageBrokerRequest.Action action) {
      return ManageBrokerRequest.newBuilder().setBrokerId(brokerId).setAction(action);
    }
  }

  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final Duration NO_TIMEOUT = Duration.ofNanos(Long.MAX_VALUE);

  private final Terminal terminal;

  public BrokerCommand(Terminal terminal) {
    this.terminal = terminal;
  }

  @Command(
      name = "list",
      description = "Lists the brokers with their gossiped state and load.",
      footer = "  seglog broker list --json")
  void listBrokers(@Mixin ClientOptions options) {
    terminal.printRows(options.json, createRows(options.callAdmin(Admin::describeCluster)));
  }

  @Command(
      name = "status",
      description = {
        "Reports a running broker's storage and work, and whether it is safe to stop.",
        "Exits with 75 if it is not."
      },
      footer = "  seglog broker status 3 && systemctl restart seglog")
  void printStatus(@Mixin Target target, @Mixin ClientOptions options) {
    BrokerReport.printReport(target.brokerId, options, terminal);
  }

  @Command(
      name = "drain",
      description = {
        "Moves a broker's active segments and shard leadership to other brokers.",
        "It keeps serving its sealed segments, and takes no new ones until it is activated."
      },
      footer = "  seglog broker drain 3")
  void drainBroker(@Mixin Target target, @Mixin ClientOptions options) {
    runAction(target.createRequest(ManageBrokerRequest.Action.DRAIN), "is drained", options);
  }

  @Command(
      name = "activate",
      description = {"Ends a drain or a decommission."},
      footer = "  seglog broker activate 3")
  void activateBroker(@Mixin Target target, @Mixin ClientOptions options) {
    runAction(target.createRequest(ManageBrokerRequest.Action.ACTIVATE), "is active", options);
  }

  @Command(
      name = "decommission",
      description = {
        "Drains a broker, copies its data to other brokers, and removes it for good.",
        "Returns when it can be switched off. After an interruption, run it again."
      },
      footer = "  seglog broker decommission 3")
  void decommissionBroker(@Mixin Target target, @Mixin ClientOptions options) {
    runAction(
        target.createRequest(ManageBrokerRequest.Action.DECOMMISSION),
        "is removed and can be switched off",
        options);
  }

  @Command(
      name = "declare-lost",
      description = {
        "Excludes a failed broker's disk for good, so that nothing waits for it.",
        "Use it only if the disk is gone: its records can never be read again.",
        "This asserts that the other brokers run on their current disks, not on older copies."
      },
      footer = "  seglog broker declare-lost 3")
  void declareLost(
      @Mixin Target target,
      @Option(
              names = "--storage-id",
              paramLabel = "HEX",
              converter = Converters.StorageId.class,
              description = "Excludes this earlier disk of the broker, as named in a broker's log.")
          @Nullable Long storageId,
      @Option(
              names = "--accept-data-loss",
              description =
                  "Proceeds even if a shard can then never have a quorum again, or the disk holds"
                      + " the last copy of records.")
          boolean acceptsDataLoss,
      @Mixin ClientOptions options) {
    var request =
        target
            .createRequest(ManageBrokerRequest.Action.DECLARE_LOST)
            .setAcceptsShardLoss(acceptsDataLoss);
    if (storageId != null) {
      request.setStorageId(storageId);
    }
    runAction(
        request,
        storageId != null
            ? "has lost the disk with storage id " + Long.toHexString(storageId)
            : "is declared lost; it can rejoin only with an empty data directory",
        options);
  }

  private void runAction(
      ManageBrokerRequest.Builder request, String outcome, ClientOptions options) {
    int brokerId = request.getBrokerId();
    try (SeglogClient client = options.connectClient()) {
      var nextRequest = new AtomicReference<>(request.build());
      var lastWork = new AtomicReference<>("");
      Polling.waitUntil(
          NO_TIMEOUT,
          POLL_INTERVAL,
          () -> {
            ManageBrokerResponse response =
                client.getAdmin().manageBroker(requireNonNull(nextRequest.get())).join();
            nextRequest.set(
                response.hasStorageId()
                    ? request.clone().setPoll(true).setStorageId(response.getStorageId()).build()
                    : request.build());
            String work = response.getRemainingWork();
            if (!work.isEmpty() && !work.equals(lastWork.getAndSet(work))) {
              terminal.printMessage("Broker %d: %s".formatted(brokerId, work));
            }
            return work.isEmpty();
          });
    }
    terminal.printResult(
        options.json, Map.of("id", brokerId), "Broker %d %s.".formatted(brokerId, outcome));
  }

  static List<BrokerRow> createRows(DescribeClusterResponse cluster) {
    return cluster.getBrokersList().stream()
        .map(BrokerCommand::createRow)
        .sorted(Comparator.comparingInt(BrokerRow::id))
        .toList();
  }

  private static BrokerRow createRow(BrokerDescription broker) {
    BrokerInfo info = broker.getInfo();
    return new BrokerRow(
        info.getBrokerId(),
        new Address(info.getHost(), info.getPort()).toString(),
        info.getDatacenter(),
        info.getRack(),
        broker.getLiveness(),
        broker.getState(),
        broker.getLost(),
        broker.getLoad().getActiveReplicaCount(),
        broker.getLoad().getWriteBytesPerSecond(),
        broker.getLoad().getFreeDiskBytes());
  }
}
