package io.seglog.metadata.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.metadata.MetadataCluster;
import io.seglog.metadata.MetadataSettings;
import io.seglog.protocol.Result;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.runtime.config.Settings;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One shard with 64 KiB, which holds about 100 topics without configs. */
class TopicMemoryTest {
  /** These take about 1 KiB of heap. */
  private static final String[] CONFIG = {
    "retention.ms=600000",
    "retention.bytes=1000000000",
    "segment.bytes=10000000",
    "segment.ms=600000",
    "max.message.bytes=100000",
    "min.insync.replicas=2",
    "cleanup.policy=delete"
  };

  private final MetadataCluster cluster =
      new MetadataCluster(
          1, 3, 1, Settings.DEFAULTS.withValue(MetadataSettings.STATE_BYTES, "64KiB"));

  @Test
  void countsConfigsOfNewTopics() {
    assertThat(createTopicsUntilFull(CONFIG)).hasSizeBetween(30, 45);
  }

  @Test
  void limitsConfigsAddedToExistingTopics() {
    List<TopicId> topicIds = createTopicsUntilFull();

    List<TopicId> alteredIds =
        topicIds.stream().takeWhile(topicId -> tryAlterTopic(topicId, CONFIG)).toList();

    assertThat(topicIds).hasSizeGreaterThan(100);
    assertThat(alteredIds).hasSizeBetween(4, 12);
    assertThat(tryAlterTopic(alteredIds.getFirst(), "retention.ms=60000")).isTrue();
  }

  @Test
  void admitsOtherPrefixAfterPipelinedCreatesHaveFilledShard() {
    for (int index = 0; index < 1000; index++) {
      cluster
          .brokers
          .getFirst()
          .dataLoopService
          .submitOperation(
              cluster.generateCreate("first." + index, 1), MetadataCluster.TIMEOUT_NANOS, _ -> {});
    }
    cluster.runForSeconds(10);

    assertThat(cluster.executeOperation(cluster.generateCreate("first.last", 1)))
        .matches(result -> result.hasErrorCode(ErrorCode.INVALID_REQUEST));
    assertThat(cluster.executeOperation(cluster.generateCreate("second.0", 1)))
        .matches(Result::isSuccess);
  }

  private boolean tryAlterTopic(TopicId topicId, String... config) {
    return cluster.alterTopic(topicId, config.length, config).isSuccess();
  }

  private List<TopicId> createTopicsUntilFull(String... config) {
    return IntStream.range(0, 1000)
        .mapToObj(index -> cluster.executeOperation(cluster.generateCreate("t" + index, 1, config)))
        .takeWhile(Result::isSuccess)
        .map(result -> TopicId.fromKey(result.getValue().getTopic().getTopicId()))
        .toList();
  }
}
