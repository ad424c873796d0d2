package io.seglog.raft;

import com.google.protobuf.ByteString;
import io.seglog.protocol.message.raft.LogPosition;
import io.seglog.protocol.message.raft.MemberId;
import io.seglog.protocol.message.raft.RaftEntry;
import io.seglog.protocol.message.raft.RaftMessage;
import io.seglog.protocol.message.raft.RaftRecord;
import java.util.List;
import java.util.function.Consumer;

/** The network, the storage and the application of one {@link RaftNode}. */
public interface RaftDriver {
  /** Sends a message, which may be lost, duplicated or reordered. */
  void sendMessage(MemberId receiver, RaftMessage message);

  /**
   * Starts an atomic write. Records and snapshots must become durable in call order. The driver
   * calls {@link RaftNode#onRecordDurable} later, once for each record.
   */
  void writeRecord(RaftRecord record);

  /** Starts to replace the stored snapshot atomically. */
  void writeSnapshot(RaftSnapshot snapshot);

  /** Applies a committed entry of any type. It may propose further entries. */
  void applyEntry(long index, RaftEntry entry);

  /**
   * Starts to encode the application's state as of the last applied entry. The callbacks run later,
   * in call order, as inputs of the node.
   */
  void encodeSnapshot(Consumer<List<ByteString>> callback);

  /**
   * Returns false while the driver decodes {@code snapshot} in the background. The node then
   * ignores the last chunk, and asks again when its sender repeats it.
   */
  default boolean prepareSnapshot(RaftSnapshot snapshot) {
    return true;
  }

  /** Replaces the application's state with a snapshot from the leader. */
  void restoreSnapshot(RaftSnapshot snapshot);

  /** Returns whether the storage id of {@code member} is excluded permanently. */
  boolean isLost(MemberId member);

  /**
   * Returns a position that is known to be committed from a source other than the local log, or
   * {@link LogPositions#ZERO}. No candidate below it gets a vote.
   */
  LogPosition getKnownCommitPosition();

  /** Returns the voters that a source other than the log names. They may be outdated. */
  List<MemberId> listKnownVoters();

  void countEvent(RaftEvent event);
}
