package io.seglog.server.listener;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seglog.client.group.GroupConsumer;
import io.seglog.client.producer.ProducerRecord;
import io.seglog.protocol.message.ErrorCode;
import java.util.Map;
import org.junit.jupiter.api.Test;

class GroupResetErrorTest extends ClientFixture {
  @Test
  void refusesResetOfSubscribedTopicAsGroupNotEmpty() {
    client.createProducer().send(ProducerRecord.of(topic, null)).join();
    try (GroupConsumer consumer = client.createGroupConsumer(topic, topic)) {
      consumer.poll(POLL_TIMEOUT);

      assertThatThrownBy(() -> client.getGroupAdmin().resetOffsets(topic, Map.of(range, 0L)).join())
          .cause()
          .hasFieldOrPropertyWithValue("code", ErrorCode.GROUP_NOT_EMPTY);
    }
  }
}
