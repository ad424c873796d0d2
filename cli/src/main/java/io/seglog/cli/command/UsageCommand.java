package io.seglog.cli.command;

import io.seglog.cli.output.Tables;
import io.seglog.cli.output.Terminal;
import io.seglog.protocol.UsageMeasure;
import io.seglog.protocol.message.Usage;
import io.seglog.protocol.message.UsageReport;
import io.seglog.runtime.config.Units;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code seglog usage}. */
@Command(
    description = {
      "Ranks topics, name prefixes or principals by stored bytes, append rate and read rate.",
      "If a broker or shard does not answer, prints the rest and exits with 75."
    },
    footer = {
      "  seglog usage",
      "  seglog usage --by prefix",
      "  seglog usage --prefix payments. --top 20"
    })
public final class UsageCommand implements Runnable {
  enum Grouping {
    TOPIC,
    PREFIX,
    PRINCIPAL
  }

  record Row(String name, long storedBytes, long appendBytesPerSecond, long readBytesPerSecond) {
    Row(Usage usage) {
      this(
          usage.getName(),
          usage.getStoredBytes(),
          usage.getAppendBytesPerSecond(),
          usage.getReadBytesPerSecond());
    }
  }

  record TextRow(String name, String stored, String appends, String reads) {
    TextRow(Row row) {
      this(
          row.name,
          Units.formatBytes(row.storedBytes),
          Units.formatBytes(row.appendBytesPerSecond) + "/s",
          Units.formatBytes(row.readBytesPerSecond) + "/s");
    }
  }

  record Rankings(
      Row total,
      List<Row> largest,
      List<Row> mostAppended,
      List<Row> mostRead,
      boolean approximate,
      boolean inconsistent,
      List<Integer> missingBrokers,
      List<Integer> missingShards) {}

  private final Terminal terminal;

  @Option(
      names = "--by",
      paramLabel = "GROUPING",
      description =
          "topic (default), prefix, which ends at the first . - or _ after --prefix, or principal.")
  Grouping grouping = Grouping.TOPIC;

  @Option(
      names = "--prefix",
      paramLabel = "TEXT",
      description = "Counts only the topics whose names start with TEXT.")
  String prefix = "";

  @Option(
      names = "--top",
      paramLabel = "N",
      defaultValue = "10",
      converter = Converters.Count.class,
      description = "Rows of each ranking, up to 100. Default: ${DEFAULT-VALUE}")
  int rowCount;

  @Mixin ClientOptions options;

  public UsageCommand(Terminal terminal) {
    this.terminal = terminal;
  }

  static void requireCompleteReport(Terminal terminal, UsageReport report) {
    if (report.getInconsistent()) {
      terminal.printMessage(
          "Segments were being sealed or recovered, so a stored size can miss one or count it"
              + " twice.");
    }
    if (report.getMissingBrokerIdsCount() + report.getMissingShardIdsCount() > 0) {
      throw CommandException.createIncompleteOutput(
          "brokers %s and shards %s did not answer"
              .formatted(report.getMissingBrokerIdsList(), report.getMissingShardIdsList()));
    }
  }

  @Override
  public void run() {
    if (grouping == Grouping.PRINCIPAL && !prefix.isEmpty()) {
      throw new CommandException(
          CommandException.USAGE_STATUS, "--by principal cannot be combined with --prefix");
    }
    UsageReport report = options.callAdmin(admin -> admin.getUsage(prefix, rowCount));
    List<Usage> rows =
        switch (grouping) {
          case TOPIC -> report.getTopicsList();
          case PREFIX -> report.getPrefixesList();
          case PRINCIPAL -> report.getPrincipalsList();
        };
    var rankings =
        new Rankings(
            new Row(report.getTotal()),
            rankRows(rows, UsageMeasure.STORED_BYTES),
            rankRows(rows, UsageMeasure.APPEND_RATE),
            rankRows(rows, UsageMeasure.READ_RATE),
            report.getApproximate(),
            report.getInconsistent(),
            report.getMissingBrokerIdsList(),
            report.getMissingShardIdsList());
    terminal.printResult(options.json, rankings, formatText(rankings));
    if (grouping == Grouping.PRINCIPAL && rows.isEmpty()) {
      terminal.printMessage("Only a secured cluster has principals.");
    }
    if (report.getApproximate()) {
      terminal.printMessage("An unlisted name may rank higher.");
    }
    requireCompleteReport(terminal, report);
  }

  private List<Row> rankRows(List<Usage> rows, UsageMeasure measure) {
    return measure.rankRows(rows, rowCount).stream().map(Row::new).toList();
  }

  private static String formatText(Rankings rankings) {
    var total = new TextRow(rankings.total);
    return "Total: %s stored, %s appended, %s read"
            .formatted(total.stored, total.appends, total.reads)
        + formatRanking("Largest", rankings.largest)
        + formatRanking("Most appended", rankings.mostAppended)
        + formatRanking("Most read", rankings.mostRead);
  }

  private static String formatRanking(String title, List<Row> rows) {
    return rows.isEmpty()
        ? ""
        : "\n\n" + title + ":\n" + Tables.formatTable(rows.stream().map(TextRow::new).toList());
  }
}
