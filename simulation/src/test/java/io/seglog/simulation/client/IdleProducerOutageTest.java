package io.seglog.simulation.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.message.Route;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A native producer resumes an idle topic whose shard is down, but whose segment takes appends. */
class IdleProducerOutageTest {
  private final ClusterFixture fixture = ClusterFixture.createWithFewVotingReplicas(1);
  private final KeyedSender sender = new KeyedSender(fixture);

  @Test
  void delaysOnlyFirstTopicOfUnavailableShard() {
    List<SimulatedBroker> voters = selectVoterMajority();
    String secondTopic = createTopicWithoutReplicaOn(voters);
    sender.sendKeys();
    sender.sendKeys(secondTopic);
    ClusterFixture.setPaused(voters, true);
    fixture.runSeconds(75);
    sender.sendKeys(secondTopic);

    long startNanos = fixture.simulator.getNanoTime();
    sender.sendKeys();

    assertThat(Duration.ofNanos(fixture.simulator.getNanoTime() - startNanos))
        .isLessThan(Duration.ofSeconds(1));
  }

  @Test
  void delaysRecordsAtMostOncePerOutage() {
    sender.sendKeys();
    ClusterFixture.setPaused(selectVoterMajority(), true);
    fixture.runSeconds(75);
    sender.sendKeys();
    fixture.runSeconds(60);

    long startNanos = fixture.simulator.getNanoTime();
    sender.sendKeys();

    assertThat(Duration.ofNanos(fixture.simulator.getNanoTime() - startNanos))
        .isLessThan(Duration.ofSeconds(1));
  }

  @Test
  void usesAddedRangesAfterShortOutage() {
    sender.sendKeys();
    List<SimulatedBroker> voters = selectVoterMajority();
    sender.setRangeCount(4);
    fixture.runSeconds(130);
    ClusterFixture.setPaused(voters, true);
    sender.sendKeys();
    fixture.runSeconds(2);
    ClusterFixture.setPaused(voters, false);

    for (int i = 0; i < 30; i++) {
      fixture.runSeconds(1);
      sender.sendKeys();
    }

    assertThat(sender.sendKeys()).containsOnly(0, 1, 2, 3);
  }

  @Test
  void usesRangesAddedAfterOutageWhileIdle() {
    sender.sendKeys();
    List<SimulatedBroker> voters = selectVoterMajority();
    ClusterFixture.setPaused(voters, true);
    fixture.runSeconds(75);
    sender.sendKeys();
    fixture.runSeconds(5);
    ClusterFixture.setPaused(voters, false);
    fixture.runSeconds(10);
    sender.setRangeCount(4);
    fixture.runSeconds(130);

    assertThat(sender.sendKeys()).containsOnly(0, 1, 2, 3);
  }

  @Test
  void usesRangesAddedBeforeOutageInFirstSendAfterIt() {
    sender.sendKeys();
    List<SimulatedBroker> voters = selectVoterMajority();
    sender.setRangeCount(4);
    ClusterFixture.setPaused(voters, true);
    fixture.runSeconds(75);
    sender.sendKeys();
    fixture.runSeconds(5);
    ClusterFixture.setPaused(voters, false);
    fixture.runSeconds(15);

    assertThat(sender.sendKeys()).containsOnly(0, 1, 2, 3);
  }

  /** Returns a topic of the only shard whose segment takes appends without {@code brokers}. */
  private String createTopicWithoutReplicaOn(List<SimulatedBroker> brokers) {
    for (int index = 0; ; index++) {
      assertThat(index).isLessThan(100);
      String name = index + "-second";
      assertThat(fixture.createTopic(name).getShardId()).isZero();
      fixture.sendRecord(name);
      fixture.awaitAppends();
      Route route =
          fixture
              .<TopicInfo>requireSuccess(done -> fixture.admin.lookupTopic(name, done))
              .getRoutes(0);
      if (brokers.stream()
          .map(SimulatedBroker::getId)
          .noneMatch(id -> id == route.getLeaderId() || route.getFollowerIdsList().contains(id))) {
        return name;
      }
    }
  }

  /** Returns three of the five voters that hold no replica of the active segment. */
  private List<SimulatedBroker> selectVoterMajority() {
    List<SimulatedBroker> replicas = fixture.listActiveReplicas();
    return fixture.getShard(0).getVoterIdsList().stream()
        .map(id -> fixture.cluster.findBroker(id).orElseThrow())
        .filter(broker -> !replicas.contains(broker))
        .limit(3)
        .toList();
  }
}
