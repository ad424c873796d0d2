package io.seglog.cli.command;

import io.seglog.cli.backup.BackupFile;
import io.seglog.cli.backup.ClusterBackup;
import io.seglog.cli.output.Terminal;
import io.seglog.client.SeglogClient;
import io.seglog.client.admin.Admin;
import io.seglog.protocol.message.DescribeClusterResponse;
import io.seglog.protocol.message.ResumeCleanup;
import io.seglog.protocol.message.ShardInfo;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code seglog shard}. */
@Command(description = "Inspects, splits, backs up and recovers the metadata shards.")
public final class ShardCommand {
  record ShardRow(
      int id,
      @Nullable Integer leader,
      List<Integer> voters,
      long term,
      int generation,
      String share) {}

  record SplitResult(int id, int childId) {}

  private final Terminal terminal;

  public ShardCommand(Terminal terminal) {
    this.terminal = terminal;
  }

  @Command(
      name = "list",
      description = "Lists the shards with their gossiped leader and voters.",
      footer = "  seglog shard list --json")
  void listShards(@Mixin ClientOptions options) {
    List<ShardInfo> shards = getShards(options.callAdmin(Admin::describeCluster));
    terminal.printRows(
        options.json,
        shards.stream()
            .map(ShardCommand::createRow)
            .sorted(Comparator.comparingInt(ShardRow::id))
            .toList());
  }

  @Command(
      name = "backup",
      description = {
        "Writes the state of every shard to one file each, while the cluster runs.",
        "The files have the stored credentials, and only their owner can read them."
      },
      footer = "  seglog shard backup /var/backups/seglog/$(date +%%F-%%H%%M)")
  void backUpShards(
      @Parameters(paramLabel = "DIRECTORY", description = "A new or empty directory.")
          Path outputDirectory,
      @Mixin ClientOptions options)
      throws IOException {
    try (SeglogClient client = options.connectClient()) {
      Admin admin = client.getAdmin();
      var _ = getShards(admin.describeCluster().join());
      ClusterBackup.Report report = new ClusterBackup(admin, outputDirectory).writeFiles();
      terminal.printResult(options.json, report, report.formatSummary());
      CommandException.requireCompleteOutput(report.describeFailures());
    }
  }

  @Command(
      name = "split",
      description = {
        "Gives half of a shard's topics and groups to a new shard. No records move.",
        "Returns when both halves serve their topics."
      },
      footer = "  seglog shard split 5")
  void splitShard(
      @Parameters(paramLabel = "ID", converter = Converters.Index.class, description = "Shard id.")
          int shardId,
      @Mixin ClientOptions options) {
    try (SeglogClient client = options.connectClient()) {
      Admin admin = client.getAdmin();
      int childId = admin.splitShard(getShard(admin, shardId)).join().getShardId();
      terminal.printResult(
          options.json,
          new SplitResult(shardId, childId),
          "Split shard %d into shards %d and %d.".formatted(shardId, shardId, childId));
    }
  }

  @Command(
      name = "recover",
      description = {
        "Rebuilds a shard that has lost half or more of its voters for good, from the newest",
        "survivor or backup, and the data replicas. Start every broker that can return first.",
        "Returns when the shard serves its topics. After an interruption, run it again."
      },
      footer = "  seglog shard recover 5 --accept-data-loss")
  void recoverShard(
      @Parameters(paramLabel = "ID", converter = Converters.Index.class, description = "Shard id.")
          int shardId,
      @Option(
              names = "--accept-data-loss",
              required = true,
              description = "Confirms that the shard's latest changes may be lost.")
          boolean acceptsDataLoss,
      @Option(
              names = "--backup",
              paramLabel = "PATH",
              description =
                  "A directory of `shard backup`, or one of its files. It is used unless a"
                      + " surviving voter is as new.")
          @Nullable Path backupPath,
      @Mixin ClientOptions options)
      throws IOException {
    if (!acceptsDataLoss) {
      throw new CommandException(
          CommandException.USAGE_STATUS, "a recovery needs --accept-data-loss");
    }
    try (SeglogClient client = options.connectClient()) {
      Admin admin = client.getAdmin();
      ShardInfo shard = getShard(admin, shardId);
      BackupFile backup =
          backupPath == null
              ? null
              : BackupFile.selectFile(backupPath, shard, terminal::printMessage);
      ShardRecoveryReports.Report report =
          new ShardRecoverer(admin, terminal, options.timeout, shard, backup).recoverShard();
      terminal.printResult(options.json, report, ShardRecoveryReports.formatReport(report));
      ShardRecoveryReports.requireFullService(report);
    }
  }

  @Command(
      name = "resume-cleanup",
      description = {
        "Resumes retention and compaction in the topics of a recovered shard.",
        "Check their configs first, because the recovery may have restored older ones."
      },
      footer = "  seglog shard resume-cleanup 5")
  void resumeCleanup(
      @Parameters(paramLabel = "ID", converter = Converters.Index.class, description = "Shard id.")
          int shardId,
      @Option(
              names = "--delete-unlisted",
              description =
                  "Also deletes the records that only brokers which missed the recovery hold.")
          boolean deletesUnlisted,
      @Mixin ClientOptions options) {
    try (SeglogClient client = options.connectClient()) {
      Admin admin = client.getAdmin();
      admin
          .resumeShardCleanup(
              ResumeCleanup.newBuilder()
                  .setShardId(shardId)
                  .setGeneration(getShard(admin, shardId).getGeneration())
                  .setDeletesUnlistedReplicas(deletesUnlisted)
                  .build())
          .join();
    }
    terminal.printResult(
        options.json,
        Map.of("id", shardId),
        "Shard %d applies retention and compaction.".formatted(shardId));
  }

  private static List<ShardInfo> getShards(DescribeClusterResponse cluster) {
    if (cluster.getShardsCount() == 0) {
      throw new CommandException(
          CommandException.RETRYABLE_STATUS,
          "the broker knows no shards; if the cluster is new, run: seglog cluster init");
    }
    return cluster.getShardsList();
  }

  private static ShardInfo getShard(Admin admin, int shardId) {
    return getShards(admin.describeCluster().join()).stream()
        .filter(shard -> shard.getShardId() == shardId)
        .findFirst()
        .orElseThrow(() ->
            new CommandException(
                CommandException.FAILURE_STATUS,
                "shard %d does not exist; see: seglog shard list".formatted(shardId)));
  }

  private static ShardRow createRow(ShardInfo shard) {
    return new ShardRow(
        shard.getShardId(),
        shard.hasLeaderId() ? shard.getLeaderId() : null,
        shard.getVoterIdsList(),
        shard.getTerm(),
        shard.getGeneration(),
        "1/"
            + Math.round(
                (Integer.MAX_VALUE + 1.0) / (shard.getLastHash() + 1.0 - shard.getFirstHash())));
  }
}
