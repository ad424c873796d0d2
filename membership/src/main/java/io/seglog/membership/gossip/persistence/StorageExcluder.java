package io.seglog.membership.gossip.persistence;

import io.seglog.membership.gossip.identity.LocalMember;
import io.seglog.membership.gossip.sync.StateMerger;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.GossipState;
import io.seglog.protocol.message.LostStorage;
import java.util.function.Consumer;

/** Applies an operator's exclusion of a storage id, so that the loss of one disk cannot undo it. */
public record StorageExcluder(LocalMember local, StateMerger merger, StateReplicator replicator) {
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
    replicator.persistState(state, "exclusion", callback);
  }
}
