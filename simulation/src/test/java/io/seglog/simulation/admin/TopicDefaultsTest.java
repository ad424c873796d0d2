package io.seglog.simulation.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.Result;
import io.seglog.protocol.message.ClusterSetting;
import io.seglog.protocol.message.ConfigEntry;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.TopicConfig;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Cluster-wide defaults reach every shard, and outlast the brokers that first stored them. */
class TopicDefaultsTest {
  private final ClusterFixture fixture = new ClusterFixture(6, 4, settings -> settings);

  @Test
  void appliesToNewTopicsAndResetsButNotToExistingTopics() {
    TopicInfo existing = fixture.createTopic("existing");

    assertThat(
            changeDefaults(Map.of(" Retention.MS", "60000", "segment.bytes", "1000"), Set.of())
                .getValue())
        .isEqualTo(Map.of("retention.ms", "60000", "segment.bytes", "1000"));

    for (int index = 0; index < 20; index++) {
      TopicConfig config = fixture.createTopic("new" + index).getConfig();
      assertThat(config.getRetentionMillis()).isEqualTo(60_000);
      assertThat(config.getSegmentBytes()).isEqualTo(65_536);
    }
    TopicInfo reset =
        fixture.requireSuccess(callback ->
            fixture.admin.alterTopic("existing", 0, Map.of(), Set.of("segment.bytes"), callback));
    assertThat(reset.getConfig())
        .isEqualTo(existing.getConfig().toBuilder().setSegmentBytes(1000).build());

    changeDefaults(Map.of(), Set.of("retention.ms"));
    assertThat(fixture.createTopic("later").getConfig()).isEqualTo(existing.getConfig());
  }

  @Test
  void refusesWholeRequestWithAnInvalidEntry() {
    for (Map<String, String> config :
        List.of(
            Map.of("retention.ms", "1", "segment.bytes", "0"),
            Map.of("retention.ms", ""),
            Map.of("retention.ms", "1", "RETENTION.MS", "2"),
            Map.of("unknown", "1"))) {
      assertThat(changeDefaults(config, Set.of()))
          .matches(result -> result.hasErrorCode(ErrorCode.INVALID_CONFIG));
    }
    assertThat(changeDefaults(Map.of(), Set.of()).getValue()).isEmpty();
  }

  @Test
  void reachesStoppedAndNewBrokersWhichDoNotRestoreRemovedDefault() {
    changeDefaults(Map.of("segment.ms", "5000"), Set.of());
    fixture.runSeconds(5);
    SimulatedBroker stopped = fixture.cluster.getBrokers().getLast();
    stopped.getMachine().killProcess();
    assertThat(changeDefaults(Map.of("retention.ms", "60000"), Set.of("segment.ms")))
        .matches(Result::isSuccess);

    fixture.cluster.getBrokers().forEach(broker -> broker.getMachine().cutPower());
    fixture.cluster.getBrokers().forEach(SimulatedBroker::startIfStopped);
    fixture.cluster.addBroker();
    fixture.awaitHealth();
    fixture.runSeconds(10);

    for (SimulatedBroker broker : fixture.cluster.getBrokers()) {
      assertThat(broker.findMembership().orElseThrow().getClusterSettings().topicDefaults())
          .containsExactly(
              ConfigEntry.newBuilder().setKey("retention.ms").setValue("60000").build());
    }
  }

  private Result<Map<String, String>> changeDefaults(
      Map<String, String> config, Set<String> resetKeys) {
    return fixture.simulator.awaitResult(callback ->
        fixture.admin.changeClusterSettings(
            ClusterSetting.Kind.TOPIC_DEFAULT, config, resetKeys, callback));
  }
}
