package io.seglog.groups.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.apache.kafka.common.message.ConsumerProtocolAssignment;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class StreamsTasksTest {

  private static final int TRAILER = 0x5eed;

  @ParameterizedTest
  @ValueSource(ints = {3, 9, 10, 11})
  void removesEveryInputOfAffectedTask(int version) {
    ConsumerProtocolAssignment assignment = createJoinAssignment(encodeTasks(version, 7, 8, 7));

    StreamsTasks.removeTasks(assignment, Set.of("users"));

    assertThat(assignment.assignedPartitions())
        .extracting(topic -> topic.topic())
        .containsExactly("orders");
    assertThat(assignment.userData()).isEqualTo(encodeTasks(version, 8));
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "an earlier version, 2, 3, 0, users",
    "a later version, 12, 3, 0, users",
    "another task count, 11, 2, 0, users",
    "a truncated task id, 11, 3, 5, users",
    "an unassigned topic, 11, 3, 0, payments"
  })
  void keepsAssignment(
      String description, int version, int taskCount, int removedBytes, String topic) {
    ByteBuffer userData = encodeTasks(version, new int[taskCount]);
    ConsumerProtocolAssignment assignment =
        createJoinAssignment(userData.limit(userData.limit() - removedBytes));
    ConsumerProtocolAssignment expected = assignment.duplicate();

    StreamsTasks.removeTasks(assignment, Set.of(topic));

    assertThat(assignment).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "3, 1, false",
    "4, 1, true",
    "6, 1, true",
    "7, 1, true",
    "11, 1, true",
    "11, 0, false",
    "11, 2, false",
    "12, 1, false"
  })
  void readsMissingInputError(int version, int errorCode, boolean isMissing) {
    ByteBuffer userData =
        ByteBuffer.allocate(64).put(encodeTasks(version)).putInt(0).putInt(errorCode);
    if (version >= 7) {
      userData.putLong(Long.MAX_VALUE);
    }

    assertThat(StreamsTasks.hasMissingInputError(createJoinAssignment(userData.flip())))
        .isEqualTo(isMissing);
  }

  /** The task ids are in the order clicks, orders, users, which is not that of the entries. */
  private static ConsumerProtocolAssignment createJoinAssignment(ByteBuffer userData) {
    var assignment = new ConsumerProtocolAssignment().setUserData(userData);
    for (String topic : List.of("users", "clicks", "orders")) {
      assignment
          .assignedPartitions()
          .add(
              new ConsumerProtocolAssignment.TopicPartition()
                  .setTopic(topic)
                  .setPartitions(new ArrayList<>(List.of(0))));
    }
    return assignment;
  }

  private static ByteBuffer encodeTasks(int version, int... subtopologies) {
    ByteBuffer userData =
        ByteBuffer.allocate(128).putInt(version).putInt(version).putInt(subtopologies.length);
    for (int subtopology : subtopologies) {
      userData.putInt(subtopology).putInt(0);
      if (version >= 10) {
        userData.putInt(1).putChar('t');
      }
    }
    return userData.putInt(TRAILER).flip();
  }
}
