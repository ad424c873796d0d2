package io.seglog.systemtests.audit;

import static io.seglog.systemtests.audit.PromiseChecker.selectEvents;
import static java.util.Comparator.comparingLong;

import io.seglog.client.common.TopicRange;
import io.seglog.systemtests.audit.Event.Append;
import io.seglog.systemtests.audit.Event.Commit;
import io.seglog.systemtests.audit.Event.CommittedOffset;
import io.seglog.systemtests.audit.Event.EndOffset;
import io.seglog.systemtests.audit.Event.Outcome;
import io.seglog.systemtests.audit.Event.Read;
import io.seglog.systemtests.audit.Event.TimestampSearch;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Checks the events of one range against each other and against its final log. */
final class RangeChecker {
  private record StoredRecord(TopicRange range, long offset, long recordId) {}

  private final List<Event.OnRange> events;
  private final Findings findings;
  private final List<Append> appends;
  private final List<Read> reads;
  private final long[] finalRecordIds;
  private final Map<Long, Integer> offsetsById = new HashMap<>();

  RangeChecker(List<Event.OnRange> events, Findings findings) {
    this.events = events;
    this.findings = findings;
    appends =
        selectEvents(events, Append.class).stream()
            .sorted(comparingLong(Append::startTick))
            .toList();
    reads = selectEvents(events, Read.class);
    finalRecordIds =
        reads.stream()
            .filter(read -> read.client().equals(PromiseChecker.FINAL_READER))
            .flatMapToLong(read -> Arrays.stream(read.recordIds()))
            .toArray();
  }

  void checkRange() {
    checkFinalLog();
    checkAppends();
    reads.forEach(this::checkRead);
    checkRealTimeOrder();
    checkTimestampSearches();
    checkTrims();
    checkGroup();
  }

  private void checkFinalLog() {
    Set<Long> sentIds = appends.stream().map(Append::startTick).collect(Collectors.toSet());
    for (int offset = 0; offset < finalRecordIds.length; offset++) {
      var stored = new StoredRecord(events.getFirst().range(), offset, finalRecordIds[offset]);
      findings.checkRule(Rule.STORED_RECORD_WAS_SENT, sentIds.contains(stored.recordId()), stored);
      findings.checkRule(
          Rule.RECORD_IS_STORED_ONCE,
          offsetsById.putIfAbsent(stored.recordId(), offset) == null,
          stored);
    }
  }

  private void checkAppends() {
    var lastOffsetsByClient = new HashMap<String, Integer>();
    var lastAppendsByClient = new HashMap<String, Append>();
    for (Append append : appends) {
      Append previous = lastAppendsByClient.put(append.client(), append);
      if (append.outcome() == Outcome.SEQUENCE_GAP) {
        findings.checkRule(
            Rule.FAILURES_ARE_TEMPORARY,
            previous != null && previous.outcome() != Outcome.ACKNOWLEDGED,
            append + " after " + previous);
      }
      Integer offset = offsetsById.get(append.startTick());
      if (append.outcome() == Outcome.ACKNOWLEDGED) {
        findings.checkRule(
            Rule.ACKNOWLEDGED_RECORD_IS_AT_ITS_OFFSET,
            isStoredAt(append.offset(), append.startTick()),
            append);
      } else if (append.outcome() == Outcome.REFUSED) {
        findings.checkRule(Rule.REFUSED_RECORD_IS_ABSENT, offset == null, append);
      }
      if (offset != null) {
        Integer previousOffset = lastOffsetsByClient.put(append.client(), offset);
        findings.checkRule(
            Rule.WRITER_ORDER_IS_PRESERVED,
            previousOffset == null || previousOffset < offset,
            append);
      }
    }
  }

  private void checkRead(Read read) {
    boolean dense = true;
    boolean matching = true;
    for (int i = 0; i < read.offsets().length; i++) {
      dense &= read.offsets()[i] == read.position() + i;
      matching &= isStoredAt(read.offsets()[i], read.recordIds()[i]);
    }
    findings.checkRule(Rule.READ_HAS_NO_GAP, dense, read);
    findings.checkRule(Rule.READ_MATCHES_FINAL_LOG, matching, read);
  }

