package io.seglog.simulation.retention;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.message.TopicInfo;
import io.seglog.simulation.fixture.ClusterFixture;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Retention by time also reaches the records of an active segment. */
class RetentionMarginTest {
  private final ClusterFixture fixture = new ClusterFixture(3, settings -> settings);

  @Test
  void expiresActiveSegmentAfterRetentionIsLoweredAndThenStaysIdle() {
    fixture.appendRecords(5);
    fixture.runSeconds(60);
    setRetentionMillis(1000);
    fixture.runSeconds(4);
    assertThat(fixture.listSegments()).isEmpty();

    long commandCount = fixture.sumCounter("shard_commands");
    fixture.runSeconds(120);
    assertThat(fixture.sumCounter("shard_commands")).isEqualTo(commandCount);
  }

  @Test
  void expiresRecordWithinOneTenthOfItsRetention() {
    setRetentionMillis(100_000);
    fixture.appendRecords(1);
    fixture.runSeconds(99);
    fixture.verifyRecords(ClusterFixture.TOPIC);
    fixture.runSeconds(13);
    assertThat(fixture.listSegments()).isEmpty();
  }

  private void setRetentionMillis(long retentionMillis) {
    fixture.<TopicInfo>requireSuccess(callback ->
        fixture.admin.alterTopic(
            ClusterFixture.TOPIC,
            0,
            Map.of("retention.ms", String.valueOf(retentionMillis)),
            Set.of(),
            callback));
  }
}
