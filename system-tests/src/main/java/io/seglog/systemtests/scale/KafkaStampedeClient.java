package io.seglog.systemtests.scale;

import io.netty.buffer.ByteBuf;
import io.seglog.protocol.message.Failure;
import io.seglog.runtime.Address;
import io.seglog.runtime.Cancellable;
import io.seglog.runtime.Environment;
import io.seglog.runtime.network.Connection;
import io.seglog.runtime.network.ConnectionHandler;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.ProduceResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.jspecify.annotations.Nullable;

/**
 * Refreshes a topic's metadata and appends one record to its partition 0, as a Kafka producer does
 * once it has given up on the previous leader. Unlike a real one it has no thread, so one process
 * can run thousands.
 */
final class KafkaStampedeClient {
  /** Brokers list fewer of their peers to this library than to any other. */
  static final String JAVA_LIBRARY = "apache-kafka-java";

  static final String LIBRDKAFKA = "librdkafka";

  private static final short API_VERSIONS_VERSION = 3;
  private static final short METADATA_VERSION = 12;
  private static final short PRODUCE_VERSION = 11;
  private static final int VALUE_SIZE_BYTES = 530;
  private static final int REQUEST_TIMEOUT_MILLIS = 2000;
  private static final long RETRY_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final Environment environment;
  private final List<Address> bootstrapAddresses;
  private final String topicName;
  private final String libraryName;
  private final Map<Address, BrokerConnection> connectionsByAddress = new HashMap<>();
  private CompletableFuture<Long> offsetFuture = CompletableFuture.completedFuture(-1L);
  private IntPredicate isFailedBroker = _ -> false;
  private int bootstrapIndex;

  KafkaStampedeClient(
      Environment environment,
      List<Address> bootstrapAddresses,
      String topicName,
      String libraryName) {
    this.environment = environment;
    this.bootstrapAddresses = bootstrapAddresses;
    this.topicName = topicName;
    this.libraryName = libraryName;
  }

  /** Returns the offset of a record that a leader which is not excluded has acknowledged. */
  CompletableFuture<Long> appendRecord(IntPredicate isExcluded) {
    var future = new CompletableFuture<Long>();
    environment
        .eventLoop()
        .execute(() -> {
          offsetFuture = future;
          isFailedBroker = isExcluded;
          requestMetadata();
        });
    return future;
  }

  void closeClient() {
    environment
        .eventLoop()
        .execute(() ->
            List.copyOf(connectionsByAddress.values())
                .forEach(broker -> broker.connection.close()));
  }

  private void requestMetadata() {
    if (offsetFuture.isDone()) {
      return;
    }
    sendRequest(
        bootstrapAddresses.get(bootstrapIndex % bootstrapAddresses.size()),
        new MetadataRequest.Builder(List.of(topicName), false).build(METADATA_VERSION),
        response -> {
          if (response instanceof MetadataResponse metadata) {
            findLeader(metadata).ifPresentOrElse(this::requestAppend, this::scheduleRetry);
          } else {
            bootstrapIndex++;
            scheduleRetry();
          }
        });
  }

  private Optional<MetadataResponseBroker> findLeader(MetadataResponse metadata) {
    return metadata.data().topics().stream()
        .flatMap(topic -> topic.partitions().stream())
        .filter(partition -> !isFailedBroker.test(partition.leaderId()))
        .flatMap(
            partition -> Stream.ofNullable(metadata.data().brokers().find(partition.leaderId())))
        .findFirst();
  }

  private void requestAppend(MetadataResponseBroker leader) {
    var data = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(REQUEST_TIMEOUT_MILLIS);
    data.topicData()
        .add(
            new ProduceRequestData.TopicProduceData()
                .setName(topicName)
                .setPartitionData(
                    List.of(
                        new ProduceRequestData.PartitionProduceData()
                            .setRecords(
                                MemoryRecords.withRecords(
                                    Compression.NONE,
                                    new SimpleRecord(
                                        System.currentTimeMillis(),
                                        new byte[VALUE_SIZE_BYTES]))))));
    sendRequest(
        new Address(leader.host(), leader.port()),
        new ProduceRequest(data, PRODUCE_VERSION),
        response ->
            findAcknowledgement(response)
                .ifPresentOrElse(
                    partition -> offsetFuture.complete(partition.baseOffset()),
                    this::scheduleRetry));
  }

  private static Optional<PartitionProduceResponse> findAcknowledgement(
      @Nullable AbstractResponse response) {
    return response instanceof ProduceResponse produce
        ? produce.data().responses().stream()
            .flatMap(topic -> topic.partitionResponses().stream())
            .filter(partition -> partition.errorCode() == Errors.NONE.code())
            .findFirst()
        : Optional.empty();
  }

  private void scheduleRetry() {
    environment.eventLoop().schedule(RETRY_BACKOFF_NANOS, this::requestMetadata);
  }

  /** {@code callback} gets null if the connection fails or the request times out. */
  private void sendRequest(
      Address address, AbstractRequest request, Consumer<@Nullable AbstractResponse> callback) {
    connectionsByAddress
        .computeIfAbsent(address, BrokerConnection::new)
        .sendRequest(request, callback);
  }

  private record PendingRequest(
      RequestHeader header, Cancellable timer, Consumer<@Nullable AbstractResponse> callback) {}

  private final class BrokerConnection implements ConnectionHandler {
    private final Address address;
    private final Queue<PendingRequest> pendingRequests = new ArrayDeque<>();
    private final Connection connection;

    BrokerConnection(Address address) {
      this.address = address;
      connection = environment.network().connect(address, this);
      sendRequest(
          new ApiVersionsRequest(
              new ApiVersionsRequestData()
                  .setClientSoftwareName(libraryName)
                  .setClientSoftwareVersion("1"),
              API_VERSIONS_VERSION),
          _ -> {});
    }

    void sendRequest(AbstractRequest request, Consumer<@Nullable AbstractResponse> callback) {
      var header = new RequestHeader(request.apiKey(), request.version(), "stampede", 0);
      ByteBuffer bytes = request.serializeWithHeader(header);
      pendingRequests.add(
          new PendingRequest(
              header,
              environment
                  .eventLoop()
                  .schedule(
                      TimeUnit.MILLISECONDS.toNanos(REQUEST_TIMEOUT_MILLIS), connection::close),
              callback));
      connection.sendFrame(connection.allocateFrame(bytes.remaining()).writeBytes(bytes));
    }

    @Override
    public void onFrame(ByteBuf frame) {
      PendingRequest request = pendingRequests.remove();
      request.timer().cancel();
      request
          .callback()
          .accept(AbstractResponse.parseResponse(frame.nioBuffer(), request.header()));
    }

    @Override
    public void onClose(Failure cause) {
      connectionsByAddress.remove(address);
      for (PendingRequest request : pendingRequests) {
        request.timer().cancel();
        request.callback().accept(null);
      }
      pendingRequests.clear();
    }
  }
}
