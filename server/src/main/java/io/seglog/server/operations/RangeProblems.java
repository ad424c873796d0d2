package io.seglog.server.operations;

import static io.seglog.server.operations.HealthReport.describeAwaitedBrokers;
import static io.seglog.server.operations.HealthReport.formatIds;

import io.seglog.metadata.health.ShardHealthScanner;
import io.seglog.protocol.message.ClusterHealth;
import io.seglog.protocol.message.Problem;
import io.seglog.protocol.message.ShardHealth;
import io.seglog.protocol.message.StalledRange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;

/** Describes the ranges that take no appends or cannot be read, and the remedy for each. */
final class RangeProblems {
  private final ClusterHealth.Builder health;
  private final List<StalledRange> stalledRanges = new ArrayList<>();
  private final List<StalledRange> lostSegmentRanges = new ArrayList<>();

  RangeProblems(ClusterHealth.Builder health) {
    this.health = health;
  }

  void addShard(ShardHealth shardHealth) {
    stalledRanges.addAll(shardHealth.getStalledRangesList());
    lostSegmentRanges.addAll(shardHealth.getLostSegmentRangesList());
  }

  boolean hasLostSegment() {
    return !lostSegmentRanges.isEmpty();
  }

  /** Call this once, after the last {@link #addShard}. */
  void addProblems() {
    addRangeProblems(
        stalledRanges,
        health.getCounts().getStalledCount(),
        this::addRangeProblem,
        "%d more ranges take no appends");
    addRangeProblems(
        lostSegmentRanges,
        lostSegmentRanges.size(),
        this::addLostSegmentProblem,
        "at least %d more ranges have a sealed segment that consumers cannot read");
  }

  /** Sorts the ranges, because the shards answer in any order. */
  private void addRangeProblems(
      List<StalledRange> ranges,
      long totalCount,
      Consumer<StalledRange> addRange,
      String omissionFormat) {
    int listedCount = Math.min(ranges.size(), ShardHealthScanner.MAX_STALLED_RANGE_COUNT);
    ranges.stream()
        .sorted(
            Comparator.comparing(StalledRange::getTopicName)
                .thenComparingInt(StalledRange::getRangeIndex))
        .limit(listedCount)
        .forEach(addRange);
    if (totalCount > listedCount) {
      addProblem(
          omissionFormat.formatted(totalCount - listedCount) + ", and are not listed",
          "resolve the listed ranges, then look again");
    }
  }

  private void addRangeProblem(StalledRange range) {
    String description =
        "range %d of topic %s takes no appends until its last segment is recovered"
            .formatted(range.getRangeIndex(), range.getTopicName());
    if (range.getAwaitedBrokerIdsCount() > 0) {
      boolean mayNeedUncleanSeal =
          range.getAwaitedBrokerIdsCount() + range.getLostBrokerIdsCount() > 1;
      addProblem(
          description,
          describeAwaitedBrokers(range.getAwaitedBrokerIdsList())
              + (mayNeedUncleanSeal
                  ? "; if two are gone, the range then needs: seglog topic seal-unclean"
                  : ""));
    } else if (range.getLostBrokerIdsCount() > 1) {
      addProblem(
          description
              + ", and its replicas on brokers %s are lost"
                  .formatted(formatIds(range.getLostBrokerIdsList())),
          "to accept the loss of its newest records, run: " + formatSealCommand(range));
    } else {
      addProblem(
          description,
          "wait for the recovery; if this persists, run for each replica: seglog broker status ID;"
              + " if two replicas are lost or damaged, to accept the loss of the records that no"
              + " broker can read, run: "
              + formatSealCommand(range));
    }
    health.getProblemsBuilderList().getLast().setTopicName(range.getTopicName());
  }

  private void addLostSegmentProblem(StalledRange range) {
    boolean hasLostReplica = range.getLostBrokerIdsCount() > 0;
    addProblem(
        "consumers of range %d of topic %s stop in a sealed segment whose replicas %s"
            .formatted(
                range.getRangeIndex(),
                range.getTopicName(),
                hasLostReplica
                    ? "on brokers %s are lost".formatted(formatIds(range.getLostBrokerIdsList()))
                    : "are all damaged or incomplete"),
        (range.getAwaitedBrokerIdsCount() > 0
                ? describeAwaitedBrokers(range.getAwaitedBrokerIdsList()) + "; then, "
                : "")
            + (hasLostReplica
                ? "to accept the loss of the records that only the lost replicas held, run: "
                : "wait for repair; if this persists, to accept the loss of the records that no"
                    + " replica can read, run: ")
            + formatSealCommand(range));
    health.getProblemsBuilderList().getLast().setTopicName(range.getTopicName());
  }

  private static String formatSealCommand(StalledRange range) {
    return "seglog topic seal-unclean %s --range %d --accept-data-loss"
        .formatted(range.getTopicName(), range.getRangeIndex());
  }

  private void addProblem(String description, String remedy) {
    health.addProblems(
        Problem.newBuilder().setUnavailable(true).setDescription(description).setRemedy(remedy));
  }
}
