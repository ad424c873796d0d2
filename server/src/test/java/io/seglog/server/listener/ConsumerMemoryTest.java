package io.seglog.server.listener;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seglog.client.common.TopicRange;
import io.seglog.client.consumer.AssignmentException;
import io.seglog.client.consumer.Consumer;
import io.seglog.client.consumer.ConsumerConfig;
import io.seglog.client.consumer.ConsumerRecord;
import io.seglog.client.consumer.RecordHandler;
import io.seglog.client.consumer.StartPosition;
import io.seglog.client.producer.Producer;
import io.seglog.client.producer.ProducerConfig;
import io.seglog.client.producer.ProducerRecord;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.record.Compression;
import io.seglog.protocol.record.RecordCursor;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class ConsumerMemoryTest extends ClientFixture {
  private static final int BUFFER_BYTES = 1 << 20;
  private static final int VALUE_BYTES = 20_000;
  private static final int RECORD_COUNT = 2000;

  /** All 40 MB of records fit in one window of compressed bytes. */
  @Test
  void decodesNoMoreThanBufferBytesAtATime() {
    try (Producer producer =
        client.createProducer(ProducerConfig.DEFAULT.withCompression(Compression.ZSTD))) {
      for (int index = 0; index < RECORD_COUNT; index++) {
        var _ = producer.send(ProducerRecord.of(topic, new byte[VALUE_BYTES]));
      }
    }
    Consumer consumer = client.createConsumer(new ConsumerConfig(BUFFER_BYTES));
    consumer.assign(range, StartPosition.ofOffset(3));

    for (long nextOffset = 3; nextOffset < RECORD_COUNT; ) {
      List<ConsumerRecord> records = consumer.poll(POLL_TIMEOUT);
      assertThat(records.size()).isBetween(1, BUFFER_BYTES / VALUE_BYTES + 1);
      for (ConsumerRecord record : records) {
        assertThat(record.offset()).isEqualTo(nextOffset++);
      }
      // The event loop processes what it has received before it answers.
      client.getAdmin().lookupTopic(topic).join();
    }
  }

  @Test
  void reportsErrorOfEventLoopFromPoll() {
    appendRecords(1);
    Consumer consumer = client.createConsumer();
    consumer.assign(range, StartPosition.EARLIEST);
    assertThat(consumer.poll(POLL_TIMEOUT)).hasSize(1);
    client
        .createConsumer()
        .assign(
            range,
            StartPosition.EARLIEST,
            new RecordHandler() {
              @Override
              public void onRecord(TopicRange recordRange, RecordCursor record) {
                throw new AssertionError("injected error");
              }

              @Override
              public void onFailure(TopicRange failedRange, Failure failure) {}
            });

    assertThatThrownBy(() -> consumer.poll(Duration.ofSeconds(20)))
        .isInstanceOf(AssignmentException.class)
        .hasMessageContaining("injected error");
    consumer.assign(range, StartPosition.EARLIEST);
    assertThat(consumer.poll(POLL_TIMEOUT)).hasSize(1);
  }
}
