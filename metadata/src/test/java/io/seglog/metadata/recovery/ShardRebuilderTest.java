package io.seglog.metadata.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.metadata.state.Range;
import io.seglog.metadata.state.RecoveredState;
import io.seglog.metadata.state.RecoveredState.Chain;
import io.seglog.metadata.state.ReplicaSet;
import io.seglog.metadata.state.Reply;
import io.seglog.metadata.state.ShardListener;
import io.seglog.metadata.state.ShardSnapshots;
import io.seglog.metadata.state.ShardState;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.Segments;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.CheckReplica;
import io.seglog.protocol.message.CreateTopic;
import io.seglog.protocol.message.DeleteTopic;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.ReplicaStatus;
import io.seglog.protocol.message.Seal;
import io.seglog.protocol.message.SealAndOpen;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.protocol.message.ShardInventoryPage;
import io.seglog.protocol.message.StoredReplica;
import io.seglog.protocol.message.StoredReplicaList;
import io.seglog.protocol.message.shard.Command;
import io.seglog.protocol.message.shard.CommandBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A segment is written {@code epoch:base-end@brokers}, and an active one has no end. A replica has
 * {@code s} after its end if it knows the seal, and {@code d} if it is damaged. In a result, a
 * broker without the whole segment is followed by {@code ?}. {@code G} stands for one gap.
 */
