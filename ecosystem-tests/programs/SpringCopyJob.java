import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.springframework.kafka.core.DefaultKafkaConsumerFactory;
import org.springframework.kafka.core.DefaultKafkaProducerFactory;
import org.springframework.kafka.core.KafkaTemplate;
import org.springframework.kafka.listener.ConcurrentMessageListenerContainer;
import org.springframework.kafka.listener.ContainerProperties;
import org.springframework.kafka.listener.DefaultAfterRollbackProcessor;
import org.springframework.kafka.listener.MessageListener;
import org.springframework.kafka.transaction.KafkaTransactionManager;
import org.springframework.util.backoff.FixedBackOff;

/**
 * Copies the numbers in the topic "input" to "output", in one transaction each. The first attempt
 * of every 50th number fails after its copy is acknowledged.
 */
final class SpringCopyJob {
  /** The arguments are the bootstrap servers, the group protocol and the transactional id prefix. */
  public static void main(String[] arguments) {
    var producers =
        new DefaultKafkaProducerFactory<>(
            Map.of("bootstrap.servers", arguments[0], "transaction.timeout.ms", 20_000),
            new StringSerializer(),
            new StringSerializer());
    producers.setTransactionIdPrefix(arguments[2]);
    var template = new KafkaTemplate<>(producers);
    Set<String> failedValues = ConcurrentHashMap.newKeySet();

    var properties = new ContainerProperties("input");
    properties.setKafkaAwareTransactionManager(new KafkaTransactionManager<>(producers));
    properties.setMessageListener(
        (MessageListener<String, String>)
            record -> {
              template.send("output", record.value(), record.value()).join();
              if (Integer.parseInt(record.value()) % 50 == 0 && failedValues.add(record.value())) {
                throw new IllegalStateException("planned rollback of value=" + record.value());
              }
            });
    var consumers =
        new DefaultKafkaConsumerFactory<>(
            Map.of(
                "bootstrap.servers", arguments[0],
                "group.id", "copier",
                "group.protocol", arguments[1],
                "isolation.level", "read_committed",
                "auto.offset.reset", "earliest"),
            StringDeserializer::new,
            StringDeserializer::new);
    var container = new ConcurrentMessageListenerContainer<>(consumers, properties);
    container.setConcurrency(2);
    // The default skips a record after 10 attempts.
    container.setAfterRollbackProcessor(
        new DefaultAfterRollbackProcessor<>(new FixedBackOff(10, FixedBackOff.UNLIMITED_ATTEMPTS)));
    container.start();
  }
}
