package io.seglog.cli.command;

import io.seglog.cli.output.Terminal;
import io.seglog.client.admin.Admin;
import io.seglog.protocol.message.BrokerDescription;
import io.seglog.protocol.message.BrokerInfo;
import io.seglog.protocol.message.BrokerState;
import io.seglog.protocol.message.DescribeClusterResponse;
import io.seglog.protocol.message.Liveness;
import io.seglog.runtime.Address;
import java.util.Comparator;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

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
