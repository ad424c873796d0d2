package io.seglog.simulation;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.seglog.protocol.message.BrokerInfo;
import io.seglog.protocol.message.Failure;
import io.seglog.runtime.Address;
import io.seglog.runtime.Environment;
import io.seglog.runtime.network.Connection;
import io.seglog.runtime.network.ConnectionHandler;
import io.seglog.runtime.simulated.Simulator;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.cluster.SimulatedCluster;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.RequestHeader;

/** One simulated connection that sends exactly the Kafka requests that a test supplies. */
public final class SimulatedKafkaClient implements ConnectionHandler {
  public static final String JAVA = "apache-kafka-java";

  /** Stands for any library that sends no software name. */
  public static final String UNNAMED = "unnamed";

  public static final String AIOKAFKA = "aiokafka";

  private static final Set<String> UNNAMED_LIBRARIES = Set.of("", UNNAMED, "kafkajs");
  private static final int FETCH_VERSION = 12;

  private final Simulator simulator;
  private final Connection connection;
  private final Queue<RequestHeader> pendingHeaders = new ArrayDeque<>();
  private final Queue<ApiMessage> responses = new ArrayDeque<>();
  private String clientId = "test";
  private Runnable decodingListener = () -> {};
  private int nextCorrelationId;
  private boolean closed;
  private boolean decodingEnabled = true;

  public SimulatedKafkaClient(
      SimulatedCluster cluster,
      Environment environment,
      SimulatedBroker broker,
      String softwareName) {
    this(cluster, environment, broker);
    if (softwareName.equals(AIOKAFKA)) {
      callApi(new ApiVersionsRequestData(), 0);
    } else if (UNNAMED_LIBRARIES.contains(softwareName)) {
      // This gives the profile of a connection without a handshake, after a round trip.
      nextCorrelationId++;
      callApi(new ApiVersionsRequestData(), 2);
    } else {
      callApi(
          new ApiVersionsRequestData()
              .setClientSoftwareName(softwareName)
              .setClientSoftwareVersion("1"),
          3);
    }
  }

  /** Sends no ApiVersions request, like the further connections of kafka-python and KafkaJS. */
  public SimulatedKafkaClient(
      SimulatedCluster cluster, Environment environment, SimulatedBroker broker) {
    this(cluster, environment, getKafkaAddress(broker));
  }

  /** Connects to the listener at {@code address}, and sends no ApiVersions request. */
  public SimulatedKafkaClient(SimulatedCluster cluster, Environment environment, Address address) {
    simulator = cluster.getSimulator();
    connection = environment.network().connect(address, this);
  }

  private static Address getKafkaAddress(SimulatedBroker broker) {
    BrokerInfo info = broker.findInstance().orElseThrow().context().info();
    return new Address(info.getHost(), info.getKafkaPort());
  }

  public ApiMessage callApi(ApiMessage request, int version) {
    sendRequest(request, version);
    return awaitResponse().orElseThrow();
  }

  /** Fetches partition 0 of {@code topic} without a session. */
  public PartitionData fetchPartition(String topic, String rack, long offset) {
    var response =
        (FetchResponseData) callApi(createFetchRequest(topic, rack, offset), FETCH_VERSION);
    return response.responses().getFirst().partitions().getFirst();
  }

  public static FetchRequestData createFetchRequest(String topic, String rack, long offset) {
    var partition = new FetchPartition().setFetchOffset(offset).setPartitionMaxBytes(1 << 20);
    return new FetchRequestData()
        .setRackId(rack)
        .setMinBytes(1)
        .setMaxWaitMs(500)
        .setTopics(List.of(new FetchTopic().setTopic(topic).setPartitions(List.of(partition))));
  }

  public void sendRequest(ApiMessage request, int version) {
    sendBody(
        ApiKeys.forId(request.apiKey()),
        (short) version,
        MessageUtil.toByteBufferAccessor(request, (short) version).buffer());
  }

  public void sendBody(ApiKeys key, short version, ByteBuffer body) {
    var header = new RequestHeader(key, version, clientId, nextCorrelationId++);
    pendingHeaders.add(header);
    connection.sendFrame(
        connection
            .allocateFrame(0)
            .writeBytes(
                MessageUtil.toByteBufferAccessor(header.data(), header.headerVersion()).buffer())
            .writeBytes(body));
  }

  /** Returns the next response, or nothing if the broker has closed the connection. */
  public Optional<ApiMessage> awaitResponse() {
    simulator.runUntil(() -> closed || hasResponse(), Duration.ofMinutes(1));
    return Optional.ofNullable(responses.poll());
  }

  /** Reports each later response as an empty message of its type. */
  public void disableDecoding() {
    decodingEnabled = false;
  }

  /** {@code listener} runs after this client has decoded a response. */
  public void setDecodingListener(Runnable listener) {
    decodingListener = listener;
  }

  public void setClientId(String clientId) {
    this.clientId = clientId;
  }

  /** Returns a response that has arrived. */
  public ApiMessage takeResponse() {
    return responses.remove();
  }

  public boolean hasResponse() {
    return !responses.isEmpty();
  }

  /** Leaves a response unread, so that this client never reaches the end of the stream. */
  public void pauseReading() {
    connection.setReadingPaused(true);
    sendRequest(new ApiVersionsRequestData(), 0);
  }

  public void close() {
    connection.close();
  }

  @Override
  public void onFrame(ByteBuf frame) {
    if (!decodingEnabled) {
      responses.add(pendingHeaders.remove().apiKey().messageType.newResponse());
      return;
    }
    ByteBuffer bytes = ByteBuffer.wrap(ByteBufUtil.getBytes(frame));
    responses.add(AbstractResponse.parseResponse(bytes, pendingHeaders.remove()).data());
    if (bytes.hasRemaining()) {
      throw new AssertionError(bytes.remaining() + " unexpected bytes follow the response");
    }
    decodingListener.run();
  }

  @Override
  public void onClose(Failure cause) {
    closed = true;
  }
}
