package io.seglog.transactions;

import io.seglog.membership.Membership;
import io.seglog.metadata.TransactionResolver;
import io.seglog.protocol.Result;
import io.seglog.protocol.TransactionNumbers;
import io.seglog.protocol.message.RegisterParticipantsRequest;
import io.seglog.protocol.message.TransactionKey;
import io.seglog.protocol.message.TransactionOutcome;
import io.seglog.protocol.message.TransactionParticipant;
import io.seglog.runtime.loop.CoalescedTask;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.runtime.rpc.RpcNode;
import io.seglog.transactions.LeasedIdReader.LeasedId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The {@link TransactionResolver} of one data loop, to which it is confined. */
final class LoopResolver implements TransactionResolver {
  private final TransactionCoordinator coordinator;
  private final RpcNode rpc;
  private final Membership membership;
  private final int loopIndex;
  private final CoordinatorSelector selector;
  private final List<TransactionParticipant> unsentParticipants = new ArrayList<>();
  private final CoalescedTask sendTask;
  private final LeasedIdReader leasedIds;
  private final SharedIssuerReads<Optional<LeasedId>> leaseReads;
  private final SharedIssuerReads<Result<IdState>> registerReads;

  /** While the result of a read is reported: the transaction whose hint that read has stored. */
  private @Nullable TransactionKey hintedTransaction;

  LoopResolver(
      TransactionCoordinator coordinator, RpcNode rpc, Membership membership, int loopIndex) {
    this.coordinator = coordinator;
    this.rpc = rpc;
    this.membership = membership;
    this.loopIndex = loopIndex;
    selector = new CoordinatorSelector(membership, rpc.getEnvironment().clock());
    sendTask = new CoalescedTask(rpc.getEnvironment().eventLoop(), this::sendParticipants);
    leasedIds = new LeasedIdReader(coordinator, rpc, membership, selector, loopIndex);
    leaseReads = new SharedIssuerReads<>(leasedIds::readId, rpc.getEnvironment().eventLoop());
    registerReads = new SharedIssuerReads<>(this::readRegister, rpc.getEnvironment().eventLoop());
  }

  @Override
  public void registerParticipant(TransactionParticipant participant) {
    if (!Objects.equals(participant.getTransaction(), hintedTransaction)) {
      unsentParticipants.add(participant);
      sendTask.requestRun();
    }
  }

  @Override
  public void resolveOutcome(
      TransactionKey transaction, long ageMillis, Consumer<Result<TransactionOutcome>> callback) {
    Consumer<Result<TransactionOutcome>> respond =
        rpc.getEnvironment().eventLoop().bindCallback(callback);
    coordinator
        .getEventLoop()
        .execute(() -> coordinator.resolveOutcome(transaction, ageMillis, respond));
  }

  @Override
  public void readBegunNumber(BatchSender sender, Consumer<Result<BegunNumber>> callback) {
    leaseReads.readIssuer(
        sender.producerId(),
        leased -> {
          Optional<Result<BegunNumber>> begun =
              leased
                  .map(id -> id.state().findBegunNumber(sender))
                  .filter(result ->
                      result.isSuccess() && result.getValue().number() >= sender.minNumber());
          if (begun.isPresent()) {
            hintedTransaction =
                leased
                    .filter(LeasedId::hasHint)
                    .map(id -> id.state().createCurrentKey())
                    .orElse(null);
            callback.accept(begun.get());
            hintedTransaction = null;
            return;
          }
          // A leased state may lack an addition, so only the register can refuse a batch.
          registerReads.readIssuer(
              sender.producerId(),
              result -> callback.accept(result.flatMap(state -> state.findBegunNumber(sender))));
        });
  }

  private void readRegister(long producerId, Consumer<Result<IdState>> callback) {
    Consumer<Result<IdState>> respond =
        rpc.getEnvironment()
            .eventLoop()
            .bindCallback(result -> {
              if (result.isSuccess()) {
                leasedIds.recordHolder(producerId, result.getValue());
              }
              callback.accept(result);
            });
    coordinator.getEventLoop().execute(() -> coordinator.getIds().readIssuer(producerId, respond));
  }

  private void sendParticipants() {
    var requestsByEndpoint = new LinkedHashMap<Endpoint, RegisterParticipantsRequest.Builder>();
    int localId = membership.getLocalMember().getBrokerId();
    for (TransactionParticipant participant : unsentParticipants) {
      int hash = TransactionNumbers.getHash(participant.getTransaction().getProducerId());
      requestsByEndpoint
          .computeIfAbsent(
              Endpoint.ofControlLoop(selector.selectCoordinator(hash).info()),
              _ ->
                  RegisterParticipantsRequest.newBuilder()
                      .setBrokerId(localId)
                      .setLoopIndex(loopIndex))
          .addParticipants(participant);
    }
    unsentParticipants.clear();
    requestsByEndpoint.forEach((endpoint, builder) -> {
      RegisterParticipantsRequest request = builder.build();
      if (endpoint.brokerId() == localId) {
        coordinator.getEventLoop().execute(() -> coordinator.addHints(request));
      } else {
        rpc.call(
            endpoint,
            CoordinatorMethods.REGISTER_PARTICIPANTS,
            request,
            CoordinatorMethods.TIMEOUT_NANOS,
            _ -> {});
      }
    });
  }
}
