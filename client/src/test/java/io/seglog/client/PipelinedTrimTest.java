package io.seglog.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.admin.AdminCore;
import io.seglog.client.common.TopicRange;
import io.seglog.protocol.Result;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.Operation;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Trims of one topic share lookups, each of which lists the routes of all its ranges. */
class PipelinedTrimTest {
  private static final Duration LATENCY = Duration.ofMillis(10);

  private ScriptedCluster cluster;
  private AdminCore admin;

  @BeforeEach
  void connectClient() throws IOException {
    cluster = new ScriptedCluster(1);
    cluster.simulator.getNetwork().setLatency(LATENCY, LATENCY);
    admin = new AdminCore(cluster.client);
    admin.lookupTopic(ScriptedCluster.TOPIC, _ -> {});
    cluster.simulator.runFor(Duration.ofSeconds(1));
    cluster.operations.clear();
    cluster.lookupCount = 0;
  }

  @Test
  void sendsOneLookupPerRoundTrip() {
    int rangeCount = 400;
    for (int index = 0; index < rangeCount; index++) {
      trimRange(index);
      cluster.simulator.runFor(LATENCY.dividedBy(100));
    }
    cluster.simulator.runFor(Duration.ofSeconds(1));

    assertThat(cluster.lookupCount).isLessThanOrEqualTo(4);
    assertThat(
            cluster.operations.stream()
                .filter(Operation::hasTrimRange)
                .map(operation -> operation.getTrimRange().getRange())
                .distinct())
        .hasSize(rangeCount);
  }

  @Test
  void doesNotUseLookupThatBeganBeforeCall() {
    trimRange(0);
    cluster.simulator.runFor(LATENCY.multipliedBy(3).dividedBy(2));
    assertThat(cluster.lookupCount).isEqualTo(1);

    trimRange(1);
    cluster.simulator.runFor(Duration.ofSeconds(1));

    assertThat(cluster.lookupCount).isEqualTo(2);
  }

  @Test
  void sendsLookupsOfEarlierTrimsBeforeDeletion() {
    trimRange(0);
    trimRange(1);
    admin.deleteTopic(new TopicId(1, 2), _ -> {});
    cluster.simulator.runFor(Duration.ofSeconds(1));

    assertThat(cluster.operations.stream().dropWhile(operation -> !operation.hasDeleteTopic()))
        .isNotEmpty()
        .noneMatch(Operation::hasLookupTopic);
  }

  @Test
  void doesNotWaitForTimeoutOfEarlierLookup() {
    List<Result<Long>> results = new ArrayList<>();
    for (int index = 0; index < 3; index++) {
      admin.trimRange(new TopicRange("unavailable", index), 1, results::add);
    }
    cluster.simulator.runFor(cluster.client.getConfig().timeout().plusSeconds(1));

    assertThat(results).hasSize(3).allMatch(Result::isFailure);
  }

  private void trimRange(int rangeIndex) {
    admin.trimRange(new TopicRange(ScriptedCluster.TOPIC, rangeIndex), 1, _ -> {});
  }
}
