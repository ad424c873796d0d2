package io.seglog.metadata.leader;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import io.seglog.membership.Member;
import io.seglog.metadata.MetadataCluster;
import io.seglog.metadata.state.ShardState;
import io.seglog.protocol.message.shard.CommandBatch;
import io.seglog.runtime.config.Settings;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CommandVersionTest {
  /** Every replica here reports the newest version, as the upgraded voters of a shard do. */
  @ParameterizedTest
  @CsvSource({"0, 2", "2, 3"})
  void waitsForEveryBrokerOfCluster(int peerProtocolVersion, int expectedVersion)
      throws InvalidProtocolBufferException {
    var cluster = new MetadataCluster(1, 4, 1, Settings.DEFAULTS, peerProtocolVersion);
    assertThat(readNextCommandVersion(cluster, "before")).isEqualTo(expectedVersion);

    cluster.restartBroker(cluster.brokers.getLast());
    cluster.runForSeconds(10);

    assertThat(readNextCommandVersion(cluster, "after")).isEqualTo(ShardState.COMMAND_VERSION);
  }

  /** A leader that has not joined gossip knows no live broker on which to open a segment. */
  @Test
  void electsOnlyJoinedBrokersAfterLateDowngrade() {
    var cluster = new MetadataCluster(3, 1);
    cluster.restartBroker(cluster.brokers.get(1), Member.PEER_PROTOCOL_VERSION - 1);
    cluster.runForSeconds(10);
    // Broker 2 misses a command, so only the downgraded broker can succeed broker 0.
    cluster.simulator.getNetwork().partitionHosts(List.of("b0", "b1"), List.of("b2"));
    cluster.runForSeconds(10);
    cluster.createTopic("topic", 1);

    cluster.brokers.getFirst().machine.killProcess();
    cluster.simulator.getNetwork().healPartitions();
    cluster.runForSeconds(30);

    assertThat(cluster.getShardLeader().machine.isProcessRunning()).isTrue();
    assertThat(cluster.getShardLeader().membership.isReady()).as("isReady of the leader").isTrue();
  }

  private static int readNextCommandVersion(MetadataCluster cluster, String topicName)
      throws InvalidProtocolBufferException {
    cluster.createTopic(topicName, 1);
    return CommandBatch.parseFrom(cluster.getShardLeader().lastCommand).getVersion();
  }
}
