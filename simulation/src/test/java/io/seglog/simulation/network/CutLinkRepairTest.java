package io.seglog.simulation.network;

import static io.seglog.simulation.fixture.ClusterFixture.TOPIC;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.admin.AdminCore;
import io.seglog.client.admin.TopicDescription;
import io.seglog.client.common.TopicRange;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.ManageBrokerRequest;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The work that a shard leader orders completes while two brokers cannot reach each other. */
class CutLinkRepairTest {
  private final ClusterFixture fixture = new ClusterFixture(6, settings -> settings);
  private SimulatedBroker shardLeader;

  @BeforeEach
  void writeSegments() {
    fixture.appendRecords(200);
    fixture.awaitHealth();
    shardLeader = fixture.cluster.findBroker(fixture.getShard(0).getLeaderId()).orElseThrow();
  }

  @Test
  void replacesLostReplicaIfShardLeaderCannotReachDestination() {
    SimulatedBroker holder = findHolderOutsideShardLeaderDatacenter();
    cutLink(shardLeader, findDatacenterPeer(holder));

    declareLost(holder);

    awaitThreeCopies(List.of(holder));
  }

  @Test
  void decommissionsBrokerIfShardLeaderCannotReachDestination() {
    SimulatedBroker holder = findHolderOutsideShardLeaderDatacenter();
    cutLink(shardLeader, findDatacenterPeer(holder));

    fixture.decommissionBroker(holder);

    awaitThreeCopies(List.of(holder));
  }

