package io.seglog.server.balancing;

import io.seglog.replication.RangeLoad;
import io.seglog.replication.WriterSummary;
import io.seglog.runtime.Environment;
import io.seglog.runtime.limits.LruCache;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Names the affinity group of a range by the min-hash of its writers. A low-load range has seen
 * only some of them, so it takes the label that these writers have on other ranges of this broker.
 *
 * <p>A range with a confirmed label or numerous writers is labeled by itself. Otherwise one topic
 * that all teams write would join them into one group.
 */
final class LabelResolver {
  static final long NO_LABEL = WriterSummary.NO_WRITER;
  private static final int MAX_WRITER_COUNT = 8192;
  private static final long WRITER_SIZE_BYTES = 96;
  private static final int MAX_VOTE_COUNT = 8;
  private static final int MAX_RELATED_WRITER_COUNT = 16;

  /** Until its writers recur, a range may have any number of them. */
  private static final int MIN_REPEATED_BATCH_COUNT = 3;

  /** Batches after which the label of a few writers is unlikely to fall any further. */
  private static final int SETTLING_BATCH_COUNT = 32;

  private static final class Writer {
    /** The majority among the confirmed labels, or without a vote a lesser fellow writer. */
    long label;

    int voteCount;
    boolean settledLabel;

    // The last lesser writer that one range has related to this one, and that range's hash code.
    long proposedLabel = NO_LABEL;
    int proposerHash;

    Writer(long label) {
      this.label = label;
    }

    /** One range of a shared topic can relate two writers by chance, so a second must agree. */
    void proposeLabel(long lesserLabel, int rangeHash) {
      if (lesserLabel == proposedLabel && rangeHash != proposerHash) {
        label = lesserLabel;
      }
      proposedLabel = lesserLabel;
      proposerHash = rangeHash;
    }

    void addVote(long confirmedLabel) {
      if (voteCount == 0) {
        label = confirmedLabel;
      }
      voteCount = Math.min(MAX_VOTE_COUNT, voteCount + (label == confirmedLabel ? 1 : -1));
    }
  }

  private final LruCache<Long, Writer> writers;

  LabelResolver(Environment environment) {
    writers =
        new LruCache<>(environment, MAX_WRITER_COUNT * WRITER_SIZE_BYTES, _ -> WRITER_SIZE_BYTES);
  }

  /** Learns from {@code ranges}, and groups them. Those without a settled label get NO_LABEL. */
  Map<Long, List<RangeLoad>> groupRanges(List<RangeLoad> ranges) {
    ranges.forEach(this::addEvidence);
    Map<Long, List<RangeLoad>> candidates =
        ranges.stream()
            .collect(
                Collectors.groupingBy(
                    range -> resolveLabel(range.writers()), TreeMap::new, Collectors.toList()));
    Map<Long, List<RangeLoad>> rangesByLabel = new TreeMap<>();
    candidates.forEach((label, members) ->
        rangesByLabel
            .computeIfAbsent(isSettled(label, members) ? label : NO_LABEL, _ -> new ArrayList<>())
            .addAll(members));
    return rangesByLabel;
  }

  private void addEvidence(RangeLoad range) {
    WriterSummary summary = range.writers();
    long confirmed = summary.confirmedMinWriter();
    if (exceedsRelatedWriterLimit(summary)) {
      // The range may be shared by unrelated writers, so it says nothing about their other ranges.
      getWriter(confirmed).settledLabel = true;
    } else if (confirmed != WriterSummary.NO_WRITER) {
      getWriter(confirmed).settledLabel = true;
      getWriter(summary.lastWriter()).addVote(confirmed);
    } else if (hasRecurringWriters(summary)) {
      long firstRoot = findRoot(summary.minWriter());
      long secondRoot = findRoot(summary.lastWriter());
      Writer greaterRoot = getWriter(Math.max(firstRoot, secondRoot));
      if (greaterRoot.voteCount == 0 && firstRoot != secondRoot) {
        greaterRoot.proposeLabel(Math.min(firstRoot, secondRoot), range.rangeId().hashCode());
      }
    }
  }

  /**
   * Returns whether the writers have recurred as often as {@link #MAX_RELATED_WRITER_COUNT} equally
   * active ones are expected to. A few repetitions also occur by chance among many more writers.
   */
  private static boolean hasRecurringWriters(WriterSummary summary) {
    double expectedRepeatedCount = 0;
    for (int seenCount = 1; seenCount < summary.writerCount(); seenCount++) {
      expectedRepeatedCount += (double) seenCount / (MAX_RELATED_WRITER_COUNT - seenCount);
    }
    return summary.batchCount() - summary.writerCount()
        >= Math.max(MIN_REPEATED_BATCH_COUNT, expectedRepeatedCount);
  }

  private static boolean exceedsRelatedWriterLimit(WriterSummary summary) {
    return summary.writerCount() > MAX_RELATED_WRITER_COUNT;
  }

  /**
   * A shared range that has not met most of its writers yet would join the group of one of them.
   * That group would then look scattered, and its merges would unbalance the brokers.
   */
  private static boolean mayHaveUnrelatedWriters(WriterSummary summary) {
    return exceedsRelatedWriterLimit(summary)
        || (summary.writerCount() > MAX_RELATED_WRITER_COUNT / 2 && !hasRecurringWriters(summary));
  }

  private long resolveLabel(WriterSummary summary) {
    return summary.confirmedMinWriter() != WriterSummary.NO_WRITER
            || mayHaveUnrelatedWriters(summary)
        ? summary.confirmedMinWriter()
        : findRoot(summary.minWriter());
  }

  /** Follows the labels of writers while they fall. */
  private long findRoot(long writerHash) {
    long label = writerHash;
    for (Writer writer = writers.findValue(label);
        writer != null && writer.label < label;
        writer = writers.findValue(label)) {
      label = writer.label;
    }
    return label;
  }

  private boolean isSettled(long label, List<RangeLoad> ranges) {
    if (label == NO_LABEL) {
      return false;
    }
    Writer writer = getWriter(label);
    // The first batch of a range relates its writer to no other.
    writer.settledLabel |=
        ranges.stream().mapToLong(range -> range.writers().batchCount() - 1).sum()
            >= SETTLING_BATCH_COUNT;
    return writer.settledLabel;
  }

  private Writer getWriter(long hash) {
    Writer writer = writers.findValue(hash);
    if (writer == null) {
      writer = new Writer(hash);
      writers.putValue(hash, writer);
    }
    return writer;
  }
}
