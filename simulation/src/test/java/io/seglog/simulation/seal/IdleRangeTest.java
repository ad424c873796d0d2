package io.seglog.simulation.seal;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.admin.TopicDescription;
import io.seglog.client.common.ClientContext;
import io.seglog.client.common.TopicRange;
import io.seglog.client.consumer.ConsumerConfig;
import io.seglog.client.consumer.ConsumerCore;
import io.seglog.client.consumer.RecordHandler;
import io.seglog.client.consumer.StartPosition;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.Route;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.protocol.record.RecordCursor;
import io.seglog.runtime.simulated.SimulatedNetwork;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Leaders do not poll their shards, so they must learn of every change in another way. */
class IdleRangeTest {
  private static final int TOPIC_COUNT = 200;
  private final ClusterFixture fixture = new ClusterFixture(9, settings -> settings);

  @Test
  void shardReadsDoNotGrowWithQuietRanges() {
    Map<String, Long> readOffsets = subscribeToQuietTopics(fixture.client);
    fixture.runSeconds(130);
    long readCount = fixture.sumCounter("shard_reads");

    fixture.runSeconds(130);

    // Every 5 s, the consumer looks up one topic per leader and 2 others.
    assertThat(fixture.sumCounter("shard_reads") - readCount)
        .isLessThanOrEqualTo(130 / 5 * (9 + 2));
    assertThat(readOffsets).hasSize(TOPIC_COUNT / 2);
  }

  @Test
  void consumerLooksUpNoTopicOfLeaderThatCommits() {
    subscribeToQuietTopics(fixture.client);
    var topicsByLeader = new TreeMap<Integer, String>();
    for (int index = 0; index < TOPIC_COUNT; index++) {
      String name = index + "-quiet";
      TopicInfo topic =
          fixture.requireSuccess(callback -> fixture.admin.lookupTopic(name, callback));
      topicsByLeader.putIfAbsent(topic.getRoutes(0).getLeaderId(), name);
    }
    long readCount = 0;

    for (int second = 0; second < 80; second++) {
      readCount = second == 20 ? countReadsWithoutRolls() : readCount;
      topicsByLeader.values().forEach(fixture::sendRecord);
      fixture.runSeconds(1);
    }

    // The consumer looks up 2 topics every 5 s, and the producer each of its topics once a minute.
    assertThat(countReadsWithoutRolls() - readCount)
        .isLessThanOrEqualTo(60 / 5 * 2 + topicsByLeader.size() + 2);
  }

  @Test
  void consumerLeavesIsolatedLeaderOfManyQuietTopics() {
    ClientContext reader = fixture.cluster.addClient(Duration.ofSeconds(10));
    Map<String, Long> readOffsets = subscribeToQuietTopics(reader);
    fixture.runSeconds(20);
    SimulatedBroker isolated =
        fixture
            .cluster
            .findBroker(
                fixture
                    .<TopicInfo>requireSuccess(
                        callback -> fixture.admin.lookupTopic("0-quiet", callback))
                    .getRoutes(0)
                    .getLeaderId())
            .orElseThrow();
    SimulatedNetwork network = fixture.simulator.getNetwork();
    String host = isolated.getMachine().getHostName();
    for (SimulatedBroker other : fixture.cluster.getBrokers()) {
      if (!other.equals(isolated)) {
        network.blockLink(host, other.getMachine().getHostName());
        network.blockLink(other.getMachine().getHostName(), host);
      }
    }
    readOffsets.clear();

    IntStream.range(0, TOPIC_COUNT).forEach(index -> fixture.sendRecord(index + "-quiet"));
    fixture.awaitAppends();
    fixture.runSeconds(15);

    assertThat(fixture.appendFailures).isEmpty();
    assertThat(readOffsets).hasSize(TOPIC_COUNT);
  }

  @ParameterizedTest(name = "shardLeaderFails={0}")
  @ValueSource(booleans = {false, true})
  void leaderAppliesChangeWhoseNoticeWasLost(boolean shardLeaderFails) {
    TopicInfo topic = createTopicOffShardLeader();
    SimulatedBroker shardLeader =
        fixture.cluster.findBroker(fixture.getShard(0).getLeaderId()).orElseThrow();
    SimulatedBroker leader =
        fixture.cluster.findBroker(topic.getRoutes(0).getLeaderId()).orElseThrow();
    fixture.sendRecord(topic.getName());
    fixture.runSeconds(20);
    String source = shardLeader.getMachine().getHostName();
    SimulatedNetwork network = fixture.simulator.getNetwork();
    network.blockLink(source, leader.getMachine().getHostName());

    fixture.<TopicInfo>requireSuccess(callback ->
        fixture.admin.alterTopic(
            topic.getName(), 0, Map.of("segment.ms", "1000"), Set.of(), callback));
    network.resetConnections(source, 1.0);
    fixture.runSeconds(10);
    if (shardLeaderFails) {
      shardLeader.getMachine().cutPower();
    }
    network.unblockLink(source, leader.getMachine().getHostName());
    fixture.runSeconds(shardLeaderFails ? 120 : 10);

    assertThat(
            fixture
                .<TopicDescription>requireSuccess(
                    callback -> fixture.admin.describeTopic(topic.getName(), callback))
                .ranges()
                .getFirst()
                .segments())
        .singleElement()
        .matches(SegmentInfo::hasEndOffset);
  }

  /** A roll reads its range at the old leader, and at the new one. */
  private long countReadsWithoutRolls() {
    return fixture.sumCounter("shard_reads") - 2 * fixture.sumCounter("replication_planned_rolls");
  }

  /** Half of the topics get an active segment. Returns the last offset that was read from each. */
  private Map<String, Long> subscribeToQuietTopics(ClientContext client) {
    Map<String, Long> readOffsets = new TreeMap<>();
    var consumer =
        new ConsumerCore(
            client,
            ConsumerConfig.DEFAULT,
            new RecordHandler() {
              @Override
              public void onRecord(TopicRange range, RecordCursor record) {
                readOffsets.put(range.topic(), record.getOffset());
              }

              @Override
              public void onFailure(TopicRange range, Failure failure) {
                throw new AssertionError("reading " + range + " failed with " + failure);
              }
            });
    for (int index = 0; index < TOPIC_COUNT; index++) {
      String name = fixture.createTopic(index + "-quiet").getName();
      consumer.assign(new TopicRange(name, 0), StartPosition.ofOffset(0));
      if (index % 2 == 0) {
        fixture.sendRecord(name);
      }
    }
    return readOffsets;
  }

  /** The shard leader holds no replica, so that its faults roll no segment. */
  private TopicInfo createTopicOffShardLeader() {
    int shardLeaderId = fixture.getShard(0).getLeaderId();
    for (int index = 0; ; index++) {
      String name = index + "-topic";
      fixture.createTopic(name);
      fixture.sendRecord(name);
      fixture.awaitAppends();
      TopicInfo topic =
          fixture.requireSuccess(callback -> fixture.admin.lookupTopic(name, callback));
      Route route = topic.getRoutes(0);
      if (route.getLeaderId() != shardLeaderId
          && !route.getFollowerIdsList().contains(shardLeaderId)) {
        return topic;
      }
      assertThat(index).isLessThan(100);
    }
  }
}
