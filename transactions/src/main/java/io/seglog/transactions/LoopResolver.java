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
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Consumer;

/** The {@link TransactionResolver} of one data loop, to which it is confined. */
final class LoopResolver implements TransactionResolver {
  private final TransactionCoordinator coordinator;
  private final RpcNode rpc;
  private final Membership membership;
  private final int loopIndex;
  private final CoordinatorSelector selector;
  private final List<TransactionParticipant> unsentParticipants = new ArrayList<>();
  private final CoalescedTask sendTask;
  private final SharedIssuerReads issuerReads;

  LoopResolver(
      TransactionCoordinator coordinator, RpcNode rpc, Membership membership, int loopIndex) {
    this.coordinator = coordinator;
    this.rpc = rpc;
    this.membership = membership;
    this.loopIndex = loopIndex;
    selector = new CoordinatorSelector(membership, rpc.getEnvironment().clock());
    sendTask = new CoalescedTask(rpc.getEnvironment().eventLoop(), this::sendParticipants);
    issuerReads = new SharedIssuerReads(coordinator, rpc.getEnvironment().eventLoop());
  }

  @Override
  public void registerParticipant(TransactionParticipant participant) {
    unsentParticipants.add(participant);
    sendTask.requestRun();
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
    issuerReads.readIssuer(
        sender.producerId(),
        result -> callback.accept(result.flatMap(state -> state.findBegunNumber(sender))));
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
