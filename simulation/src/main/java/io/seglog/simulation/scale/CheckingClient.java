package io.seglog.simulation.scale;

import io.seglog.client.admin.AdminCore;
import io.seglog.client.common.ClientContext;
import io.seglog.client.common.TopicRange;
import io.seglog.client.producer.ProducerConfig;
import io.seglog.client.producer.ProducerCore;
import io.seglog.client.producer.ProducerRecord;
import io.seglog.client.producer.SendCallback;
import io.seglog.protocol.Failures;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.TopicInfo;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** A native client that throws {@link AssertionError} if any operation fails. */
final class CheckingClient {
  private final AdminCore admin;
  private final ProducerCore producer;

  CheckingClient(ClientContext context) {
    admin = new AdminCore(context);
    producer = new ProducerCore(context, ProducerConfig.DEFAULT);
  }

  AdminCore getAdmin() {
    return admin;
  }

  void createTopic(String name, int rangeCount, Consumer<TopicInfo> callback) {
    admin.createTopic(name, rangeCount, Map.of(), result -> callback.accept(result.getValue()));
  }

  void lookUpTopic(String name, Consumer<TopicInfo> callback) {
    admin.lookupTopic(name, result -> callback.accept(result.getValue()));
  }

  /** Also fails unless the record gets {@code expectedOffset}. */
  void appendRecord(TopicRange range, int sizeBytes, long expectedOffset, Runnable callback) {
    appendRecord(
        range,
        sizeBytes,
        offset -> {
          if (offset != expectedOffset) {
            throw new AssertionError(
                "range=%s: offset=%d, expected %d".formatted(range, offset, expectedOffset));
          }
          callback.run();
        });
  }

  void appendRecord(TopicRange range, int sizeBytes, LongConsumer offsetCallback) {
    producer.send(
        ProducerRecord.of(range.topic(), new byte[sizeBytes]).withRangeIndex(range.index()),
        new SendCallback() {
          @Override
          public void onAcknowledged(RangeId rangeId, long offset) {
            offsetCallback.accept(offset);
          }

          @Override
          public void onFailed(Failure failure) {
            throw new AssertionError("range=" + range + ": " + Failures.formatFailure(failure));
          }
        });
  }
}
