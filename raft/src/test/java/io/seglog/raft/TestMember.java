package io.seglog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.seglog.protocol.message.raft.LogPosition;
import io.seglog.protocol.message.raft.MemberId;
import io.seglog.protocol.message.raft.RaftEntry;
import io.seglog.protocol.message.raft.RaftMessage;
import io.seglog.protocol.message.raft.RaftRecord;
import io.seglog.protocol.message.raft.TimeoutNow;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Gatherers;

/** One member with an in-memory disk. Its application is the list of all applied entries. */
final class TestMember implements RaftDriver {
  private static final int ENTRIES_PER_CHUNK = 40;

  final char name;
  final MemberId id;
  final List<String> appliedEntries = new ArrayList<>();
  RaftNode node;
  TestDisk disk;
  boolean diskHung;
  LogPosition knownCommitPosition = LogPositions.ZERO;

  private final TestGroup group;
  private final Deque<Runnable> pendingWrites = new ArrayDeque<>();

  TestMember(TestGroup group, char name) {
    this.group = group;
    this.name = name;
    id = MemberId.newBuilder().setBrokerId(name).setStorageId(1).build();
  }

  /** Discards the pending writes, and starts a new incarnation on {@code contents}. */
  void restartOn(TestDisk contents) {
    StoredState stored = contents.readState();
    disk = TestDisk.fromState(stored);
    pendingWrites.clear();
    restoreSnapshot(stored.snapshot());
    node = new RaftNode(id, stored, group.options, group.random, this);
  }

  void restartNode() {
    restartOn(disk);
  }

  /** Makes the oldest pending write durable, and returns false if there is none. */
  boolean completeWrite() {
    if (diskHung || pendingWrites.isEmpty()) {
      return false;
    }
    pendingWrites.remove().run();
    return true;
  }

  void flushOutput() {
    node.flushOutput();
    if (isLeader()) {
      group.checkSingleLeader(node);
    }
  }

  boolean isLeader() {
    return id.equals(node.findLeaderId());
  }

  Leader getLeader() {
    return Objects.requireNonNull(node.findReadyLeader(), name + " is not a ready leader");
  }

  long proposeCommand(String command) {
    return getLeader().proposeCommand(ByteString.copyFromUtf8(command));
  }

  /** Starts an election in the next term, without the pre-vote that could hide a defect. */
  void forceElection() {
    node.stepDown();
    node.handleMessage(
        id,
        RaftMessage.newBuilder()
            .setTerm(node.getTerm())
            .setTimeoutNow(TimeoutNow.getDefaultInstance())
            .build());
  }

  /**
   * Deletes this member's log if {@code informant} proves its removal, and returns whether it did.
   */
  boolean deleteLogIfRemoved(TestMember informant) {
    LogPosition position = informant.node.findRemovalPosition(id);
    StoredState tombstone = position == null ? null : node.createTombstone(position);
    if (tombstone != null) {
      restartOn(TestDisk.fromState(tombstone));
    }
    return tombstone != null;
  }

  @Override
  public void sendMessage(MemberId receiver, RaftMessage message) {
    group.inFlight.add(new TestGroup.Envelope(this, group.getMember(receiver), message));
  }

  @Override
  public void writeRecord(RaftRecord record) {
    pendingWrites.add(() -> {
      disk = disk.withRecord(record);
      node.onRecordDurable();
    });
  }

  @Override
  public void writeSnapshot(RaftSnapshot snapshot) {
    pendingWrites.add(() -> disk = disk.withSnapshot(snapshot));
  }

  @Override
  public void applyEntry(long index, RaftEntry entry) {
    appliedEntries.add(
        entry.hasCommand()
            ? entry.getCommand().toStringUtf8()
            : entry.getPayloadCase() + "@" + entry.getTerm());
    assertThat(index).isEqualTo(appliedEntries.size());
    group.checkAppliedEntry(appliedEntries.size(), appliedEntries.getLast());
  }

  @Override
  public void encodeSnapshot(Consumer<List<ByteString>> callback) {
    List<ByteString> chunks =
        appliedEntries.stream()
            .gather(Gatherers.windowFixed(ENTRIES_PER_CHUNK))
            .map(entries -> ByteString.copyFromUtf8(String.join("\n", entries)))
            .toList();
    pendingWrites.add(() -> callback.accept(chunks));
  }

  @Override
  public void restoreSnapshot(RaftSnapshot snapshot) {
    appliedEntries.clear();
    snapshot.chunks().forEach(chunk -> chunk.toStringUtf8().lines().forEach(appliedEntries::add));
    assertThat(appliedEntries)
        .isEqualTo(group.committedEntries.subList(0, (int) snapshot.getLastIndex()));
  }

  @Override
  public boolean isLost(MemberId member) {
    return group.lostMembers.contains(member);
  }

  @Override
  public LogPosition getKnownCommitPosition() {
    return knownCommitPosition;
  }

  @Override
  public List<MemberId> listKnownVoters() {
    return group.members.stream().map(member -> member.id).toList();
  }

  @Override
  public void countEvent(RaftEvent event) {
    group.eventCounts.merge(event, 1L, Long::sum);
  }

  @Override
  public String toString() {
    return "%s(term=%d, commitIndex=%d, lastIndex=%d, %s)"
        .formatted(
            name,
            node.getTerm(),
            node.getCommitIndex(),
            node.getLastIndex(),
            node.getRecoveryState());
  }
}
