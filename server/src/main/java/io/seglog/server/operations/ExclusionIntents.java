package io.seglog.server.operations;

import io.seglog.membership.Member;
import io.seglog.protocol.MessageType;
import io.seglog.protocol.Result;
import io.seglog.protocol.RpcMethod;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.ExclusionIntent;
import io.seglog.protocol.message.IntendedExclusions;
import io.seglog.protocol.message.Liveness;
import io.seglog.runtime.loop.FanOut;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Lets concurrent {@code declare-lost} requests see each other. Each announces its intent to the
 * live brokers with the lowest ids before its checks, and learns the intents that those already
 * have. Of any two that share such a broker, the later one thus sees the earlier.
 */
final class ExclusionIntents {
  static final RpcMethod<ExclusionIntent, IntendedExclusions> ANNOUNCE_EXCLUSION =
      new RpcMethod<>(
          MessageType.ANNOUNCE_EXCLUSION, ExclusionIntent.parser(), IntendedExclusions.parser());

  private static final int MAX_RECEIVER_COUNT = 32;
  private static final int MAX_INTENT_COUNT = 4096;

  /** An intent must be executed in this time, and is kept while gossip spreads its exclusion. */
  private static final long VALIDITY_NANOS = TimeUnit.SECONDS.toNanos(15);

  private static final long RETENTION_NANOS = TimeUnit.SECONDS.toNanos(60);

  private record StoredIntent(BrokerIdentity storage, long arrivalNanos) {}

  /** One request's intent. */
  final class Announcement {
    private final ExclusionIntent intent;
    private final List<Member> receivers;
    private final long startNanos = getNanoTime();

    private Announcement(ExclusionIntent intent, List<Member> receivers) {
      this.intent = intent;
      this.receivers = receivers;
    }

    /** Reports the data directories of the other intents, unless most receivers do not answer. */
    void sendIntent(Consumer<Result<List<BrokerIdentity>>> callback) {
      FanOut.<Member, Result<IntendedExclusions>>collectValues(
          receivers,
          (receiver, done) -> caller.callLastAddress(receiver, ANNOUNCE_EXCLUSION, intent, done),
          results -> {
            List<IntendedExclusions> answers =
                results.stream().filter(Result::isSuccess).map(Result::getValue).toList();
            callback.accept(
                2 * answers.size() > receivers.size()
                    ? Result.ofValue(
                        answers.stream()
                            .flatMap(answer -> answer.getStoragesList().stream())
                            .distinct()
                            .toList())
                    : Result.ofFailure(
                        ErrorCode.UNREACHABLE,
                        "only %d of %d live brokers have recorded the request; repeat it"
                            .formatted(answers.size(), receivers.size())));
          });
    }

    boolean isValid() {
      return getNanoTime() - startNanos < VALIDITY_NANOS;
    }

    void withdrawIntent() {
      ExclusionIntent withdrawal = intent.toBuilder().clearStorage().build();
      receivers.forEach(
          receiver -> caller.callLastAddress(receiver, ANNOUNCE_EXCLUSION, withdrawal, _ -> {}));
    }
  }

  private final BrokerCaller caller;
  private final Map<Long, StoredIntent> intentsById = new LinkedHashMap<>();

  ExclusionIntents(BrokerCaller caller) {
    this.caller = caller;
  }

  Announcement createAnnouncement(BrokerIdentity storage) {
    return new Announcement(
        ExclusionIntent.newBuilder()
            .setIntentId(caller.rpc().getEnvironment().random().nextLong())
            .setStorage(storage)
            .build(),
        caller.membership().listMembers().stream()
            .filter(member -> member.liveness() == Liveness.ALIVE)
            .limit(MAX_RECEIVER_COUNT)
            .toList());
  }

  Result<IntendedExclusions> recordIntent(ExclusionIntent intent) {
    intentsById.remove(intent.getIntentId());
    intentsById
        .values()
        .removeIf(stored -> getNanoTime() - stored.arrivalNanos() > RETENTION_NANOS);
    if (!intent.hasStorage()) {
      return Result.ofValue(IntendedExclusions.getDefaultInstance());
    }
    if (intentsById.size() >= MAX_INTENT_COUNT) {
      return Result.ofFailure(ErrorCode.OVERLOADED, MAX_INTENT_COUNT + " exclusions are recorded");
    }
    var others = IntendedExclusions.newBuilder();
    intentsById.values().forEach(stored -> others.addStorages(stored.storage()));
    intentsById.put(intent.getIntentId(), new StoredIntent(intent.getStorage(), getNanoTime()));
    return Result.ofValue(others.build());
  }

  private long getNanoTime() {
    return caller.rpc().getEnvironment().clock().getNanoTime();
  }
}
