package io.seglog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seglog.client.producer.Producer;
import io.seglog.client.producer.ProducerConfig;
import io.seglog.client.producer.ProducerRecord;
import io.seglog.client.producer.RecordPosition;
import io.seglog.protocol.message.ShardInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** G4: the loss of one shard's quorum affects only the topics of that shard. */
class ShardOutageTest {
  private static final int RECORD_COUNT = 2000;

  @RegisterExtension
  final ClusterExtension cluster =
      new ClusterExtension(
          9, Map.of("shard.member.replacement.delay", "1h", "shard.rebalance.interval", "1h"));

  @Test
  void refusesItsTopicsRetryablyWhileOneThreadKeepsProducingToOthers() {
    List<ShardInfo> shards = cluster.getAdmin().describeCluster().join().getShardsList();
    List<Integer> killedIds =
        shards.get(createTopic("unavailable")).getVoterIdsList().subList(0, 3);
    String healthyTopic =
        IntStream.range(0, 100)
            .mapToObj(index -> "healthy-" + index)
            .filter(name -> !shards.get(createTopic(name)).getVoterIdsList().containsAll(killedIds))
            .findFirst()
            .orElseThrow();
    cluster.killBrokers(killedIds);

    Producer producer =
        cluster.getClient().createProducer(ProducerConfig.DEFAULT.withBufferBytes(256 << 10));
    List<CompletableFuture<RecordPosition>> affectedResults = new ArrayList<>();
    List<CompletableFuture<RecordPosition>> healthyResults = new ArrayList<>();
    for (int i = 0; i < RECORD_COUNT; i++) {
      affectedResults.add(producer.send(ProducerRecord.of("unavailable", new byte[1000])));
      healthyResults.add(producer.send(ProducerRecord.of(healthyTopic, new byte[1000])));
      // A blocked send would return only after this record's delivery timeout.
      assertThat(affectedResults.getFirst()).isNotDone();
    }

    assertThat(healthyResults.stream().map(result -> result.join().offset()))
        .isEqualTo(LongStream.range(0, RECORD_COUNT).boxed().toList());
    assertThatThrownBy(affectedResults.getLast()::join).hasMessageContaining("OVERLOADED");
    cluster.runCommand("topic describe unavailable --timeout 2s").requireFailure(75);
    cluster.runCommand("topic describe " + healthyTopic).requireSuccess();

    cluster.restartBrokers(killedIds);
    assertThat(affectedResults.getFirst().join().offset()).isZero();
  }

  /** Returns the id of the new topic's shard. */
  private int createTopic(String name) {
    return cluster.getAdmin().createTopic(name, 1, Map.of()).join().getShardId();
  }
}
