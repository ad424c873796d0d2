package io.seglog.metadata.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.metadata.MetadataCluster;
import io.seglog.metadata.state.ShardState;
import io.seglog.protocol.Result;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.ClusterSetting;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.OperationResult;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Release 0.2 stores a copied default like a value that a request has set. */
class UpgradedTopicResetTest {
  private static final String RETENTION = "retention.ms";
  private static final long STORED_MILLIS = TimeUnit.DAYS.toMillis(30);

  private final MetadataCluster cluster = new MetadataCluster(4, 1);
  private long requestId;

  /** An empty value removes the default, which leaves the built-in 7 days. */
  @ParameterizedTest
  @ValueSource(strings = {"1000", ""})
  void refusesResetThatShortensCopiedRetention(String newDefault) {
    setDefaultRetention(String.valueOf(STORED_MILLIS));
    TopicId topicId = createTopicAndUpgrade();
    setDefaultRetention(newDefault);

    Result<OperationResult> reset = alterTopic(topicId, RETENTION);

    assertThat(getRetentionMillis()).isEqualTo(STORED_MILLIS);
    assertThat(reset.getFailure().getCode()).isEqualTo(ErrorCode.INVALID_CONFIG);
  }

  @Test
  void resetsKeyThatWasSetAfterUpgrade() {
    setDefaultRetention(String.valueOf(STORED_MILLIS));
    TopicId topicId = createTopicAndUpgrade();
    setDefaultRetention("1000");

    assertThat(alterTopic(topicId, RETENTION + "=5000")).matches(Result::isSuccess);
    assertThat(alterTopic(topicId, RETENTION)).matches(Result::isSuccess);

    assertThat(getRetentionMillis()).isEqualTo(1000);
  }

  @Test
  void resetsKeyThatNeverHadClusterDefault() {
    TopicId topicId = createTopicAndUpgrade(RETENTION + "=" + STORED_MILLIS);

    assertThat(alterTopic(topicId, RETENTION)).matches(Result::isSuccess);

    assertThat(getRetentionMillis()).isEqualTo(TimeUnit.DAYS.toMillis(7));
  }

  @Test
  void acceptsResetThatKeepsRetention() {
    setDefaultRetention(String.valueOf(STORED_MILLIS));

    assertThat(alterTopic(createTopicAndUpgrade(), RETENTION)).matches(Result::isSuccess);
  }

  private TopicId createTopicAndUpgrade(String... config) {
    cluster.brokers.forEach(broker -> broker.commandVersion = 3);
    TopicId topicId = cluster.createTopic("t", 1, config);
    cluster.runForSeconds(10);
    cluster.brokers.forEach(broker -> broker.commandVersion = ShardState.COMMAND_VERSION);
    return topicId;
  }

  private Result<OperationResult> alterTopic(TopicId topicId, String change) {
    return cluster.alterTopic(topicId, ++requestId, change);
  }

  private long getRetentionMillis() {
    return cluster.lookUpTopic("t").getValue().getConfig().getRetentionMillis();
  }

  private void setDefaultRetention(String millis) {
    ClusterSetting setting =
        ClusterSetting.newBuilder()
            .setKind(ClusterSetting.Kind.TOPIC_DEFAULT)
            .setName(RETENTION)
            .setValue(millis)
            .setVersion(++requestId)
            .build();
    cluster.brokers.forEach(broker -> broker.membership.getSettingTable().storeSetting(setting));
  }
}
