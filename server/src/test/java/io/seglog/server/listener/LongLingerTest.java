package io.seglog.server.listener;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.producer.Producer;
import io.seglog.client.producer.ProducerConfig;
import io.seglog.client.producer.ProducerRecord;
import io.seglog.client.producer.RecordPosition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A producer whose linger exceeds the 5 s after which a topic without progress is unavailable. */
class LongLingerTest extends ClientFixture {
  @Test
  void waitsForBufferOfHealthyTopic() {
    client.getAdmin().createTopic("other", 1, Map.of()).join();
    ProducerConfig config =
        ProducerConfig.DEFAULT.withLinger(Duration.ofSeconds(7)).withBufferBytes(10_000);
    List<CompletableFuture<RecordPosition>> results = new ArrayList<>();
    try (Producer producer = client.createProducer(config)) {
      results.add(producer.send(ProducerRecord.of("other", new byte[1])));
      producer.flush();
      results.add(producer.send(ProducerRecord.of(topic, new byte[4000])));
      results.add(producer.send(ProducerRecord.of(topic, new byte[4000])));
    }

    assertThat(results).allSatisfy(result -> assertThat(result).isCompleted());
  }
}
