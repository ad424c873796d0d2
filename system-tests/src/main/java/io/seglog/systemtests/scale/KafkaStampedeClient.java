package io.seglog.systemtests.scale;

import io.netty.buffer.ByteBuf;
import io.seglog.protocol.message.Failure;
import io.seglog.runtime.Address;
import io.seglog.runtime.Cancellable;
import io.seglog.runtime.Connection;
import io.seglog.runtime.ConnectionHandler;
import io.seglog.runtime.Environment;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.jspecify.annotations.Nullable;

/**
 * Repeats Kafka Metadata requests on one connection, as Kafka's Java client with a stale route
 * does. Unlike that client it has no thread, so one process can run thousands.
 */
final class KafkaMetadataClient implements ConnectionHandler {
  private static final short API_VERSIONS_VERSION = 3;
  private static final short METADATA_VERSION = 12;
  private static final long RETRY_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long REQUEST_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final Environment environment;
  private final List<Address> addresses;
  private final MetadataRequest request;
  private final RequestHeader header =
      new RequestHeader(ApiKeys.METADATA, METADATA_VERSION, "stampede", 0);
  private CompletableFuture<Integer> leaderFuture = CompletableFuture.completedFuture(-1);
  private IntPredicate isFailedBroker = _ -> false;
  private @Nullable Connection connection;
  private Cancellable timer = Cancellable.NONE;
  private int connectionCount;
  private boolean awaitingApiVersions;

  KafkaMetadataClient(Environment environment, List<Address> addresses, String topicName) {
    this.environment = environment;
    this.addresses = addresses;
    request = new MetadataRequest.Builder(List.of(topicName), false).build(METADATA_VERSION);
  }

  /** Returns the leader of partition 0, once a response names one that is not excluded. */
  CompletableFuture<Integer> findLeader(IntPredicate isExcluded) {
    var future = new CompletableFuture<Integer>();
    environment
        .eventLoop()
        .execute(() -> {
          leaderFuture = future;
          isFailedBroker = isExcluded;
          sendRequest();
        });
    return future;
  }

  void closeClient() {
    environment.eventLoop().execute(this::closeConnection);
  }

  @Override
  public void onFrame(ByteBuf frame) {
    if (awaitingApiVersions) {
      awaitingApiVersions = false;
      return;
    }
    var response = (MetadataResponse) AbstractResponse.parseResponse(frame.nioBuffer(), header);
    response.data().topics().stream()
        .flatMap(topic -> topic.partitions().stream())
        .map(partition -> partition.leaderId())
        .filter(leaderId ->
            !isFailedBroker.test(leaderId) && response.data().brokers().find(leaderId) != null)
        .forEach(leaderFuture::complete);
    restartTimer(RETRY_BACKOFF_NANOS, this::sendRequest);
  }

  @Override
  public void onClose(Failure cause) {
    connection = null;
    restartTimer(RETRY_BACKOFF_NANOS, this::sendRequest);
  }

  private void sendRequest() {
    if (leaderFuture.isDone()) {
      return;
    }
    if (connection == null) {
      connection =
          environment.network().connect(addresses.get(connectionCount++ % addresses.size()), this);
      // This request names the client library. Other libraries are sent every broker of the
      // cluster.
      awaitingApiVersions = true;
      sendFrame(
          connection,
          new ApiVersionsRequest.Builder()
              .build(API_VERSIONS_VERSION)
              .serializeWithHeader(
                  new RequestHeader(ApiKeys.API_VERSIONS, API_VERSIONS_VERSION, "stampede", 0)));
    }
    sendFrame(connection, request.serializeWithHeader(header));
    restartTimer(REQUEST_TIMEOUT_NANOS, this::closeConnection);
  }

  private static void sendFrame(Connection connection, ByteBuffer bytes) {
    connection.sendFrame(connection.allocateFrame(bytes.remaining()).writeBytes(bytes));
  }

  private void closeConnection() {
    if (connection != null) {
      connection.close();
    }
  }

  private void restartTimer(long delayNanos, Runnable task) {
    timer.cancel();
    timer = environment.eventLoop().schedule(delayNanos, task);
  }
}
