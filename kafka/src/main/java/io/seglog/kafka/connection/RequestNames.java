package io.seglog.kafka.connection;

import io.seglog.protocol.Failures;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import org.apache.kafka.common.protocol.ApiKeys;

/** Names a request and its client for the log. */
final class RequestNames {
  private RequestNames() {}

  /** {@code frame} may be malformed after its header's prefix, which the client id follows. */
  static String describeFrame(ByteBuffer frame) {
    int idIndex = KafkaConnection.HEADER_PREFIX_BYTES + Short.BYTES;
    int idBytes = frame.limit() < idIndex ? -1 : frame.getShort(idIndex - Short.BYTES);
    String clientId =
        idBytes < 0 || idBytes > frame.limit() - idIndex
            ? ""
            : StandardCharsets.UTF_8.decode(frame.slice(idIndex, idBytes)).toString();
    return describeRequest(frame.getShort(0), frame.getShort(Short.BYTES), clientId);
  }

  static String describeRequest(short keyId, short version, String clientId) {
    return "Kafka request %s (apiKey=%d, version=%d) of clientId=%s"
        .formatted(
            ApiKeys.hasId(keyId) ? ApiKeys.forId(keyId).name : "of an unknown API",
            keyId,
            version,
            Failures.quoteText(clientId));
  }
}
