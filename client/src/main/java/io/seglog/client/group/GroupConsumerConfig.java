package io.seglog.client.group;

import static java.util.Objects.requireNonNull;

import io.seglog.client.common.Arguments;
import io.seglog.client.consumer.ConsumerConfig;
import io.seglog.client.consumer.StartPosition;
import java.time.Duration;
import java.util.List;
import java.util.TreeSet;

/**
 * Settings of a group consumer.
 *
 * @param initialPosition where a range without a committed offset starts; the earliest record by
 *     default. {@code LATEST} does not apply to a range that is added later.
 * @param autoCommit whether each poll counts the records of the earlier polls as processed, and
 *     commits them about once a second; true by default
 * @param maxPollInterval the time without a poll after which the member gives up its ranges; 5
 *     minutes by default
 */
public record GroupConsumerConfig(
    String group,
    List<String> topics,
    StartPosition initialPosition,
    boolean autoCommit,
    Duration maxPollInterval,
    ConsumerConfig consumer) {
  public GroupConsumerConfig {
    requireNonNull(group, "group");
    requireNonNull(initialPosition, "initialPosition");
    topics = List.copyOf(new TreeSet<>(topics));
    Arguments.checkInterval("topics.size()", topics.size(), 1, Integer.MAX_VALUE);
    Arguments.checkInterval(
        "maxPollInterval", maxPollInterval, Duration.ofSeconds(1), Duration.ofDays(1));
  }

  public static GroupConsumerConfig of(String group, List<String> topics) {
    return new GroupConsumerConfig(
        group, topics, StartPosition.EARLIEST, true, Duration.ofMinutes(5), ConsumerConfig.DEFAULT);
  }

  public GroupConsumerConfig withInitialPosition(StartPosition initialPosition) {
    return new GroupConsumerConfig(
        group, topics, initialPosition, autoCommit, maxPollInterval, consumer);
  }

  public GroupConsumerConfig withAutoCommit(boolean autoCommit) {
    return new GroupConsumerConfig(
        group, topics, initialPosition, autoCommit, maxPollInterval, consumer);
  }

  public GroupConsumerConfig withMaxPollInterval(Duration maxPollInterval) {
    return new GroupConsumerConfig(
        group, topics, initialPosition, autoCommit, maxPollInterval, consumer);
  }

  public GroupConsumerConfig withConsumer(ConsumerConfig consumer) {
    return new GroupConsumerConfig(
        group, topics, initialPosition, autoCommit, maxPollInterval, consumer);
  }
}
