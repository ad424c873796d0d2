package io.seglog.raft;

import io.seglog.protocol.message.raft.CopyState;
import io.seglog.protocol.message.raft.HardState;
import io.seglog.protocol.message.raft.LogPosition;
import io.seglog.protocol.message.raft.LogWitness;
import io.seglog.protocol.message.raft.MemberId;
import io.seglog.protocol.message.raft.RaftEntry;
import io.seglog.protocol.message.raft.RecoveryState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Decides whether a member on copied files was moved, and counts as restarted. That needs an answer
 * from every voter, of which none has lost its log or has seen more than the newest copy.
 */
final class CopyAssessor {
  private final LocalMember local;
  private final Map<MemberId, LogWitness> witnessesByVoter = new HashMap<>();

  CopyAssessor(LocalMember local) {
    this.local = local;
  }

  LogWitness describeLog() {
    CopyState state = local.storage.getHardState().getCopyState();
    boolean isCopied = state == CopyState.COPIED || state == CopyState.COPY_ACCEPTED;
    return LogWitness.newBuilder()
        .setCopied(isCopied)
        .setPosition(isCopied ? local.log.getLastPosition() : findSharedPosition())
        .build();
  }

  void recordWitness(MemberId sender, RecoveryState senderState, LogWitness witness) {
    if (local.storage.getHardState().getCopyState() != CopyState.COPIED
        || (!witness.getCopied() && senderState == RecoveryState.INCOMPLETE)) {
      return;
    }
    witnessesByVoter.put(sender, witness);
    witnessesByVoter.put(local.id, describeLog());
    List<MemberId> voters = local.log.getConfiguration().getVotersList();
    if (witnessesByVoter.keySet().containsAll(voters)
        && !LogPositions.isBefore(findLastPosition(true), findLastPosition(false))) {
      local.storage.acceptCopy();
    }
  }

  private LogPosition findLastPosition(boolean isCopied) {
    return witnessesByVoter.values().stream()
        .filter(witness -> witness.getCopied() == isCopied)
        .map(LogWitness::getPosition)
        .reduce(LogPositions.ZERO, LogPositions::selectLater);
  }

  /** Omits what this member may have appended as a leader after the others had stopped. */
  private LogPosition findSharedPosition() {
    HardState hardState = local.storage.getHardState();
    long index = local.log.getLastIndex();
    while (index > local.getCommitIndex() && hardState.getVote().getCandidate().equals(local.id)) {
      RaftEntry entry = local.log.getEntry(index);
      if (entry.getTerm() != hardState.getTerm()
          || (entry.hasRejoin() && !entry.getRejoin().getMember().equals(local.id))) {
        break;
      }
      index--;
    }
    return LogPositions.selectLater(local.log.getPosition(index), hardState.getVoteFloor());
  }
}
