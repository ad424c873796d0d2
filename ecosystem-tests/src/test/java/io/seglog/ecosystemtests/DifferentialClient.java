package io.seglog.ecosystemtests;

import io.seglog.ecosystemtests.RequestTemplate.Mutation;
import io.seglog.runtime.Address;
import io.seglog.systemtests.kafka.WireClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.ResponseHeader;

/** Sends the requests of one case to one cluster, and finds their broker by trying each. */
final class DifferentialClient implements AutoCloseable {
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration RETRY_DELAY = Duration.ofMillis(50);
  private static final int MAX_ATTEMPT_COUNT = 200;
  private static final Set<String> RETRIED_ERRORS =
      Set.of(
          "NOT_LEADER_OR_FOLLOWER",
          "NOT_COORDINATOR",
          "COORDINATOR_NOT_AVAILABLE",
          "COORDINATOR_LOAD_IN_PROGRESS",
          "CONCURRENT_TRANSACTIONS");

  /** How a request is framed, and whether the client then shuts down its output. */
  enum Framing {
    COMPLETE(false, frame -> frame),
    HALF_CLOSE(true, frame -> frame),
    TRUNCATED_FRAME(true, frame -> Arrays.copyOf(frame, frame.length - 1)),
    TRUNCATED_SIZE(true, frame -> Arrays.copyOf(frame, 2)),
    TRUNCATED_BODY(false, frame -> resizeFrame(frame, frame.length - 1)),
    TRAILING_BYTE(false, frame -> resizeFrame(frame, frame.length + 1)),
    EMPTY_FRAME(false, _ -> new byte[Integer.BYTES]),
    NEGATIVE_SIZE(false, frame -> ByteBuffer.wrap(frame).putInt(0, -1).array()),
    EXCESSIVE_SIZE(false, frame -> ByteBuffer.wrap(frame).putInt(0, Integer.MAX_VALUE).array()),
    UNKNOWN_API(false, frame -> ByteBuffer.wrap(frame).putShort(4, (short) 999).array()),
    UNSUPPORTED_VERSION(false, frame -> ByteBuffer.wrap(frame).putShort(6, (short) 99).array());

    private final boolean endsOutput;

    @SuppressWarnings("ImmutableEnumChecker")
    private final UnaryOperator<byte[]> modifier;

    Framing(boolean endsOutput, UnaryOperator<byte[]> modifier) {
      this.endsOutput = endsOutput;
      this.modifier = modifier;
    }

    private static byte[] resizeFrame(byte[] frame, int sizeBytes) {
      return ByteBuffer.wrap(Arrays.copyOf(frame, sizeBytes))
          .putInt(0, sizeBytes - Integer.BYTES)
          .array();
    }
  }

  private final List<Address> brokers;
  private final Map<String, String> variables = new HashMap<>();
  private final Map<Integer, WireClient> connectionsByBroker = new HashMap<>();
  private int brokerIndex;

  DifferentialClient(List<Address> brokers, String caseName) {
    this.brokers = brokers;
    variables.put("name", caseName);
  }

  ResponseSummary callApi(
      RequestTemplate template, short version, Mutation mutation, Framing framing)
      throws IOException, InterruptedException {
    var header = new RequestHeader(template.key(), version, "test", 1);
    ByteBuffer head =
        MessageUtil.toByteBufferAccessor(header.data(), header.headerVersion()).buffer();
    ByteBuffer body = template.encodeBody(version, mutation, variables);
    byte[] frame =
        framing.modifier.apply(
            WireClient.createFrame(
                ByteBuffer.allocate(head.remaining() + body.remaining())
                    .put(head)
                    .put(body)
                    .flip()));
    // The refusal of an ApiVersions request has version 0.
    short responseVersion = framing == Framing.UNSUPPORTED_VERSION ? 0 : version;
    for (int attempt = 1; ; attempt++) {
      ResponseSummary summary = sendFrame(template.key(), responseVersion, frame, framing);
      if (attempt == MAX_ATTEMPT_COUNT
          || Collections.disjoint(summary.getErrors(), RETRIED_ERRORS)) {
        return summary;
      }
      // After this error, Kafka's clients repeat the request on the same connection.
      if (!summary.getErrors().contains("COORDINATOR_LOAD_IN_PROGRESS")) {
        brokerIndex = (brokerIndex + 1) % brokers.size();
      }
      Thread.sleep(RETRY_DELAY);
    }
  }

  /** Waits until each broker knows the topic, because Kafka's learn of it asynchronously. */
  void waitForTopic(RequestTemplate metadata, short version)
      throws IOException, InterruptedException {
    for (int index = 0, attempt = 0; index < brokers.size(); attempt++) {
      brokerIndex = index;
      if (callApi(metadata, version, Mutation.NONE, Framing.COMPLETE).getErrors().isEmpty()) {
        index++;
      } else if (attempt > 3 * MAX_ATTEMPT_COUNT) {
        throw new AssertionError(brokers.get(index) + " lacks topic=" + variables.get("name"));
      } else {
        Thread.sleep(RETRY_DELAY);
      }
    }
    brokerIndex = Integer.parseInt(variables.get("leader_id"));
  }

  @Override
  public void close() {
    connectionsByBroker.values().forEach(WireClient::close);
    connectionsByBroker.clear();
  }

  private ResponseSummary sendFrame(ApiKeys key, short version, byte[] frame, Framing framing)
      throws IOException {
    WireClient connection = connectionsByBroker.computeIfAbsent(brokerIndex, this::openConnection);
    connection.sendBytes(frame);
    if (framing.endsOutput) {
      connection.shutDownOutput();
    }
    ByteBuffer response;
    try {
      response = connection.receiveFrame();
    } catch (UncheckedIOException e) {
      close();
      return new ResponseSummary(
          e.getCause() instanceof SocketTimeoutException ? "no response" : "disconnect");
    }
    if (framing.endsOutput) {
      close();
    }
    ResponseHeader.parse(response, key.responseHeaderVersion(version));
    return new ResponseSummary(
        key.messageType.responseSchemas()[version].read(response), variables);
  }

  private WireClient openConnection(int index) {
    var connection = new WireClient(brokers.get(index), READ_TIMEOUT);
    connection.callApi(WireClient.createHandshake(), 3);
    return connection;
  }
}
