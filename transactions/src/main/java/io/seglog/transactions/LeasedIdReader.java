package io.seglog.transactions;

import io.seglog.membership.Member;
import io.seglog.membership.Membership;
import io.seglog.protocol.TransactionNumbers;
import io.seglog.protocol.message.Liveness;
import io.seglog.protocol.message.ReadLeasedIdRequest;
import io.seglog.protocol.message.TransactionalIdNotice;
import io.seglog.runtime.limits.LruCache;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.runtime.rpc.RpcNode;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Reads an id from the broker that had its {@linkplain ReadLeases lease} at the last read of the
 * register. Confined to one data loop.
 */
final class LeasedIdReader {
  private static final long TIMEOUT_NANOS = ReadLeases.DURATION_NANOS / 2;
  private static final long CACHE_BYTES = 1 << 20;
  private static final int CACHE_ENTRY_BYTES = 96;

  /** {@code hasHint} says that the holder will send the loop the outcome of the current number. */
  record LeasedId(IdState state, boolean hasHint) {}

  private final TransactionCoordinator coordinator;
  private final RpcNode rpc;
  private final Membership membership;
  private final CoordinatorSelector selector;
  private final int loopIndex;
  private final LruCache<Long, Integer> holderIdsByProducerId;

  LeasedIdReader(
      TransactionCoordinator coordinator,
      RpcNode rpc,
      Membership membership,
      CoordinatorSelector selector,
      int loopIndex) {
    this.coordinator = coordinator;
    this.rpc = rpc;
    this.membership = membership;
    this.selector = selector;
    this.loopIndex = loopIndex;
    holderIdsByProducerId =
        new LruCache<>(rpc.getEnvironment(), CACHE_BYTES, _ -> CACHE_ENTRY_BYTES);
  }

  void recordHolder(long producerId, IdState state) {
    holderIdsByProducerId.removeValue(producerId);
    if (state.record().hasLease()) {
      holderIdsByProducerId.putValue(producerId, state.record().getLease().getBrokerId());
    }
  }

  /** Reports nothing unless a holder answers in time. {@code callback} never runs inline. */
  void readId(long producerId, Consumer<Optional<LeasedId>> callback) {
    Integer holderId = holderIdsByProducerId.findValue(producerId);
    Member holder = holderId == null ? null : membership.findMember(holderId);
    if (holder == null || holder.liveness() != Liveness.ALIVE || holder.isDegraded()) {
      rpc.getEnvironment().eventLoop().execute(() -> callback.accept(Optional.empty()));
      return;
    }
    var builder = ReadLeasedIdRequest.newBuilder().setProducerId(producerId);
    // Only the preferred coordinator learns of the outcomes that other brokers decide.
    if (selector.selectCoordinator(TransactionNumbers.getHash(producerId)).getBrokerId()
        == holder.getBrokerId()) {
      builder
          .getParticipantLoopBuilder()
          .setBrokerId(membership.getLocalMember().getBrokerId())
          .setLoopIndex(loopIndex);
    }
    ReadLeasedIdRequest request = builder.build();
    Consumer<TransactionalIdNotice> report =
        notice ->
            callback.accept(
                notice.hasRecord()
                    ? Optional.of(
                        new LeasedId(
                            new IdState(notice.getTransactionalId(), notice.getRecord()),
                            request.hasParticipantLoop()))
                    : Optional.empty());
    if (selector.isLocal(holder)) {
      Consumer<TransactionalIdNotice> respond =
          rpc.getEnvironment().eventLoop().bindCallback(report);
      coordinator.getEventLoop().execute(() -> respond.accept(coordinator.readLeasedId(request)));
      return;
    }
    rpc.call(
        Endpoint.ofControlLoop(holder.info()),
        CoordinatorMethods.READ_LEASED_ID,
        request,
        TIMEOUT_NANOS,
        result ->
            report.accept(
                result.isSuccess()
                    ? result.getValue()
                    : TransactionalIdNotice.getDefaultInstance()));
  }
}
