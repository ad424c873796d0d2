package io.seglog.systemtests.scale;

import io.seglog.client.admin.AdminCore;
import io.seglog.client.common.ClientConfig;
import io.seglog.client.common.ClientContext;
import io.seglog.client.common.SeglogException;
import io.seglog.client.common.TopicRange;
import io.seglog.client.consumer.ConsumerConfig;
import io.seglog.client.consumer.ConsumerCore;
import io.seglog.client.consumer.RecordHandler;
import io.seglog.client.consumer.StartPosition;
import io.seglog.client.producer.ProducerConfig;
import io.seglog.client.producer.ProducerCore;
import io.seglog.client.producer.ProducerRecord;
import io.seglog.client.producer.SendCallback;
import io.seglog.history.AppendStream;
import io.seglog.history.History;
import io.seglog.history.RangeHistory;
import io.seglog.history.ReadStream;
import io.seglog.history.TopicOperation;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.protocol.record.RecordCursor;
import io.seglog.runtime.Environment;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A client with its own connections that records each operation in a {@link History}. It writes and
 * reads range 0 of a topic. Thread-safe; futures complete on the client's event loop.
 */
final class CheckedClient {
  private static final int VALUE_SIZE_BYTES = 530;

  private final History history;
  private final int partIndex;
  private final ClientContext client;
  private final AdminCore admin;
  private final ProducerCore producer;
  private @Nullable ConsumerCore consumer;

  private CheckedClient(History history, int partIndex, ClientContext client) {
    this.partIndex = partIndex;
    this.history = history;
    this.client = client;
    admin = new AdminCore(client);
    producer = new ProducerCore(client, ProducerConfig.DEFAULT);
  }

  static CheckedClient connect(
      Environment environment, ClientConfig config, History history, int partIndex) {
    return CompletableFuture.supplyAsync(
            () -> new CheckedClient(history, partIndex, new ClientContext(environment, config)),
            environment.eventLoop())
        .join();
  }

  CompletableFuture<TopicInfo> createTopic(String name, int rangeCount) {
    return submitOperation(callback ->
        admin.createTopic(
            name,
            rangeCount,
            Map.of(),
            recordResult(
                history.getTopic(name).beginCreate(), CheckedClient::getTopicId, callback)));
  }

  CompletableFuture<TopicInfo> lookUpTopic(String name) {
    return submitOperation(callback ->
        admin.lookupTopic(
            name,
            recordResult(
                history.getTopic(name).beginLookup(), CheckedClient::getTopicId, callback)));
  }

  CompletableFuture<Empty> deleteTopic(TopicInfo topic) {
    TopicId topicId = getTopicId(topic);
    return submitOperation(callback ->
        admin.deleteTopic(
            topicId,
            recordResult(
                history.getTopic(topic.getName()).beginDelete(topicId), _ -> topicId, callback)));
  }

  /** Appends one record, and returns {@code topic}. */
  CompletableFuture<TopicInfo> appendRecord(TopicInfo topic) {
    return submitOperation(callback -> {
      AppendStream stream = getRange(topic).openAppendStream();
      long recordId = stream.beginAppend();
      byte[] value =
          ByteBuffer.allocate(VALUE_SIZE_BYTES).putLong(recordId).putInt(partIndex).array();
      producer.send(
          new ProducerRecord(
              topic.getName(), 0, ProducerRecord.CURRENT_TIME, new byte[0], value, List.of()),
          new SendCallback() {
            @Override
            public void onAcknowledged(RangeId rangeId, long offset) {
              stream.recordAcknowledgement(recordId, rangeId.getTopicId(), offset);
              callback.accept(Result.ofValue(topic));
            }

            @Override
            public void onFailed(Failure failure) {
              stream.recordFailure(recordId, failure);
              callback.accept(Result.ofFailure(failure));
            }
          });
    });
  }

  /**
   * Reads a topic, once, up to the last record that was acknowledged to this part. Returns {@code
   * topic}.
   */
  CompletableFuture<TopicInfo> readRecords(TopicInfo topic) {
    return submitOperation(callback -> {
      ReadStream stream = getRange(topic).openReadStream(getTopicId(topic), 0);
      long endOffset = getRange(topic).getCommittedEndOffset(getTopicId(topic));
      var handler =
          new RecordHandler() {
            @Override
            public void onRecord(TopicRange range, RecordCursor record) {
              recordRead(stream, record);
              if (stream.getNextOffset() == endOffset) {
                Objects.requireNonNull(consumer).unassign(range);
                callback.accept(Result.ofValue(topic));
              }
            }

            @Override
            public void onFailure(TopicRange range, Failure failure) {
              callback.accept(Result.ofFailure(failure));
            }
          };
      if (consumer == null) {
        consumer = new ConsumerCore(client, ConsumerConfig.DEFAULT, handler);
      }
      consumer.assign(new TopicRange(topic.getName(), 0), StartPosition.ofOffset(0), handler);
      client
          .getEnvironment()
          .eventLoop()
          .schedule(
              client.getConfig().timeout().toNanos(),
              () ->
                  callback.accept(
                      Result.ofFailure(
                          ErrorCode.TIMEOUT,
                          "topic=%s was not read up to endOffset=%d"
                              .formatted(topic.getName(), endOffset))));
    });
  }

  void closeClient() {
    client
        .getEnvironment()
        .eventLoop()
        .execute(() -> {
          producer.close();
          client.close();
        });
  }

  private void recordRead(ReadStream stream, RecordCursor record) {
    if (record.getBuffer().getInt(record.getValueIndex() + Long.BYTES) == partIndex) {
      stream.recordRead(record.getOffset(), record.getBuffer().getLong(record.getValueIndex()));
    } else {
      stream.recordOffset(record.getOffset());
    }
  }

  private RangeHistory getRange(TopicInfo topic) {
    return history.getTopic(topic.getName()).getRange(0);
  }

  private <T> CompletableFuture<T> submitOperation(Consumer<Consumer<Result<T>>> operation) {
    return submitOperation(client.getEnvironment(), operation);
  }

  /**
   * Runs {@code operation} on the loop of {@code environment}. A failure becomes a {@link
   * SeglogException}.
   */
  static <T> CompletableFuture<T> submitOperation(
      Environment environment, Consumer<Consumer<Result<T>>> operation) {
    var future = new CompletableFuture<Result<T>>();
    environment.eventLoop().execute(() -> operation.accept(future::complete));
    return future.thenApply(result -> {
      if (result.isFailure()) {
        throw new SeglogException(result.getFailure());
      }
      return result.getValue();
    });
  }

  private static <T> Consumer<Result<T>> recordResult(
      TopicOperation operation, Function<T, TopicId> getId, Consumer<Result<T>> callback) {
    return result -> {
      if (result.isSuccess()) {
        operation.recordSuccess(getId.apply(result.getValue()));
      } else {
        operation.recordFailure(result.getFailure());
      }
      callback.accept(result);
    };
  }

  private static TopicId getTopicId(TopicInfo topic) {
    return TopicId.fromKey(topic.getTopicId());
  }
}
