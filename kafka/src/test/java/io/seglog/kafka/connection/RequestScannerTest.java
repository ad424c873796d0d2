package io.seglog.kafka.connection;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.seglog.protocol.MalformedDataException;
import java.nio.ByteBuffer;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.CreatePartitionsRequestData.CreatePartitionsTopic;
import org.apache.kafka.common.message.CreatePartitionsRequestData.CreatePartitionsTopicCollection;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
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

  @Test
  void acceptsCreatePartitionsWithManyHexadecimalNames() {
    ByteBuffer body = encodeCreatePartitions(20_000);
    Throwable refusal = catchThrowable(() -> scanRequest(body));
    assertAll(() -> assertThat(refusal).isNull());
  }

  /** Even a presized table takes quadratic time for these names. */
  @Test
  void refusesCreatePartitionsWithManyEqualNames() {
    int topicCount = 8000;
    ByteBuffer body = ByteBuffer.allocate(32 * topicCount).putInt(topicCount);
    for (int index = 0; index < topicCount; index++) {
      // Version 0 has the name, the partition count and the length of the assignments.
      body.putShort((short) 11).put("tenant-4e20".getBytes(UTF_8)).putInt(2).putInt(-1);
    }
    body.putInt(1000).put((byte) 0).flip();

    assertThatThrownBy(() ->
            RequestScanner.estimateHandlerBytes(
                ApiKeys.CREATE_PARTITIONS, (short) 0, body, Long.MAX_VALUE))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining("repeated or colliding keys");
  }

  /** Kafka's classes build the error response of this API in a table that grows. */
  @Test
  @ExpectedToFail(withExceptions = MultipleFailuresError.class)
  void acceptsDeleteGroupsWithManyHexadecimalNames() {
    var request =
        new DeleteGroupsRequestData()
            .setGroupsNames(IntStream.range(0, 20_000).mapToObj("tenant-%x"::formatted).toList());
    short version = request.highestSupportedVersion();
    ByteBuffer body = MessageUtil.toByteBufferAccessor(request, version).buffer();
    Throwable refusal =
        catchThrowable(() ->
            RequestScanner.estimateHandlerBytes(
                ApiKeys.DELETE_GROUPS, version, body, Long.MAX_VALUE));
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