  private void checkRealTimeOrder() {
    List<Append> acknowledged =
        appends.stream().filter(append -> append.outcome() == Outcome.ACKNOWLEDGED).toList();
    List<EndOffset> ends = selectEvents(events, EndOffset.class);
    var visibleEnd = new Watermark();
    acknowledged.forEach(
        append -> visibleEnd.addObservation(append.endTick(), append.offset() + 1));
    reads.forEach(
        read -> visibleEnd.addObservation(read.endTick(), read.position() + read.offsets().length));
    ends.forEach(end -> visibleEnd.addObservation(end.endTick(), end.offset()));
    for (Append append : acknowledged) {
      findings.checkRule(
          Rule.APPEND_FOLLOWS_VISIBLE_RECORDS,
          append.offset() >= visibleEnd.getOffsetAt(append.startTick()),
          append);
    }
    for (EndOffset end : ends) {
      findings.checkRule(
          Rule.END_OFFSET_IS_CURRENT, end.offset() >= visibleEnd.getOffsetAt(end.startTick()), end);
      boolean lastRecordWasSent =
          end.offset() <= 0
              || (end.offset() <= finalRecordIds.length
                  && finalRecordIds[(int) end.offset() - 1] < end.endTick());
      findings.checkRule(Rule.END_OFFSET_IS_WITHIN_LOG, lastRecordWasSent, end);
    }
  }

  private void checkTimestampSearches() {
    // Only a record whose timestamp exceeds all earlier ones can be a first match.
    var offsetsByTimestamp = new TreeMap<Long, Integer>();
    for (int offset = 0; offset < finalRecordIds.length; offset++) {
      long timestamp = Payloads.getTimestamp(events.getFirst().range(), finalRecordIds[offset]);
      if (offsetsByTimestamp.ceilingKey(timestamp) == null) {
        offsetsByTimestamp.put(timestamp, offset);
      }
    }
    for (TimestampSearch search : selectEvents(events, TimestampSearch.class)) {
      Map.Entry<Long, Integer> match = offsetsByTimestamp.ceilingEntry(search.timestamp());
      findings.checkRule(
          Rule.SEARCH_FINDS_FIRST_MATCH,
          match != null && match.getValue() == search.offset(),
          search + " instead of " + match);
    }
  }

  private void checkTrims() {
    var acknowledgedStart = new Watermark();
    var requestedStart = new Watermark();
    for (Event.Trim trim : selectEvents(events, Event.Trim.class)) {
      if (trim.outcome() == Outcome.ACKNOWLEDGED) {
        acknowledgedStart.addObservation(trim.endTick(), trim.offset());
      }
      if (trim.outcome() != Outcome.REFUSED) {
        requestedStart.addObservation(trim.startTick(), trim.offset());
      }
    }
    for (Event.StartOffset start : selectEvents(events, Event.StartOffset.class)) {
      findings.checkRule(
          Rule.START_OFFSET_REFLECTS_TRIMS,
          start.offset() >= acknowledgedStart.getOffsetAt(start.startTick())
              && start.offset() <= requestedStart.getOffsetAt(start.endTick()),
          start);
    }
  }

  /** Members resume at the committed offset and commit each poll, so only a stale one regresses. */
  private void checkGroup() {
    List<Commit> commits = selectEvents(events, Commit.class);
    var committedEnd = new Watermark();
    var polledEnd = new Watermark();
    var firstTicksByOffset = new HashMap<>(Map.of(0L, 0L));
    for (Commit commit : commits) {
      polledEnd.addObservation(commit.startTick(), commit.offset());
      if (commit.outcome() == Outcome.ACKNOWLEDGED) {
        committedEnd.addObservation(commit.endTick(), commit.offset());
      }
      if (commit.outcome() != Outcome.REFUSED) {
        firstTicksByOffset.merge(commit.offset(), commit.startTick(), Math::min);
      }
    }
    for (Commit commit : commits) {
      findings.checkRule(
          Rule.GROUP_SKIPS_NO_RECORD,
          commit.firstPolledOffset() <= polledEnd.getOffsetAt(commit.startTick() - 1),
          commit);
      if (commit.outcome() == Outcome.ACKNOWLEDGED) {
        findings.checkRule(
            Rule.STALE_MEMBER_CANNOT_COMMIT,
            commit.offset() >= committedEnd.getOffsetAt(commit.startTick()),
            commit);
      }
    }
    for (CommittedOffset fetch : selectEvents(events, CommittedOffset.class)) {
      findings.checkRule(
          Rule.COMMITTED_OFFSET_IS_CURRENT,
          fetch.offset() >= committedEnd.getOffsetAt(fetch.startTick()),
          fetch);
      findings.checkRule(
          Rule.COMMITTED_OFFSET_WAS_SENT,
          firstTicksByOffset.getOrDefault(fetch.offset(), Long.MAX_VALUE) < fetch.endTick(),
          fetch);
    }
  }

  private boolean isStoredAt(long offset, long recordId) {
    return offset >= 0
        && offset < finalRecordIds.length
        && finalRecordIds[(int) offset] == recordId;
  }
}
