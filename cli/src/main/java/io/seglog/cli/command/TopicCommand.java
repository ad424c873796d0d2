package io.seglog.cli.command;

import static java.util.Objects.requireNonNullElse;

import io.seglog.cli.output.Terminal;
import io.seglog.client.SeglogClient;
import io.seglog.client.admin.Admin;
import io.seglog.client.admin.TopicListing;
import io.seglog.client.common.SeglogException;
import io.seglog.client.common.TopicRange;
import io.seglog.protocol.Failures;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.protocol.message.TopicKey;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code seglog topic}. */
@Command(description = "Creates, changes, inspects and deletes topics.")
public final class TopicCommand {
  private static final String NAME_DESCRIPTION = "Name of the topic.";
  private static final String CONFIG_DESCRIPTION =
      "Topic config, such as segment.bytes, segment.ms, retention.ms, retention.bytes or"
          + " max.message.bytes. Repeatable.";

  record TopicRow(String name, String topicId, int rangeCount) {
    TopicRow(String name, TopicKey topicId, int rangeCount) {
      this(name, TopicId.fromKey(topicId).toString(), rangeCount);
    }
  }

  /** The range to which a subcommand applies. */
  static final class RangeTarget {
    @Parameters(paramLabel = "NAME", description = NAME_DESCRIPTION)
    String topic = "";

    @Option(
        names = "--range",
        paramLabel = "INDEX",
        required = true,
        converter = Converters.Index.class,
        description = "Index of the range.")
    int index;

    TopicRange toRange() {
      return new TopicRange(topic, index);
    }
  }

  static final class ConfigOption {
    @Option(
        names = "--config",
        paramLabel = "KEY=VALUE",
        converter = KeyValue.Converter.class,
        description = CONFIG_DESCRIPTION)
    List<KeyValue> entries = new ArrayList<>();

    Map<String, String> collectValues() {
      Map<String, String> valuesByKey = new LinkedHashMap<>();
      for (KeyValue config : entries) {
        if (valuesByKey.put(config.key(), config.value()) != null) {
          throw CommandException.fromFailure(
              "",
              Failures.create(
                  ErrorCode.INVALID_CONFIG,
                  "--config repeats key " + Failures.quoteText(config.key())));
        }
      }
      return valuesByKey;
    }
  }

  private final Terminal terminal;

  public TopicCommand(Terminal terminal) {
    this.terminal = terminal;
  }

  @Command(
      name = "create",
      description = "Creates a topic.",
      footer = {
        "  seglog topic create clicks",
        "  seglog topic create clicks --ranges 12 --config retention.ms=86400000"
      })
  void createTopic(
      @Parameters(paramLabel = "NAME", description = "1 to 249 characters from [A-Za-z0-9._-].")
          String name,
      @Option(
              names = "--ranges",
              paramLabel = "N",
              defaultValue = "1",
              converter = Converters.Count.class,
              description =
                  "Ranges, each an ordered log like a Kafka partition. Default: ${DEFAULT-VALUE}")
          int rangeCount,
      @Mixin ConfigOption configs,
      @Option(
              names = "--if-not-exists",
              description = "Succeeds without a change if the topic exists.")
          boolean existingAccepted,
      @Mixin ClientOptions options) {
    try {
      printTopic(
          options,
          "Created",
          options.callAdmin(admin -> admin.createTopic(name, rangeCount, configs.collectValues())));
    } catch (CompletionException e) {
      if (!(existingAccepted
          && e.getCause() instanceof SeglogException cause
          && cause.getCode() == ErrorCode.TOPIC_EXISTS)) {
        throw e;
      }
      printTopic(options, "Found", options.callAdmin(admin -> admin.lookupTopic(name)));
    }
  }

  @Command(
      name = "alter",
      description = "Changes the configs of a topic, or adds ranges.",
      footer = {
        "  seglog topic alter clicks --config retention.ms=3600000 --reset-config segment.bytes",
        "  seglog topic alter clicks --ranges 24"
      })
  void alterTopic(
      @Parameters(paramLabel = "NAME", description = NAME_DESCRIPTION) String name,
      @Option(
              names = "--ranges",
              paramLabel = "N",
              converter = Converters.Count.class,
              description = "Raises the range count to N, which changes the range of most keys.")
          int rangeCount,
      @Mixin ConfigOption configs,
      @Option(
              names = "--reset-config",
              paramLabel = "KEY",
              description = "Restores the default of a config. Repeatable.")
          @Nullable Set<String> resetKeys,
      @Mixin ClientOptions options) {
    if (rangeCount == 0 && configs.entries.isEmpty() && resetKeys == null) {
      throw new CommandException(
          CommandException.USAGE_STATUS, "expected --ranges, --config or --reset-config");
    }
    printTopic(
        options,
        "Altered",
        options.callAdmin(admin ->
            admin.alterTopic(
                name,
                rangeCount,
                configs.collectValues(),
                requireNonNullElse(resetKeys, Set.of()))));
    if (rangeCount > 0) {
      terminal.printMessage(
          "Warning: with more ranges, most keys move to another range. A key's new records are then"
              + " not ordered after its earlier ones.");
    }
  }