  @Test
  void repairsLastCopyIfDestinationCannotReachIt() {
    List<SimulatedBroker> holders = fixture.listReplicas(fixture.listSegments().getFirst());
    SimulatedBroker source = holders.contains(shardLeader) ? shardLeader : holders.getFirst();
    List<SimulatedBroker> lostHolders = holders.stream().filter(h -> !h.equals(source)).toList();
    fixture.<TopicInfo>requireSuccess(callback ->
        fixture.admin.alterTopic(TOPIC, 0, Map.of("segment.ms", "1000"), Set.of(), callback));
    fixture.waitUntil(() -> fixture.listSegments().getLast().hasEndOffset());
    // The first step replaces either lost replica with the other broker of its data center.
    lostHolders.forEach(holder -> cutLink(source, findDatacenterPeer(holder)));

    lostHolders.forEach(holder -> holder.getMachine().cutPower());
    lostHolders.forEach(this::declareLost);

    awaitThreeCopies(lostHolders);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5})
  void decommissionsBrokerThatHasCutLinkToShardLeader(int brokerId) {
    SimulatedBroker broker = fixture.cluster.findBroker(brokerId).orElseThrow();
    cutLink(shardLeader, broker.equals(shardLeader) ? findDatacenterPeer(broker) : broker);

    fixture.decommissionBroker(broker);

    awaitThreeCopies(List.of(broker));
  }

  @Test
  void decommissionsVoterIfShardLeaderCannotReachOnlyReplacement() {
    List<Integer> voterIds = fixture.getShard(0).getVoterIdsList();
    Map<Boolean, List<SimulatedBroker>> brokersByVoting =
        fixture.cluster.getBrokers().stream()
            .filter(broker -> !broker.equals(shardLeader))
            .collect(Collectors.partitioningBy(broker -> voterIds.contains(broker.getId())));
    SimulatedBroker voter = requireNonNull(brokersByVoting.get(true)).getFirst();
    cutLink(shardLeader, requireNonNull(brokersByVoting.get(false)).getFirst());

    fixture.decommissionBroker(voter);

    awaitThreeCopies(List.of(voter));
  }

  @Test
  void trimsThroughBrokerThatCannotReachRangeLeader() {
    SimulatedBroker rangeLeader = fixture.listActiveReplicas().getFirst();
    cutLink(rangeLeader, findDatacenterPeer(rangeLeader));
    fixture.runSeconds(10);

    // Each client starts at a random broker.
    for (int offset = 1; offset <= 30; offset++) {
      var admin = new AdminCore(fixture.cluster.addClient(Duration.ofSeconds(30)));
      long startOffset = offset;
      assertThat(
              fixture.<Long>requireSuccess(
                  callback -> admin.trimRange(new TopicRange(TOPIC, 0), startOffset, callback)))
          .isEqualTo(startOffset);
    }
  }

  @Test
  void appliesConfigChangeIfShardLeaderCannotReachRangeLeader() {
    String topic =
        IntStream.range(0, 20)
            .mapToObj(index -> "topic-" + index)
            .filter(name -> !createWrittenTopic(name).equals(shardLeader))
            .findFirst()
            .orElseThrow();
    cutLink(shardLeader, findRangeLeader(topic));
    fixture.runSeconds(10);

    fixture.<TopicInfo>requireSuccess(callback ->
        fixture.admin.alterTopic(
            topic, 0, Map.of("max.message.bytes", "1024"), Set.of(), callback));
    fixture.runSeconds(30);
    fixture.sendRecord(topic);
    fixture.awaitAppends();

    assertThat(fixture.appendFailures).hasSize(1);
  }

  @Test
  void servesLookupsAfterIsolationIfLinkToShardLeaderStaysCut() {
    List<Integer> voterIds = fixture.getShard(0).getVoterIdsList();
    SimulatedBroker broker =
        fixture.cluster.getBrokers().stream()
            .filter(candidate -> !voterIds.contains(candidate.getId()))
            .findFirst()
            .orElseThrow();
    TopicId topicId = TopicId.fromKey(fixture.createTopic("other").getTopicId());
    fixture.simulator.getNetwork().isolateHost(broker.getMachine().getHostName());
    fixture.runSeconds(60);
    fixture.simulator.getNetwork().healPartitions();
    cutLink(broker, shardLeader);
    fixture.runSeconds(60);

    UnconnectableBrokerTest.requireLookup(
        fixture, broker.findInstance().orElseThrow().controlLoop(), topicId);
  }

  /** Returns the leader of the new topic. */
  private SimulatedBroker createWrittenTopic(String topic) {
    fixture.createTopic(topic);
    fixture.sendRecord(topic);
    fixture.awaitAppends();
    return findRangeLeader(topic);
  }

  private SimulatedBroker findRangeLeader(String topic) {
    TopicDescription description =
        fixture.requireSuccess(callback -> fixture.admin.describeTopic(topic, callback));
    return fixture.listReplicas(description.ranges().getFirst().segments().getLast()).getFirst();
  }

  private SimulatedBroker findHolderOutsideShardLeaderDatacenter() {
    return fixture.listReplicas(fixture.listSegments().getFirst()).stream()
        .filter(holder -> holder.getId() % 3 != shardLeader.getId() % 3)
        .findFirst()
        .orElseThrow();
  }

  private SimulatedBroker findDatacenterPeer(SimulatedBroker broker) {
    return fixture.cluster.findBroker((broker.getId() + 3) % 6).orElseThrow();
  }

  private void cutLink(SimulatedBroker first, SimulatedBroker second) {
    fixture.blockLink(first, second);
    fixture.blockLink(second, first);
  }

  private void declareLost(SimulatedBroker broker) {
    broker.getMachine().cutPower();
    fixture.cluster.getOperator().startAction(broker, ManageBrokerRequest.Action.DECLARE_LOST);
  }

  private void awaitThreeCopies(List<SimulatedBroker> formerHolders) {
    fixture.waitUntil(() ->
        formerHolders.stream().allMatch(holder -> fixture.listSealedSegments(holder).isEmpty())
            && fixture.getHealth().getCounts().getUnderReplicatedCount() == 0);
    assertThat(fixture.listSegments())
        .filteredOn(SegmentInfo::hasEndOffset)
        .extracting(SegmentInfo::getCompleteReplicaMask)
        .containsOnly(ClusterFixture.ALL_REPLICAS_COMPLETE);
    fixture.verifyRecords(TOPIC);
  }
}
