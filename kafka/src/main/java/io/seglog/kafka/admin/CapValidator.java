package io.seglog.kafka.admin;

import static java.util.Objects.requireNonNull;

import io.seglog.kafka.cluster.AdapterContext;
import io.seglog.membership.TopicCap;
import io.seglog.metadata.leader.PrefixCounter;
import io.seglog.protocol.Result;
import io.seglog.protocol.TopicPrefixes;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.PrefixCount;
import io.seglog.runtime.loop.FanOut;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.function.Consumer;

/** Checks a change with {@code validate_only} against the caps on prefixes, and claims nothing. */
record CapValidator(AdapterContext context) {
  /** {@code callback} may run inline. */
  void checkGrowth(String name, TopicCap growth, Consumer<Result<Empty>> callback) {
    NavigableMap<String, TopicCap> caps =
        context.getMembership().getClusterSettings().capsByPrefix();
    var prefixes = new ArrayList<String>();
    TopicPrefixes.visitPrefixes(caps.navigableKeySet(), name, prefixes::addFirst);
    FanOut.<String, Result<Empty>>collectValues(
        prefixes,
        (prefix, done) ->
            new PrefixCounter(
                    context.localLoop().context().rpc(),
                    context.getMembership(),
                    context.getMetadata(),
                    prefix)
                .countShards(
                    context.broker().shardMap().listShards(),
                    counts ->
                        done.accept(
                            checkCap(prefix, requireNonNull(caps.get(prefix)), counts, growth))),
        results ->
            callback.accept(
                results.stream().filter(Result::isFailure).findFirst().orElse(Result.DONE)));
  }

  private static Result<Empty> checkCap(
      String prefix, TopicCap cap, List<PrefixCount> counts, TopicCap growth) {
    if (!PrefixCounter.coversAllHashes(counts)) {
      return Result.ofFailure(
          ErrorCode.SHARD_UNAVAILABLE, "a shard has not counted the topics of a capped prefix");
    }
    TopicCap existing = PrefixCounter.sumExisting(counts);
    return cap.admits(existing, growth)
        ? Result.DONE
        : Result.ofFailure(
            ErrorCode.STORAGE_QUOTA_EXCEEDED, cap.describeRefusal(prefix, existing, growth));
  }
}