class ShardRebuilderTest {
  private static final int BROKER_COUNT = 6;
  private static final long GAP = Segments.MAX_RECORD_COUNT;
  private static final TopicId TOPIC_ID = TopicId.generate("events", new SplittableRandom(1));
  private static final RangeId RANGE_ID = TOPIC_ID.getRangeId(0);
  private static final Pattern SEGMENT =
      Pattern.compile("(-?\\d+):(G?\\d+)-(G?\\d*)(s?)(d?)@(\\d+)");

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          current source         | 1:0-5@012 2:5-@012  | 1:0-5s@012 2:5-7@012                | -   | 0 1:0-5@012 2:5-@012
          current, disks lost    | 1:0-5@012           | 1:0-5s@0                            | 123 | 0 1:0-5@012 end=G5
          current, one disk lost | 1:0-5@012           | 1:0-5s@01                           | 2   | 0 1:0-5@012 end=5
          two replicas lost      | 1:0-5@012 2:5-@120  | 1:0-5s@0 2:5-7@0                    | 12  | 0 1:0-5@012 2:5-7@1?2?0 end=G7
          two lost, third empty  | 1:0-5@012 2:5-@120  | 1:0-5s@0 2:5-5@0                    | 12  | 0 1:0-5@012 end=G5
          three replicas lost    | 1:0-5@012 2:5-@123  | 1:0-5s@0                            | 123 | 0 1:0-5@012 2:5-@123
          running leader lacks it | 1:0-@012           | -                                   | 12  | 0 end=G0
          later seal             | 1:0-@012            | 1:0-5s@01 1:0-3@2                   | -   | 0 1:0-5@012? end=5
          later segments         | 1:0-@012            | 1:0-6@0 1:0-5@12 2:5-9@34 2:5-8@5   | -   | 0 1:0-5@012 2:5-9@345? end=9
          empty successor        | 1:0-@012            | 1:0-6@012 2:5-5@345                 | -   | 0 1:0-5@012 end=5
          possible lost tail     | 1:0-5@012           | 1:0-5s@0 3:5-8@0                    | 123 | 0 1:0-5@012 3:5-8@0 end=G8
          damaged tail           | 1:0-5@012           | 1:0-5s@012 3:5-8@0 3:5-8d@12        | -   | 0 1:0-5@012 3:5-8@01?2? end=G8
          lost middle segment    | 1:0-@012            | 1:0-5s@0 3:9-12s@0                  | 123 | 0 1:0-5@01?2? 2:5-9@1?2?3? 3:9-12@0 end=G12
          short last replica     | 1:0-@012            | 1:0-3@0 2:5-9s@0                    | 123 | 0 1:0-5@0?1?2? 2:5-9@0 end=G9
          later unclean seal     | 1:0-@012            | 1:0-5s@012 2:G5-G9s@012             | -   | 0 1:0-5@012 2:G5-G9@012 end=G9
          later repair           | 1:0-5@012           | 1:0-5s@034                          | 12  | 0 1:0-5@034 end=G5
          later retention        | 1:0-5@012 2:5-@012  | 4:20-30s@345                        | -   | 20 4:20-30@345 end=30
          everything has expired | 1:0-5@012           | -                                   | -   | 5 end=G5
          missed deletion        | 1:0-5@012 2:5-9@012 | 1:0-5s@2 2:5-9s@012                 | -   | 0 1:0-5@0?1?2 2:5-9@012 end=9
          missed retention       | 1:0-5@012 2:5-@012  | 1:0-5s@2 2:5-7@2 5:20-30s@345       | -   | 20 5:20-30@345 end=30
          missed, disks lost     | 1:0-5@012 2:5-@012  | 1:0-5s@0 2:5-7@0 5:20-30s@4         | 235 | 20 5:20-30@4 end=G30
          later segment moved    | 1:0-5@012 2:5-9@123 | 1:0-5s@0                            | 12  | 0 1:0-5@012 2:5-9@123? end=G9
          replica never written  | 1:0-@012            | 1:0-5s@0 3:9-12s@0                  | 234 | 0 1:0-5@01?2? 2:5-9@2?3?4? 3:9-12@0 end=G12
          later compaction       | 1:0-5@012 2:5-@012  | 1:0-5s@2 -1:0-9s@345 3:9-12s@012    | -   | 0 -1:0-9@345 3:9-12@012 end=12
          two passes             | 1:0-@012            | -1:0-5s@0 -2:0-9s@345 -3:9-12s@012  | -   | 0 -2:0-9@345 -3:9-12@012 end=12
          uncommitted output     | 1:0-5@012 2:5-9@012 | 1:0-5s@012 2:5-9s@012 -1:0-9s@3     | -   | 0 1:0-5@012 2:5-9@012 end=9
          unfinished output      | 1:0-5@012           | 1:0-5s@012 -1:0-3@345               | -   | 0 1:0-5@012 end=5
          uncommitted seal       | 1:0-4@012           | 1:0-5s@012 2:5-9s@012               | -   | 0 1:0-5@012 2:5-9@012 end=9
          uncommitted opening    | 1:0-@012            | 1:0-5@345                           | -   | 0 1:0-5@345 end=5
          unknown topic          | -                   | 7:10-15s@012 8:15-16@012            | -   | 10 7:10-15@012 8:15-16@012 end=16
          """)
  void rebuildsChain(
      String name, String source, String replicas, String missingIds, String expected) {
    ShardState state = rebuildState(createState(source), replicas, missingIds, 1);

    assertThat(formatChain(state)).isEqualTo(expected);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          one restored          | 1:0-5@012          | 0   | 0 1:0-@012
          two restored          | 1:0-5@012          | 01  | 0 1:0-5@012 end=G5
          restored and damaged  | 1:0-5@02 1:0-5d@1  | 0   | 0 1:0-5@01?2 end=G5
          one restored, no copy | -                  | 0   | 0 1:0-@012
          all restored, no copy | -                  | 012 | 0 end=G0
          """)
  void endsActiveSegmentIfRestorePreventsFenceQuorum(
      String name, String replicas, String restoredIds, String expected) {
    var inventory = new ShardInventory();
    for (int brokerId = 0; brokerId < BROKER_COUNT; brokerId++) {
      inventory.addPage(
          createIdentity(brokerId).toBuilder().setIncarnation(-1).build(),
          ShardInventoryPage.newBuilder().addEntries(createEntry(replicas, brokerId)).build());
    }
    List<BrokerIdentity> restored =
        restoredIds
            .chars()
            .mapToObj(id -> createIdentity(id - '0').toBuilder().clearIncarnation().build())
            .toList();
    ShardInfo shard =
        ShardInfo.newBuilder().setLastHash(Integer.MAX_VALUE).setGeneration(1).build();

    var rebuilder =
        new ShardRebuilder(
            new RecoverySource("a test", false, () -> createState("1:0-@012"), List.of()),
            inventory,
            new ShardRebuilder.Inputs(shard, List.of(), restored));

    assertThat(formatChain(ShardSnapshots.decodeState(0, rebuilder.encodeSnapshot())))
        .isEqualTo(expected);
  }

  /** The first segment has moved from broker 2, and the second is on the missing disks. */
  @ParameterizedTest
  @ValueSource(strings = {"1:0-5@012", "1:0-5@023"})
  void takesNoMovedSegmentOfBackupForDeleted(String source) {
    ShardState state = rebuildState(createBackup(source), "1:0-5s@3 4:9-12s@3", "014", 1);

    assertThat(formatChain(state)).startsWith("0 1:0-5@").contains(" 4:9-12@3 ");
  }

  /** That recovery ended the range at offset 5, and the disks with later records have returned. */
  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          all disks returned | 1:0-5@0 1:0-8s@12 2:8-9s@123 1000001:G5-G7s@045 | - | 0 1:0-5@012 1000001:G5-G7@045 end=G7
          one disk returned  | 1:0-5@0 1:0-8s@1 1000001:G5-G7s@045             | 2 | 0 1:0-5@012? 1000001:G5-G7@045 end=G7
          empty successor    | 1:0-5@0 1:0-8s@12 1000001:G5-G5@045             | - | 0 1:0-5@012 end=G5
          output in the gap  | 1:0-5s@012 -1:0-9s@123 1000001:G5-G7s@045       | - | 0 1:0-5@012 1000001:G5-G7@045 end=G7
          """)
  void keepsGapOfRecoveryThatFollowsBackup(
      String name, String replicas, String missingIds, String expected) {
    ShardState state = rebuildState(createBackup("1:0-@012"), replicas, missingIds, 2);

    assertThat(formatChain(state)).isEqualTo(expected);
    assertThat(state.getGeneration().getUnexaminedStorageIdsList()).contains(101L);
    assertThat(state.getGeneration().getReport().getUnlistedRangeNamesList())
        .containsExactly("events/0");
  }

  @Test
  void takesNoLostSegmentAfterRecoveryForItsGap() {
    ShardState state =
        rebuildState(createBackup("1:0-@012"), "1:0-5s@0 1000002:G9-G12s@0", "123", 2);

    assertThat(formatChain(state)).startsWith("0 1:0-5@01?2? 2:5-9@");
    assertThat(state.getGeneration().getReport().getUnlistedRangeCount()).isZero();
  }

  @Test
  void reportsStoredRecordsBeforeNewStartOffset() {
    ShardState state = rebuildState(createBackup("1:0-5@012"), "1:0-5s@01 3:9-12s@345", "2", 1);

    assertThat(formatChain(state)).startsWith("9 ");
    assertThat(state.getGeneration().getReport().getUnlistedRangeNamesList())
        .containsExactly("events/0");
  }

  /** A recovery from an older source has revived the topic that the backup knows as deleted. */
  @Test
  void keepsAndReportsRecordsOfTopicThatBackupHasDeleted() {
    RecoverySource backup = createBackup("1:0-5@012");
    var delete = DeleteTopic.newBuilder().setTopicId(TOPIC_ID.toKey()).setRequestId(1);
    ShardState source = backup.stateLoader().get();
    assertThat(applyOperation(source, Operation.newBuilder().setDeleteTopic(delete).build()))
        .matches(Result::isSuccess);

    ShardState state = rebuildState(backup, "1000001:5-7@345", "-", 2);

    assertThat(state.getGeneration().getUnexaminedStorageIdsList()).contains(103L, 104L, 105L);
    assertThat(state.getGeneration().getReport().getUnlistedRangeCount()).isOne();
  }

  @Test
  void leavesOneGapPerRecovery() {
    ShardState first = rebuildState(createState("1:0-@012"), "1:0-5s@0", "123", 1);

    ShardState second = rebuildState(first, "1:0-5s@0 -9000000:0-5s@4", "123", 2);

    assertThat(RecoveredState.describeChain(getRange(second)).endOffset()).isEqualTo(5 + 2 * GAP);
    assertThat(getRange(second).getEpoch()).isGreaterThan(9_000_000);
  }

  @ParameterizedTest
  @ValueSource(strings = {"1:0-5@0 1:0-8s@12 2:8-9s@123", "1:0-5@0 -1:0-9s@123"})
  void keepsChainOfEarlierRecoveryAfterMissingDirectoriesReturn(String replicas) {
    ShardState first = rebuildState(createState("1:0-@120"), "1:0-5@0", "123", 1);

    ShardState second = rebuildState(first, replicas, "-", 2);

    Chain chain = RecoveredState.describeChain(getRange(second));
    assertThat(chain.startOffset()).isZero();
    assertThat(chain.sealed()).extracting(SegmentInfo::getEndOffset).containsExactly(5L);
    assertThat(chain.endOffset()).isEqualTo(5 + GAP);
    assertThat(second.getGeneration().getUnexaminedStorageIdsList()).contains(101L, 102L, 103L);
  }

  @Test
  void raisesEpochAndLeavesGapWhenSegmentOfOldGenerationIsSealed() {
    ShardState source = createState("1:0-@012");
    ShardState state = rebuildState(source, "1:0-5@0", "123", 1, /* mayLag= */ true);

    assertThat(
            applyOperation(state, createSeal(2).build()).hasErrorCode(ErrorCode.RANGE_UNAVAILABLE))
        .isTrue();
    sealSegment(state, 1, 5);

    assertThat(formatChain(state)).isEqualTo("0 1:0-5@012 end=G5");
    assertThat(getRange(state).getEpoch())
        .isEqualTo(state.getGeneration().getFirstEpoch())
        .isGreaterThan(1000);
    Operation.Builder lostSeal = createSeal(2);
    lostSeal.getSealAndOpenBuilder().getSealBuilder().setEndOffset(9);
    assertThat(
            applyOperation(state, lostSeal.build())
                .getValue()
                .buildResult()
                .getRange()
                .hasAppliedEndOffset())
        .isFalse();
  }

  @ParameterizedTest
  @CsvSource({"1, 3, true", "1, -1, true", "0, 3, false", "1, 2000000, false"})
  void marksOnlyOldReplicasOfMissingDirectoriesAsUnexamined(
      int brokerId, int epoch, boolean expected) {
    ShardState state = rebuildState(createState("1:0-5@012"), "1:0-5s@0", "12", 1);
    var check =
        CheckReplica.newBuilder()
            .setSegment(new SegmentId(RANGE_ID, epoch).toKey())
            .setBroker(createIdentity(brokerId));

    ReplicaStatus status =
        state
            .executeRead(Operation.newBuilder().setCheckReplica(check).build())
            .getValue()
            .getReplicaStatus();

    assertThat(status.getUnexamined()).isEqualTo(expected);
  }

  private static ShardState rebuildState(
      ShardState source, String replicas, String missingIds, int generation) {
    return rebuildState(source, replicas, missingIds, generation, /* mayLag= */ false);
  }

  private static ShardState rebuildState(
      ShardState source, String replicas, String missingIds, int generation, boolean mayLag) {
    return rebuildState(
        new RecoverySource("a test", mayLag, () -> source, List.of()),
        replicas,
        missingIds,
        generation);
  }

  private static ShardState rebuildState(
      RecoverySource source, String replicas, String missingIds, int generation) {
    var inventory = new ShardInventory();
    var absentMembers = new ArrayList<BrokerIdentity>();
    for (int brokerId = 0; brokerId < BROKER_COUNT; brokerId++) {
      if (missingIds.contains(String.valueOf(brokerId))) {
        absentMembers.add(createIdentity(brokerId));
      } else {
        inventory.addPage(
            createIdentity(brokerId),
            ShardInventoryPage.newBuilder().addEntries(createEntry(replicas, brokerId)).build());
      }
    }
    ShardInfo shard =
        ShardInfo.newBuilder().setLastHash(Integer.MAX_VALUE).setGeneration(generation).build();
    var rebuilder =
        new ShardRebuilder(
            source, inventory, new ShardRebuilder.Inputs(shard, absentMembers, List.of()));
    return ShardSnapshots.decodeState(0, rebuilder.encodeSnapshot());
  }

  private static ShardInventoryPage.Entry createEntry(String replicas, int brokerId) {
    var list = StoredReplicaList.newBuilder();
    for (MatchResult match : SEGMENT.matcher(replicas).results().toList()) {
      if (match.group(6).contains(String.valueOf(brokerId))) {
        StoredReplica.Builder replica =
            list.addReplicasBuilder()
                .setEpoch(Integer.parseInt(match.group(1)))
                .setBaseOffset(parseOffset(match.group(2)))
                .setEndOffset(parseOffset(match.group(3)))
                .setDamaged(!match.group(5).isEmpty());
        if (!match.group(4).isEmpty()) {
          replica.setSealedEndOffset(replica.getEndOffset());
        }
      }
    }
    return ShardInventoryPage.Entry.newBuilder()
        .setRange(RANGE_ID.toKey())
        .setReplicas(list.build().toByteString())
        .build();
  }

  private static RecoverySource createBackup(String segments) {
    ShardState state = createState(segments);
    return new RecoverySource("a backup", /* mayLag= */ true, () -> state, List.of());
  }

  private static ShardState createState(String segments) {
    var state = new ShardState(0);
    List<MatchResult> matches = SEGMENT.matcher(segments).results().toList();
    if (matches.isEmpty()) {
      return state;
    }
    var create =
        CreateTopic.newBuilder()
            .setName("events")
            .setTopicId(TOPIC_ID.toKey())
            .setRangeCount(1)
            .setIssuedAtMillis(1);
    assertThat(applyOperation(state, Operation.newBuilder().setCreateTopic(create).build()))
        .matches(Result::isSuccess);
    for (int epoch = 0; epoch <= matches.size(); epoch++) {
      Operation.Builder operation = createSeal(epoch);
      if (epoch > 0 && matches.get(epoch - 1).group(3).isEmpty()) {
        break;
      }
      if (epoch > 0) {
        operation
            .getSealAndOpenBuilder()
            .setSeal(describeEnd(parseOffset(matches.get(epoch - 1).group(3))));
      }
      if (epoch < matches.size()) {
        matches
            .get(epoch)
            .group(6)
            .chars()
            .forEach(digit ->
                operation
                    .getSealAndOpenBuilder()
                    .addSuccessorReplicas(createIdentity(digit - '0')));
      }
      assertThat(applyOperation(state, operation.build())).matches(Result::isSuccess);
    }
    return state;
  }

  private static void sealSegment(ShardState state, int epoch, long endOffset) {
    Operation.Builder operation = createSeal(epoch);
    operation.getSealAndOpenBuilder().setSeal(describeEnd(endOffset));
    assertThat(applyOperation(state, operation.build())).matches(Result::isSuccess);
  }

  private static Seal.Builder describeEnd(long endOffset) {
    return Seal.newBuilder().setEndOffset(endOffset).setCompleteReplicaMask(ReplicaSet.FULL_MASK);
  }

  private static Operation.Builder createSeal(int epoch) {
    return Operation.newBuilder()
        .setSealAndOpen(
            SealAndOpen.newBuilder().setRange(RANGE_ID.toKey()).setExpectedEpoch(epoch));
  }

  private static Result<Reply> applyOperation(ShardState state, Operation operation) {
    var batch =
        CommandBatch.newBuilder()
            .setVersion(ShardState.COMMAND_VERSION)
            .setTimeMillis(1)
            .setMaxRangeCount(10)
            .addCommands(Command.newBuilder().setOperation(operation).addLeaderIds(0));
    return state.applyBatch(batch.build(), ShardListener.NONE).getFirst();
  }

  private static BrokerIdentity createIdentity(int brokerId) {
    return BrokerIdentity.newBuilder().setBrokerId(brokerId).setStorageId(100L + brokerId).build();
  }

  private static Range getRange(ShardState state) {
    return state.getTopics().resolveTopic(TOPIC_ID.toKey()).getValue().getRange(0);
  }

  /** Starts with the start offset. */
  private static String formatChain(ShardState state) {
    Chain chain = RecoveredState.describeChain(getRange(state));
    return Stream.of(
            Stream.of(formatOffset(chain.startOffset())),
            chain.sealed().stream().map(ShardRebuilderTest::formatSegment),
            Stream.of(
                chain
                    .active()
                    .map(ShardRebuilderTest::formatSegment)
                    .orElse("end=" + formatOffset(chain.endOffset()))))
        .flatMap(Function.identity())
        .collect(Collectors.joining(" "));
  }

  private static String formatSegment(SegmentInfo segment) {
    ReplicaSet set = ReplicaSet.fromSegment(segment);
    return "%d:%s-%s@%s"
        .formatted(
            segment.getEpoch(),
            formatOffset(segment.getBaseOffset()),
            segment.hasEndOffset() ? formatOffset(segment.getEndOffset()) : "",
            set.replicas().stream()
                .map(replica ->
                    replica.getBrokerId()
                        + (set.isComplete(replica) || !segment.hasEndOffset() ? "" : "?"))
                .collect(Collectors.joining()));
  }

  private static long parseOffset(String text) {
    return text.startsWith("G") ? GAP + Long.parseLong(text.substring(1)) : Long.parseLong(text);
  }

  private static String formatOffset(long offset) {
    return offset >= GAP ? "G" + (offset - GAP) : String.valueOf(offset);
  }
}
