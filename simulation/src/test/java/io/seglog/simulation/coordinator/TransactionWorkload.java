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
import io.seglog.simulation.coordinator.WireProducer.Protocol;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Transactional and plain producers, readers and an administrator on topics of one range. */
final class TransactionWorkload {
  static final String RECREATED_TOPIC = "recreated";
  static final List<String> TOPICS =
      List.of("permanent", "compacted", "trimmed", "expiring", RECREATED_TOPIC);

  /** A record's value, whose prefix is the record's key. */
  record Value(long key, long recordId) {
    static long parseRecordId(ByteBuffer bytes) {
      return Long.parseLong(StandardCharsets.UTF_8.decode(bytes).toString().split("=", 2)[1]);
    }

    @Override
    public String toString() {
      return key + "=" + recordId;
    }
  }

  final SimulatedCluster cluster;
  final List<ClientContext> readerClients = new ArrayList<>();
  final List<RandomProducer> producers = new ArrayList<>();
  final List<RandomReader> readers = new ArrayList<>();
  final AdminCore admin;
  boolean isRunning = true;

  private final Sampler sampler;
  private final TransactionHistory history;
  private final ProducerCore plainProducer;

  TransactionWorkload(SimulatedCluster cluster) {
    this.cluster = cluster;
    sampler = cluster.getSampler();
    history = cluster.getHistory().getTransactions();
    ClientContext client = cluster.addClient(Duration.ofSeconds(10));
    admin = new AdminCore(client);
    plainProducer = new ProducerCore(client, ProducerConfig.DEFAULT);
    for (String datacenter : List.of("", "dc0", "dc1")) {
      readerClients.add(cluster.addClient(Duration.ofSeconds(10), datacenter));
    }
    for (String topic : TOPICS) {
      cluster
          .getSimulator()
          .<Boolean>awaitResult(done -> createTopic(topic, () -> done.accept(true)));
    }
    for (int index = 0; index < 4; index++) {
      producers.add(
          new RandomProducer(
              this, TOPICS.get(index), index % 2 == 0 ? Protocol.VERSION_1 : Protocol.VERSION_2));
    }
    addReaders();
    repeatAction(10, 3000, this::sendPlainRecord);
    repeatAction(300, 8000, this::trimTopic);
    repeatAction(
        2000,
        20_000,
        () -> admin.deleteTopic(RECREATED_TOPIC, _ -> createTopic(RECREATED_TOPIC, () -> {})));
  }

  /** Starts further readers at the start of every topic. */
  void addReaders() {
    for (String topic : TOPICS) {
      readers.add(new RandomReader.KafkaReader(this, topic, Isolation.READ_COMMITTED));
      readers.add(new RandomReader.NativeReader(this, topic, Isolation.READ_COMMITTED));
      readers.add(
          sampler.drawBoolean(0.5)
              ? new RandomReader.KafkaReader(this, topic, Isolation.READ_UNCOMMITTED)
              : new RandomReader.NativeReader(this, topic, Isolation.READ_UNCOMMITTED));
    }
  }

  Value addRecord(Transaction transaction, String topic) {
    long key =
        topic.equals("compacted")
            ? sampler.drawInteger(1, RandomProducer.KEY_COUNT)
            : TransactionHistory.NONE;
    return new Value(key, transaction.addRecord(topic, key));
  }

  void recordOffset(String topic, Value value, long offset) {
    if (offset >= 0 && !topic.equals(RECREATED_TOPIC)) {
      history.recordOffset(value.recordId(), offset);
    }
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

  void createTopic(String topic, Runnable callback) {
    var config = new TreeMap<String, String>();
    config.put("segment.bytes", Long.toString(sampler.drawLogUniform(100, 100_000)));
    config.put("retention.ms", topic.equals("expiring") ? "3000" : "-1");
    if (topic.equals("expiring") || sampler.drawBoolean(0.5)) {
      config.put("segment.ms", Long.toString(sampler.drawLogUniform(1000, 10_000)));
    }
    if (topic.equals("compacted")) {
      config.putAll(Map.of("cleanup.policy", "compact", "min.cleanable.dirty.ratio", "0"));
    }
    admin.createTopic(
        topic,
        1,
        config,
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
    String topic = sampler.drawElement(TOPICS);
    Transaction transaction = history.beginTransaction("none");
    Value value = addRecord(transaction, topic);
    transaction.beginCommit();
    plainProducer.send(
        ProducerRecord.of(
            topic,
            Long.toString(value.key()).getBytes(StandardCharsets.UTF_8),
            value.toString().getBytes(StandardCharsets.UTF_8)),
        new SendCallback() {
          @Override
          public void onAcknowledged(RangeId rangeId, long offset) {
            recordOffset(topic, value, offset);
            transaction.recordCommit();
          }

          @Override
          public void onFailed(Failure failure) {}
        });
  }

  private void trimTopic() {
    var range = new TopicRange("trimmed", 0);
    admin.findOffset(
        range,
        ClientMethods.LATEST_TIMESTAMP,
        Isolation.READ_UNCOMMITTED,
        end -> {
          if (end.isSuccess()) {
            long offset = end.getValue().getOffset() - sampler.drawLogUniform(1, 200) + 1;
            admin.trimRange(range, Math.max(0, offset), _ -> {});
          }
        });
  }
}
