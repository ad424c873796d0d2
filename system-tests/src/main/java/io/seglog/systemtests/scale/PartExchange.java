package io.seglog.systemtests.scale;

import io.seglog.cli.command.CommandException;
import io.seglog.cli.launcher.Polling;
import io.seglog.cli.output.Json;
import io.seglog.client.SeglogClient;
import io.seglog.client.common.SeglogException;
import io.seglog.client.common.TopicRange;
import io.seglog.client.consumer.ConsumerRecord;
import io.seglog.client.consumer.StartPosition;
import io.seglog.client.producer.Producer;
import io.seglog.client.producer.ProducerRecord;
import io.seglog.loadgen.workload.TopicSet;
import io.seglog.protocol.message.ErrorCode;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;

/** Synchronizes the parts of a run and exchanges their values, through a topic of the cluster. */
final class PartExchange {
  private static final Duration TIMEOUT = Duration.ofMinutes(10);

  /** The timeline of a long fault exceeds the size limit of a record. */
  private static final int MAX_FRAGMENT_LENGTH = 100_000;

  /** A fragment of the JSON text of one value. */
  private record Message(int round, int partIndex, String fragment, boolean isLast) {}

  private final int partIndex;
  private final int partCount;
  private final String topicName;
  private final Producer producer;
  private final io.seglog.client.consumer.Consumer consumer;
  private final Map<Integer, StringBuilder> incompleteValuesByPart = new HashMap<>();
  private final Map<Integer, Map<Integer, String>> valuesByRound = new HashMap<>();
  private int round;

  private PartExchange(SeglogClient client, String topicName, int partIndex, int partCount) {
    this.topicName = topicName;
    this.partIndex = partIndex;
    this.partCount = partCount;
    try {
      client.getAdmin().createTopic(topicName, 1, Map.of()).join();
    } catch (CompletionException e) {
      if (!(e.getCause() instanceof SeglogException cause)
          || cause.getFailure().getCode() != ErrorCode.TOPIC_EXISTS) {
        throw e;
      }
    }
    producer = client.createProducer();
    consumer = client.createConsumer();
    consumer.assign(new TopicRange(topicName, 0), StartPosition.EARLIEST);
  }

  static PartExchange openForLoadParts(SeglogClient client, TopicSet topics) {
    return new PartExchange(
        client, topics.namePrefix() + "exchange", topics.partIndex(), topics.partCount());
  }

  /** Opens the exchange in which only the coordinator sends, and the broker hosts receive. */
  static PartExchange openForFaultPlans(SeglogClient client, TopicSet topics) {
    return new PartExchange(client, topics.namePrefix() + "faults", 0, 1);
  }

  void waitForParts() {
    var _ = exchangeValues(true, Boolean.class);
  }

  /** Blocks until every part has made this call, and returns their values in part order. */
  <T> List<T> exchangeValues(T value, Class<T> type) {
    String json = Json.GSON.toJson(value);
    for (int start = 0; start < json.length(); start += MAX_FRAGMENT_LENGTH) {
      int end = Math.min(json.length(), start + MAX_FRAGMENT_LENGTH);
      var message =
          new Message(round + 1, partIndex, json.substring(start, end), end == json.length());
      producer
          .send(
              ProducerRecord.of(
                  topicName,
                  new byte[0],
                  Json.GSON.toJson(message).getBytes(StandardCharsets.UTF_8)))
          .join();
    }
    return receiveValues(type);
  }

  /** Blocks until every part has sent its next value, and returns those values in part order. */
  <T> List<T> receiveValues(Class<T> type) {
    round++;
    if (!Polling.waitUntil(TIMEOUT, () -> receiveMessages() == partCount)) {
      throw new CommandException(
          CommandException.RETRYABLE_STATUS,
          "only parts %s of %d reached step %d"
              .formatted(getValues(round).keySet(), partCount, round));
    }
    return getValues(round).values().stream().map(json -> Json.GSON.fromJson(json, type)).toList();
  }

  /** Returns the number of parts that have reached the current round. */
  private int receiveMessages() {
    for (ConsumerRecord record : consumer.poll(Duration.ZERO)) {
      Message message =
          Json.GSON.fromJson(new String(record.value(), StandardCharsets.UTF_8), Message.class);
      StringBuilder json =
          incompleteValuesByPart
              .computeIfAbsent(message.partIndex, _ -> new StringBuilder())
              .append(message.fragment);
      if (message.isLast) {
        getValues(message.round).put(message.partIndex, json.toString());
        incompleteValuesByPart.remove(message.partIndex);
      }
    }
    return getValues(round).size();
  }

  private Map<Integer, String> getValues(int valueRound) {
    return valuesByRound.computeIfAbsent(valueRound, _ -> new TreeMap<>());
  }
}
