package io.seglog.transactions;

import static java.util.Objects.requireNonNullElseGet;

import io.seglog.membership.Member;
import io.seglog.membership.Membership;
import io.seglog.protocol.ParticipantMethods;
import io.seglog.protocol.TransactionNumbers;
import io.seglog.protocol.message.ApplyOutcomesRequest;
import io.seglog.protocol.message.ParticipantOutcome;
import io.seglog.protocol.message.RegisterParticipantsRequest;
import io.seglog.protocol.message.TransactionKey;
import io.seglog.protocol.message.TransactionOutcome;
import io.seglog.protocol.message.TransactionParticipant;
import io.seglog.runtime.limits.LruCache;
import io.seglog.runtime.loop.CoalescedTask;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.runtime.rpc.RpcNode;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Sends outcomes to the data loops that have registered. A participant without a notice reads the
 * register itself, so hints may be evicted and notices are not repeated.
 */
final class ParticipantNotifier {
  private static final long HINT_BYTES = 16 << 20;
  private static final int BYTES_PER_HINT = 256;

  /** One write decides at most two numbers, and a few writes may be reported together. */
  private static final int RECENT_NUMBER_COUNT = 4;

  /** The producer ids of an id's ranges may differ, so the key has only their hash. */
  private record Key(int hash, long number) {
    Key(TransactionKey transaction) {
      this(TransactionNumbers.getHash(transaction.getProducerId()), transaction.getNumber());
    }
  }

  private record Loop(int brokerId, int loopIndex) {}

  private record Hint(TransactionParticipant participant, Loop loop) {}

  private final RpcNode rpc;
  private final Membership membership;
  private final LruCache<Key, Map<Loop, Hint>> hintsByTransaction;
  private final Map<Loop, ApplyOutcomesRequest.Builder> requestsByLoop = new LinkedHashMap<>();
  private final CoalescedTask sendTask;

  ParticipantNotifier(RpcNode rpc, Membership membership) {
    this.rpc = rpc;
    this.membership = membership;
    hintsByTransaction =
        new LruCache<>(
            rpc.getEnvironment(), HINT_BYTES, hints -> (hints.size() + 1L) * BYTES_PER_HINT);
    sendTask = new CoalescedTask(rpc.getEnvironment().eventLoop(), this::sendRequests);
  }

  /** Answers at once those participants whose outcome the cache of {@code ids} has. */
  void addHints(RegisterParticipantsRequest request, IdRegisters ids) {
    var loop = new Loop(request.getBrokerId(), request.getLoopIndex());
    for (TransactionParticipant participant : request.getParticipantsList()) {
      TransactionKey transaction = participant.getTransaction();
      var hint = new Hint(participant, loop);
      ids.findCachedState(transaction.getProducerId())
          .flatMap(state -> state.findOutcome(transaction.getNumber()))
          .ifPresentOrElse(outcome -> addNotice(hint, outcome), () -> storeHint(hint));
    }
  }

  /** Notifies the participants of the numbers that {@code state} has just decided. */
  void sendOutcomes(IdState state) {
    int hash = state.computeHash();
    long endNumber = state.getCurrentNumber();
    for (long number = endNumber - RECENT_NUMBER_COUNT; number < endNumber; number++) {
      var key = new Key(hash, number);
      Map<Loop, Hint> hints = hintsByTransaction.findValue(key);
      if (hints != null) {
        state
            .findOutcome(number)
            .ifPresent(outcome -> {
              hintsByTransaction.removeValue(key);
              hints.values().forEach(hint -> addNotice(hint, outcome));
            });
      }
    }
  }

  private void storeHint(Hint hint) {
    var key = new Key(hint.participant().getTransaction());
    Map<Loop, Hint> hints =
        requireNonNullElseGet(hintsByTransaction.findValue(key), LinkedHashMap::new);
    // The cache measures a value when it is removed, so that must precede the change.
    hintsByTransaction.removeValue(key);
    hints.put(hint.loop(), hint);
    hintsByTransaction.putValue(key, hints);
  }

  private void addNotice(Hint hint, TransactionOutcome outcome) {
    requestsByLoop
        .computeIfAbsent(hint.loop(), _ -> ApplyOutcomesRequest.newBuilder())
        .addOutcomes(
            ParticipantOutcome.newBuilder().setParticipant(hint.participant()).setOutcome(outcome));
    sendTask.requestRun();
  }

  private void sendRequests() {
    requestsByLoop.forEach((loop, request) -> {
      Member leader = membership.findMember(loop.brokerId());
      if (leader != null && !leader.isDead()) {
        rpc.call(
            Endpoint.ofDataLoop(leader.info(), loop.loopIndex()),
            ParticipantMethods.APPLY_OUTCOMES,
            request.build(),
            CoordinatorMethods.TIMEOUT_NANOS,
            _ -> {});
      }
    });
    requestsByLoop.clear();
  }
}
