package io.seglog.groups.coordinator;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ConsumerProtocolAssignment;

/**
 * Edits the active tasks of a Kafka Streams assignment. Its user data begins with two version
 * numbers, the partition count, and the task id of each partition in sorted order.
 */
final class StreamsTasks {
  private static final int MIN_VERSION = 3;
  private static final int FIRST_VERSION_WITH_TOPOLOGY_NAME = 10;
  private static final int MAX_VERSION = 11;
  private static final int HEADER_SIZE_BYTES = 2 * Integer.BYTES;

  private static final int FIRST_VERSION_WITH_ERROR_CODE = 4;
  private static final int FIRST_VERSION_WITH_REBALANCE_TIME = 7;
  private static final int INCOMPLETE_SOURCE_TOPIC_METADATA = 1;

  private StreamsTasks() {}

  /**
   * Returns whether the leader's metadata lacked an input, on which every thread stops. The user
   * data ends with an error code and, later, the time of the next rebalance.
   */
  static boolean hasMissingInputError(ConsumerProtocolAssignment assignment) {
    if (assignment.userData() == null
        || assignment.userData().remaining() < HEADER_SIZE_BYTES + Integer.BYTES + Long.BYTES) {
      return false;
    }
    ByteBuffer input = assignment.userData().slice();
    int version = input.getInt();
    int trailerBytes = version >= FIRST_VERSION_WITH_REBALANCE_TIME ? Long.BYTES : 0;
    return version >= FIRST_VERSION_WITH_ERROR_CODE
        && version <= MAX_VERSION
        && input.getInt(input.limit() - trailerBytes - Integer.BYTES)
            == INCOMPLETE_SOURCE_TOPIC_METADATA;
  }

  /**
   * Removes each task that reads one of {@code topics}, with all its partitions: a join that lacks
   * an input would emit wrong results. Changes nothing if the user data has an unknown format.
   */
  static void removeTasks(ConsumerProtocolAssignment assignment, Set<String> topics) {
    if (assignment.userData() == null) {
      return;
    }
    ByteBuffer input = assignment.userData().slice();
    Map<TopicPartition, ByteBuffer> taskIds = readTaskIds(input, listPartitions(assignment));
    Set<ByteBuffer> removedIds =
        taskIds.entrySet().stream()
            .filter(entry -> topics.contains(entry.getKey().topic()))
            .map(Map.Entry::getValue)
            .collect(Collectors.toSet());
    if (!taskIds.values().removeAll(removedIds)) {
      return;
    }
    ByteBuffer output = ByteBuffer.allocate(input.limit());
    output.put(input.slice(0, HEADER_SIZE_BYTES)).putInt(taskIds.size());
    taskIds.values().forEach(output::put);
    assignment.setUserData(output.put(input).flip());
    for (var topic : assignment.assignedPartitions()) {
      topic
          .partitions()
          .removeIf(index -> !taskIds.containsKey(new TopicPartition(topic.topic(), index)));
    }
    assignment.assignedPartitions().removeIf(topic -> topic.partitions().isEmpty());
  }

  private static List<TopicPartition> listPartitions(ConsumerProtocolAssignment assignment) {
    return assignment.assignedPartitions().stream()
        .flatMap(topic ->
            topic.partitions().stream().map(index -> new TopicPartition(topic.topic(), index)))
        .sorted(
            Comparator.comparing(TopicPartition::topic).thenComparingInt(TopicPartition::partition))
        .toList();
  }

  /** Returns the encoded task id of each partition, or none if {@code input} does not parse. */
  private static Map<TopicPartition, ByteBuffer> readTaskIds(
      ByteBuffer input, List<TopicPartition> partitions) {
    var taskIds = new LinkedHashMap<TopicPartition, ByteBuffer>();
    try {
      int version = input.getInt();
      int taskCount = input.position(HEADER_SIZE_BYTES).getInt();
      if (version >= MIN_VERSION && version <= MAX_VERSION && taskCount == partitions.size()) {
        partitions.forEach(partition -> taskIds.put(partition, readTaskId(input, version)));
      }
    } catch (BufferUnderflowException | IllegalArgumentException | IndexOutOfBoundsException e) {
      taskIds.clear();
    }
    return taskIds;
  }

  /** A task id has a subtopology, a partition index and, later, a topology name in UTF-16. */
  private static ByteBuffer readTaskId(ByteBuffer input, int version) {
    int start = input.position();
    int sizeBytes = 2 * Integer.BYTES;
    if (version >= FIRST_VERSION_WITH_TOPOLOGY_NAME) {
      sizeBytes += Integer.BYTES + Character.BYTES * input.getInt(start + sizeBytes);
    }
    return input.position(start + sizeBytes).slice(start, sizeBytes);
  }
}
