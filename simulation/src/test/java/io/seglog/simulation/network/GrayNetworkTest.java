package io.seglog.simulation.network;

import static io.seglog.simulation.fixture.ClusterFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.admin.TopicDescription;
import io.seglog.client.common.ClientContext;
import io.seglog.client.producer.ProducerConfig;
import io.seglog.client.producer.ProducerCore;
import io.seglog.client.producer.ProducerRecord;
import io.seglog.client.producer.SendCallback;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.runtime.simulated.SimulatedNetwork;
import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One broker loses only some of its traffic, so it is neither healthy nor plainly absent. */
class GrayNetworkTest implements SendCallback {
  private static final int FAULT_SECONDS = 60;
  private static final int RANGE_COUNT = 24;

  private final ClusterFixture fixture = new ClusterFixture(4, settings -> settings);
  private final SimulatedNetwork network = fixture.simulator.getNetwork();

  @Test
  @ExpectedToFail("the balancer takes a broker without writes for an idle one")
  void movesNoRangeToBrokerThatClientsCannotReach() {
    fixture.<TopicInfo>requireSuccess(
        callback -> fixture.admin.createTopic("wide", RANGE_COUNT, Map.of(), callback));
    ClientContext writer = fixture.cluster.addClient(Duration.ofSeconds(10));
    String writerHost = fixture.cluster.getMachines().getLast().getHostName();
    // One producer per range, so that a stalled range delays no other.
    List<ProducerCore> producers =
        IntStream.range(0, RANGE_COUNT)
            .mapToObj(_ -> new ProducerCore(writer, ProducerConfig.DEFAULT))
            .toList();
    sendRecords(producers, 5);
    SimulatedBroker unreachable = fixture.cluster.getBrokers().getLast();
    long initialCount = countLedRanges(unreachable);

    network.blockLink(writerHost, getHost(unreachable));
    sendRecords(producers, FAULT_SECONDS);

    assertThat(countLedRanges(unreachable)).isLessThanOrEqualTo(initialCount);
  }

  @Test
  @ExpectedToFail("Metadata omits a leader that gossip declares dead, while its followers keep it")
  void namesLeaderToKafkaClientIfLeaderReceivesNothingFromPeers() {
    SimulatedBroker leader = openSegment();
    cutPeers(leader, network::blockListeningPorts);
    appendSteadily();

    assertThat(findKafkaLeaderId(listPeers(leader).getFirst()))
        .hasValueSatisfying(leaderId -> assertThat(leaderId).isNotNegative());
  }

  @Test
  @ExpectedToFail("its lookups succeed, so it keeps the connection, but it takes all peers as dead")
  void namesLeaderOrDisconnectsIfBootstrapBrokerReceivesNothingFromPeers() {
    SimulatedBroker bootstrap = listPeers(openSegment()).getFirst();
    cutPeers(bootstrap, network::blockListeningPorts);
    appendSteadily();

    assertThat(findKafkaLeaderId(bootstrap).stream()).allMatch(leaderId -> leaderId >= 0);
  }

  @Test
  @ExpectedToFail("gossip keeps the broker alive, and its failed calls count as no evidence")
  void movesIdleRangeFromBrokerWithoutTcpToPeers() {
    fixture.<TopicInfo>requireSuccess(
        callback -> fixture.admin.createTopic("wide", RANGE_COUNT, Map.of(), callback));
    SimulatedBroker cut = fixture.cluster.getBrokers().getLast();
    cutPeers(cut, network::blockTcp);
    fixture.runSeconds(FAULT_SECONDS);

    var producer =
        new ProducerCore(
            fixture.client, ProducerConfig.DEFAULT.withDeliveryTimeout(Duration.ofSeconds(30)));
    sendRecords(Collections.nCopies(RANGE_COUNT, producer), 1);
    fixture.runSeconds(35);

    assertThat(fixture.appendFailures).isEmpty();
  }

  @Test
  @ExpectedToFail("probes are small, and a leader that loses each quorum hands nothing over")
  void movesRangeFromLeaderWhoseLargePacketsAreDropped() {
    SimulatedBroker leader = openSegment();
    cutPeers(leader, (peer, host) -> network.limitTcpFrames(peer, host, 1500));
    appendSteadily();
    fixture.awaitAppends();
    fixture.appendFailures.clear();

    fixture.sendRecord(TOPIC);
    fixture.awaitAppends();

    assertThat(fixture.appendFailures).isEmpty();
  }

  @Override
  public void onAcknowledged(RangeId rangeId, long offset) {}

  @Override
  public void onFailed(Failure failure) {
    fixture.appendFailures.add(failure);
  }

  /** Returns the leader of a segment that no test fills. */
  private SimulatedBroker openSegment() {
    fixture.<TopicInfo>requireSuccess(callback ->
        fixture.admin.alterTopic(
            TOPIC, 0, Map.of("segment.bytes", "100000000"), Set.of(), callback));
    fixture.appendRecords(1);
    return fixture.listActiveReplicas().getFirst();
  }

  private void appendSteadily() {
    for (int second = 0; second < FAULT_SECONDS; second++) {
      fixture.sendRecord(TOPIC);
      fixture.runSeconds(1);
    }
  }

  private void sendRecords(List<ProducerCore> producers, int seconds) {
    for (int second = 0; second < seconds; second++) {
      for (int index = 0; index < RANGE_COUNT; index++) {
        producers
            .get(index)
            .send(ProducerRecord.of("wide", new byte[6000]).withRangeIndex(index), this);
      }
      fixture.runSeconds(1);
    }
  }

  private long countLedRanges(SimulatedBroker broker) {
    return fixture
        .<TopicDescription>requireSuccess(callback -> fixture.admin.describeTopic("wide", callback))
        .ranges()
        .stream()
        .filter(range -> fixture.listReplicas(range.segments().getLast()).getFirst().equals(broker))
        .count();
  }

  /** Returns nothing if {@code broker} closes the connection, so that the client asks another. */
  private Optional<Integer> findKafkaLeaderId(SimulatedBroker broker) {
    var client =
        new SimulatedKafkaClient(
            fixture.cluster, fixture.client.getEnvironment(), broker, SimulatedKafkaClient.JAVA);
    client.sendRequest(
        new MetadataRequestData().setTopics(List.of(new MetadataRequestTopic().setName(TOPIC))),
        12);
    return client
        .awaitResponse()
        .map(response ->
            ((MetadataResponseData) response)
                .topics()
                .find(TOPIC)
                .partitions()
                .getFirst()
                .leaderId());
  }

  /** Passes each peer's host and that of {@code broker} to {@code fault}. */
  private void cutPeers(SimulatedBroker broker, BiConsumer<String, String> fault) {
    listPeers(broker).forEach(peer -> fault.accept(getHost(peer), getHost(broker)));
  }

  private List<SimulatedBroker> listPeers(SimulatedBroker broker) {
    return fixture.cluster.getBrokers().stream().filter(peer -> !peer.equals(broker)).toList();
  }

  private static String getHost(SimulatedBroker broker) {
    return broker.getMachine().getHostName();
  }
}
