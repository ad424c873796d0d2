package io.seglog.kafka.connection;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.seglog.runtime.Environment;
import io.seglog.runtime.limits.MemoryBudget;
import io.seglog.runtime.network.Connection;
import io.seglog.runtime.simulated.Simulator;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Each of many connections sends one Produce with acks=0, faster than the broker completes them.
 */
class ProduceAdmissionTest {
  private static final int LIMIT_BYTES = 4 << 20;
  private static final int PRODUCER_COUNT = 1000;
  private static final short PRODUCE_VERSION = 9;

  private final Simulator simulator = new Simulator(1);
  private final Environment environment = simulator.createEnvironment("broker");
  private final MemoryBudget requestMemory = new MemoryBudget(LIMIT_BYTES);
  private final MemoryBudget smallProduceMemory = new MemoryBudget(LIMIT_BYTES);
  private final FrameMemory frameMemory = new FrameMemory(LIMIT_BYTES);
  private final Queue<KafkaCall<ProduceRequest>> pendingCalls = new ArrayDeque<>();

  @ParameterizedTest
  @ValueSource(ints = {20_000, 60_000, 100_000})
  void boundsAdmittedAndWaitingRequestsAndCompletesAll(int valueBytes) {
    ByteBuf frame = encodeProduce(valueBytes);
    List<KafkaConnection> connections = new ArrayList<>();
    while (connections.size() < PRODUCER_COUNT) {
      connections.add(createConnection());
    }
    List<KafkaConnection> unreadConnections = new ArrayList<>(connections);

    int completedCount = 0;
    for (int round = 0; round < PRODUCER_COUNT && completedCount < PRODUCER_COUNT; round++) {
      unreadConnections.removeIf(connection -> tryDeliverFrame(connection, frame));
      long waitingCount = connections.stream().filter(KafkaConnection::hasDelayedRequest).count();
      assertThat(requestMemory.getReservedBytes()).isLessThanOrEqualTo(LIMIT_BYTES * 3L / 2);
      assertThat(waitingCount * valueBytes).as("waiting bytes").isLessThanOrEqualTo(LIMIT_BYTES);
      while (!pendingCalls.isEmpty()) {
        pendingCalls.remove().skipResponse();
        completedCount++;
      }
      simulator.runFor(Duration.ofMillis(20));
    }

    assertThat(unreadConnections).isEmpty();
    assertThat(completedCount).isEqualTo(PRODUCER_COUNT);
    assertThat(requestMemory.getReservedBytes()).isZero();
    assertThat(smallProduceMemory.getReservedBytes()).isZero();
    assertThat(frameMemory.getBudget().getReservedBytes()).isZero();
  }

  @Test
  void admitsLargerRequestBeforeLaterSmallProduces() {
    ByteBuf smallFrame = encodeProduce(20_000);
    while (requestMemory.getReservedBytes() < LIMIT_BYTES) {
      assertThat(tryDeliverFrame(createConnection(), smallFrame)).isTrue();
    }
    KafkaConnection connection = createConnection();
    ByteBuf largeFrame = encodeProduce(300_000);
    assertThat(tryDeliverFrame(connection, largeFrame)).isTrue();
    assertThat(connection.hasDelayedRequest()).isTrue();

    for (int count = 0; count < 2 * PRODUCER_COUNT; count++) {
      pendingCalls.remove().skipResponse();
      tryDeliverFrame(createConnection(), smallFrame);
      simulator.runFor(Duration.ofMillis(10));
    }

    assertAll(() -> assertThat(connection.hasDelayedRequest()).isFalse());
  }

  private static boolean tryDeliverFrame(KafkaConnection connection, ByteBuf frame) {
    boolean isAdmitted = connection.admitFrame(frame.readableBytes());
    if (isAdmitted) {
      connection.onFrame(frame.duplicate());
    }
    return isAdmitted;
  }

  private KafkaConnection createConnection() {
    var connection =
        (Connection)
            Proxy.newProxyInstance(
                Connection.class.getClassLoader(),
                new Class<?>[] {Connection.class},
                (_, method, _) -> method.getName().equals("isWritable") ? true : null);
    var registry = new ApiRegistry();
    registry.registerApi(ApiKeys.PRODUCE, PRODUCE_VERSION, ProduceRequest.class, pendingCalls::add);
    return new KafkaConnection(
        environment,
        connection,
        registry,
        LIMIT_BYTES,
        requestMemory,
        smallProduceMemory,
        frameMemory,
        new KafkaMetrics(environment.metrics()));
  }

  private static ByteBuf encodeProduce(int valueBytes) {
    var partition =
        new PartitionProduceData()
            .setRecords(
                MemoryRecords.withRecords(
                    Compression.NONE, new SimpleRecord(new byte[valueBytes])));
    var produce = new ProduceRequestData().setAcks((short) 0);
    produce
        .topicData()
        .add(new TopicProduceData().setName("clicks").setPartitionData(List.of(partition)));
    return Unpooled.wrappedBuffer(
        new ProduceRequest(produce, PRODUCE_VERSION)
            .serializeWithHeader(new RequestHeader(ApiKeys.PRODUCE, PRODUCE_VERSION, "client", 1)));
  }
}
