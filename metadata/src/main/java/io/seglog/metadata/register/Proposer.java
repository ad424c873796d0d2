package io.seglog.metadata.register;

import static io.seglog.metadata.operation.Registers.KEY_ORDER;
import static io.seglog.metadata.operation.Registers.VERSION_ORDER;

import com.google.protobuf.ByteString;
import io.seglog.metadata.MetadataService;
import io.seglog.metadata.operation.Registers;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.Ballot;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.OperationResult;
import io.seglog.protocol.message.RegisterKey;
import io.seglog.protocol.message.RegisterOperation;
import io.seglog.protocol.message.RegisterReply;
import io.seglog.protocol.message.RegisterValue;
import io.seglog.protocol.message.RegisterVersion;
import io.seglog.protocol.message.ScanRegisters;
import io.seglog.runtime.Cancellable;
import io.seglog.runtime.Environment;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** The steps of the protocol. Each is one attempt, and keeps no state about its key. */
record Proposer(
    Environment environment,
    MetadataService metadata,
    BallotGenerator ballots,
    AcceptorClock clock,
    Map<Integer, Long> foundingTermsByShard) {
  /** The router resends an operation during this time, so it covers the election of a leader. */
  private static final long CALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** How long a round that one acceptor has refused waits for the last one. */
  private static final long REFUSAL_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /**
   * The keys of a quorum, from the start of a scan up to {@code nextKey} or the scan's end.
   *
   * @param replies the acceptors' pages, each with the floor at the time of that page
   */
  record Page(List<RegisterKey> keys, Optional<RegisterKey> nextKey, List<RegisterReply> replies) {}

  static Optional<ByteString> getData(RegisterValue value) {
    return value.hasData() ? Optional.of(value.getData()) : Optional.empty();
  }

  /** Returns {@code data} with the sequence that follows {@code previous}, and its account. */
  static RegisterValue createNextValue(RegisterValue previous, Optional<ByteString> data) {
    RegisterVersion version = previous.getVersion();
    var value =
        RegisterValue.newBuilder()
            .setVersion(version.toBuilder().setSequence(version.getSequence() + 1));
    data.ifPresent(bytes -> value.setData(bytes).setAccount(previous.getAccount()));
    return value.build();
  }

  /** Rule 2. Returns the latest data with the new ballot and sequence 0. It may not be chosen. */
  void prepareBallot(
      Acceptors acceptors,
      RegisterKey key,
      boolean usesReserve,
      Consumer<Result<RegisterValue>> callback) {
    Ballot ballot = ballots.generateBallot();
    callQuorum(
        acceptors,
        createOperation(key, usesReserve).setPrepare(ballot),
        result ->
            callback.accept(
                result.map(replies ->
                    selectLatest(replies).getAccepted().toBuilder()
                        .setVersion(RegisterVersion.newBuilder().setBallot(ballot))
                        .build())));
  }

  /** Rules 3 and 8. {@code acceptors} must be all acceptors of {@code key}. */
  void acceptValue(
      Acceptors acceptors,
      RegisterKey key,
      RegisterValue value,
      WorkClass workClass,
      Consumer<Result<List<RegisterReply>>> callback) {
    new QuorumCall(this, acceptors, createWrite(key, workClass).setAccept(value), callback)
        .setUnanimityListener(() -> {
          if (!value.hasData()) {
            callQuorum(acceptors, createOperation(key, true).setPurge(value.getVersion()), _ -> {});
          }
        })
        .sendOperations();
  }

  /** Rule 6. Fails with {@link QuorumCall#PREEMPTED} if only an update can decide the value. */
  void readValue(Acceptors acceptors, RegisterKey key, Consumer<Result<RegisterValue>> callback) {
    callQuorum(
        acceptors,
        createOperation(key, false).setRead(true),
        Result.forwardFailure(
            callback,
            replies -> {
              RegisterReply latest = selectLatest(replies);
              RegisterValue value = latest.getAccepted();
              if (replies.stream()
                  .allMatch(reply -> reply.getAccepted().getVersion().equals(value.getVersion()))) {
                callback.accept(Result.ofValue(value));
              } else if (!replies.stream().allMatch(RegisterReply::hasAccepted)) {
                // A purge between the two replies may have removed a later version than value.
                callback.accept(
                    Result.ofFailure(
                        QuorumCall.PREEMPTED, "an acceptor has no version of the key"));
              } else {
                new QuorumCall(
                        this,
                        acceptors,
                        createWrite(key, WorkClass.FINISH).setAccept(value),
                        result -> callback.accept(result.map(_ -> value)))
                    .addEarlierReply(latest)
                    .sendOperations();
              }
            }));
  }

  /** Rule 7. */
  void scanPage(
      Acceptors acceptors,
      RegisterKey firstKey,
      ScanRegisters scan,
      Consumer<Result<Page>> callback) {
    callQuorum(
        acceptors,
        createOperation(firstKey, false).setScan(scan),
        result -> callback.accept(result.map(Proposer::mergePages)));
  }

  void callQuorum(
      Acceptors acceptors,
      RegisterOperation.Builder operation,
      Consumer<Result<List<RegisterReply>>> callback) {
    new QuorumCall(this, acceptors, operation, callback).sendOperations();
  }

  void callAcceptor(RegisterOperation.Builder operation, Consumer<Result<RegisterReply>> callback) {
    metadata.submitOperation(
        Operation.newBuilder().setRegister(operation).build(),
        CALL_TIMEOUT_NANOS,
        result -> {
          if (result.isSuccess()) {
            RegisterReply reply = result.getValue().getRegister();
            ballots.observeBallot(reply.getPromise());
            reply
                .getGenerationsMap()
                .forEach((id, term) -> foundingTermsByShard.merge(id, term, Math::max));
            if (reply.hasTimeMillis()) {
              clock.observeTime(reply.getTimeMillis());
            }
          }
          callback.accept(result.map(OperationResult::getRegister));
        });
  }

  Cancellable scheduleRefusal(Runnable task) {
    return environment.eventLoop().schedule(REFUSAL_DELAY_NANOS, task);
  }

  static RegisterOperation.Builder createOperation(RegisterKey key, boolean usesReserve) {
    return RegisterOperation.newBuilder().setKey(key).setUsesReserve(usesReserve);
  }

  static RegisterOperation.Builder createWrite(RegisterKey key, WorkClass workClass) {
    return createOperation(key, workClass != WorkClass.GROW)
        .setIgnoresLimits(workClass == WorkClass.FINISH);
  }

  private static RegisterReply selectLatest(List<RegisterReply> replies) {
    return Collections.max(
        replies, Comparator.comparing(reply -> reply.getAccepted().getVersion(), VERSION_ORDER));
  }

  /** Beyond the end of the shortest truncated page, the union would lack that acceptor's keys. */
  private static Page mergePages(List<RegisterReply> replies) {
    var keys = new TreeSet<>(KEY_ORDER);
    replies.forEach(reply -> keys.addAll(reply.getKeysList()));
    Optional<RegisterKey> nextKey =
        replies.stream()
            .filter(RegisterReply::getHasMoreKeys)
            .map(reply -> Registers.computeSuccessor(reply.getKeysList().getLast()))
            .min(KEY_ORDER);
    return new Page(List.copyOf(nextKey.map(keys::headSet).orElse(keys)), nextKey, replies);
  }
}
