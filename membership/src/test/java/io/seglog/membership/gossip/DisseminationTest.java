package io.seglog.membership.gossip;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.InvalidProtocolBufferException;
import io.netty.buffer.ByteBuf;
import io.seglog.membership.Member;
import io.seglog.membership.ShardMap;
import io.seglog.membership.TestBrokers;
import io.seglog.membership.gossip.table.MemberTable;
import io.seglog.membership.gossip.transport.GossipCodec;
import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.BrokerDescription;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.BrokerLoad;
import io.seglog.protocol.message.BrokerState;
import io.seglog.protocol.message.DescribeClusterRequest;
import io.seglog.protocol.message.DescribeClusterResponse;
import io.seglog.protocol.message.GossipDatagram;
import io.seglog.protocol.message.GossipState;
import io.seglog.protocol.message.LostStorage;
import io.seglog.protocol.message.MemberRecord;
import io.seglog.protocol.message.MemberSuspicion;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.runtime.Address;
import io.seglog.runtime.network.DatagramSocket;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.runtime.rpc.Initialization;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DisseminationTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 6, 9, 48})
  void convergesAfterSimultaneousStart(int brokerCount) {
    var cluster = new GossipCluster(brokerCount, brokerCount);
    cluster.nodes.forEach(GossipNode::startProcess);

    assertThat(cluster.awaitConvergence()).isLessThan(Duration.ofSeconds(3));
  }

  @Test
  void becomesReadyOnlyAfterSeedAnswers() {
    var cluster = new GossipCluster(1, 4);
    GossipNode early = cluster.nodes.get(3);
    early.startProcess();

    cluster.runSeconds(10);
    assertThat(early.getService().isReady()).isFalse();

    cluster.nodes.get(0).startProcess();
    cluster.awaitConvergence();

    assertThat(early.getService().isReady()).isTrue();
  }

  @Test
  void spreadsNewestShardAndListsOnlyCompleteMap() {
    var cluster = GossipCluster.startCluster(1, 9);
    ShardMap shardMap = cluster.nodes.get(0).getService().getShardMap();
    ShardInfo lowerShard = GossipCluster.createShard(0, 2, 5);
    ShardInfo upperShard = GossipCluster.createShard(1, 2, 1);
    shardMap.mergeShard(lowerShard);
    assertThat(shardMap.listShards()).isEmpty();
    assertThat(shardMap.findShardByHash(lowerShard.getLastHash())).isEqualTo(lowerShard);
    assertThat(shardMap.findShardByHash(upperShard.getFirstHash())).isNull();

    ShardMap otherMap = cluster.nodes.get(8).getService().getShardMap();
    otherMap.mergeShard(lowerShard.toBuilder().setTerm(4).setRevision(9).build());
    otherMap.mergeShard(upperShard);

    assertThat(
            cluster.awaitAll(node ->
                node.getService()
                    .getShardMap()
                    .listShards()
                    .equals(List.of(lowerShard, upperShard))))
        .isLessThan(Duration.ofMillis(200));
  }

  @Test
  void refreshesLoadOfPeersAndReportsOnlyRefusal() {
    var cluster = GossipCluster.startCluster(1, 6);
    GossipNode subject = cluster.nodes.get(5);
    List<Member> changes = new ArrayList<>();
    cluster.nodes.get(0).addListener(changes::add);
    BrokerLoad refusingLoad = BrokerLoad.newBuilder().setRefusesSegments(true).build();

    for (BrokerLoad load :
        List.of(TestBrokers.createLoad(1000, 90), TestBrokers.createLoad(1001, 90), refusingLoad)) {
      subject.getService().setLocalLoad(load);
      cluster.awaitAll(node -> node.getMember(subject).load().equals(load));
    }

    assertThat(changes).extracting(Member::load).containsExactly(refusingLoad);
  }

  @Test
  void describesRequestedBrokersAndShards() {
    var cluster = GossipCluster.startCluster(1, 3);
    cluster.nodes.get(1).getService().getShardMap().mergeShard(GossipCluster.createShard(0, 1, 1));
    Function<DescribeClusterRequest.Builder, DescribeClusterResponse> describer =
        request ->
            cluster
                .simulator
                .<Result<DescribeClusterResponse>>awaitResult(callback ->
                    cluster
                        .nodes
                        .get(0)
                        .getRpcNode()
                        .call(
                            Endpoint.ofControlLoop(cluster.nodes.get(1).info),
                            ClientMethods.DESCRIBE_CLUSTER,
                            request.build(),
                            TimeUnit.SECONDS.toNanos(1),
                            callback))
                .getValue();

    DescribeClusterResponse full = describer.apply(DescribeClusterRequest.newBuilder());
    DescribeClusterResponse partial =
        describer.apply(
            DescribeClusterRequest.newBuilder()
                .addAllBrokerIds(List.of(2, 2, 9))
                .setOmitShards(true));

    assertThat(full.getBrokerId()).isEqualTo(1);
    assertThat(full.getBrokersList())
        .map(broker -> broker.getInfo().getBrokerId())
        .containsExactly(0, 1, 2);
    assertThat(full.getShardsList()).hasSize(1);
    assertThat(partial.getBrokersList())
        .map(BrokerDescription::getInfo)
        .containsExactly(cluster.nodes.get(2).info);
    assertThat(partial.getShardsList()).isEmpty();
  }

  @Test
  void discardsCorruptedDatagrams() throws IOException {
    var cluster = GossipCluster.startCluster(1, 3);
    GossipNode receiver = cluster.nodes.get(0);
    RandomGenerator random = cluster.simulator.getRandom();
    DatagramSocket socket = bindTestSocket(cluster);
    GossipDatagram datagram = createDatagram();
    for (int i = 0; i < 2000; i++) {
      ByteBuf buffer =
          new GossipCodec(i % 3 == 0 ? "other-cluster" : receiver.clusterId)
              .encodeDatagram(datagram);
      int index = random.nextInt(buffer.readableBytes());
      if (i % 3 == 1) {
        buffer.setByte(index, buffer.getByte(index) ^ random.nextInt(1, 256));
      } else if (i % 3 == 2) {
        buffer.writerIndex(index);
      }
      socket.sendDatagram(receiver.getBindAddress(), buffer);
      cluster.simulator.runFor(Duration.ofMillis(1));
    }

    assertThat(receiver.getMetric("gossip_rejected_datagrams")).isEqualTo(2000);
    assertThat(receiver.getService().listMembers()).hasSize(3);
  }

  @Test
  void ignoresExclusionInDatagramOfEarlierRelease() throws IOException {
    var cluster = GossipCluster.startCluster(1, 3);
    GossipNode receiver = cluster.nodes.get(0);
    GossipDatagram.Builder datagram = createDatagram().toBuilder();
    datagram
        .getStateBuilder()
        .addLostStorages(
            MemberTable.createLostStorage(
                receiver.getService().getLocalMember().identity(), /* removed= */ true));
    ByteBuf buffer = new GossipCodec(receiver.clusterId).encodeDatagram(datagram.build());
    int bodyBytes = buffer.readableBytes() - Integer.BYTES;
    var checksum = new CRC32C();
    checksum.update(buffer.setByte(0, 1).nioBuffer(0, bodyBytes));

    bindTestSocket(cluster)
        .sendDatagram(
            receiver.getBindAddress(), buffer.setInt(bodyBytes, (int) checksum.getValue()));
    cluster.simulator.runFor(Duration.ofSeconds(1));

    assertThat(cluster.listRunningNodes()).hasSize(3);
    assertThat(receiver.getService().listMembers()).hasSize(3);
    assertThat(
            receiver
                .getRpcNode()
                .getRefusedBrokers()
                .containsBroker(datagram.getSender().getIdentity().getBrokerId()))
        .isTrue();
  }

  @Test
  void survivesMutatedFieldsUnderValidChecksum() throws IOException {
    var cluster = GossipCluster.startCluster(1, 3);
    GossipNode receiver = cluster.nodes.get(0);
    RandomGenerator random = cluster.simulator.getRandom();
    DatagramSocket socket = bindTestSocket(cluster);
    var codec = new GossipCodec(receiver.clusterId);
    int unparsableCount = 0;
    for (int i = 0; i < 20_000; i++) {
      byte[] bytes =
          createDatagram().toBuilder().setKindValue(random.nextInt(8)).build().toByteArray();
      random
          .ints(random.nextInt(1, 4), 0, bytes.length)
          .forEach(index -> bytes[index] = (byte) random.nextInt());
      try {
        socket.sendDatagram(
            receiver.getBindAddress(), codec.encodeDatagram(GossipDatagram.parseFrom(bytes)));
      } catch (InvalidProtocolBufferException e) {
        unparsableCount++;
      }
      cluster.simulator.runFor(Duration.ofMillis(1));
    }

    assertThat(receiver.getMetric("gossip_rejected_datagrams"))
        .isBetween(1L, 19_000L - unparsableCount);
    assertThat(cluster.listRunningNodes()).hasSize(3);
    cluster.awaitConvergence();
  }

  @Test
  void fitsLargestRecordsInOneDatagram() {
    var cluster = new GossipCluster(1, 6);
    for (GossipNode node : cluster.nodes) {
      int paddingBytes = GossipCodec.MAX_BROKER_INFO_BYTES - node.info.getSerializedSize();
      node.info = node.info.toBuilder().setRack("r".repeat(paddingBytes)).build();
      node.startProcess();
      node.getService()
          .setLocalLoad(
              TestBrokers.createLoad(-1, -1).toBuilder()
                  .setLeaderBytesPerSecond(-1)
                  .setActiveReplicaCount(-1)
                  .build());
    }
    cluster.awaitConvergence();
    GossipNode last = cluster.nodes.getLast();
    last.machine.cutPower();
    cluster.awaitAll(node -> node.getMember(last).isDead());

    last.info = last.info.toBuilder().setDatacenter("d".repeat(20)).build();
    assertThatThrownBy(last::startProcess).hasMessageContaining("at most 450 bytes");
  }

  private static DatagramSocket bindTestSocket(GossipCluster cluster) throws IOException {
    return cluster
        .simulator
        .createEnvironment("test")
        .network()
        .bindDatagramSocket(new Address("test", 1), (_, _) -> {});
  }

  private static GossipDatagram createDatagram() {
    IntFunction<MemberRecord> recordFactory =
        brokerId ->
            MemberRecord.newBuilder()
                .setIdentity(
                    BrokerIdentity.newBuilder()
                        .setBrokerId(brokerId)
                        .setStorageId(1)
                        .setIncarnation(1))
                .setInfo(TestBrokers.createInfo(brokerId, 3, 3))
                .setVersion(5)
                .setState(BrokerState.DRAINING)
                .setLoad(TestBrokers.createLoad(1, 1))
                .build();
    return GossipDatagram.newBuilder()
        .setSubjectId(1)
        .setInitializationId(Initialization.NONE)
        .setSender(recordFactory.apply(50))
        .setState(
            GossipState.newBuilder()
                .addMembers(recordFactory.apply(0))
                .addMembers(recordFactory.apply(1))
                .addShards(GossipCluster.createShard(1, 4, 1))
                .addSuspicions(MemberSuspicion.newBuilder().setBrokerId(2).setVersion(1))
                .addLostStorages(LostStorage.newBuilder().setBrokerId(51).setStorageId(1)))
        .build();
  }
}
