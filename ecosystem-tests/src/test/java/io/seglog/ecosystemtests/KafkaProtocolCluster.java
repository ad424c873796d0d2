package io.seglog.ecosystemtests;

import io.seglog.runtime.Address;
import java.io.Closeable;
import java.util.List;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;

/** A cluster of Seglog or of Apache Kafka, so that one test can run against both. */
interface KafkaProtocolCluster extends Closeable {
  /** Returns addresses on 127.0.0.1, indexed by broker id. */
  List<Address> listKafkaAddresses();

  /** Returns whether changes of {@code topic} wait for that broker. */
  boolean leadsMetadata(int brokerId, String topic);

  void setBrokerPaused(int brokerId, boolean isPaused);

  /** Starts to move {@code partition} away from its leader, which is {@code leaderId}. */
  void moveLeader(TopicPartition partition, int leaderId);

  default String getKafkaBootstrap() {
    return String.join(",", listKafkaAddresses().stream().map(Address::toString).toList());
  }

  static <T> T awaitResult(KafkaFuture<T> future) {
    return future.toCompletionStage().toCompletableFuture().join();
  }
}
