package io.seglog.replication.recovery;

import io.seglog.metadata.state.ReplicaSet;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.replication.BlockedRecovery;
import io.seglog.replication.peer.PeerRequests;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Decides when the fence replies of a segment's replicas cover every acknowledged batch. */
final class FenceQuorum {
  private enum Reply {
    MISSING,
    /** From the incarnation that the segment names. It holds every batch that it acknowledged. */
    ORIGINAL,
    /** From a later incarnation, whose disk may be old, so its length is only a lower bound. */
    RESTARTED,
    LOST
  }

  private final List<BrokerIdentity> replicas;
  private final Reply[] replies;
  private final long[] endOffsets;
  private final long baseOffset;

  /** The replica that has replied as the sole follower, or -1. */
  private int soleIndex = -1;

  FenceQuorum(SegmentInfo segment) {
    replicas = segment.getReplicasList();
    baseOffset = segment.getBaseOffset();
    replies = new Reply[replicas.size()];
    endOffsets = new long[replicas.size()];
    Arrays.fill(endOffsets, baseOffset);
    Arrays.fill(replies, Reply.MISSING);
  }

  /** Records the reply that came from the address of replica {@code index}. */
  void recordReply(int index, PeerRequests.FenceReply reply) {
    BrokerIdentity named = replicas.get(index);
    BrokerIdentity responder = reply.broker();
    if (responder.getBrokerId() != named.getBrokerId()) {
      return;
    }
    if (responder.equals(named)) {
      replies[index] = Reply.ORIGINAL;
    } else {
      // A restore, or damage that a restart has found, may hide any number of batches.
      boolean lost =
          responder.getStorageId() != named.getStorageId()
              || reply.damaged()
              || reply.isRestoredAfter(named.getIncarnation());
      replies[index] = lost ? Reply.LOST : Reply.RESTARTED;
      if (responder.getStorageId() != named.getStorageId()) {
        return;
      }
    }
    endOffsets[index] = Math.max(baseOffset, reply.endOffset());
  }

  /** Records that the original at {@code index} was the sole follower when it replied. */
  void recordSoleFollower(int index) {
    soleIndex = index;
  }

  /**
   * Returns whether the leader has not replied, but is known to have synced every batch below
   * {@code endOffset}, because it sends a sole follower nothing before that.
   */
  boolean isSyncedBySilentLeader(long endOffset) {
    return hasSoleReply() && replies[0] == Reply.MISSING && endOffset <= endOffsets[soleIndex];
  }

  void recordLoss(int index) {
    replies[index] = Reply.LOST;
  }

  /**
   * Returns whether no further batch can commit, and {@link #getEndOffset} covers each that did. A
   * commit takes two replicas, so either all but one original replied, or every replica replied and
   * at most one of them has lost data. Every commit also takes the sole follower, if there is one.
   */
  boolean isReached() {
    return hasSoleReply()
        || countReplies(Reply.ORIGINAL) >= replicas.size() - 1
        || (hasAllReplies() && countReplies(Reply.LOST) <= 1);
  }

  boolean hasAllReplies() {
    return countReplies(Reply.MISSING) == 0;
  }

  /** Returns the greatest reported end offset. */
  long getEndOffset() {
    List<Integer> holders = listHolderIndexes();
    return holders.isEmpty() ? baseOffset : endOffsets[holders.getFirst()];
  }

  long getReplicaEndOffset(int index) {
    return endOffsets[index];
  }

  /** Returns the replicas that replied and are not lost, longest first. */
  List<Integer> listHolderIndexes() {
    var indexes = new ArrayList<Integer>(replies.length);
    for (int i = 0; i < replies.length; i++) {
      if (replies[i] == Reply.ORIGINAL || replies[i] == Reply.RESTARTED) {
        indexes.add(i);
      }
    }
    indexes.sort((first, second) -> Long.compare(endOffsets[second], endOffsets[first]));
    return indexes;
  }

  /**
   * Returns the replica whose replacement costs least: a vacant one, a lost one, or else the
   * shortest that replied. A silent one is kept, because it may be complete.
   */
  int selectReplaceableIndex(int localIndex) {
    if (replies.length < ReplicaSet.FULL_SIZE) {
      return replies.length;
    }
    int lostIndex = Arrays.asList(replies).indexOf(Reply.LOST);
    List<Integer> others =
        listHolderIndexes().stream().filter(index -> index != localIndex).toList();
    if (lostIndex >= 0) {
      return lostIndex;
    }
    // Only a sole follower has a quorum without other holders. The other follower is behind.
    return others.isEmpty() ? ReplicaSet.FULL_SIZE - localIndex : others.getLast();
  }

  /** Returns the replicas that reported batches, including those that count as lost by damage. */
  List<Integer> listNonEmptyIndexes() {
    return IntStream.range(0, replies.length)
        .filter(index -> endOffsets[index] > baseOffset)
        .boxed()
        .toList();
  }

  BlockedRecovery describeBlockedRecovery(String topicName, SegmentId segmentId) {
    List<Integer> holderIds =
        listHolderIndexes().stream().map(index -> replicas.get(index).getBrokerId()).toList();
    return new BlockedRecovery(
        topicName, segmentId, listBrokerIds(Reply.MISSING), listBrokerIds(Reply.LOST), holderIds);
  }

  private List<Integer> listBrokerIds(Reply reply) {
    var brokerIds = new ArrayList<Integer>(replies.length);
    for (int i = 0; i < replies.length; i++) {
      if (replies[i] == reply) {
        brokerIds.add(replicas.get(i).getBrokerId());
      }
    }
    return brokerIds;
  }

  private boolean hasSoleReply() {
    return soleIndex >= 0 && replies[soleIndex] == Reply.ORIGINAL;
  }

  private int countReplies(Reply reply) {
    int count = 0;
    for (Reply recorded : replies) {
      count += recorded == reply ? 1 : 0;
    }
    return count;
  }
}
