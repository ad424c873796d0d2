package io.seglog.groups.coordinator;

import io.seglog.protocol.message.TopicAssignment;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.message.ConsumerProtocolAssignment;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.protocol.types.SchemaException;
import org.apache.kafka.common.utils.Utils;

/**
 * Reads the subscriptions and assignments that classic consumers embed in their requests. They are
 * opaque to Kafka's coordinator, so a payload that does not parse is passed on unchanged.
 */
public final class ClassicPayloads {
  private ClassicPayloads() {}

  static Set<String> readSubscribedTopics(JoinGroupRequestData request) {
    var topics = new TreeSet<String>();
    if (isConsumerProtocol(request.protocolType())) {
      for (var protocol : request.protocols()) {
        parsePayload(protocol.metadata(), ConsumerProtocol::deserializeConsumerProtocolSubscription)
            .ifPresent(subscription -> topics.addAll(subscription.topics()));
      }
    }
    return topics;
  }

  static List<TopicAssignment> readAssignment(String protocolType, byte[] payload) {
    return parseAssignment(payload).filter(_ -> isConsumerProtocol(protocolType)).stream()
        .flatMap(assignment -> assignment.assignedPartitions().stream())
        .map(topic ->
            TopicAssignment.newBuilder()
                .setTopic(topic.topic())
                .addAllRangeIndexes(topic.partitions())
                .build())
        .toList();
  }

  static byte[] removeTopics(byte[] payload, Set<String> topics) {
    ConsumerProtocolAssignment assignment = parseAssignment(payload).orElse(null);
    if (assignment == null
        || !assignment.assignedPartitions().removeIf(topic -> topics.contains(topic.topic()))) {
      return payload;
    }
    return Utils.toArray(
        ConsumerProtocol.serializeAssignment(
            assignment, ConsumerProtocol.deserializeVersion(ByteBuffer.wrap(payload))));
  }

  /** Returns the topics that a member's subscription and assignment name. */
  public static List<String> listTopics(
      String protocolType, byte[] subscription, byte[] assignment) {
    return Stream.concat(
            parsePayload(subscription, ConsumerProtocol::deserializeConsumerProtocolSubscription)
                .filter(_ -> isConsumerProtocol(protocolType))
                .stream()
                .flatMap(parsed -> parsed.topics().stream()),
            readAssignment(protocolType, assignment).stream().map(TopicAssignment::getTopic))
        .toList();
  }

  private static boolean isConsumerProtocol(String protocolType) {
    return protocolType.equals(ConsumerProtocol.PROTOCOL_TYPE);
  }

  private static Optional<ConsumerProtocolAssignment> parseAssignment(byte[] payload) {
    return parsePayload(payload, ConsumerProtocol::deserializeConsumerProtocolAssignment);
  }

  private static <T> Optional<T> parsePayload(byte[] payload, Function<ByteBuffer, T> parser) {
    try {
      return Optional.of(parser.apply(ByteBuffer.wrap(payload)));
    } catch (SchemaException e) {
      return Optional.empty();
    }
  }
}
