package io.seglog.simulation.failover;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.common.TopicRoutes;
import io.seglog.metadata.MetadataSettings;
import io.seglog.metadata.hosting.HostingSettings;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Result;
import io.seglog.protocol.TopicNames;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import io.seglog.simulation.fixture.KafkaTopicProbe;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** G4 for the clients' requests that would wait for a shard if it were only busy. */
class ShardOutageRefusalTest {
  private ClusterFixture fixture;

  @ParameterizedTest(name = "relayMinBrokers={0}, hangsDisks={1}")
  @CsvSource({"1,false", "1,true", "64,false", "64,true"})
  void refusesWithinFiveSecondsAndServesOtherShard(int relayMinBrokers, boolean hangsDisks) {
    fixture =
        new ClusterFixture(
            12,
            2,
            settings ->
                settings
                    .withValue(HostingSettings.REBALANCE_INTERVAL, "1h")
                    .withValue(MetadataSettings.RELAY_MIN_BROKERS, relayMinBrokers));
    List<Integer> victimIds = fixture.getShard(0).getVoterIdsList().subList(0, 3);
    String deadTopic = createTopic(0, victimIds::contains);
    String liveTopic = createTopic(1, victimIds::contains);
    SimulatedBroker deadTopicLeader = new KafkaTopicProbe(fixture, deadTopic).findLeader();
    SimulatedBroker liveTopicLeader = new KafkaTopicProbe(fixture, liveTopic).findLeader();
    TopicInfo expectedTopic = lookUpRoutes(deadTopic).getValue();
    for (int brokerId : victimIds) {
      SimulatedBroker victim = fixture.cluster.findBroker(brokerId).orElseThrow();
      victim.getMachine().getDisk().setHung(hangsDisks);
      victim.getMachine().getProcess().setPaused(!hangsDisks);
    }

    for (int round = 0; round < 3; round++) {
      assertThat(callWithin(5, () -> produceRecord(deadTopicLeader, deadTopic)).exception())
          .isInstanceOf(RetriableException.class);
      // A lookup needs no disk.
      assertThat(callWithin(5, () -> lookUpRoutes(deadTopic)))
          .matches(result ->
              result.isSuccess()
                  ? hangsDisks && result.getValue().equals(expectedTopic)
                  : Failures.isRetryable(result.getFailure()));
      assertThat(callWithin(1, () -> lookUpRoutes(liveTopic))).matches(Result::isSuccess);
      assertThat(callWithin(1, () -> produceRecord(liveTopicLeader, liveTopic)))
          .isEqualTo(Errors.NONE);
    }
  }

  /** Creates a topic of {@code shardId} whose range has no segment, and a leader that survives. */
  private String createTopic(int shardId, Predicate<Integer> isVictim) {
    return IntStream.range(0, 100)
        .mapToObj(index -> "topic-" + index)
        .filter(
            name -> fixture.cluster.getShardMap().getShardId(TopicNames.hashName(name)) == shardId)
        .filter(name -> !isVictim.test(fixture.createTopic(name).getRoutes(0).getLeaderId()))
        .findFirst()
        .orElseThrow();
  }

  private Errors produceRecord(SimulatedBroker broker, String topic) {
    var probe = new KafkaTopicProbe(fixture, topic);
    SimulatedKafkaClient connection = probe.connectTo(broker, SimulatedKafkaClient.JAVA);
    var batch = MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[1]));
    connection.sendRequest(probe.createRequest(-1, batch), 7);
    return Errors.forCode(KafkaTopicProbe.awaitResult(connection).errorCode());
  }

  private Result<TopicInfo> lookUpRoutes(String topic) {
    return fixture.simulator.awaitResult(new TopicRoutes(fixture.client, topic)::lookUpTopic);
  }

  private <T> T callWithin(int timeoutSeconds, Supplier<T> call) {
    long startNanos = fixture.simulator.getNanoTime();
    T result = call.get();
    assertThat(Duration.ofNanos(fixture.simulator.getNanoTime() - startNanos))
        .isLessThan(Duration.ofSeconds(timeoutSeconds));
    return result;
  }
}
