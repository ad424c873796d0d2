package io.seglog.simulation.fuzz;

import static io.seglog.simulation.fuzz.FuzzInputs.FUZZED_TOPIC;
import static io.seglog.simulation.fuzz.FuzzInputs.ROUND_COUNT;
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
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.runtime.Address;
import io.seglog.runtime.Environment;
import io.seglog.runtime.network.Connection;
import io.seglog.runtime.network.ConnectionHandler;
import io.seglog.runtime.network.Network;
import io.seglog.simulation.fixture.ClusterFixture;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Replays the connections of a native client, each with one damaged frame. */
class ListenerFuzzTest extends FuzzTestBase {
  private static final ConnectionHandler DISCARDING_HANDLER =
      new ConnectionHandler() {
        @Override
        public void onFrame(ByteBuf frame) {}

        @Override
        public void onClose(Failure cause) {}
      };

  private record RecordedConnection(Address address, List<byte[]> frames) {}

  private final List<RecordedConnection> recordedConnections = new ArrayList<>();

  @Test
  void survivesMutatedClientTraffic() {
    recordClientTraffic();

    for (int round = 0; round < ROUND_COUNT; round++) {
      RecordedConnection recorded = sampler.drawElement(recordedConnections);
      Connection connection = environment.network().connect(recorded.address(), DISCARDING_HANDLER);
      List<byte[]> frames = new ArrayList<>(recorded.frames());
      int mutatedIndex = sampler.random().nextInt(frames.size());
      frames.set(mutatedIndex, inputs.mutateBytes(frames.get(mutatedIndex)));
      frames.forEach(
          frame -> connection.sendFrame(connection.allocateFrame(frame.length).writeBytes(frame)));
      runRound();
      connection.close();
    }

    assertThat(fixture.sumCounter("replication_duplicate_batches"))
        .as("replayed appends that reached their range")
        .isPositive();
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