  @Command(
      name = "defaults",
      description = {
        "Shows or changes the configs that new topics get unless their creator sets them.",
        "Existing topics do not change."
      },
      footer = {
        "  seglog topic defaults",
        "  seglog topic defaults --config retention.ms=86400000"
      })
  void alterDefaults(
      @Mixin ConfigOption configs,
      @Option(
              names = "--reset-config",
              paramLabel = "KEY",
              description = "Restores the built-in default of a config. Repeatable.")
          @Nullable Set<String> resetKeys,
      @Mixin ClientOptions options) {
    Map<String, String> defaults =
        options.callAdmin(admin ->
            configs.entries.isEmpty() && resetKeys == null
                ? admin.getTopicDefaults()
                : admin.alterTopicDefaults(
                    configs.collectValues(), requireNonNullElse(resetKeys, Set.of())));
    terminal.printResult(
        options.json,
        defaults,
        defaults.isEmpty()
            ? "New topics get the built-in defaults"
            : String.join(
                "\n",
                defaults.entrySet().stream()
                    .map(entry -> entry.getKey() + "=" + entry.getValue())
                    .toList()));
  }

  @Command(
      name = "delete",
      description = "Deletes a topic and all of its records.",
      footer = "  seglog topic delete clicks")
  void deleteTopic(
      @Parameters(paramLabel = "NAME", description = NAME_DESCRIPTION) String name,
      @Mixin ClientOptions options) {
    options.callAdmin(admin -> admin.deleteTopic(name));
    terminal.printResult(options.json, Map.of("name", name), "Deleted topic " + name);
  }

  @Command(
      name = "describe",
      description = "Shows the configs, ranges and segments of a topic.",
      footer = "  seglog topic describe clicks --json")
  void describeTopic(
      @Parameters(paramLabel = "NAME", description = NAME_DESCRIPTION) String name,
      @Mixin ClientOptions options) {
    TopicReport report =
        TopicReport.fromDescription(options.callAdmin(admin -> admin.describeTopic(name)));
    terminal.printResult(options.json, report, report.formatText());
  }

  @Command(
      name = "list",
      description = {
        "Lists the topic names in order.",
        "If a shard does not answer, lists the other topics and exits with 75."
      },
      footer = "  seglog topic list --prefix click")
  void listTopics(
      @Option(
              names = "--prefix",
              paramLabel = "TEXT",
              defaultValue = "",
              description = "Lists only the names that start with TEXT.")
          String prefix,
      @Mixin ClientOptions options) {
    TopicListing listing = options.callAdmin(admin -> admin.listTopics(prefix));
    List<TopicRow> rows =
        listing.topics().stream()
            .map(topic -> new TopicRow(topic.getName(), topic.getTopicId(), topic.getRangeCount()))
            .sorted(Comparator.comparing(TopicRow::name))
            .toList();
    if (options.json || !rows.isEmpty()) {
      terminal.printResult(
          options.json, rows, String.join("\n", rows.stream().map(TopicRow::name).toList()));
    }
    if (!listing.unavailableShardIds().isEmpty()) {
      throw CommandException.createIncompleteOutput(
          "shards " + listing.unavailableShardIds() + " did not answer");
    }
  }

  @Command(
      name = "offsets",
      description = "Shows the start offset and the exclusive end offset of each range.",
      footer = "  seglog topic offsets clicks")
  void listOffsets(
      @Parameters(paramLabel = "NAME", description = NAME_DESCRIPTION) String name,
      @Mixin ClientOptions options) {
    try (SeglogClient client = options.connectClient()) {
      Admin admin = client.getAdmin();
      List<TopicRange> ranges = TopicRanges.selectRanges(admin.lookupTopic(name).join(), List.of());
      terminal.printRows(options.json, TopicRanges.findBounds(admin, ranges));
    }
  }

  @Command(
      name = "trim",
      description = "Deletes the records of a range before an offset.",
      footer = "  seglog topic trim clicks --range 0 --before-offset 1000")
  void trimRange(
      @Mixin RangeTarget target,
      @Option(
              names = "--before-offset",
              paramLabel = "OFFSET",
              required = true,
              converter = Converters.Offset.class,
              description = "First offset to keep.")
          long offset,
      @Mixin ClientOptions options) {
    long startOffset = options.callAdmin(admin -> admin.trimRange(target.toRange(), offset));
    terminal.printResult(
        options.json,
        Map.of("start_offset", startOffset),
        "Range %d of %s starts at offset %d".formatted(target.index, target.topic, startOffset));
  }

  @Command(
      name = "seal-unclean",
      description = {
        "Makes a range writable again after two replicas of its active segment were lost.",
        "Records that only they held are lost, and the next offset is 1,000,000,000 higher.",
        "Also lets consumers cross sealed segments whose replicas are all lost or damaged."
      },
      footer = "  seglog topic seal-unclean clicks --range 0 --accept-data-loss")
  void sealUncleanly(
      @Mixin RangeTarget target,
      @Option(
              names = "--accept-data-loss",
              arity = "0",
              required = true,
              description = "Confirms the seal.")
          boolean unusedConfirmation,
      @Mixin ClientOptions options) {
    options.callAdmin(admin -> admin.sealUncleanly(target.toRange()));
    terminal.printResult(
        options.json,
        Map.of("sealed", true),
        "Range %d of %s is sealed".formatted(target.index, target.topic));
  }

  private void printTopic(ClientOptions options, String verb, TopicInfo topic) {
    terminal.printResult(
        options.json,
        new TopicRow(topic.getName(), topic.getTopicId(), topic.getRoutesCount()),
        "%s topic %s (ranges: %d)".formatted(verb, topic.getName(), topic.getRoutesCount()));
  }
}
