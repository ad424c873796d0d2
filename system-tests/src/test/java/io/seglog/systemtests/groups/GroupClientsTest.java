package io.seglog.systemtests.groups;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.seglog.client.common.ClientLoop;
import io.seglog.client.common.TopicRange;
import io.seglog.client.consumer.ConsumerRecord;
import io.seglog.client.consumer.StartPosition;
import io.seglog.client.group.GroupConsumer;
import io.seglog.client.group.GroupConsumerConfig;
import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.GroupMethods;
import io.seglog.protocol.message.GroupHeartbeatRequest;
import io.seglog.protocol.message.GroupHeartbeatResponse;
import io.seglog.systemtests.ClusterExtension;
import io.seglog.systemtests.CommandResult;
import io.seglog.systemtests.TestCluster;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The group commands and the clients' group APIs, on a secured cluster without faults. */
class GroupClientsTest {
  @RegisterExtension static final ClusterExtension cluster = ClusterExtension.createSecured(3);

  /** The name of this test's group, and of its topic, which has the records a to d in one range. */
  private final String name = UUID.randomUUID().toString();

  private final TopicRange range = new TopicRange(name, 0);

  @BeforeEach
  void createTopic() {
    runCommand("topic create NAME").requireSuccess();
    cluster.runCommand("produce " + name, "a\nb\nc\nd\n").requireSuccess();
  }

  @Test
  void resumesAfterLastPrintedRecordAndReportsLag() {
    assertThat(
            runCommand("consume NAME --group NAME --from-beginning --max-records 1")
                .requireSuccess())
        .isEqualTo("a\n");
    assertThat(
            runCommand("group describe NAME --json")
                .parseJson()
                .getAsJsonObject()
                .get("total_lag")
                .getAsLong())
        .isEqualTo(3);
    assertThat(runCommand("group list").requireSuccess()).contains(name);
    assertThat(
            runCommand("consume NAME --group NAME --from-beginning --until-end").requireSuccess())
        .isEqualTo("b\nc\nd\n");
    assertThat(
            runCommand("consume NAME --group NAME --from-beginning --until-end").requireSuccess())
        .isEmpty();
  }

  @Test
  void warnsOnceAndContinuesAtEarliestRecordAfterTrimPassesCommit() {
    runCommand("consume NAME --group NAME --from-beginning --max-records 1").requireSuccess();
    cluster.getAdmin().trimRange(range, 2).join();

    CommandResult firstRun = runCommand("consume NAME --group NAME --until-end");
    CommandResult secondRun = runCommand("consume NAME --group NAME --until-end");

    assertThat(firstRun.requireSuccess()).isEqualTo("c\nd\n");
    assertThat(firstRun.error()).containsOnlyOnce("earliest record");
    assertThat(secondRun.requireSuccess() + secondRun.error()).isEmpty();
  }

  @Test
  void rejectsInitialOffsetBelowStartOffset() {
    cluster.getAdmin().trimRange(range, 2).join();

    runCommand("consume NAME --group NAME --from-offset 1 --until-end")
        .requireFailure(1, "valid offsets");
  }

  @Test
  void commitsInitialPositionSoThatLaterRecordsAreNotSkipped() {
    assertThat(runCommand("consume NAME --group NAME --until-end").requireSuccess()).isEmpty();
    cluster.runCommand("produce " + name, "e\n").requireSuccess();
    assertThat(runCommand("consume NAME --group NAME --until-end").requireSuccess())
        .isEqualTo("e\n");
  }

  /** The start offset is late, because the other member owns the range until it is closed. */
  @Test
  void commitsInitialPositionInTopicWithoutRecords() {
    cluster.getAdmin().trimRange(range, 4).join();
    CompletableFuture<CommandResult> firstRun;
    try (GroupConsumer owner = cluster.getClient().createGroupConsumer(name, name)) {
      while (owner.getAssignment().isEmpty()) {
        assertThat(owner.poll(Duration.ofMillis(100))).isEmpty();
      }
      firstRun =
          CompletableFuture.supplyAsync(() -> runCommand("consume NAME --group NAME --until-end"));
      assertThat(owner.poll(Duration.ofSeconds(3))).isEmpty();
    }
    assertThat(firstRun.join().requireSuccess()).isEmpty();
    cluster.runCommand("produce " + name, "e\n").requireSuccess();

    assertThat(runCommand("consume NAME --group NAME --until-end").requireSuccess())
        .isEqualTo("e\n");
  }

