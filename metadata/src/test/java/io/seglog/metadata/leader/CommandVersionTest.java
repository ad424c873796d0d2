package io.seglog.metadata.leader;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import io.seglog.metadata.MetadataCluster;
import io.seglog.metadata.state.ShardState;
import io.seglog.protocol.message.shard.CommandBatch;
import io.seglog.runtime.config.Settings;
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

  private static int readNextCommandVersion(MetadataCluster cluster, String topicName)
      throws InvalidProtocolBufferException {
    cluster.createTopic(topicName, 1);
    return CommandBatch.parseFrom(cluster.getShardLeader().lastCommand).getVersion();
  }
}
