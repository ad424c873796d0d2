package io.seglog.kafka.connection;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assertions.assertAll;

import java.nio.ByteBuffer;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.CreatePartitionsRequestData.CreatePartitionsTopic;
import org.apache.kafka.common.message.CreatePartitionsRequestData.CreatePartitionsTopicCollection;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.MessageUtil;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

class RequestScannerTest {
  private static final short VERSION = 3;

  @Test
  void acceptsCreatePartitionsWithFewerHexadecimalNames() {
    ByteBuffer body = encodeCreatePartitions(1000);
    assertThat(scanRequest(body)).isPositive();
  }

  /** The broker presizes its tables only for the topics of CreateTopics. */
  @Test
  @ExpectedToFail(withExceptions = MultipleFailuresError.class)
  void acceptsCreatePartitionsWithManyHexadecimalNames() {
    ByteBuffer body = encodeCreatePartitions(20_000);
    Throwable refusal = catchThrowable(() -> scanRequest(body));
    assertAll(() -> assertThat(refusal).isNull());
  }

  private static long scanRequest(ByteBuffer body) {
    return RequestScanner.estimateHandlerBytes(
        ApiKeys.CREATE_PARTITIONS, VERSION, body, Long.MAX_VALUE);
  }

  private static ByteBuffer encodeCreatePartitions(int topicCount) {
    var topics = new CreatePartitionsTopicCollection(topicCount + KeyedArrayCost.PRESIZE_MARGIN);
    for (int index = 0; index < topicCount; index++) {
      topics.add(new CreatePartitionsTopic().setName("tenant-%x".formatted(index)).setCount(2));
    }
    var request = new CreatePartitionsRequestData().setTopics(topics);
    return MessageUtil.toByteBufferAccessor(request, VERSION).buffer();
  }
}
