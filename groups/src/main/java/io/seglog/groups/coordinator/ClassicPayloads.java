package io.seglog.groups.coordinator;

import static org.apache.kafka.clients.consumer.CooperativeStickyAssignor.COOPERATIVE_STICKY_ASSIGNOR_NAME;

import io.seglog.groups.statemachine.RequestChecks;
import io.seglog.protocol.message.TopicAssignment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.message.ConsumerProtocolAssignment;
import org.apache.kafka.common.message.ConsumerProtocolSubscription;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.protocol.types.ArrayOf;
import org.apache.kafka.common.protocol.types.Field;
import org.apache.kafka.common.protocol.types.Schema;
import org.apache.kafka.common.protocol.types.SchemaException;
import org.apache.kafka.common.protocol.types.Struct;
import org.apache.kafka.common.utils.Utils;

/**
 * Reads the subscriptions and assignments that classic consumers embed in their requests. They are
 * opaque to Kafka's coordinator, so a payload that does not parse is passed on unchanged.
 */
public final class ClassicPayloads {
  private static final String STREAMS_PROTOCOL_NAME = "stream";
  private static final String CONNECT_PROTOCOL_TYPE = "connect";

  private ClassicPayloads() {}

  /** Kafka Streams compares its partitions with the tasks in the assignment's user data. */
  static boolean needsUnmodifiedAssignment(JoinGroupRequestData request) {
    return request.protocols().find(STREAMS_PROTOCOL_NAME) != null;
  }

  /** A member that also offers an eager assignor revokes all its ranges, whichever is selected. */
  static boolean isCooperative(JoinGroupRequestData request) {
    return isConsumerProtocol(request.protocolType())
        && request.protocols().stream()
            .allMatch(protocol -> protocol.name().equals(COOPERATIVE_STICKY_ASSIGNOR_NAME));
  }

  /** As {@link StreamsTasks#hasMissingInputError}. */
  static boolean hasMissingStreamsInput(byte[] assignment) {
    return parseAssignment(assignment).filter(StreamsTasks::hasMissingInputError).isPresent();
  }

  /** From version 1, a Connect assignment ends with the time for which tasks stay unassigned. */
  static boolean hasConnectDelay(String protocolType, byte[] assignment) {
    ByteBuffer buffer = ByteBuffer.wrap(assignment);
    return protocolType.equals(CONNECT_PROTOCOL_TYPE)
        && assignment.length >= Short.BYTES + Integer.BYTES
        && buffer.getShort() >= 1
        && buffer.getInt(assignment.length - Integer.BYTES) > 0;
  }

  /** Returns the topics in which a cooperative member keeps its positions during the rebalance. */
  static Set<String> readOwnedTopics(JoinGroupRequestData request) {
    return request.protocols().stream()
        .flatMap(protocol -> parseSubscription(protocol.metadata()).stream())
        .flatMap(subscription -> subscription.ownedPartitions().stream())
        .map(topic -> topic.topic())
        .collect(Collectors.toSet());
  }

  /** Returns the ranges of the selected topics that a cooperative member keeps while it joins. */
  static Map<String, Set<Integer>> readOwnedRanges(
      JoinGroupRequestData request, Predicate<String> isSelected) {
    return request.protocols().stream()
        .flatMap(protocol -> parseSubscription(protocol.metadata()).stream())
        .flatMap(subscription -> subscription.ownedPartitions().stream())
        .filter(topic -> isSelected.test(topic.topic()))
        .collect(
            Collectors.toMap(
                topic -> topic.topic(),
                topic -> Set.copyOf(topic.partitions()),
                (first, _) -> first));
  }

  /**
   * Returns whether a member of a stable group owned a range at its last join that no assignment
   * has. A cooperative member is revoking such a range, and joins again afterwards.
   */
  static boolean hasPendingRevocation(DescribeGroupsResponseData.DescribedGroup group) {
    if (!isConsumerProtocol(group.protocolType())) {
      return false;
    }
    var assignedIndexesByTopic = new HashMap<String, Set<Integer>>();
    for (var member : group.members()) {
      for (var topic : readAssignment(group.protocolType(), member.memberAssignment())) {
        assignedIndexesByTopic
            .computeIfAbsent(topic.getTopic(), _ -> new HashSet<>())
            .addAll(topic.getRangeIndexesList());
      }
    }
    return group.members().stream()
        .flatMap(member -> parseSubscription(member.memberMetadata()).stream())
        .flatMap(subscription -> subscription.ownedPartitions().stream())
        .anyMatch(topic ->
            !assignedIndexesByTopic
                .getOrDefault(topic.topic(), Set.of())
                .containsAll(topic.partitions()));
  }

  /**
   * Returns no topic unless every subscription of the request parses. Throws an {@code
   * ApiException} for a string that the coordinator could not store.
   */
  static Set<String> readSubscribedTopics(JoinGroupRequestData request) {
    var topics = new TreeSet<String>();
    if (isConsumerProtocol(request.protocolType())) {
      for (var protocol : request.protocols()) {
        ConsumerProtocolSubscription subscription =
            parseSubscription(protocol.metadata()).orElse(null);
        if (subscription == null) {
          return Set.of();
        }
        RequestChecks.checkEncodable("the rack id", subscription.rackId());
        subscription.topics().forEach(name -> RequestChecks.checkEncodable("a topic name", name));
        topics.addAll(subscription.topics());
      }
    }
    return topics;
  }

