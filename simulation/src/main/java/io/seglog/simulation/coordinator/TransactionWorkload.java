package io.seglog.simulation.coordinator;

import io.seglog.client.admin.AdminCore;
import io.seglog.client.common.ClientContext;
import io.seglog.client.common.TopicRange;
import io.seglog.client.producer.ProducerConfig;
import io.seglog.client.producer.ProducerCore;
import io.seglog.client.producer.ProducerRecord;
import io.seglog.client.producer.SendCallback;
import io.seglog.history.TransactionHistory;
import io.seglog.history.TransactionHistory.Transaction;
import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.Isolation;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.simulation.cluster.Sampler;
import io.seglog.simulation.cluster.SimulatedCluster;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.apache.kafka.common.protocol.Errors;

/** Transactional and plain producers, readers and an administrator on topics of one range. */
final class TransactionWorkload {
  private static final int PRODUCER_COUNT = 4;

  /** A record's value, whose prefix is the record's key. */
  record Value(long key, long recordId, long sendNanos) {
    static long parseRecordId(ByteBuffer bytes) {
      return Long.parseLong(StandardCharsets.UTF_8.decode(bytes).toString().split("=", 2)[1]);
    }

    @Override
    public String toString() {
      return key + "=" + recordId;
    }
  }

  final SimulatedCluster cluster;
  final List<TransactionTopic> topics;
  final List<ClientContext> readerClients = new ArrayList<>();
  final List<RandomProducer> producers = new ArrayList<>();
  final List<RandomReader> readers = new ArrayList<>();
  final AdminCore admin;

  /** The final errors that producers may get after what has happened to the cluster. */
  final Set<Errors> excusedErrors = EnumSet.noneOf(Errors.class);

  boolean isRunning = true;
  boolean isTrimming = true;

  private final Sampler sampler;
  private final TransactionHistory history;
  private final ProducerCore plainProducer;

  /** At least one of {@code topics} must not be recreated, to hold the groups' offsets. */
  TransactionWorkload(SimulatedCluster cluster, List<TransactionTopic> topics) {
    this.cluster = cluster;
    this.topics = topics;
    cluster.setClockJumpListener(
        brokerId -> topics.forEach(topic -> topic.recordClockJump(brokerId)));
    sampler = cluster.getSampler();
    history = cluster.getHistory().getTransactions();
    ClientContext client = cluster.addClient(Duration.ofSeconds(10));
    admin = new AdminCore(client);
    plainProducer = new ProducerCore(client, ProducerConfig.DEFAULT);
    for (String datacenter : List.of("", "dc0", "dc1")) {
      readerClients.add(cluster.addClient(Duration.ofSeconds(10), datacenter));
    }
    for (TransactionTopic topic : topics) {
      cluster
          .getSimulator()
          .<Boolean>awaitResult(done -> createTopic(topic, () -> done.accept(true)));
    }
    List<TransactionTopic> offsetTopics =
        topics.stream().filter(topic -> !topic.isRecreated()).toList();
    for (int index = 0; index < PRODUCER_COUNT; index++) {
      // Each producer is the only writer of its position.
      String suffix = index < offsetTopics.size() ? "" : "-" + index / offsetTopics.size();
      var position =
          new GroupPosition(
              TransactionRequests.DEFAULT_GROUP + suffix,
              offsetTopics.get(index % offsetTopics.size()).name);
      int version = 1 + index % 2;
      producers.add(
          new RandomProducer(
              this, position.topic() + "-VERSION_" + version + suffix, position, version == 2));
    }
    addReaders();
    repeatAction(10, 3000, this::sendPlainRecord);
    for (TransactionTopic topic : topics) {
      if (topic.hasFeature(TransactionTopic.Feature.TRIMMED)) {
        repeatAction(300, 8000, () -> trimTopic(topic));
      }
      if (topic.isRecreated()) {
        repeatAction(
            2000, 20_000, () -> admin.deleteTopic(topic.name, _ -> createTopic(topic, () -> {})));
      }
    }
  }

  /** Starts further readers at the start of every topic. */
  void addReaders() {
    for (TransactionTopic topic : topics) {
      readers.add(new RandomReader.KafkaReader(this, topic, Isolation.READ_COMMITTED));
      readers.add(new RandomReader.NativeReader(this, topic, Isolation.READ_COMMITTED));
      readers.add(
          sampler.drawBoolean(0.5)
              ? new RandomReader.KafkaReader(this, topic, Isolation.READ_UNCOMMITTED)
              : new RandomReader.NativeReader(this, topic, Isolation.READ_UNCOMMITTED));
    }
  }

  Value addRecord(Transaction transaction, TransactionTopic topic) {
    long key =
        topic.hasFeature(TransactionTopic.Feature.COMPACTED)
            ? sampler.drawInteger(1, topic.getKeyCount())
            : TransactionHistory.NONE;
    return new Value(key, transaction.addRecord(topic.name, key), cluster.getNanoTime());
  }

  void repeatAction(double minMillis, double maxMillis, Runnable action) {
    cluster.scheduleTask(
        sampler.drawDuration(minMillis, maxMillis),
        () -> {
          if (isRunning) {
            action.run();
            repeatAction(minMillis, maxMillis, action);
          }
        });
  }

  void createTopic(TransactionTopic topic, Runnable callback) {
    admin.createTopic(
        topic.name,
        1,
        topic.drawConfig(),
        result -> {
          if (result.isSuccess() || result.hasErrorCode(ErrorCode.TOPIC_EXISTS)) {
            callback.run();
          } else {
            cluster.scheduleTask(Duration.ofMillis(100), () -> createTopic(topic, callback));
          }
        });
  }

  /** A plain record is a transaction that commits when it is stored. */
  private void sendPlainRecord() {
    TransactionTopic topic = sampler.drawElement(topics);
    Transaction transaction = history.beginTransaction(TransactionHistory.NO_TRANSACTIONAL_ID);
    Value value = addRecord(transaction, topic);
    transaction.beginCommit();
    plainProducer.send(
        ProducerRecord.of(
            topic.name,
            Long.toString(value.key()).getBytes(StandardCharsets.UTF_8),
            value.toString().getBytes(StandardCharsets.UTF_8)),
        new SendCallback() {
          @Override
          public void onAcknowledged(RangeId rangeId, long offset) {
            topic.recordOffset(value, offset);
            transaction.recordCommit();
          }

          @Override
          public void onFailed(Failure failure) {}
        });
  }

  private void trimTopic(TransactionTopic topic) {
    TopicRange range = topic.getRange();
    admin.findOffset(
        range,
        ClientMethods.LATEST_TIMESTAMP,
        Isolation.READ_UNCOMMITTED,
        end -> {
          if (end.isSuccess() && isTrimming) {
            long offset = end.getValue().getOffset() - sampler.drawLogUniform(1, 200) + 1;
            topic.recordTrim(offset);
            admin.trimRange(range, Math.max(0, offset), _ -> {});
          }
        });
  }
}
