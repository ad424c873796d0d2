import static java.nio.charset.StandardCharsets.UTF_8;

import io.seglog.client.SeglogClient;
import io.seglog.client.common.TopicRange;
import io.seglog.client.consumer.Consumer;
import io.seglog.client.consumer.ConsumerRecord;
import io.seglog.client.consumer.StartPosition;
import io.seglog.client.producer.Producer;
import io.seglog.client.producer.ProducerRecord;
import io.seglog.client.producer.RecordPosition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/**
 * Creates a topic, appends three records, reads them back and deletes the topic. The optional
 * argument is a broker's native address. See docs/using/java-client.md for the command.
 */
public final class Quickstart {
  private static final int RANGE_COUNT = 4;
  private static final List<String> PAGES = List.of("/home", "/search", "/checkout");

  public static void main(String[] arguments) {
    String topic = "clicks-" + UUID.randomUUID();
    try (var client = SeglogClient.connect(arguments.length > 0 ? arguments[0] : "127.0.0.1:9093")) {
      client.getAdmin().createTopic(topic, RANGE_COUNT, Map.of()).join();
      appendRecords(client.createProducer(), topic);
      printRecords(client.createConsumer(), topic);
      client.getAdmin().deleteTopic(topic).join();
    }
  }

  private static void appendRecords(Producer producer, String topic) {
    // Records with the same key go to the same range, so they keep their order.
    byte[] key = "alice".getBytes(UTF_8);
    List<CompletableFuture<RecordPosition>> results = new ArrayList<>();
    for (String page : PAGES) {
      results.add(producer.send(ProducerRecord.of(topic, key, page.getBytes(UTF_8))));
    }
    results.forEach(CompletableFuture::join);
  }

  private static void printRecords(Consumer consumer, String topic) {
    for (int index = 0; index < RANGE_COUNT; index++) {
      consumer.assign(new TopicRange(topic, index), StartPosition.EARLIEST);
    }
    int recordCount = 0;
    while (recordCount < PAGES.size()) {
      for (ConsumerRecord record : consumer.poll(Duration.ofSeconds(1))) {
        System.out.printf("offset %d: %s%n", record.offset(), new String(record.value(), UTF_8));
        recordCount++;
      }
    }
  }
}
