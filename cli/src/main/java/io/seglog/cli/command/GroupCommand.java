package io.seglog.cli.command;

import static java.util.Objects.requireNonNullElse;

import io.seglog.cli.output.Terminal;
import io.seglog.client.SeglogClient;
import io.seglog.client.admin.Admin;
import io.seglog.client.common.Arguments;
import io.seglog.client.common.TopicRange;
import io.seglog.client.group.GroupAdmin;
import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.message.GroupDescription;
import io.seglog.protocol.message.GroupListing;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code seglog group}. */
@Command(description = "Inspects, resets and deletes consumer groups.")
public final class GroupCommand {
  private static final String NAME_DESCRIPTION = "Name of the group.";

  record GroupRow(String group, String state, String type, int memberCount) {}

  record ResetRow(int range, @Nullable Long oldOffset, long newOffset) {}

  static final class ResetTarget {
    @Option(names = "--to-earliest", description = "Resumes at the oldest retained record.")
    boolean earliest;

    @Option(names = "--to-latest", description = "Skips all existing records.")
    boolean latest;

    @Option(
        names = "--to-offset",
        paramLabel = "OFFSET",
        converter = Converters.Offset.class,
        description = "Resumes at this offset in each range.")
    @Nullable Long offset;

    @Option(
        names = "--to-time",
        paramLabel = "TIME",
        converter = Converters.Timestamp.class,
        description = "Resumes at a time, written as for consume --from-time.")
    @Nullable Long timestamp;
  }

  private final Terminal terminal;

  public GroupCommand(Terminal terminal) {
    this.terminal = terminal;
  }

  @Command(
      name = "list",
      description = "Lists the groups that have members or committed offsets.",
      footer = "  seglog group list")
  void listGroups(@Mixin ClientOptions options) {
    GroupListing listing = callGroupAdmin(options, GroupAdmin::listGroups);
    terminal.printRows(
        options.json,
        listing.getGroupsList().stream()
            .map(group ->
                new GroupRow(
                    group.getGroup(), group.getState(), group.getType(), group.getMemberCount()))
            .toList());
    CommandException.requireCompleteOutput(listing.getProblemsList());
  }

  @Command(
      name = "describe",
      description = "Shows the members of a group, and the offsets and lag of each range.",
      footer = "  seglog group describe billing")
  void describeGroup(
      @Parameters(paramLabel = "GROUP", description = NAME_DESCRIPTION) String group,
      @Mixin ClientOptions options) {
    GroupDescription description = callGroupAdmin(options, admin -> admin.describeGroup(group));
    GroupReport report = GroupReport.fromDescription(description);
    terminal.printResult(options.json, report, report.formatText());
    CommandException.requireCompleteOutput(description.getProblemsList());
  }

  @Command(
      name = "delete",
      description = "Deletes the committed offsets of a group that has no members.",
      footer = "  seglog group delete billing")
  void deleteGroup(
      @Parameters(paramLabel = "GROUP", description = NAME_DESCRIPTION) String group,
      @Mixin ClientOptions options) {
    callGroupAdmin(options, admin -> admin.deleteGroup(group));
    terminal.printResult(options.json, Map.of("group", group), "Deleted group " + group);
  }

  @Command(
      name = "reset",
      description = "Sets the offsets at which a group that has no members resumes a topic.",
      footer = {
        "  seglog group reset billing --topic clicks --to-earliest",
        "  seglog group reset billing --topic clicks --range 2 --to-time 1h --dry-run",
        "  seglog group reset billing --topic clicks --to-latest --only-uncommitted"
      })
  void resetOffsets(
      @Parameters(paramLabel = "GROUP", description = NAME_DESCRIPTION) String group,
      @Option(
              names = "--topic",
              paramLabel = "TOPIC",
              required = true,
              description = "Topic whose offsets change.")
          String topic,
      @Option(
              names = "--range",
              paramLabel = "INDEX",
              split = ",",
              converter = Converters.Index.class,
              description = "Ranges to reset. Default: all.")
          @Nullable List<Integer> rangeIndexes,
      @ArgGroup(multiplicity = "1") ResetTarget target,
      @Option(
              names = "--only-uncommitted",
              description = "Keeps every committed offset. The group may then have members.")
          boolean onlyUncommitted,
      @Option(names = "--dry-run", description = "Prints the new offsets without storing them.")
          boolean dryRun,
      @Mixin ClientOptions options) {
    try (SeglogClient client = options.connectClient()) {
      Admin admin = client.getAdmin();
      List<TopicRange> ranges =
          TopicRanges.selectRanges(
              admin.lookupTopic(topic).join(), requireNonNullElse(rangeIndexes, List.of()));
      Map<TopicRange, Long> oldOffsets = client.getGroupAdmin().fetchOffsets(group, topic).join();
      Map<TopicRange, Long> newOffsets = findTargetOffsets(admin, ranges, target);
      if (onlyUncommitted) {
        if (!dryRun) {
          client.getGroupAdmin().initializeOffsets(group, newOffsets).join();
        }
        Map<TopicRange, Long> storedOffsets =
            client.getGroupAdmin().fetchOffsets(group, topic).join();
        newOffsets.replaceAll(storedOffsets::getOrDefault);
      } else if (!dryRun) {
        client.getGroupAdmin().resetOffsets(group, newOffsets).join();
      }
      terminal.printRows(
          options.json,
          newOffsets.entrySet().stream()
              .map(entry ->
                  new ResetRow(
                      entry.getKey().index(), oldOffsets.get(entry.getKey()), entry.getValue()))
              .toList());
    }
  }

  private static Map<TopicRange, Long> findTargetOffsets(
      Admin admin, List<TopicRange> ranges, ResetTarget target) {
    long defaultTimestamp =
        target.latest ? ClientMethods.LATEST_TIMESTAMP : ClientMethods.EARLIEST_TIMESTAMP;
    List<Long> foundOffsets =
        TopicRanges.findOffsets(
            admin, ranges, requireNonNullElse(target.timestamp, defaultTimestamp));
    List<Long> endOffsets = TopicRanges.findOffsets(admin, ranges, ClientMethods.LATEST_TIMESTAMP);
    var offsets = new LinkedHashMap<TopicRange, Long>();
    for (int index = 0; index < ranges.size(); index++) {
      if (target.offset != null) {
        Arguments.checkInterval(
            "range " + ranges.get(index).index() + ": --to-offset",
            target.offset,
            foundOffsets.get(index),
            endOffsets.get(index));
      }
      offsets.put(ranges.get(index), requireNonNullElse(target.offset, foundOffsets.get(index)));
    }
    return offsets;
  }

  private static <T> T callGroupAdmin(
      ClientOptions options, Function<GroupAdmin, CompletableFuture<T>> operation) {
    return options.callClient(operation.compose(SeglogClient::getGroupAdmin));
  }
}
