package io.seglog.simulation.register;

import static io.seglog.simulation.register.RegisterHistory.ABSENT;

import com.google.protobuf.ByteString;
import io.seglog.metadata.register.RegisterClient;
import io.seglog.metadata.register.RegisterFunction;
import io.seglog.metadata.register.RegisterScan;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.RegisterKey;
import io.seglog.runtime.EventLoop;
import io.seglog.simulation.cluster.Sampler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/** Runs random updates, deletions, reads and scans, and records the history of each key. */
final class RegisterWorkload {
  static final int NAMESPACE = 1;
  static final long TIMEOUT_NANOS = Duration.ofSeconds(20).toNanos();

  final List<Failure> failures = new ArrayList<>();
  private final Map<RegisterKey, RegisterHistory> historiesByKey = new LinkedHashMap<>();
  private final Sampler sampler;
  private final double deletionProbability;
  private final double readProbability;
  private long lastValue;
  private int successCount;
  private boolean isStopped;

  RegisterWorkload(Sampler sampler, List<Integer> hashes) {
    this.sampler = sampler;
    deletionProbability = sampler.drawElement(List.of(0.05, 0.3, 0.6));
    readProbability = sampler.drawElement(List.of(0.2, 0.5, 0.8));
    hashes.forEach(hash ->
        historiesByKey.put(createKey(hash, "key-" + historiesByKey.size()), new RegisterHistory()));
  }

  static RegisterKey createKey(int hash, String name) {
    return RegisterKey.newBuilder().setNamespace(NAMESPACE).setHash(hash).setName(name).build();
  }

  static RegisterFunction<Boolean> createWrite(Optional<ByteString> value) {
    return previous -> new RegisterFunction.Change<>(value, previous.isPresent());
  }

  List<RegisterKey> listKeys() {
    return List.copyOf(historiesByKey.keySet());
  }

  int getSuccessCount() {
    return successCount;
  }

  /** Runs one operation after another on {@code loop}, with pauses of up to the given length. */
  void startCaller(RegisterClient client, EventLoop loop, double maxPauseMillis) {
    loop.schedule(
        sampler.drawDuration(maxPauseMillis / 100, maxPauseMillis).toNanos(),
        () -> {
          if (isStopped) {
            return;
          }
          Runnable onDone = () -> startCaller(client, loop, maxPauseMillis);
          RegisterKey key = sampler.drawElement(listKeys());
          if (sampler.drawBoolean(0.04)) {
            scanKeys(client, onDone);
          } else if (sampler.drawBoolean(readProbability)) {
            readValue(client, key, onDone);
          } else {
            updateValue(client, key, sampler.drawBoolean(deletionProbability), onDone);
          }
        });
  }

  void stopCallers() {
    isStopped = true;
  }

  void updateValue(RegisterClient client, RegisterKey key, boolean deletes, Runnable onDone) {
    RegisterHistory history = historiesByKey.get(key);
    long startTime = history.takeTime();
    client.<Integer>updateValue(
        key,
        value -> {
          long output = deletes ? ABSENT : ++lastValue;
          return new RegisterFunction.Change<>(
              deletes ? Optional.empty() : Optional.of(ByteString.copyFromUtf8("" + output)),
              history.addStep(decodeValue(value), output, startTime));
        },
        TIMEOUT_NANOS,
        recordResult(history::confirmStep, onDone));
  }

  void readValue(RegisterClient client, RegisterKey key, Runnable onDone) {
    RegisterHistory history = historiesByKey.get(key);
    long startTime = history.takeTime();
    client.readValue(
        key,
        TIMEOUT_NANOS,
        recordResult(value -> history.addRead(decodeValue(value), startTime), onDone));
  }

  Optional<String> findViolation() {
    return historiesByKey.entrySet().stream()
        .flatMap(entry ->
            entry
                .getValue()
                .findViolation()
                .map(text -> entry.getKey().getName() + ": " + text)
                .stream())
        .findFirst();
  }

  List<ErrorCode> listFailureCodes() {
    return failures.stream().map(Failure::getCode).toList();
  }

  /** A key that a scan omits counts as a read of its absence. */
  private void scanKeys(RegisterClient client, Runnable onDone) {
    var startTimes = new LinkedHashMap<RegisterKey, Long>();
    historiesByKey.forEach((key, history) -> startTimes.put(key, history.takeTime()));
    scanPages(
        client,
        RegisterScan.ofNamespace(NAMESPACE),
        new HashSet<>(),
        recordResult(
            listedKeys -> {
              startTimes.keySet().removeAll(listedKeys);
              startTimes.forEach((key, time) -> historiesByKey.get(key).addRead(ABSENT, time));
            },
            onDone));
  }

  private void scanPages(
      RegisterClient client,
      RegisterScan scan,
      Set<RegisterKey> listedKeys,
      Consumer<Result<Set<RegisterKey>>> callback) {
    client.scanKeys(
        scan,
        sampler.drawInteger(1, 3),
        TIMEOUT_NANOS,
        Result.forwardFailure(
            callback,
            page -> {
              listedKeys.addAll(page.keys());
              page.next()
                  .ifPresentOrElse(
                      next -> scanPages(client, next, listedKeys, callback),
                      () -> callback.accept(Result.ofValue(listedKeys)));
            }));
  }

  private <T> Consumer<Result<T>> recordResult(Consumer<T> recorder, Runnable onDone) {
    return result -> {
      if (result.isSuccess()) {
        successCount++;
        recorder.accept(result.getValue());
      } else {
        failures.add(result.getFailure());
      }
      onDone.run();
    };
  }

  private static long decodeValue(Optional<ByteString> value) {
    return value.map(bytes -> Long.parseLong(bytes.toStringUtf8())).orElse(ABSENT);
  }
}
