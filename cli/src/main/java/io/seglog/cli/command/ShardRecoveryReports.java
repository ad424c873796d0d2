package io.seglog.cli.command;

import io.seglog.protocol.Segments;
import io.seglog.protocol.message.ShardGeneration;
import io.seglog.protocol.message.ShardRecoveryReport;
import java.util.ArrayList;
import java.util.List;

/** Tells an operator what the recovery of a shard has kept, and what may be lost. */
final class ShardRecoveryReports {
  record Report(
      int id,
      int generation,
      String source,
      boolean sourceMayLag,
      List<Integer> missingBrokers,
      int topics,
      int addedTopics,
      List<String> addedTopicNames,
      int unnamedTopics,
      List<String> unnamedTopicNames,
      int deletedTopics,
      int addedRanges,
      long addedSegments,
      long missingSegments,
      int rangesWithGap,
      List<String> uncleanlySealedRanges,
      List<String> blockedRanges,
      long unreadableSegments,
      List<String> possibleLosses) {}

  private ShardRecoveryReports() {}

  static Report createReport(
      int shardId,
      ShardGeneration generation,
      List<String> sealedRanges,
      List<String> blockedRanges,
      long unreadableSegmentCount) {
    ShardRecoveryReport report = generation.getReport();
    return new Report(
        shardId,
        generation.getNumber(),
        report.getSource(),
        report.getSourceMayLag(),
        report.getMissingBrokerIdsList(),
        report.getTopicCount(),
        report.getAddedTopicCount(),
        report.getAddedTopicNamesList(),
        report.getUnnamedTopicCount(),
        report.getUnnamedTopicNamesList(),
        report.getDeletedTopicCount(),
        report.getAddedRangeCount(),
        report.getAddedSegmentCount(),
        report.getMissingSegmentCount(),
        report.getGapRangeCount(),
        sealedRanges,
        blockedRanges,
        unreadableSegmentCount,
        listPossibleLosses(report, sealedRanges));
  }

  static String formatReport(Report report) {
    var lines = new ArrayList<String>();
    lines.add(
        "Shard %d has %d topics in generation %d, recovered from %s."
            .formatted(report.id(), report.topics(), report.generation(), report.source()));
    lines.add(
        "The data replicas added %d topics, %d ranges and %d segments."
            .formatted(
                report.addedTopics() + report.unnamedTopics(),
                report.addedRanges(),
                report.addedSegments()));
    if (report.deletedTopics() > 0) {
      lines.add(
          "%d topics of the source were deleted later, and stay deleted."
              .formatted(report.deletedTopics()));
    }
    lines.add("What may be lost:");
    report.possibleLosses().forEach(loss -> lines.add("  - " + loss));
    lines.add(
        "Retention and compaction of these topics are suspended. Check their configs, then run:"
            + " seglog shard resume-cleanup "
            + report.id());
    return String.join("\n", lines);
  }

  /** Fails unless the shard serves every range and segment. */
  static void requireFullService(Report report) {
    var obstacles = new ArrayList<String>();
    if (!report.blockedRanges().isEmpty()) {
      obstacles.add("ranges such as " + String.join(", ", report.blockedRanges()));
    }
    if (report.unreadableSegments() > 0) {
      obstacles.add(report.unreadableSegments() + " sealed segments");
    }
    if (!obstacles.isEmpty()) {
      throw new CommandException(
          CommandException.RETRYABLE_STATUS,
          "shard %d has a quorum again, but %s wait for replicas. Start their brokers, and declare lost only a disk that is gone for good; for the steps, run: seglog cluster status"
              .formatted(report.id(), String.join(" and ", obstacles)));
    }
  }

  private static List<String> listPossibleLosses(
      ShardRecoveryReport report, List<String> sealedRanges) {
    var losses = new ArrayList<String>();
    losses.add(
        "Offset commits, config changes, trims, deletions, and topics or ranges without records"
            + " that are later than the source. "
            + (report.getSourceMayLag()
                ? "The source is or may be behind."
                : "No replica shows that there were any."));
    losses.add(
        "Transactional ids and the outcomes of their transactions, if this is the only shard or"
            + " another shard that stores them has lost its data too. Check with `seglog"
            + " transaction list`.");
    losses.add(
        "Stored users, access rules and client quotas, if the cluster has fewer than three shards"
            + " or a second shard is recovered. Running brokers write their copy back. If most have"
            + " none, a starting broker admits only the administrators of access.conf until: seglog"
            + " access restore --accept-data-loss.");
    if (report.getAddedTopicCount() > 0) {
      losses.add(
          "The configs and the committed offsets of %d later topics, which now have neither retention nor compaction: %s"
              .formatted(
                  report.getAddedTopicCount(), String.join(", ", report.getAddedTopicNamesList())));
    }
    if (report.getUnnamedTopicCount() > 0) {
      losses.add(
          "The names and configs of %d topics, which have neither retention nor compaction, and are now called %s"
              .formatted(
                  report.getUnnamedTopicCount(),
                  String.join(", ", report.getUnnamedTopicNamesList())));
    }
    if (report.getUnprovenTopicCount() > 0) {
      losses.add(
          "A deletion, a trim or a stricter cleanup config of %d topics, which may never have committed and was not applied: %s"
              .formatted(
                  report.getUnprovenTopicCount(),
                  String.join(", ", report.getUnprovenTopicNamesList())));
    }
    if (report.getMissingBrokerIdsCount() > 1) {
      losses.add(
          "Records that only the disks of brokers %s hold. If these return, no such record is deleted."
              .formatted(report.getMissingBrokerIdsList()));
    }
    if (report.getUnlistedRangeCount() > 0) {
      losses.add(
          "Stored records of %d ranges, which seem deleted or were skipped by an earlier recovery. They are kept on disk, but not served: %s"
              .formatted(
                  report.getUnlistedRangeCount(),
                  String.join(", ", report.getUnlistedRangeNamesList())));
    }
    if (report.getMissingSegmentCount() > 0) {
      losses.add(
          report.getMissingSegmentCount()
              + " sealed segments, of which no running broker has a complete replica.");
    }
    if (report.getGapRangeCount() > 0) {
      losses.add(
          "The newest records of %d ranges. These skip %d offsets, so that none is reused."
              .formatted(report.getGapRangeCount(), Segments.MAX_RECORD_COUNT));
    }
    if (!sealedRanges.isEmpty()) {
      losses.add(
          "Records on lost disks in %d ranges that were sealed uncleanly, such as %s."
              .formatted(sealedRanges.size(), sealedRanges.getFirst()));
    }
    return losses;
  }
}
