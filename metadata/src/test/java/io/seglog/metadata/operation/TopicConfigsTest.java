package io.seglog.metadata.operation;

import static io.seglog.metadata.TestOperations.parseConfig;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.TopicConfig;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class TopicConfigsTest {
  @Test
  void resolvesDefaults() {
    TopicConfig config = TopicConfigs.resolveConfig(List.of());

    assertThat(config.getSegmentBytes()).isEqualTo(256L << 20);
    assertThat(config.getSegmentMillis()).isEqualTo(Duration.ofHours(1).toMillis());
    assertThat(config.getRetentionMillis()).isEqualTo(Duration.ofDays(7).toMillis());
    assertThat(config.getRetentionBytes()).isEqualTo(TopicConfigs.UNLIMITED);
    assertThat(config.getMaxBatchBytes()).isGreaterThan((1 << 20) + 1024);
  }

  @Test
  void normalizesSpacesAndLetterCase() {
    assertThat(
            ConfigEntries.normalizeEntries(
                parseConfig(
                    " Segment.Bytes = 01\r", "cleanup.policy=DELETE", "min.insync.replicas=2")))
        .isEqualTo(
            parseConfig("cleanup.policy=delete", "min.insync.replicas=2", "segment.bytes=1"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "segment.byte=1|is unknown",
        "segment.bytes=0|expected an integer in [1, 2147483647]",
        "retention.ms=-2|retention.ms",
        "retention.ms=7d|retention.ms",
        "retention.bytes=99999999999999999999|retention.bytes",
        "max.message.bytes=16777216|max.message.bytes",
        "min.insync.replicas=3|[1, 2]",
        "cleanup.policy=compact,|expected delete, compact or compact,delete",
        "min.cleanable.dirty.ratio=NaN|[0, 1]",
        "min.cleanable.dirty.ratio=1.1|[0, 1]",
        "compression.type=brotli|expected producer",
        "remote.storage.enable=true|Tiered storage",
        "message.timestamp.type=now|expected CreateTime or LogAppendTime"
      })
  void rejectsEntryAndNamesTheCause(String entry, String expectedText) {
    Failure failure = Objects.requireNonNull(ConfigEntries.validateEntries(parseConfig(entry)));

    assertThat(failure.getCode()).isEqualTo(ErrorCode.INVALID_CONFIG);
    assertThat(failure.getMessage()).contains(expectedText);
  }

  @Test
  void acceptsTieredStorageKeysWithoutEffect() {
    assertThat(
            ConfigEntries.validateEntries(
                parseConfig("remote.log.copy.disable=false", "remote.log.delete.on.disable=false")))
        .isNull();
  }

  @Test
  @ExpectedToFail("the minimum is documented to prevail, whereas Kafka refuses such a config")
  void rejectsMinCompactionLagAboveMax() {
    assertThat(
            ConfigEntries.validateEntries(
                parseConfig("min.compaction.lag.ms=2000", "max.compaction.lag.ms=1000")))
        .isNotNull();
  }

  @Test
  void rejectsDuplicateKey() {
    assertThat(ConfigEntries.validateEntries(parseConfig("segment.ms=1", "SEGMENT.MS=2")))
        .isNotNull();
  }
}
