package io.seglog.systemtests.scale;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.systemtests.scale.Figure.Verdict;
import io.seglog.systemtests.scale.Timeline.Series;
import org.junit.jupiter.api.Test;

class TimelineTest {
  private static final long SECOND_NANOS = 1_000_000_000;

  @Test
  void mergesPartsBySecondSinceTheirOwnFaultTime() {
    var merged = new Timeline(0);
    for (int part = 1; part <= 2; part++) {
      var timeline = new Timeline(part * SECOND_NANOS * 100);
      timeline.recordLatency(Series.APPEND, timeline.getFaultNanos() - 1, part * SECOND_NANOS);
      merged.addBuckets(timeline.encodeBuckets());
    }

    assertThat(merged.listSeconds(Series.APPEND)).containsExactly(-1);
    assertThat(merged.getStallMillis(Series.APPEND)).isBetween(2000.0, 2020.0);
  }

  @Test
  void countsOnlyOperationsThatEndedWithinInterval() {
    var timeline = new Timeline(0);
    timeline.recordLatency(Series.ISOLATED_APPEND, 4 * SECOND_NANOS, SECOND_NANOS);
    timeline.recordLatency(Series.ISOLATED_APPEND, 4 * SECOND_NANOS, 6 * SECOND_NANOS);

    assertThat(timeline.countCompletedWithin(Series.ISOLATED_APPEND, 3, 10)).isEqualTo(1);
  }

  @Test
  void reportsEmptySeriesAsMiss() {
    double stallMillis = new Timeline(0).getStallMillis(Series.BURST);

    assertThat(Figure.createAtMost("stall", stallMillis, 1).verdict()).isEqualTo(Verdict.MISS);
  }
}