  @Test
  void readsRangeThatWasAddedWhileGroupWasStopped() {
    assertThat(runCommand("consume NAME --group NAME --until-end").requireSuccess()).isEmpty();
    appendToAddedRange();

    assertThat(runCommand("consume NAME --group NAME --until-end").requireSuccess())
        .isEqualTo("e\n");
  }

  @ParameterizedTest(name = "autoCommit={0}")
  @ValueSource(booleans = {true, false})
  void startsAtLatestOnlyInRangesThatExistedAtStart(boolean autoCommit) {
    GroupConsumerConfig config =
        GroupConsumerConfig.of(name, List.of(name))
            .withInitialPosition(StartPosition.LATEST)
            .withAutoCommit(autoCommit);
    try (GroupConsumer consumer = cluster.getClient().createGroupConsumer(config)) {
      while (consumer.getAssignment().isEmpty()) {
        assertThat(consumer.poll(Duration.ofMillis(100))).isEmpty();
      }
      appendToAddedRange();

      assertThat(consumer.poll(TestCluster.TIMEOUT))
          .extracting(ConsumerRecord::range, ConsumerRecord::offset)
          .containsExactly(tuple(new TopicRange(name, 1), 0L));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"--max-records 3", "--until-end"})
  void commitsPrintedRecordsAfterLosingMembership(String limitOption) {
    var output =
        new ByteArrayOutputStream() {
          private boolean memberRemoved;

          @Override
          public void flush() {
            if (size() > 0 && !memberRemoved) {
              memberRemoved = true;
              removeMember();
            }
          }
        };

    String text = runConsume(output, "--from-beginning " + limitOption).requireSuccess();

    if (limitOption.equals("--until-end")) {
      assertThat(text).startsWith("a\nb\nc\nd\n");
      assertThat(fetchOffsets()).isEqualTo(Map.of(range, 4L));
    } else {
      assertThat(text).isEqualTo("a\nb\nc\n");
      assertThat(fetchOffsets()).isEqualTo(Map.of(range, 3L));
    }
  }

  @ParameterizedTest(name = "hasOffsetAtStart={0}")
  @ValueSource(booleans = {true, false})
  void commitsNothingAfterGroupWasDeleted(boolean hasOffsetAtStart) {
    if (hasOffsetAtStart) {
      runCommand("group reset NAME --topic NAME --to-offset 1").requireSuccess();
    }
    var output =
        new ByteArrayOutputStream() {
          private boolean groupDeleted;

          @Override
          public void flush() {
            if (size() > 0 && !groupDeleted) {
              groupDeleted = true;
              removeMember();
              runCommand("group delete NAME").requireSuccess();
            }
          }
        };

    runConsume(output, "--from-time 2000-01-01T00:00:00Z --max-records 2")
        .requireFailure(1, "UNKNOWN_MEMBER");

    assertThat(fetchOffsets()).isEmpty();
  }

  @Test
  void commitsProgressWithinPollWhileOutputIsSlow() {
    List<String> lines = IntStream.range(0, 1000).mapToObj("%0999d"::formatted).toList();
    cluster.runCommand("produce " + name, String.join("\n", lines) + "\n").requireSuccess();
    var output =
        new ByteArrayOutputStream() {
          private int fullBufferCount;
          private int firstDelayLineCount;

          // Delays two writes beyond the commit interval, and removes the member in the second.
          @Override
          public synchronized void write(byte[] bytes, int offset, int length) {
            super.write(bytes, offset, length);
            if (length < 60_000 || ++fullBufferCount > 2) {
              return;
            }
            if (fullBufferCount == 1) {
              firstDelayLineCount = size() / 1000;
            } else {
              removeMember();
            }
            new CompletableFuture<>().completeOnTimeout(true, 11, TimeUnit.SECONDS).join();
          }
        };

    List<String> printedLines =
        runConsume(output, "--from-beginning --until-end").requireSuccess().lines().toList();

    assertThat(Collections.frequency(printedLines, lines.get(output.firstDelayLineCount - 1)))
        .isEqualTo(1);
    assertThat(printedLines).containsAll(lines);
    assertThat(fetchOffsets()).isEqualTo(Map.of(range, 1004L));
  }

