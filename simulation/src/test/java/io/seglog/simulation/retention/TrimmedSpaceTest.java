package io.seglog.simulation.retention;

import static io.seglog.simulation.fixture.ClusterFixture.RECORD_BYTES;
import static io.seglog.simulation.fixture.ClusterFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.common.TopicRange;
import io.seglog.protocol.message.ClusterSetting;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.simulation.fixture.ClusterFixture;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A trim to the end offset frees the active segment, also below a storage quota. */
class TrimmedSpaceTest {
  private static final int RECORD_COUNT = 90;

  private final ClusterFixture fixture = new ClusterFixture(3, 1, settings -> settings);

  @BeforeEach
  void fillActiveSegment() {
    fixture.<TopicInfo>requireSuccess(
        callback -> fixture.admin.createTopic(TOPIC, 1, Map.of(), callback));
    fixture.appendRecords(RECORD_COUNT);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20})
  void acceptsAppendsUpToQuotaAfterTrimToEnd(int delaySeconds) {
    fixture.<Map<String, String>>requireSuccess(callback ->
        fixture.admin.changeClusterSettings(
            ClusterSetting.Kind.STORAGE_QUOTA,
            Map.of(TOPIC, String.valueOf(100 * RECORD_BYTES)),
            Set.of(),
            callback));
    trimRange(RECORD_COUNT);
    fixture.runSeconds(delaySeconds);

    fixture.appendRecords(20);
    fixture.runSeconds(10);
    fixture.appendRecords(1);

    assertThat(fixture.listSegments())
        .extracting(SegmentInfo::getBaseOffset)
        .containsExactly((long) RECORD_COUNT);
  }

  @Test
  void deletesReplicasOnceWithoutQuota() {
    for (int i = 0; i < 3; i++) {
      trimRange(RECORD_COUNT);
      fixture.runSeconds(5);
    }

    assertThat(fixture.sumCounter("replicas_deleted")).isEqualTo(3);
  }

  @Test
  void keepsActiveSegmentAfterPartialTrim() {
    trimRange(RECORD_COUNT - 1);
    fixture.runSeconds(20);

    assertThat(fixture.listSegments()).singleElement().matches(segment -> !segment.hasEndOffset());
  }

  private void trimRange(long startOffset) {
    fixture.<Long>requireSuccess(
        callback -> fixture.admin.trimRange(new TopicRange(TOPIC, 0), startOffset, callback));
  }
}
