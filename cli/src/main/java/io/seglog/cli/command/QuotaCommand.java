package io.seglog.cli.command;

import io.seglog.cli.output.Terminal;
import io.seglog.protocol.message.QuotaUsage;
import io.seglog.protocol.message.UsageReport;
import io.seglog.runtime.config.Units;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code seglog quota}. */
@Command(description = "Limits the stored bytes, the topics and the ranges of a name prefix.")
public final class QuotaCommand {
  private static final String PREFIX_DESCRIPTION = "Start of the topic names, without a wildcard.";

  record QuotaRow(String prefix, long limitBytes, long storedBytes, boolean exceeded) {
    QuotaRow(QuotaUsage quota) {
      this(quota.getPrefix(), quota.getLimitBytes(), quota.getStoredBytes(), quota.getExceeded());
    }
  }

  record CapRow(String prefix, @Nullable Long maxTopics, @Nullable Long maxRanges) {}

  static final class CapOptions {
    @Option(names = "--topics", paramLabel = "N", description = "Limit on the number of topics.")
    @Nullable Long maxTopicCount;

    @Option(
        names = "--ranges",
        paramLabel = "N",
        description = "Limit on the ranges of all topics.")
    @Nullable Long maxRangeCount;
  }

  private final Terminal terminal;

  public QuotaCommand(Terminal terminal) {
    this.terminal = terminal;
  }

  @Command(
      name = "set",
      description = "Sets a storage quota. At the quota, appends to these topics are refused.",
      footer = "  seglog quota set payments. 500GiB")
  void setQuota(
      @Parameters(paramLabel = "PREFIX", description = PREFIX_DESCRIPTION) String prefix,
      @Parameters(
              paramLabel = "SIZE",
              description = "Limit on one copy of the records, such as 500GiB.")
          String size,
      @Mixin ClientOptions options) {
    long limitBytes = Units.parseBytes(size);
    options.callAdmin(admin -> admin.setStorageQuota(prefix, limitBytes));
    terminal.printResult(
        options.json,
        Map.of("limit_bytes", limitBytes),
        "The storage quota of prefix %s is %s".formatted(prefix, Units.formatBytes(limitBytes)));
  }

  @Command(
      name = "remove",
      description = "Removes a storage quota.",
      footer = "  seglog quota remove payments.")
  void removeQuota(
      @Parameters(paramLabel = "PREFIX", description = PREFIX_DESCRIPTION) String prefix,
      @Mixin ClientOptions options) {
    options.callAdmin(admin -> admin.removeStorageQuota(prefix));
    terminal.printResult(
        options.json, Map.of("prefix", prefix), "Prefix %s has no storage quota".formatted(prefix));
  }

  @Command(
      name = "list",
      description = "Lists the storage quotas with the bytes that count toward them.",
      footer = "  seglog quota list --prefix payments.")
  void listQuotas(
      @Option(
              names = "--prefix",
              paramLabel = "TEXT",
              defaultValue = "",
              description = "Lists only the prefixes that start with TEXT.")
          String prefix,
      @Mixin ClientOptions options) {
    UsageReport report = options.callAdmin(admin -> admin.getUsage(prefix, 1));
    terminal.printRows(options.json, report.getQuotasList().stream().map(QuotaRow::new).toList());
    UsageCommand.requireCompleteReport(terminal, report);
  }

  @Command(
      name = "cap",
      description = "Caps the topics or ranges of a prefix. Creations beyond a cap are refused.",
      footer = "  seglog quota cap payments. --topics 500 --ranges 6000")
  void setCaps(
      @Parameters(paramLabel = "PREFIX", description = PREFIX_DESCRIPTION) String prefix,
      @ArgGroup(exclusive = false, multiplicity = "1") CapOptions caps,
      @Mixin ClientOptions options) {
    options.callAdmin(admin -> admin.setCaps(prefix, caps.maxTopicCount, caps.maxRangeCount));
    terminal.printRows(
        options.json,
        readCaps(options).stream().filter(row -> row.prefix().equals(prefix)).toList());
  }

  @Command(
      name = "uncap",
      description = "Removes the caps of a prefix.",
      footer = "  seglog quota uncap payments.")
  void removeCaps(
      @Parameters(paramLabel = "PREFIX", description = PREFIX_DESCRIPTION) String prefix,
      @Mixin ClientOptions options) {
    options.callAdmin(admin -> admin.removeCaps(prefix));
    terminal.printResult(
        options.json, Map.of("prefix", prefix), "Prefix %s has no cap".formatted(prefix));
  }

  @Command(
      name = "caps",
      description = "Lists the caps on topics and ranges.",
      footer = "  seglog quota caps")
  void listCaps(@Mixin ClientOptions options) {
    terminal.printRows(options.json, readCaps(options));
  }

  private static List<CapRow> readCaps(ClientOptions options) {
    return options.callAdmin(admin ->
        admin
            .getTopicCaps()
            .thenCombine(
                admin.getRangeCaps(),
                (topicCaps, rangeCaps) ->
                    Stream.concat(topicCaps.keySet().stream(), rangeCaps.keySet().stream())
                        .distinct()
                        .sorted()
                        .map(prefix ->
                            new CapRow(prefix, topicCaps.get(prefix), rangeCaps.get(prefix)))
                        .toList()));
  }
}
