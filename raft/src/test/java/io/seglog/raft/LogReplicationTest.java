package io.seglog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.message.raft.RaftEntry;
import java.util.ArrayList;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LogReplicationTest {
  /** With an asynchronous log, a leader that counts itself early commits on a single disk. */
  @ParameterizedTest(name = "hungMember={0}")
  @ValueSource(chars = {'A', 'B'})
  void entryCountsOnlyOnceItIsDurable(char hungMember) {
    var group = new TestGroup("ABC");
    group.getMember(hungMember).diskHung = true;
    group.replicateCommand('A', "AB", "command");

    group.sendHeartbeats('A', "AB");
    assertThat(group.committedEntries).doesNotContain("command");

    group.getMember(hungMember).diskHung = false;
    group.exchangeMessages("AB");
    assertThat(group.committedEntries).contains("command");
  }

  /** MicroRaft 0.9 needs one round trip for each missing entry. */
  @Test
  void newLearnerCatchesUpAfterOneRejection() {
    var group = new TestGroup("ABC");
    group.commitCommands('A', "AB", 2000);

    group.changeConfiguration('A', "ABD", Configurations::addLearner, 'D');

    assertThat(group.getMember('D').appliedEntries).isEqualTo(group.committedEntries);
    assertThat(group.messageHistory)
        .filteredOn(sent -> sent.message().getAppendResponse().hasRejection())
        .hasSize(1);
  }

  @Test
  void quorumForEntryOfEarlierTermDoesNotCommitIt() {
    var group = new TestGroup("ABC", new RaftOptions(1 << 20, 100), 1);
    group.replicateCommand('A', "A", "earlier");
    assertThat(group.runElection('C', "BC")).isTrue();
    group.runElection('A', "A");
    assertThat(group.runElection('A', "AB")).isTrue();

    group.getNode('A').onTick(0);
    group.exchangeMessages(
        "AB",
        message ->
            message.getAppendRequest().getEntriesList().stream().allMatch(RaftEntry::hasCommand));

    assertThat(group.getNode('B').getLastIndex()).isEqualTo(group.committedEntries.size() + 1L);
    group.assertConvergence("BC");
    assertThat(group.committedEntries).doesNotContain("earlier");
  }

  /**
   * Guards against this: a follower keeps a conflicting suffix beside a snapshot, and receives it
   * endlessly.
   */
  @Test
  void snapshotInsideConflictingSuffixReplacesLogInOneTransfer() {
    TestGroup group = createGroupWithConflictingSuffixOnA();
    assertThat(group.getNode('A').getLastIndex()).isGreaterThan(group.getNode('B').getLastIndex());

    group.assertConvergence("ABC");

    assertThat(group.eventCounts).containsEntry(RaftEvent.SNAPSHOTS_INSTALLED, 1L);
  }

  /** Guards against this: after a crash between two writes, the state and its index disagree. */
  @ParameterizedTest(name = "completedWriteCount={0}")
  @ValueSource(ints = {0, 1, 2, 3})
  void convergesAfterCrashAtEachWriteOfSnapshotInstallation(int completedWriteCount) {
    TestGroup group = createGroupWithConflictingSuffixOnA();
    TestMember follower = group.getMember('A');
    follower.diskHung = true;
    group.sendHeartbeats('B', "ABC");
    assertThat(group.eventCounts).containsKey(RaftEvent.SNAPSHOTS_INSTALLED);

    follower.diskHung = false;
    IntStream.range(0, completedWriteCount)
        .forEach(_ -> assertThat(follower.completeWrite()).isTrue());
    follower.restartNode();

    group.assertConvergence("ABC");
  }

  @Test
  void keepsShortLogWhileMemoryIsLow() {
    TestGroup group = createGroupWithLargeSnapshots();
    long maxLogBytes = 0;
    long maxLowMemoryLogBytes = 0;

    for (int count = 0; count < 200; count++) {
      group.commitCommands('A', "ABC", 1);
      maxLowMemoryLogBytes = Math.max(maxLowMemoryLogBytes, group.getNode('B').getLogSizeBytes());
      maxLogBytes = Math.max(maxLogBytes, group.getNode('C').getLogSizeBytes());
    }

    assertThat(maxLowMemoryLogBytes).isLessThan(group.getNode('B').getSnapshotBytes() / 3);
    assertThat(maxLogBytes).isGreaterThan(group.getNode('C').getSnapshotBytes() / 2);
    group.assertConvergence("ABC");
  }

  @Test
  void encodesNoEarlySnapshotUntilPreviousOneIsDurable() {
    TestGroup group = createGroupWithLargeSnapshots();
    TestMember follower = group.getMember('B');
    follower.diskHung = true;
    group.commitCommands('A', "ABC", 35);
    long snapshotBytes = follower.node.getSnapshotBytes();
    // The second 35 entries precede the snapshot's write, and exceed the lowered threshold.
    group.commitCommands('A', "ABC", 35);
    follower.diskHung = false;
    while (follower.node.getSnapshotBytes() == snapshotBytes) {
      assertThat(follower.completeWrite()).isTrue();
    }
    snapshotBytes = follower.node.getSnapshotBytes();

    group.exchangeMessages("B");

    assertThat(follower.node.getLogSizeBytes()).isGreaterThan(snapshotBytes / 4);
    assertThat(follower.node.getSnapshotBytes()).isEqualTo(snapshotBytes);
  }

  @Test
  void receivesNoSnapshotWhileItEncodesItsOwn() {
    TestGroup group = createGroupWithLargeSnapshots();
    TestMember follower = group.getMember('B');
    follower.diskHung = true;
    group.commitCommands('A', "ABC", 35);
    group.commitCommands('A', "AC", 5000);

    group.sendHeartbeats('A', "ABC");
    group.sendHeartbeats('A', "ABC");

    assertThat(group.eventCounts).doesNotContainKey(RaftEvent.SNAPSHOTS_INSTALLED);
    follower.diskHung = false;
    group.assertConvergence("ABC");
    assertThat(group.eventCounts).containsKey(RaftEvent.SNAPSHOTS_INSTALLED);
  }

  @Test
  void completesSnapshotTransferThatOutlastsSeveralCompactions() {
    var group = new TestGroup("ABC", new RaftOptions(1500, 1 << 20), 1);
    group.getNode('A').setLowMemory(true);
    group.commitCommands('A', "AB", 1000);

    // The link carries one of the snapshot's 26 chunks per step.
    for (int step = 0; step < 40; step++) {
      var chunkCount = new AtomicInteger();
      group.getNode('A').onTick(0);
      group.exchangeMessages(
          "ABC",
          message ->
              !message.getAppendRequest().hasSnapshotChunk() || chunkCount.incrementAndGet() == 1);
      group.commitCommands('A', "AB", 4);
    }

    assertThat(group.eventCounts).containsEntry(RaftEvent.SNAPSHOTS_INSTALLED, 1L);
    assertThat(group.getNode('C').getCommitIndex()).isGreaterThan(1100);
  }

  @Test
  void compactsBesideNoSnapshotTransferWhileMemoryIsLow() {
    var group = new TestGroup("ABC", new RaftOptions(1500, 1 << 20), 1);
    RaftNode leader = group.getNode('A');
    leader.setLowMemory(true);
    group.commitCommands('A', "AB", 1000);
    var transferIndexes = new TreeSet<Long>();

    // The follower answers heartbeats, but gets no chunk.
    for (int step = 0; step < 40; step++) {
      leader.onTick(0);
      var sentIndexes = new ArrayList<Long>();
      long snapshotBytes = leader.getSnapshotBytes();
      group.exchangeMessages(
          "ABC",
          message -> {
            boolean hasChunk = message.getAppendRequest().hasSnapshotChunk();
            if (hasChunk) {
              sentIndexes.add(message.getAppendRequest().getPreviousPosition().getIndex());
            }
            return !hasChunk;
          });
      transferIndexes.addAll(sentIndexes);
      // A transfer of an older snapshot has shared the heap with the encoding of the stored one.
      assertThat(sentIndexes)
          .allMatch(index -> index >= group.getMember('A').disk.snapshot().getLastIndex());
      assertThat(leader.getLogSizeBytes()).isLessThan(snapshotBytes / 2);
      group.commitCommands('A', "AB", 4);
    }

    assertThat(transferIndexes).hasSizeGreaterThan(1);
    group.assertConvergence("ABC");
  }

  /** Only B is low on memory. */
  private static TestGroup createGroupWithLargeSnapshots() {
    var group = new TestGroup("ABC", new RaftOptions(1500, 1 << 20), 1);
    group.getNode('B').setLowMemory(true);
    group.commitCommands('A', "ABC", 1000);
    return group;
  }

  @Test
  void batchesProposalsAndLimitsEntriesInFlight() {
    var group = new TestGroup("ABC", TestGroup.SMALL_LOG_OPTIONS, 1);
    IntStream.range(0, 100)
        .forEach(index -> group.getMember('A').proposeCommand("command-" + index));

    group.exchangeMessages("A");

    assertThat(group.messageHistory)
        .filteredOn(sent -> sent.receiver().name == 'B')
        .extracting(sent -> sent.message().getAppendRequest().getEntriesCount())
        .containsExactly(3, 3, 3, 3, 3);
    assertThat(group.getMember('A').getLeader().isBacklogFull()).isTrue();
  }

  @Test
  void readDoesNotJoinRoundThatStartedBeforeIt() {
    var group = new TestGroup("ABC");
    Leader leader = group.getMember('A').getLeader();
    long firstRound = leader.requestReadRound();
    assertThat(leader.requestReadRound()).isEqualTo(firstRound);
    group.getMember('A').flushOutput();

    long secondRound = leader.requestReadRound();
    group.exchangeMessages(
        "ABC", message -> message.getAppendRequest().getReadRound() <= firstRound);

    assertThat(leader.getConfirmedReadRound()).isEqualTo(firstRound).isLessThan(secondRound);
    group.sendHeartbeats('A', "AB");
    assertThat(leader.getConfirmedReadRound()).isEqualTo(secondRound);
  }

  @Test
  void sendsReadRoundsOnlyToQuorum() {
    var group = new TestGroup("ABCDE");
    Leader leader = group.getMember('A').getLeader();

    for (int count = 0; count < 100; count++) {
      long round = leader.requestReadRound();
      group.exchangeMessages("ABCDE");
      assertThat(leader.getConfirmedReadRound()).isEqualTo(round);
    }

    assertThat(group.messageHistory).hasSizeLessThanOrEqualTo(101 * 4);
  }

  @Test
  void widenedReadRoundReplacesSilentFollowers() {
    var group = new TestGroup("ABCDE");
    Leader leader = group.getMember('A').getLeader();
    leader.requestReadRound();
    group.exchangeMessages("ABC");
    long firstRound = leader.requestReadRound();
    group.exchangeMessages("ADE");
    assertThat(leader.getConfirmedReadRound()).isLessThan(firstRound);

    leader.widenReadRound();
    group.exchangeMessages("ADE");
    long secondRound = leader.requestReadRound();
    group.exchangeMessages("ADE");

    assertThat(leader.getConfirmedReadRound()).isEqualTo(secondRound);
  }

  private static TestGroup createGroupWithConflictingSuffixOnA() {
    var group = new TestGroup("ABC", TestGroup.SMALL_LOG_OPTIONS, 1);
    IntStream.range(0, 200).forEach(_ -> group.replicateCommand('A', "A", "conflicting"));
    group.establishLeader('B', "BC");
    group.commitCommands('B', "BC", 100);
    return group;
  }
}
