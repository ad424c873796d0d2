package io.seglog.kafka.connection;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.requests.RequestHeader;
import org.junit.jupiter.api.Test;

class RequestNamesTest {
  private final ByteBuffer frame =
      MessageUtil.toByteBufferAccessor(
              new RequestHeader(ApiKeys.DESCRIBE_ACLS, (short) 3, "billing\n", 1).data(), (short) 2)
          .buffer();

  @Test
  void namesApiAndEscapesClientId() {
    assertThat(RequestNames.describeFrame(frame))
        .isEqualTo("Kafka request DescribeAcls (apiKey=29, version=3) of clientId=\"billing\\n\"");
  }

  @Test
  void describesTruncatedRequestOfUnknownApi() {
    assertThat(RequestNames.describeFrame(frame.putShort(0, (short) 999).limit(12)))
        .isEqualTo("Kafka request of an unknown API (apiKey=999, version=3) of clientId=\"\"");
  }
}
