package io.seglog.simulation.admin;

import static io.seglog.simulation.fixture.ClusterFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A range's leader learns of a config change also if the shard's leader fails to tell it. */
class ConfigNoticeTest {
  @Test
  void appliesConfigWhoseNoticeWasLostWithShardLeader() {
    ClusterFixture fixture = ClusterFixture.createWithFewVotingReplicas(1);
    fixture.runSeconds(10);
    SimulatedBroker shardLeader =
        fixture.cluster.findBroker(fixture.getShard(0).getLeaderId()).orElseThrow();
    assertThat(fixture.listActiveReplicas()).doesNotContain(shardLeader);
    fixture.blockLink(shardLeader, fixture.listActiveReplicas().getFirst());
    fixture.<TopicInfo>requireSuccess(callback ->
        fixture.admin.alterTopic(
            TOPIC, 0, Map.of("max.message.bytes", "1024"), Set.of(), callback));
    fixture.simulator.runFor(Duration.ofMillis(100));
    shardLeader.getMachine().cutPower();
    fixture.runSeconds(5);

    fixture.sendRecord(TOPIC);
    fixture.awaitAppends();
    assertThat(fixture.appendFailures)
        .extracting(Failure::getCode)
        .containsExactly(ErrorCode.BATCH_TOO_LARGE);
  }
}
