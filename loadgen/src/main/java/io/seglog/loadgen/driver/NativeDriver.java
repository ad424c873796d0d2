package io.seglog.loadgen.driver;

import io.netty.buffer.ByteBuf;
import io.seglog.client.SeglogClient;
import io.seglog.client.common.ClientConfig;
import io.seglog.client.common.ClientContext;
import io.seglog.client.common.TopicRange;
import io.seglog.client.consumer.ConsumerConfig;
import io.seglog.client.consumer.ConsumerCore;
import io.seglog.client.consumer.RecordHandler;
import io.seglog.client.consumer.StartPosition;
import io.seglog.client.producer.ProducerConfig;
import io.seglog.client.producer.ProducerRecord;
import io.seglog.client.producer.SendCallback;
import io.seglog.loadgen.workload.RangeSlot;
import io.seglog.loadgen.workload.Workload;
import io.seglog.protocol.Failures;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.record.RecordCursor;
import io.seglog.runtime.Environment;
import io.seglog.runtime.system.SystemHost;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Drives Seglog through its Java client. Each producer and consumer has its own event loop. */
public final class NativeDriver implements Driver {
  private static final Logger LOGGER = LoggerFactory.getLogger(NativeDriver.class);

  private final ClientConfig config;
  private final SeglogClient adminClient;

  /** The timeout of {@code config} is also the producers' delivery timeout. */
  public NativeDriver(ClientConfig config) {
    this.config = config;
    adminClient = SeglogClient.connect(config);
  }

  @Override
  public CompletableFuture<?> createTopic(
      String topicName, int rangeCount, Map<String, String> configs) {
    return adminClient.getAdmin().createTopic(topicName, rangeCount, configs);
  }

  @Override
  public CompletableFuture<?> deleteTopic(String topicName) {
    return adminClient.getAdmin().deleteTopic(topicName);
  }

  @Override
  public Sender openProducer(Workload workload) {
    SeglogClient client = SeglogClient.connect(config);
    var producer =
        client.createProducer(
            ProducerConfig.DEFAULT
                .withLinger(Duration.ofNanos(workload.lingerNanos()))
                .withDeliveryTimeout(config.timeout())
                .withCompression(workload.compression()));
    return new Sender() {
      @Override
      public void sendRecord(
          String topicName, int rangeIndex, long key, byte[] value, SendListener listener) {
        byte[] keyBytes = ByteBuffer.allocate(Long.BYTES).putLong(key).array();
        producer.send(
            new ProducerRecord(
                topicName, rangeIndex, ProducerRecord.CURRENT_TIME, keyBytes, value, List.of()),
            new SendAdapter(listener));
      }

      @Override
      public void close() {
        try (client) {
          producer.close();
        }
      }
    };
  }

  @Override
  public Receiver openConsumer(List<? extends RangeListener> listeners) {
    var host =
        new SystemHost(cause -> {
          LOGGER.error("A consumer's event loop failed", cause);
          listeners.getFirst().onFailed(cause.toString());
        });
    Environment environment = host.createEnvironment("loadgen-consumer");
    environment.eventLoop().execute(() -> assignRanges(environment, listeners));
    return host::close;
  }

  @Override
  public void close() {
    adminClient.close();
  }

  private void assignRanges(Environment environment, List<? extends RangeListener> listeners) {
    var consumer =
        new ConsumerCore(
            new ClientContext(environment, config),
            ConsumerConfig.DEFAULT,
            new RecordAdapter(listeners.getFirst()));
    for (RangeListener listener : listeners) {
      RangeSlot range = listener.getRange();
      consumer.assign(
          new TopicRange(range.topicName(), range.rangeIndex()),
          StartPosition.ofOffset(0),
          new RecordAdapter(listener));
    }
  }

  private record SendAdapter(SendListener listener) implements SendCallback {
    @Override
    public void onAcknowledged(RangeId rangeId, long offset) {
      listener.onAcknowledged(offset);
    }

    @Override
    public void onFailed(Failure failure) {
      listener.onFailed(Failures.formatFailure(failure), Failures.isOutcomeUnknown(failure));
    }
  }

  private record RecordAdapter(RangeListener listener) implements RecordHandler {
    @Override
    public void onRecord(TopicRange range, RecordCursor record) {
      if (record.getKeySizeBytes() != Long.BYTES || record.getValueSizeBytes() < 0) {
        listener.onRecord(record.getOffset(), 0, ByteBuffer.allocate(0));
        return;
      }
      ByteBuf buffer = record.getBuffer();
      listener.onRecord(
          record.getOffset(),
          buffer.getLong(record.getKeyIndex()),
          buffer.internalNioBuffer(record.getValueIndex(), record.getValueSizeBytes()));
    }

    @Override
    public void onFailure(TopicRange range, Failure failure) {
      listener.onFailed(Failures.formatFailure(failure));
    }
  }
}
