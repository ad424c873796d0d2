package io.seglog.metadata.register;

import com.google.protobuf.ByteString;
import io.seglog.metadata.operation.Registers;
import io.seglog.metadata.state.RegisterTable;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.RegisterEntry;
import io.seglog.protocol.message.RegisterKey;
import io.seglog.runtime.loop.FanOut;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Rule 9: completes the deletions and the updates that their proposers have abandoned. */
final class RegisterCleaner {
  /** An entry that has not changed for this many ticks has no active proposer. */
  private static final int IDLE_TICK_COUNT = 5;

  private static final int MAX_CANDIDATE_COUNT = 2048;
  private static final long UPDATE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final RegisterClient client;
  private final RegisterTable table;
  private List<RegisterEntry> candidates = List.of();
  private RegisterKey nextKey = RegisterKey.getDefaultInstance();
  private int tickCount;

  RegisterCleaner(RegisterClient client, RegisterTable table) {
    this.client = client;
    this.table = table;
  }

  void runTick() {
    if (candidates.isEmpty()) {
      selectCandidates();
    } else if (++tickCount == IDLE_TICK_COUNT) {
      var entriesByInterval =
          candidates.stream()
              .filter(entry -> Objects.equals(entry, table.getEmptyEntries().get(entry.getKey())))
              .collect(
                  Collectors.groupingBy(
                      RegisterEntry::getInterval,
                      TreeMap::new,
                      Collectors.mapping(RegisterEntry::getKey, Collectors.toList())));
      FanOut.<List<RegisterKey>, Boolean>collectValues(
          List.copyOf(entriesByInterval.values()),
          (keys, done) -> cleanKeys(keys, () -> done.accept(true)),
          _ -> candidates = List.of());
    }
  }

  private void selectCandidates() {
    tickCount = 0;
    if (table.getEmptyEntries().isEmpty()) {
      return;
    }
    candidates =
        table.getEmptyEntries().tailMap(nextKey).values().stream()
            .limit(MAX_CANDIDATE_COUNT)
            .toList();
    nextKey =
        candidates.size() < MAX_CANDIDATE_COUNT
            ? RegisterKey.getDefaultInstance()
            : Registers.computeSuccessor(candidates.getLast().getKey());
  }

  /** A purge needs all acceptors, so one read checks for them before anything is written. */
  private void cleanKeys(List<RegisterKey> keys, Runnable onDone) {
    Result<Acceptors> found = client.getAcceptorMap().findAcceptors(keys.getFirst().getHash());
    if (found.isFailure()) {
      onDone.run();
      return;
    }
    Acceptors acceptors = found.getValue();
    client
        .getProposer()
        .callQuorum(
            acceptors.requireAll(acceptors.shardIds()),
            Proposer.createOperation(keys.getFirst(), false).setRead(true),
            probe ->
                FanOut.collectValues(
                    probe.isSuccess() ? keys : List.of(),
                    (RegisterKey key, Consumer<Result<Optional<ByteString>>> done) ->
                        client.rewriteValue(acceptors, key, UPDATE_TIMEOUT_NANOS, done),
                    _ -> onDone.run()));
  }
}
