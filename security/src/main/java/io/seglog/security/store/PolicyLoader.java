package io.seglog.security.store;

import io.seglog.membership.Member;
import io.seglog.membership.ShardMap;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.AccessDocument;
import io.seglog.protocol.message.AccessHead;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.runtime.Clock;
import io.seglog.security.policy.StoredPolicy;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Brings the local copy up to the head, and detects that the registers may have lost data. */
final class PolicyLoader {
  static final Failure POLICY_LOST =
      Failures.create(
          ErrorCode.DATA_DAMAGED,
          "a shard recovery may have lost stored users, rules or quotas, and most brokers have no"
              + " copy; start the stopped brokers, or run: seglog access restore"
              + " --accept-data-loss");

  private static final Failure LOAD_INCOMPLETE =
      Failures.create(
          ErrorCode.SHARD_UNAVAILABLE, "this broker is still loading the access policy");

  /** After a restart of all brokers, only the root should read every register. */
  private static final long PARENT_WAIT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final int ACCEPTOR_COUNT = 3;

  private final PolicyRegisters registers;
  private final PolicyPeers peers;
  private final StoredPolicy policy;
  private final ShardMap shardMap;
  private final Clock clock;
  private final List<Consumer<Result<AccessHead>>> nextCallbacks = new ArrayList<>();
  private boolean running;
  private boolean waitingForParent;
  private long parentDeadlineNanos;
  private long confirmedAtNanos;

  PolicyLoader(PolicyRegisters registers, PolicyPeers peers, ShardMap shardMap) {
    this.registers = registers;
    this.peers = peers;
    this.shardMap = shardMap;
    policy = peers.policy();
    clock = peers.rpc().getEnvironment().clock();
    confirmedAtNanos = clock.getNanoTime() - TimeUnit.DAYS.toNanos(1);
  }

  /** Returns the time since the local copy was last known to be current. */
  long getAgeNanos() {
    return clock.getNanoTime() - confirmedAtNanos;
  }

  void recordConfirmation(long timeNanos) {
    if (timeNanos - confirmedAtNanos > 0) {
      confirmedAtNanos = timeNanos;
    }
  }

  boolean isClusterKnown() {
    return peers.membership().isReady() && !shardMap.listShards().isEmpty();
  }

  /** Reports a head that was read after this call, once the local copy is at least as new. */
  void synchronizeCopy(Consumer<Result<AccessHead>> callback) {
    nextCallbacks.add(callback);
    if (!running) {
      startNextRun();
    }
  }

  List<Integer> listShardGenerations() {
    return shardMap.listShards().stream()
        .filter(shard -> !shard.hasParentShardId())
        .map(ShardInfo::getGeneration)
        .toList();
  }

  /** Returns the intervals of which a quorum of acceptors was recovered in the head's epoch. */
  IntStream findDamagedIntervals(AccessHead head) {
    List<Integer> generations = listShardGenerations();
    int acceptorCount = generations.size() < ACCEPTOR_COUNT ? 1 : ACCEPTOR_COUNT;
    return IntStream.range(0, generations.size())
        .filter(interval ->
            IntStream.range(interval, interval + acceptorCount)
                    .map(index -> index % generations.size())
                    .filter(index ->
                        generations.get(index)
                            > (index < head.getShardGenerationsCount()
                                ? head.getShardGenerations(index)
                                : 0))
                    .count()
                > acceptorCount / 2);
  }

  /** Returns the newest version of each of {@code documents} and of those in {@code head}. */
  static Collection<AccessDocument> mergeDocuments(
      AccessHead head, List<AccessDocument> documents) {
    var documentsByName = new LinkedHashMap<String, AccessDocument>();
    Stream.concat(documents.stream(), head.getDocumentsList().stream())
        .forEach(document ->
            documentsByName.merge(
                document.getName(),
                document,
                (first, second) -> first.getVersion() > second.getVersion() ? first : second));
    return documentsByName.values();
  }

  private void startNextRun() {
    List<Consumer<Result<AccessHead>>> callbacks = List.copyOf(nextCallbacks);
    nextCallbacks.clear();
    running = !callbacks.isEmpty();
    if (!running) {
      return;
    }
    long startNanos = clock.getNanoTime();
    readAndApplyHead(result -> {
      if (result.isSuccess()) {
        recordConfirmation(startNanos);
      }
      callbacks.forEach(callback -> callback.accept(result));
      startNextRun();
    });
  }

  private void readAndApplyHead(Consumer<Result<AccessHead>> callback) {
    long knownVersion = policy.getState().getVersion();
    registers.readHead(
        Result.forwardFailure(
            callback,
            head -> {
              if (!isClusterKnown()) {
                callback.accept(Result.ofFailure(LOAD_INCOMPLETE));
              } else if (head.getState().getVersion() < knownVersion
                  || findDamagedIntervals(head).anyMatch(interval -> interval == 0)) {
                callback.accept(Result.ofFailure(POLICY_LOST));
              } else {
                catchUp(
                    head,
                    Stream.of(peers.findParent(), peers.membership().findMember(head.getWriterId()))
                        .filter(Objects::nonNull)
                        .filter(member -> !member.isDead())
                        .toList(),
                    callback);
              }
            }));
  }

  private void catchUp(
      AccessHead head, List<Member> sources, Consumer<Result<AccessHead>> callback) {
    if (policy.applyDocuments(head.getState(), head.getDocumentsList())) {
      callback.accept(Result.ofValue(head));
    } else if (!sources.isEmpty()) {
      // A first copy admits clients, so it must have every change that preceded the start.
      peers.fetchCopy(
          sources.getFirst(),
          policy.hasCopy() ? 0 : head.getState().getVersion(),
          _ -> catchUp(head, sources.subList(1, sources.size()), callback));
    } else if (shouldWaitForParent()) {
      callback.accept(Result.ofFailure(LOAD_INCOMPLETE));
    } else {
      loadFromRegisters(head, callback);
    }
  }

  private boolean shouldWaitForParent() {
    if (!waitingForParent) {
      waitingForParent = true;
      parentDeadlineNanos = clock.getNanoTime() + PARENT_WAIT_NANOS;
    }
    return !policy.hasCopy()
        && peers.findParent() != null
        && clock.getNanoTime() - parentDeadlineNanos < 0;
  }

  private void loadFromRegisters(AccessHead head, Consumer<Result<AccessHead>> callback) {
    registers.readDocuments(
        epoch -> epoch == head.getState().getEpoch(),
        Result.forwardFailure(
            callback,
            documents -> {
              if (policy.applyDocuments(head.getState(), mergeDocuments(head, documents))) {
                callback.accept(Result.ofValue(head));
                return;
              }
              // Without a concurrent commit, a mismatch proves that a document was lost.
              registers.readHead(
                  Result.forwardFailure(
                      callback,
                      laterHead ->
                          callback.accept(
                              Result.ofFailure(
                                  laterHead.equals(head) ? POLICY_LOST : LOAD_INCOMPLETE))));
            }));
  }
}
