package io.seglog.membership.gossip.persistence;

import io.seglog.membership.gossip.identity.LocalMember;
import io.seglog.membership.gossip.sync.StateMerger;
import io.seglog.membership.gossip.table.MemberTable;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.GossipState;
import io.seglog.protocol.message.LostStorage;
import java.util.List;
import java.util.function.Consumer;

/** Applies an operator's exclusion of a storage id, so that the loss of one disk cannot undo it. */
public record StorageExcluder(
    LocalMember local,
    MemberTable table,
    StateMerger merger,
    HintStore hints,
    StateReplicator replicator) {
  private static final int MIN_COPY_COUNT = 2;

  public void excludeStorage(LostStorage lostStorage, Consumer<Result<Empty>> callback) {
    if (local.hasStorage(lostStorage)) {
      callback.accept(
          Result.ofFailure(
              ErrorCode.INVALID_REQUEST,
              "brokerId=%d cannot exclude itself; send the request to another broker"
                  .formatted(local.getBrokerId())));
      return;
    }
    merger.mergeLostStorage(lostStorage, /* isRumor= */ true);
    GossipState state = GossipState.newBuilder().addLostStorages(lostStorage).build();
    hints.awaitDurability(localWrite ->
        replicator.replicateState(
            state,
            List.of(),
            remoteCount ->
                callback.accept(checkCopyCount(remoteCount + (localWrite.isSuccess() ? 1 : 0)))));
  }

  private Result<Empty> checkCopyCount(int copyCount) {
    int memberCount = 1 + table.getAliveIds().getSize() + table.getUnreachableIds().getSize();
    int requiredCount = Math.min(MIN_COPY_COUNT, memberCount);
    return copyCount >= requiredCount
        ? Result.DONE
        : Result.ofFailure(
            ErrorCode.OUTCOME_UNKNOWN,
            "only %d of the required %d brokers have stored the exclusion; start or add a broker, and repeat the request"
                .formatted(copyCount, requiredCount));
  }
}