  /** Throws an {@code ApiException} if {@link #removeTopics} could not encode {@code payload}. */
  static void checkAssignment(byte[] payload) {
    parseAssignment(payload).stream()
        .flatMap(assignment -> assignment.assignedPartitions().stream())
        .forEach(topic -> RequestChecks.checkEncodable("a topic name", topic.topic()));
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

  static byte[] removeTopics(byte[] payload, Set<String> topics, boolean hasStreamsTasks) {
    ConsumerProtocolAssignment assignment = parseAssignment(payload).orElse(null);
    if (assignment == null
        || assignment.assignedPartitions().stream()
            .noneMatch(topic -> topics.contains(topic.topic()))) {
      return payload;
    }
    if (hasStreamsTasks) {
      StreamsTasks.removeTasks(assignment, topics);
    } else {
      assignment.assignedPartitions().removeIf(topic -> topics.contains(topic.topic()));
    }
    return encodeAssignment(assignment, payload);
  }

  static byte[] removeAssignedRanges(byte[] payload, BiPredicate<String, Integer> isAbsent) {
    ConsumerProtocolAssignment assignment = parseAssignment(payload).orElse(null);
    if (assignment == null) {
      return payload;
    }
    boolean isChanged = false;
    for (var topic : assignment.assignedPartitions()) {
      isChanged |= topic.partitions().removeIf(index -> isAbsent.test(topic.topic(), index));
    }
    assignment.assignedPartitions().removeIf(topic -> topic.partitions().isEmpty());
    return isChanged ? encodeAssignment(assignment, payload) : payload;
  }

  static byte[] addAssignedRanges(byte[] payload, Map<String, Set<Integer>> indexesByTopic) {
    ConsumerProtocolAssignment assignment = parseAssignment(payload).orElse(null);
    if (assignment == null || indexesByTopic.isEmpty()) {
      return payload;
    }
    indexesByTopic.forEach((name, addedIndexes) -> {
      var indexes = new TreeSet<>(addedIndexes);
      ConsumerProtocolAssignment.TopicPartition topic = assignment.assignedPartitions().find(name);
      if (topic == null) {
        topic = new ConsumerProtocolAssignment.TopicPartition().setTopic(name);
        assignment.assignedPartitions().add(topic);
      }
      indexes.addAll(topic.partitions());
      topic.setPartitions(new ArrayList<>(indexes));
    });
    return encodeAssignment(assignment, payload);
  }

  /**
   * The eager sticky assignor keeps the owned ranges in the user data. If {@code hasStickyUserData}
   * and one of those is absent, all are removed, which only costs their stickiness.
   */
  static byte[] removeOwnedRanges(
      byte[] payload, boolean hasStickyUserData, BiPredicate<String, Integer> isAbsent) {
    ConsumerProtocolSubscription subscription =
        parsePayload(payload, ConsumerProtocol::deserializeConsumerProtocolSubscription)
            .orElse(null);
    if (subscription == null) {
      return payload;
    }
    boolean isChanged = false;
    for (var topic : subscription.ownedPartitions()) {
      isChanged |= topic.partitions().removeIf(index -> isAbsent.test(topic.topic(), index));
    }
    if (hasStickyUserData
        && subscription.userData() != null
        && hasAbsentStickyRange(subscription.userData(), isAbsent)) {
      subscription.setUserData(null);
      isChanged = true;
    }
    short version = ConsumerProtocol.deserializeVersion(ByteBuffer.wrap(payload));
    return isChanged && version <= ConsumerProtocolSubscription.HIGHEST_SUPPORTED_VERSION
        ? MessageUtil.toVersionPrefixedBytes(version, subscription)
        : payload;
  }

  /** The user data begins with a list of topics in the format of an assignment of version 0. */
  private static boolean hasAbsentStickyRange(
      ByteBuffer userData, BiPredicate<String, Integer> isAbsent) {
    var schema = new ArrayOf(ConsumerProtocolAssignment.TopicPartition.SCHEMA_0);
    return parsePayload(Utils.toArray(userData), new Schema(new Field("topics", schema))::read)
        .stream()
        .flatMap(owned -> Stream.of(owned.getArray("topics")).map(Struct.class::cast))
        .anyMatch(topic ->
            Stream.of(topic.getArray("partitions"))
                .anyMatch(index -> isAbsent.test(topic.getString("topic"), (Integer) index)));
  }

  private static byte[] encodeAssignment(ConsumerProtocolAssignment assignment, byte[] original) {
    return Utils.toArray(
        ConsumerProtocol.serializeAssignment(
            assignment, ConsumerProtocol.deserializeVersion(ByteBuffer.wrap(original))));
  }

  /** Returns the topics that a member's subscription and assignment name. */
  public static List<String> listTopics(
      String protocolType, byte[] subscription, byte[] assignment) {
    return Stream.concat(
            parseSubscription(subscription).filter(_ -> isConsumerProtocol(protocolType)).stream()
                .flatMap(parsed -> parsed.topics().stream()),
            readAssignment(protocolType, assignment).stream().map(TopicAssignment::getTopic))
        .toList();
  }

  private static boolean isConsumerProtocol(String protocolType) {
    return protocolType.equals(ConsumerProtocol.PROTOCOL_TYPE);
  }

  /** Every version begins with the fields of version 0. Some clients omit the later ones. */
  private static Optional<ConsumerProtocolSubscription> parseSubscription(byte[] payload) {
    return parsePayload(payload, ConsumerProtocol::deserializeConsumerProtocolSubscription)
        .or(() ->
            parsePayload(
                payload,
                buffer -> {
                  ConsumerProtocol.deserializeVersion(buffer);
                  return ConsumerProtocol.deserializeConsumerProtocolSubscription(
                      buffer, (short) 0);
                }));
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
