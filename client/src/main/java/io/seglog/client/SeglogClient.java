package io.seglog.client;

import io.seglog.client.admin.Admin;
import io.seglog.client.common.ClientConfig;
import io.seglog.client.common.ClientLoop;
import io.seglog.client.consumer.Consumer;
import io.seglog.client.consumer.ConsumerConfig;
import io.seglog.client.group.GroupAdmin;
import io.seglog.client.group.GroupConsumer;
import io.seglog.client.group.GroupConsumerConfig;
import io.seglog.client.producer.Producer;
import io.seglog.client.producer.ProducerConfig;
import io.seglog.runtime.Environment;
import java.util.List;

/**
 * Creates the producers, consumers and admin client of one cluster, which all run on one event
 * loop. Thread-safe. Connections open on demand, so an unreachable cluster is reported by the first
 * operation.
 *
 * {@snippet :
 * try (var client = SeglogClient.connect("127.0.0.1:9093")) {
 *   client.getAdmin().createTopic("clicks", 12, Map.of()).join();
 *   client.createProducer().send(ProducerRecord.of("clicks", key, value)).join();
 * }
 * }
 */
public final class SeglogClient implements AutoCloseable {
  private final ClientLoop loop;
  private final Admin admin;

  private SeglogClient(ClientLoop loop) {
    this.loop = loop;
    admin = new Admin(loop);
  }

  /** Creates a client from a comma-separated list of {@code HOST:PORT} addresses. */
  public static SeglogClient connect(String bootstrapAddresses) {
    return connect(ClientConfig.of(bootstrapAddresses));
  }

  /** Creates a client with its own event loop, which runs on a daemon thread. */
  public static SeglogClient connect(ClientConfig config) {
    return new SeglogClient(new ClientLoop(config, null));
  }

  /** Creates a client on an event loop that the caller owns, and that many clients may share. */
  public static SeglogClient connect(ClientConfig config, Environment sharedEnvironment) {
    return new SeglogClient(new ClientLoop(config, sharedEnvironment));
  }

  public Producer createProducer() {
    return createProducer(ProducerConfig.DEFAULT);
  }

  public Producer createProducer(ProducerConfig config) {
    return new Producer(loop, config);
  }

  public Consumer createConsumer() {
    return createConsumer(ConsumerConfig.DEFAULT);
  }

  public Consumer createConsumer(ConsumerConfig config) {
    return new Consumer(loop, config);
  }

  public GroupConsumer createGroupConsumer(String group, String... topics) {
    return createGroupConsumer(GroupConsumerConfig.of(group, List.of(topics)));
  }

  public GroupConsumer createGroupConsumer(GroupConsumerConfig config) {
    return new GroupConsumer(loop, config);
  }

  public GroupAdmin getGroupAdmin() {
    return new GroupAdmin(loop);
  }

  public Admin getAdmin() {
    return admin;
  }

  /**
   * Closes the remaining producers, which waits for their records, and the remaining consumers.
   * Admin operations that are still running fail.
   */
  @Override
  public void close() {
    loop.close();
  }
}