  @Test
  void resetsOnlyUncommittedRanges() {
    String command = "group reset NAME --topic NAME --only-uncommitted ";
    runCommand(command + "--to-latest --dry-run").requireSuccess();
    runCommand(command + "--to-offset 3").requireSuccess();
    assertThat(runCommand(command + "--to-earliest --json").requireSuccess())
        .contains("\"new_offset\": 3");
    assertThat(runCommand("consume NAME --group NAME --until-end").requireSuccess())
        .isEqualTo("d\n");
  }

  @Test
  void resetsAndDeletesOffsets() {
    runCommand("group reset NAME --topic NAME --to-offset 5").requireFailure(2, "[0, 4]");
    runCommand("group reset NAME --topic NAME --to-offset 3").requireSuccess();
    runCommand("group reset NAME --topic NAME --to-earliest --dry-run").requireSuccess();
    assertThat(runCommand("consume NAME --group NAME --until-end").requireSuccess())
        .isEqualTo("d\n");
    runCommand("group delete NAME").requireSuccess();
    assertThat(runCommand("group describe NAME").error()).contains("UNKNOWN_GROUP");
  }

  @Test
  void commitsRecordsOnlyAfterNextPoll() {
    try (GroupConsumer consumer = cluster.getClient().createGroupConsumer(name, name)) {
      assertThat(consumer.poll(TestCluster.TIMEOUT)).isNotEmpty();
    }
    assertThat(fetchOffsets()).isEmpty();

    long recordCount;
    try (GroupConsumer consumer = cluster.getClient().createGroupConsumer(name, name)) {
      recordCount = consumer.poll(TestCluster.TIMEOUT).size();
      consumer.poll(Duration.ZERO);
    }
    assertThat(fetchOffsets()).isEqualTo(Map.of(range, recordCount));
  }

  @Test
  void reportsTrimmedOffsetOnceAndContinuesAtEarliestRecord() {
    runCommand("group reset NAME --topic NAME --to-earliest").requireSuccess();
    cluster.getAdmin().trimRange(range, 3).join();
    TestCluster.waitUntil(
        "the leader applies the trim",
        () ->
            cluster
                    .getAdmin()
                    .findOffset(range, ClientMethods.EARLIEST_TIMESTAMP)
                    .join()
                    .getOffset()
                == 3);
    try (GroupConsumer consumer = cluster.getClient().createGroupConsumer(name, name)) {
      assertThatThrownBy(() -> consumer.poll(TestCluster.TIMEOUT))
          .hasMessageContaining("OFFSET_OUT_OF_RANGE");
      assertThat(consumer.poll(TestCluster.TIMEOUT).getFirst().offset()).isEqualTo(3);
    }
  }

  /** Makes the coordinator forget the group's only member, as its crash can. */
  private void removeMember() {
    var description = cluster.getClient().getGroupAdmin().describeGroup(name).join();
    var request =
        GroupHeartbeatRequest.newBuilder()
            .setGroup(name)
            .setMemberId(description.getMembers(0).getMemberId())
            .setEpoch(GroupMethods.LEAVE_EPOCH)
            .addTopics(name)
            .setRebalanceTimeoutMillis(60_000)
            .build();
    try (var loop = new ClientLoop(cluster.createClientConfig(), null)) {
      loop.<GroupHeartbeatResponse>submitOperation(callback ->
              loop.getContext()
                  .getControlClient()
                  .call(GroupMethods.HEARTBEAT, request, TestCluster.TIMEOUT.toNanos(), callback))
          .join();
    }
  }

  private CommandResult runConsume(ByteArrayOutputStream output, String options) {
    String commandLine = "consume %1$s --group %1$s --timeout 2m %2$s".formatted(name, options);
    return CommandResult.runCommand(
        new byte[0], output, commandLine, "--dir", cluster.getDirectory());
  }

  private void appendToAddedRange() {
    runCommand("topic alter NAME --ranges 2").requireSuccess();
    cluster.runCommand("produce " + name + " --range 1", "e\n").requireSuccess();
  }

  private Map<TopicRange, Long> fetchOffsets() {
    return cluster.getClient().getGroupAdmin().fetchOffsets(name, name).join();
  }

  private CommandResult runCommand(String commandLine) {
    return cluster.runCommand(commandLine.replace("NAME", name));
  }
}
