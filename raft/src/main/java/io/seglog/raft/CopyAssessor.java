package io.seglog.raft;

import io.seglog.protocol.message.raft.CopyState;
import io.seglog.protocol.message.raft.LogPosition;
import io.seglog.protocol.message.raft.LogWitness;
import io.seglog.protocol.message.raft.MemberId;
import io.seglog.protocol.message.raft.RaftEntry;
import io.seglog.protocol.message.raft.RecoveryState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Decides whether a member on copied files was moved, and counts as restarted. That needs an answer
 * from every voter, of which none has lost its log or shows that the copies are behind.
 *
 * <p>Every commit is on one of any half of the voters, so moved copies have it. Uncommitted entries
 * show nothing, since the other voters may have stored them after the copied ones had stopped,
 * except for the Rejoin entry of a copied member, which was running then.
 */
final class CopyAssessor {
  private final LocalMember local;
  private final Map<MemberId, LogWitness> witnessesByVoter = new HashMap<>();

  CopyAssessor(LocalMember local) {
    this.local = local;
  }

  LogWitness describeLog() {
    CopyState state = local.storage.getHardState().getCopyState();
    LogWitness.Builder witness = LogWitness.newBuilder();
    if (state == CopyState.COPIED || state == CopyState.COPY_ACCEPTED) {
      return witness.setCopied(true).setPosition(local.log.getLastPosition()).build();
    }
    for (long index = local.getCommitIndex() + 1; index <= local.log.getLastIndex(); index++) {
      RaftEntry entry = local.log.getEntry(index);
      if (entry.hasRejoin()) {
        witness
            .addRejoinsBuilder()
            .setMember(entry.getRejoin().getMember())
            .setPosition(local.log.getPosition(index));
      }
    }
    return witness.setPosition(findCommitPosition()).build();
  }

  void recordWitness(MemberId sender, RecoveryState senderState, LogWitness witness) {
    if (local.storage.getHardState().getCopyState() != CopyState.COPIED
        || (!witness.getCopied() && senderState == RecoveryState.INCOMPLETE)) {
      return;
    }
    witnessesByVoter.put(sender, witness);
    witnessesByVoter.put(local.id, describeLog());
    List<MemberId> voters = local.log.getConfiguration().getVotersList();
    if (!witnessesByVoter.keySet().containsAll(voters)) {
      return;
    }
    // A minority may lack any commit, and the quorum rule tolerates it at any age.
    boolean isMinority = 2 * voters.stream().filter(this::isCopied).count() < voters.size();
    if (isMinority || !areCopiesBehind()) {
      local.storage.acceptCopy();
    }
  }

  private boolean areCopiesBehind() {
    LogPosition copiedPosition =
        witnessesByVoter.values().stream()
            .filter(LogWitness::getCopied)
            .map(LogWitness::getPosition)
            .reduce(LogPositions.ZERO, LogPositions::selectLater);
    return witnessesByVoter.values().stream()
        .flatMap(witness ->
            Stream.concat(
                Stream.of(witness.getPosition()),
                witness.getRejoinsList().stream()
                    .filter(rejoin -> isCopied(rejoin.getMember()))
                    .map(LogWitness.UncommittedRejoin::getPosition)))
        .anyMatch(position -> LogPositions.isBefore(copiedPosition, position));
  }

  private boolean isCopied(MemberId member) {
    return witnessesByVoter.getOrDefault(member, LogWitness.getDefaultInstance()).getCopied();
  }

  private LogPosition findCommitPosition() {
    return Stream.of(
            local.storage.getHardState().getVoteFloor(), local.driver.getKnownCommitPosition())
        .reduce(local.log.getPosition(local.getCommitIndex()), LogPositions::selectLater);
  }
}
