package io.seglog.systemtests.kafka;

import io.seglog.runtime.Address;
import io.seglog.systemtests.TestCluster;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import javax.net.SocketFactory;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;

/** One blocking connection that sends exactly the Kafka requests or bytes that a test supplies. */
public final class WireClient implements AutoCloseable {
  private final Socket socket;
  private final ArrayDeque<RequestHeader> pendingHeaders = new ArrayDeque<>();
  private int nextCorrelationId;

  public WireClient(TestCluster cluster, int brokerId) {
    this(Address.parse(cluster.readState().getBroker(brokerId).kafkaAddress()));
  }

  public WireClient(Address address) {
    this(address, TestCluster.TIMEOUT);
  }

  public WireClient(Address address, Duration readTimeout) {
    this(address, readTimeout, SocketFactory.getDefault());
  }

  public WireClient(Address address, Duration readTimeout, SocketFactory socketFactory) {
    try {
      socket = socketFactory.createSocket(address.host(), address.port());
      socket.setSoTimeout((int) readTimeout.toMillis());
      socket.setTcpNoDelay(true);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Connects with a software name, so that the broker does not act as the client's gateway. */
  public static WireClient connectNamed(TestCluster cluster, int brokerId) {
    var client = new WireClient(cluster, brokerId);
    client.callApi(createHandshake(), 3);
    return client;
  }

  public static ApiVersionsRequestData createHandshake() {
    return new ApiVersionsRequestData()
        .setClientSoftwareName("wire-client")
        .setClientSoftwareVersion("1");
  }

  public AbstractResponse callApi(AbstractRequest request) {
    sendRequest(request.data(), request.version());
    return readResponse();
  }

  public ApiMessage callApi(ApiMessage request, int version) {
    sendRequest(request, version);
    return receiveResponse();
  }

  public void sendRequest(ApiMessage request, int version) {
    var header =
        new RequestHeader(
            ApiKeys.forId(request.apiKey()), (short) version, "test", nextCorrelationId++);
    if (!(request instanceof ProduceRequestData produce && produce.acks() == 0)) {
      pendingHeaders.add(header);
    }
    ByteBuffer body =
        RequestUtils.serialize(header.data(), header.headerVersion(), request, (short) version);
    sendBytes(createFrame(body));
  }

  public static byte[] createFrame(ByteBuffer body) {
    return ByteBuffer.allocate(Integer.BYTES + body.remaining())
        .putInt(body.remaining())
        .put(body)
        .array();
  }

  /** Returns the next response, which must have the correlation id of the oldest request. */
  ApiMessage receiveResponse() {
    return readResponse().data();
  }

  public AbstractResponse readResponse() {
    return AbstractResponse.parseResponse(receiveFrame(), pendingHeaders.remove());
  }

  public void sendBytes(byte[] bytes) {
    try {
      socket.getOutputStream().write(bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Throws {@link UncheckedIOException} with an {@code EOFException} if the broker has closed. */
  public ByteBuffer receiveFrame() {
    try {
      var input = new DataInputStream(socket.getInputStream());
      return ByteBuffer.wrap(input.readNBytes(input.readInt()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public void shutDownOutput() throws IOException {
    socket.shutdownOutput();
  }

  @Override
  public void close() {
    try {
      socket.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
