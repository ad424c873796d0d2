package io.seglog.cli.command;

import io.seglog.cli.output.Terminal;
import io.seglog.client.admin.Admin;
import io.seglog.protocol.message.ShardInfo;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code seglog shard}. */
@Command(description = "Inspects the metadata shards.")
public final class ShardCommand {
  record ShardRow(int id, @Nullable Integer leader, List<Integer> voters, long term) {}

  private final Terminal terminal;

  public ShardCommand(Terminal terminal) {
    this.terminal = terminal;
  }

  @Command(
      name = "list",
      description = "Lists the shards with their gossiped leader and voters.",
      footer = "  seglog shard list --json")
  void listShards(@Mixin ClientOptions options) {
    List<ShardInfo> shards = options.callAdmin(Admin::describeCluster).getShardsList();
    if (shards.isEmpty()) {
      throw new CommandException(
          CommandException.RETRYABLE_STATUS,
          "the broker knows no shards; if the cluster is new, run: seglog cluster init");
    }
    terminal.printRows(
        options.json,
        shards.stream()
            .map(ShardCommand::createRow)
            .sorted(Comparator.comparingInt(ShardRow::id))
            .toList());
  }

  private static ShardRow createRow(ShardInfo shard) {
    return new ShardRow(
        shard.getShardId(),
        shard.hasLeaderId() ? shard.getLeaderId() : null,
        shard.getVoterIdsList(),
        shard.getTerm());
  }
}
