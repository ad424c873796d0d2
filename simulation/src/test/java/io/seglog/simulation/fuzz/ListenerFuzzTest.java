package io.seglog.simulation.fuzz;

import static io.seglog.simulation.fixture.ClusterFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.seglog.client.admin.AdminCore;
import io.seglog.client.common.ClientContext;
import io.seglog.client.common.TopicRange;
import io.seglog.client.consumer.ConsumerConfig;
import io.seglog.client.consumer.ConsumerCore;
import io.seglog.client.producer.ProducerConfig;
import io.seglog.client.producer.ProducerCore;
import io.seglog.protocol.MessageType;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.Hello;
import io.seglog.protocol.message.ResumeLinkRequest;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.replication.peer.PeerRequests;
import io.seglog.replication.peer.ReplicationFrames;
import io.seglog.runtime.Address;
import io.seglog.runtime.Environment;
import io.seglog.runtime.network.Connection;
import io.seglog.runtime.network.ConnectionHandler;
import io.seglog.runtime.network.Network;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.runtime.rpc.RpcChannel;
import io.seglog.runtime.rpc.RpcNode;
import io.seglog.server.BrokerContext;
import io.seglog.simulation.cluster.Sampler;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Damaged frames must stop no broker or shard replica, and must not affect other topics. */
class ListenerFuzzTest {
  private static final int ROUND_COUNT = Integer.getInteger("seglog.fuzz.rounds", 3000);
  private static final String FUZZED_TOPIC = "fuzzed";
  private static final List<Integer> BOUNDARY_BYTES =
      List.of(0, 0, 0, 1, 2, 3, 4, 0x7f, 0x80, 0xff);
  private static final ConnectionHandler DISCARDING_HANDLER =
      new ConnectionHandler() {
        @Override
        public void onFrame(ByteBuf frame) {}

        @Override
        public void onClose(Failure cause) {}
      };

  private record RecordedConnection(Address address, List<byte[]> frames) {}

  private final ClusterFixture fixture = new ClusterFixture(3, settings -> settings);
  private final Environment environment = fixture.client.getEnvironment();
  private final Sampler sampler = fixture.cluster.getSampler();
  private final List<RecordedConnection> recordedConnections = new ArrayList<>();

  @BeforeEach
  void appendRecords() {
    fixture.appendRecords(20);
    fixture.simulator.getNetwork().setMalformedDataExpected(true);
  }

  @AfterEach
  void requireIntactCluster() {
    fixture.runSeconds(10);
    fixture.appendRecords(20);
    fixture.verifyRecords(TOPIC);
    assertThat(fixture.cluster.getBrokers()).allMatch(SimulatedBroker::isReady);
    assertThat(fixture.cluster.getHistory().getViolations()).isEmpty();
    assertThat(fixture.sumCounter("shard_replica_failures")).isZero();
  }

  @Test
  void survivesMutatedClientTraffic() {
    recordClientTraffic();

    for (int round = 0; round < ROUND_COUNT; round++) {
      RecordedConnection recorded = sampler.drawElement(recordedConnections);
      Connection connection = environment.network().connect(recorded.address(), DISCARDING_HANDLER);
      List<byte[]> frames = new ArrayList<>(recorded.frames());
      int mutatedIndex = sampler.random().nextInt(frames.size());
      frames.set(mutatedIndex, mutateFrame(frames.get(mutatedIndex)));
      frames.forEach(
          frame -> connection.sendFrame(connection.allocateFrame(frame.length).writeBytes(frame)));
      runRound();
      connection.close();
    }

    assertThat(fixture.sumCounter("replication_duplicate_batches"))
        .as("replayed appends that reached their range")
        .isPositive();
  }

