package io.seglog.kafka.connection;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.seglog.runtime.Environment;
import io.seglog.runtime.limits.MemoryBudget;
import io.seglog.runtime.network.Connection;
import io.seglog.runtime.simulated.Simulator;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.junit.jupiter.api.Test;

/** Unless its close is deferred, the whole backlog of a producer that closes is read at once. */
class PeerCloseDeferralTest {
  private static final int LIMIT_BYTES = 1 << 20;
  private static final short PRODUCE_VERSION = 9;

  private final Environment environment = new Simulator(1).createEnvironment("broker");
  private final MemoryBudget requestMemory = new MemoryBudget(LIMIT_BYTES);
  private final FrameMemory frameMemory = new FrameMemory(LIMIT_BYTES);
  private final List<String> calledMethodNames = new ArrayList<>();

  @Test
  void defersCloseOnceFrameWaitsForMemory() {
    assertThat(createConnection().admitFrame(LIMIT_BYTES / 2)).isTrue();
    assertThat(calledMethodNames).doesNotContain("deferPeerClose");

    assertThat(createConnection().admitFrame(LIMIT_BYTES / 2)).isFalse();

    assertThat(calledMethodNames).contains("deferPeerClose");
  }

  @Test
  void defersCloseOnceFirstUnacknowledgedProduceWaitsForMemory() {
    requestMemory.openReservation().resize(LIMIT_BYTES);
    KafkaConnection connection = createConnection();

    connection.onFrame(encodeUnacknowledgedProduce());

    assertThat(connection.hasDelayedRequest()).isTrue();
    assertThat(calledMethodNames).contains("deferPeerClose");
  }

  private KafkaConnection createConnection() {
    var connection =
        (Connection)
            Proxy.newProxyInstance(
                Connection.class.getClassLoader(),
                new Class<?>[] {Connection.class},
                (_, method, _) -> {
                  calledMethodNames.add(method.getName());
                  return method.getName().equals("isWritable") ? true : null;
                });
    var registry = new ApiRegistry();
    registry.registerApi(ApiKeys.PRODUCE, PRODUCE_VERSION, ProduceRequest.class, _ -> {});
    return new KafkaConnection(
        environment,
        connection,
        registry,
        LIMIT_BYTES,
        requestMemory,
        new MemoryBudget(LIMIT_BYTES),
        frameMemory,
        new KafkaMetrics(environment.metrics()));
  }

  private static ByteBuf encodeUnacknowledgedProduce() {
    var partition =
        new PartitionProduceData()
            .setRecords(
                MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[200_000])));
    var produce = new ProduceRequestData().setAcks((short) 0);
    produce
        .topicData()
        .add(new TopicProduceData().setName("clicks").setPartitionData(List.of(partition)));
    return Unpooled.wrappedBuffer(
        new ProduceRequest(produce, PRODUCE_VERSION)
            .serializeWithHeader(new RequestHeader(ApiKeys.PRODUCE, PRODUCE_VERSION, "client", 1)));
  }
}
