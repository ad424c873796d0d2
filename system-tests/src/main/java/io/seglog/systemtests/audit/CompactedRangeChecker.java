package io.seglog.systemtests.audit;

import static io.seglog.systemtests.audit.PromiseChecker.selectEvents;
import static java.util.stream.Collectors.groupingBy;

import io.seglog.systemtests.audit.Event.Append;
import io.seglog.systemtests.audit.Event.Outcome;
import io.seglog.systemtests.audit.Event.Read;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * Checks the scans of a compacted range. No reader sees its whole log, so the log is assembled from
 * all acknowledgements and reads. Each client name denotes one scan from offset 0.
 */
final class CompactedRangeChecker {
  private record SkippedRecord(long offset, long recordId, Read read) {}

  private final Findings findings;
  private final List<Append> appends;
  private final List<Read> reads;
  private final NavigableMap<Long, Long> idsByOffset = new TreeMap<>();
  private final Map<Long, Long> offsetsById = new HashMap<>();

  /** For each offset, the lowest id of a later record with its key, which is when it was sent. */
  private final Map<Long, Long> supersedingTicks = new HashMap<>();

  CompactedRangeChecker(List<Event.OnRange> events, Findings findings) {
    this.findings = findings;
    appends = selectEvents(events, Append.class);
    reads = selectEvents(events, Read.class);
  }

  void checkRange() {
    assembleLog();
    var earliestIdsByKey = new HashMap<Long, Long>();
    idsByOffset
        .descendingMap()
        .forEach((offset, recordId) -> {
          long key = Payloads.getKey(recordId);
          supersedingTicks.put(offset, earliestIdsByKey.getOrDefault(key, Long.MAX_VALUE));
          earliestIdsByKey.merge(key, recordId, Math::min);
        });
    reads.stream().collect(groupingBy(Read::client)).values().forEach(this::checkScan);
  }

  private void assembleLog() {
    var sentIds = new HashSet<Long>();
    for (Append append : appends) {
      sentIds.add(append.startTick());
      if (append.outcome() == Outcome.ACKNOWLEDGED) {
        findings.checkRule(
            Rule.ACKNOWLEDGED_RECORD_IS_AT_ITS_OFFSET,
            addRecord(append.offset(), append.startTick()),
            append);
      }
    }
    for (Read read : reads) {
      boolean matching = true;
      for (int i = 0; i < read.offsets().length; i++) {
        matching &=
            read.offsets()[i] >= (i == 0 ? read.position() : read.offsets()[i - 1] + 1)
                && sentIds.contains(read.recordIds()[i])
                && addRecord(read.offsets()[i], read.recordIds()[i]);
      }
      findings.checkRule(Rule.READ_MATCHES_FINAL_LOG, matching, read);
    }
  }

  /** Returns false if the offset has another record, or the record another offset. */
  private boolean addRecord(long offset, long recordId) {
    return idsByOffset.computeIfAbsent(offset, _ -> recordId) == recordId
        && offsetsById.computeIfAbsent(recordId, _ -> offset) == offset;
  }

  private void checkScan(List<Read> scan) {
    var keysWithValue = new HashSet<Long>();
    for (Read read : scan) {
      long position = read.position();
      for (int i = 0; i < read.offsets().length; i++) {
        idsByOffset
            .subMap(Math.min(position, read.offsets()[i]), read.offsets()[i])
            .forEach((offset, recordId) ->
                checkSkippedRecord(new SkippedRecord(offset, recordId, read), keysWithValue));
        position = read.offsets()[i] + 1;
        long recordId = read.recordIds()[i];
        if (Payloads.isTombstone(recordId)) {
          keysWithValue.remove(Payloads.getKey(recordId));
        } else {
          keysWithValue.add(Payloads.getKey(recordId));
        }
      }
    }
  }

  private void checkSkippedRecord(SkippedRecord skipped, Set<Long> keysWithValue) {
    boolean superseded =
        supersedingTicks.getOrDefault(skipped.offset(), Long.MAX_VALUE) < skipped.read().endTick();
    if (!Payloads.isTombstone(skipped.recordId())) {
      findings.checkRule(Rule.SKIPPED_RECORD_IS_SUPERSEDED, superseded, skipped);
    } else if (!superseded) {
      findings.checkRule(
          Rule.SCAN_INCLUDES_TOMBSTONES,
          !keysWithValue.contains(Payloads.getKey(skipped.recordId())),
          skipped);
    }
  }
}