  @Test
  void survivesRandomReplicationEntries() {
    BrokerContext sender =
        fixture.cluster.getBrokers().getFirst().findInstance().orElseThrow().context();
    BrokerContext receiver =
        fixture.cluster.getBrokers().getLast().findInstance().orElseThrow().context();
    var rpc =
        new RpcNode(
            environment,
            Hello.newBuilder()
                .setClusterId(sender.clusterId())
                .setBroker(sender.identity())
                .build(),
            environment.network()::connect);
    rpc.registerMessage(MessageType.REPLICATE_ACKNOWLEDGEMENT, (_, _) -> {});

    for (int round = 0; round < ROUND_COUNT; round++) {
      RpcChannel channel =
          rpc.openChannel(new Endpoint(Endpoint.ofControlLoop(receiver.info()).address(), 1));
      channel.call(
          PeerRequests.RESUME_LINK,
          ResumeLinkRequest.newBuilder().setLinkId(round).setFollower(receiver.identity()).build(),
          PeerRequests.TIMEOUT_NANOS,
          _ -> {});
      ByteBuf frame = channel.allocateMessage(MessageType.REPLICATE, 64);
      int checksumIndex = frame.writerIndex();
      int entriesIndex = frame.writeInt(0).writerIndex();
      for (int count = sampler.drawInteger(1, 64); count > 0; count--) {
        frame.writeByte(sampler.drawBoolean(0.6) ? 0 : drawByte());
      }
      if (sampler.drawBoolean(0.9)) {
        frame.setInt(checksumIndex, ReplicationFrames.computeChecksum(frame, entriesIndex));
      }
      channel.sendMessage(frame);
      runRound();
      channel.close();
    }
  }

  private void runRound() {
    fixture.simulator.runFor(Duration.ofMillis(10));
    assertThat(fixture.cluster.getHistory().getViolations()).isEmpty();
  }

  private byte[] mutateFrame(byte[] frame) {
    if (sampler.drawBoolean(0.2)) {
      return Arrays.copyOf(frame, sampler.drawInteger(0, frame.length + 8));
    }
    byte[] mutated = frame.clone();
    for (int count = sampler.drawInteger(1, 3); count > 0; count--) {
      mutated[sampler.random().nextInt(mutated.length)] = (byte) drawByte();
    }
    return mutated;
  }

  private int drawByte() {
    return sampler.drawBoolean(0.5)
        ? sampler.drawElement(BOUNDARY_BYTES)
        : sampler.drawInteger(0, 0xff);
  }

  private void recordClientTraffic() {
    var recordingEnvironment =
        new Environment(
            environment.eventLoop(),
            environment.clock(),
            environment.random(),
            createRecordingNetwork(),
            environment.allocator(),
            environment.metrics(),
            environment.memory());
    try (var client = new ClientContext(recordingEnvironment, fixture.client.getConfig())) {
      var admin = new AdminCore(client);
      var range = new TopicRange(FUZZED_TOPIC, 0);
      fixture.<TopicInfo>requireSuccess(
          done -> admin.createTopic(FUZZED_TOPIC, 1, Map.of("retention.ms", "600000"), done));
      var producer = new ProducerCore(client, ProducerConfig.DEFAULT);
      fixture.sendRecord(producer, FUZZED_TOPIC);
      fixture.awaitAppends();
      ConsumerCore consumer =
          ClusterFixture.startConsumer(
              client, FUZZED_TOPIC, ConsumerConfig.DEFAULT, new TreeMap<>());
      admin.alterTopic(FUZZED_TOPIC, 2, Map.of("segment.bytes", "65536"), Set.of(), _ -> {});
      admin.findOffset(range, 1, _ -> {});
      admin.trimRange(range, 0, _ -> {});
      admin.describeTopic(FUZZED_TOPIC, _ -> {});
      admin.listTopics(FUZZED_TOPIC, _ -> {});
      admin.getBrokerStatus(1, _ -> {});
      fixture.runSeconds(1);
      consumer.close();
    }
  }

  private Network createRecordingNetwork() {
    return createProxy(
        Network.class,
        (_, method, arguments) -> {
          Object connection = method.invoke(environment.network(), arguments);
          var recorded = new RecordedConnection((Address) arguments[0], new ArrayList<>());
          recordedConnections.add(recorded);
          return createProxy(
              Connection.class,
              (_, connectionMethod, connectionArguments) -> {
                if (connectionMethod.getName().equals("sendFrame")) {
                  ByteBuf frame = ((ByteBuf) connectionArguments[0]).duplicate();
                  recorded
                      .frames()
                      .add(ByteBufUtil.getBytes(frame.readerIndex(Connection.LENGTH_PREFIX_BYTES)));
                }
                return connectionMethod.invoke(connection, connectionArguments);
              });
        });
  }

  private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
