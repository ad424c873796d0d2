package io.seglog.systemtests.kafka;

import io.seglog.systemtests.TestCluster;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.requests.ResponseHeader;

/**
 * Makes a producer renumber batches that are stored. It advertises itself as the only broker, and
 * forwards all requests to {@code brokerId}. Once three batches are stored, it fails the first for
 * good, as a delivery timeout does, and disconnects without answering the others.
 */
final class RenumberingProxy implements AutoCloseable {
  private static final int WITHHELD_COUNT = 3;

  private final Queue<Runnable> failureSenders = new ConcurrentLinkedQueue<>();

  private final TestCluster cluster;
  private final int brokerId;

  private final ServerSocket listener;

  // Interrupting a virtual thread closes the socket on which it blocks.
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

  RenumberingProxy(TestCluster cluster, int brokerId) throws IOException {
    this.cluster = cluster;
    this.brokerId = brokerId;

    listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    var _ = threads.submit(this::acceptConnections);
  }

  String getAddress() {
    return listener.getInetAddress().getHostAddress() + ":" + listener.getLocalPort();
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }

  private Void acceptConnections() throws IOException {
    while (true) {
      Socket client = listener.accept();
      var _ = threads.submit(() -> forwardRequests(client));
    }
  }

  private Void forwardRequests(Socket client) throws IOException {
    try (client;
        var broker = new WireClient(cluster, brokerId)) {
      var input = new DataInputStream(client.getInputStream());
      while (true) {
        ByteBuffer frame = ByteBuffer.wrap(input.readNBytes(input.readInt()));
        RequestHeader header = RequestHeader.parse(frame);
        ApiMessage request =
            AbstractRequest.parseRequest(
                    header.apiKey(), header.apiVersion(), new ByteBufferAccessor(frame))
                .request
                .data();
        ApiMessage response = broker.callApi(request, header.apiVersion());
        if (response instanceof MetadataResponseData metadata) {
          // librdkafka takes brokers with one address for one broker whose id keeps changing.
          var node = metadata.brokers().find(brokerId).duplicate().setPort(listener.getLocalPort());
          metadata.brokers().clear();
          metadata.setControllerId(brokerId).brokers().add(node);
        }
        if (header.apiKey() != ApiKeys.PRODUCE || failureSenders.size() == WITHHELD_COUNT) {
          sendResponse(client, header, response);
          continue;
        }
        WireTopic.getProduceResult(response).setErrorCode(Errors.INVALID_REQUEST.code());
        failureSenders.add(() -> sendResponse(client, header, response));
        if (failureSenders.size() == WITHHELD_COUNT) {
          failureSenders.element().run();
          return null;
        }
      }
    }
  }

  private static void sendResponse(
      Socket client, RequestHeader requestHeader, ApiMessage response) {
    ResponseHeader header = requestHeader.toResponseHeader();
    try {
      client
          .getOutputStream()
          .write(
              WireClient.createFrame(
                  RequestUtils.serialize(
                      header.data(),
                      header.headerVersion(),
                      response,
                      requestHeader.apiVersion())));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
