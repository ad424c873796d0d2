package io.seglog.metadata.state;

import static io.seglog.metadata.TestOperations.buildAdvance;
import static io.seglog.metadata.TestOperations.buildAlter;
import static io.seglog.metadata.TestOperations.buildCommit;
import static io.seglog.metadata.TestOperations.buildCreate;
import static io.seglog.metadata.TestOperations.buildDelete;
import static io.seglog.metadata.TestOperations.buildFetch;
import static io.seglog.metadata.TestOperations.buildGroupKey;
import static io.seglog.metadata.TestOperations.buildOffset;
import static io.seglog.metadata.TestOperations.buildSeal;
import static io.seglog.metadata.TestOperations.buildSealAndOpen;
import static io.seglog.metadata.TestOperations.buildTrim;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.seglog.metadata.operation.OperationValidator;
import io.seglog.protocol.MalformedDataException;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.GroupTopic;
import io.seglog.protocol.message.ListSegments;
import io.seglog.protocol.message.RangeState;
import io.seglog.protocol.message.Seal;
import io.seglog.protocol.message.shard.CommandBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class ShardSnapshotsTest {
  /**
   * Guards against this: a member that restarts from a snapshot diverges silently from one that
   * applied the log.
   */
  @Property(tries = 100)
  void restoredMemberMatchesMemberThatAppliedWholeLog(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    var restarting = new TestShard();
    var uninterrupted = new ShardState(0);
    for (int round = 0; round < 20; round++) {
      for (int count = random.nextInt(30); count > 0; count--) {
        applyRandomCommand(restarting, random);
      }
      restarting.appliedBatches.forEach(
          batch -> uninterrupted.applyBatch(batch, ShardListener.NONE));
      restarting.appliedBatches.clear();
      restarting.restoreFromSnapshot();

      assertThat(ShardSnapshots.captureState(restarting.state).get())
          .isEqualTo(ShardSnapshots.captureState(uninterrupted).get());
      assertThat(readState(restarting.state)).isEqualTo(readState(uninterrupted));
    }
  }

  @Property(tries = 50)
  void laterCommandsDoNotChangeCapturedState(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    var shard = new TestShard();
    for (int round = 0; round < 10; round++) {
      List<ByteString> expectedChunks = ShardSnapshots.captureState(shard.state).get();
      Supplier<List<ByteString>> encoder = ShardSnapshots.captureState(shard.state);

      for (int count = 0; count < 30; count++) {
        applyRandomCommand(shard, random);
      }
      shard.state.getTopics().listTopics().forEach(topic -> replaceFirstReplicaSet(topic, random));

      assertThat(encoder.get()).isEqualTo(expectedChunks);
    }
  }

  @Test
  void restoresStateThatSpansSeveralChunks() {
    var shard = new TestShard();
    for (int index = 0; index < 60; index++) {
      shard.createTopic("t" + index, OperationValidator.MAX_RANGE_COUNT);
    }

    assertThat(ShardSnapshots.captureState(shard.state).get())
        .hasSizeGreaterThan(1)
        .allMatch(chunk -> chunk.size() <= (1 << 20) - 32);
    shard.restoreFromSnapshot();
    assertThat(shard.state.getTopics().getRangeCount()).isEqualTo(600_000);
  }

  @Test
  void rejectsTruncatedSnapshot() {
    var shard = new TestShard();
    shard.createRange(1);
    ByteString snapshot = ShardSnapshots.captureState(shard.state).get().getFirst();

    for (int sizeBytes = 0; sizeBytes < snapshot.size(); sizeBytes++) {
      List<ByteString> truncated = List.of(snapshot.substring(0, sizeBytes));
      assertThatThrownBy(() -> ShardSnapshots.decodeState(0, truncated))
          .isInstanceOf(MalformedDataException.class);
    }
  }

  @Test
  void rejectsNewerCommandVersion() {
    CommandBatch batch =
        CommandBatch.newBuilder().setVersion(ShardState.COMMAND_VERSION + 1).build();

    assertThatThrownBy(() -> new ShardState(0).applyBatch(batch, ShardListener.NONE))
        .hasMessageContaining("command version");
  }

  /** Reads through the query paths, which reveals a field that snapshots omit altogether. */
  private static List<Object> readState(ShardState state) {
    var answers = new ArrayList<Object>();
    for (Topic topic : state.getTopics().listTopics()) {
      answers.add(state.getTopics().describeTopic(topic));
      answers.add(state.computeExpiryMillis(topic));
      answers.add(state.executeRead(buildFetch(buildGroupKey("g", topic.getId()))).getValue());
      for (int index = 0; index < topic.getRangeCount(); index++) {
        answers.add(topic.describeRange(index).build());
        answers.add(
            topic.getRange(index).streamSegments(ListSegments.getDefaultInstance()).toList());
        answers.add(topic.getRange(index).findEndOffset(1));
      }
    }
    return answers;
  }

  private static void applyRandomCommand(TestShard shard, RandomGenerator random) {
    shard.timeMillis += random.nextInt(-5, 50);
    String name = "t" + random.nextInt(3);
    Topic topic = shard.state.getTopics().findTopic(name);
    int choice = random.nextInt(40);
    if (topic == null || choice == 0) {
      shard.executeOperation(buildCreate(name, shard.generateId(name), 2, shard.timeMillis));
      return;
    }
    TopicId topicId = topic.getId();
    RangeId rangeId = topicId.getRangeId(random.nextInt(topic.getRangeCount()));
    GroupTopic key = buildGroupKey("g", topicId);
    long groupEpoch =
        shard.executeOperation(buildFetch(key)).getValue().getGroupOffsets().getEpoch();
    switch (choice) {
      case 1 -> shard.executeOperation(buildDelete(topicId, random.nextLong()));
      case 2 -> shard.removeTopic(topicId);
      case 3, 4 ->
          shard.executeOperation(
              buildAlter(
                  topicId,
                  random.nextInt(4),
                  random.nextInt(5),
                  "retention.ms=" + random.nextInt(500)));
      case 5, 6 -> shard.executeOperation(buildTrim(rangeId, random.nextInt(10)));
      case 7, 8, 9 -> shard.applyRetentionAfter(0, topicId);
      case 10, 11 -> shard.executeOperation(buildAdvance(key, random.nextInt(2), 500));
      case 12, 13, 14, 15 ->
          shard.executeOperation(
              buildCommit(
                  key,
                  groupEpoch,
                  random.nextInt(9),
                  buildOffset(random.nextInt(3), random.nextLong())));
      default -> applyRandomRoll(shard, rangeId, random);
    }
  }

  private static void replaceFirstReplicaSet(Topic topic, RandomGenerator random) {
    SegmentChain chain = topic.getRange(0).getChain();
    if (chain != null && chain.getSegmentCount() > 0) {
      chain.setReplicaSet(
          chain.getEpoch(0),
          new ReplicaSet(TestShard.createReplicas(1, 2, random.nextInt(3, 99)), 1));
    }
  }

  private static void applyRandomRoll(TestShard shard, RangeId rangeId, RandomGenerator random) {
    RangeState range = shard.getRange(rangeId);
    Seal seal =
        buildSeal(range.getSealedEndOffset() + random.nextInt(4)).toBuilder()
            .setUnclean(random.nextInt(10) == 0)
            .setProducerState(ByteString.copyFromUtf8("s".repeat(random.nextInt(3))))
            .setProducerStateLifetimeMillis(random.nextInt(500))
            .build();
    int replicaCount = random.nextInt(4) == 0 ? 0 : random.nextInt(2, 4);
    int[] brokerIds = random.ints(0, 8).distinct().limit(replicaCount).toArray();
    shard.executeOperation(
        buildSealAndOpen(
            rangeId,
            range.getEpoch(),
            range.hasActiveSegment() ? seal : null,
            TestShard.createReplicas(brokerIds)));
  }
}
