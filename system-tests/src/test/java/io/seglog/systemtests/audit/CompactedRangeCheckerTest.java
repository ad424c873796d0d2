package io.seglog.systemtests.audit;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.common.TopicRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CompactedRangeCheckerTest {
  private static final TopicRange RANGE = new TopicRange(CompactionWorkload.TOPIC, 0);
  private static final long KEY = 7;
  private static final long LATE_TICK = 1_000_000;

  /** By offset: two values and a tombstone of one key, then a value of another key. */
  private final List<Long> recordIds = new ArrayList<>();

  CompactedRangeCheckerTest() {
    addRecord(KEY, /* tombstone= */ false);
    addRecord(KEY, /* tombstone= */ false);
    addRecord(KEY, /* tombstone= */ true);
    addRecord(KEY + 1, /* tombstone= */ false);
  }

  @Test
  void acceptsEachStageOfCompaction() {
    assertThat(checkScan(LATE_TICK, 0, 1, 2, 3)).isEmpty();
    assertThat(checkScan(LATE_TICK, 0, 2, 3)).isEmpty();
    assertThat(checkScan(LATE_TICK, 3)).isEmpty();
  }

  @Test
  void detectsValueWithoutItsTombstone() {
    assertThat(checkScan(LATE_TICK, 1, 3)).containsExactly(Rule.SCAN_INCLUDES_TOMBSTONES);
  }

  @Test
  void detectsRemovalOfLatestValue() {
    addRecord(KEY + 2, /* tombstone= */ false);
    assertThat(checkScan(LATE_TICK, 4)).containsExactly(Rule.SKIPPED_RECORD_IS_SUPERSEDED);
  }

  @Test
  void detectsRemovalBeforeSuccessorWasSent() {
    assertThat(checkScan(recordIds.get(1), 1)).containsExactly(Rule.SKIPPED_RECORD_IS_SUPERSEDED);
  }

  @Test
  void detectsRepeatedOffset() {
    assertThat(checkScan(LATE_TICK, 0, 0)).containsExactly(Rule.READ_MATCHES_FINAL_LOG);
  }

  private void addRecord(long key, boolean tombstone) {
    recordIds.add(
        LongStream.range(recordIds.isEmpty() ? 1 : recordIds.getLast() + 1, LATE_TICK)
            .filter(id -> Payloads.getKey(id) == key && Payloads.isTombstone(id) == tombstone)
            .findFirst()
            .orElseThrow());
  }

  private Set<Rule> checkScan(long endTick, long... offsets) {
    var events = new ArrayList<Event>();
    for (int offset = 0; offset < recordIds.size(); offset++) {
      long recordId = recordIds.get(offset);
      events.add(
          new Event.Append("a", RANGE, recordId, recordId, Event.Outcome.ACKNOWLEDGED, offset));
    }
    long[] readIds = Arrays.stream(offsets).map(offset -> recordIds.get((int) offset)).toArray();
    events.add(new Event.Read("scan", RANGE, endTick, 0, offsets, readIds));
    return PromiseChecker.checkEvents(events).getViolatedRules();
  }
}
