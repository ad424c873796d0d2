package io.seglog.server.usage;

import io.seglog.membership.Member;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.CollectUsageRequest;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.protocol.message.Usage;
import io.seglog.protocol.message.UsageQuery;
import io.seglog.protocol.message.UsageSource;
import io.seglog.protocol.message.UsageTables;
import io.seglog.runtime.Clock;
import io.seglog.server.Broker;
import io.seglog.server.ControlLoop;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The console's queries that ask every broker. Their rate does not grow with its viewers. */
public final class ConsoleQueries {
  private static final long MIN_CACHE_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long CACHE_NANOS_PER_BROKER = TimeUnit.MILLISECONDS.toNanos(5);
  private static final int MAX_TOPIC_QUERY_COUNT = 4;

  private final ControlLoop control;
  private final UsageCollector collector;
  private final List<Consumer<UsageTables>> activityWaiters = new ArrayList<>();
  private @Nullable UsageTables cachedActivity;
  private int topicQueryCount;

  public ConsoleQueries(Broker broker) {
    control = broker.controlLoop();
    collector = new UsageCollector(control, broker.context().host().createWorker("console"));
  }

  /** The result has the activity, and the brokers that it omits. */
  public void queryClusterActivity(Consumer<UsageTables> callback) {
    if (cachedActivity != null) {
      callback.accept(cachedActivity);
      return;
    }
    activityWaiters.add(callback);
    if (activityWaiters.size() == 1) {
      collector.collectUsage(
          createActivityRequest(), List.of(), tables -> storeActivity(addOmissions(tables)));
    }
  }

  public void queryBrokerActivity(int brokerId, Consumer<UsageTables> callback) {
    collector.askSources(
        createActivityRequest().addSources(UsageSource.newBuilder().setBrokerId(brokerId)).build(),
        callback);
  }

  /** The result has at most one row of topics, and the brokers and shards that it omits. */
  public void queryTopicUsage(String name, Consumer<Result<UsageTables>> callback) {
    if (topicQueryCount >= MAX_TOPIC_QUERY_COUNT) {
      callback.accept(
          Result.ofFailure(
              Failures.createOverloaded(
                  "this broker already measures " + MAX_TOPIC_QUERY_COUNT + " topics",
                  /* retryDelayMillis= */ 1000)));
      return;
    }
    topicQueryCount++;
    UsageQuery.Builder query = UsageQuery.newBuilder().setNamePrefix(name).setLimit(1);
    query.getSelectionBuilder().getTopicsBuilder().addRows(Usage.newBuilder().setName(name));
    collector.collectUsage(
        CollectUsageRequest.newBuilder().setQuery(query),
        List.of(),
        tables -> {
          topicQueryCount--;
          callback.accept(Result.ofValue(tables));
        });
  }

  private static CollectUsageRequest.Builder createActivityRequest() {
    return CollectUsageRequest.newBuilder().setActivityQuery(Empty.getDefaultInstance());
  }

  /** No source reports a shard without a leader, or the history of a broker that is down. */
  private UsageTables addOmissions(UsageTables tables) {
    UsageTables.Builder result = tables.toBuilder();
    var knownShardIds = new HashSet<>(tables.getActivity().getMeasuredShardIdsList());
    knownShardIds.addAll(tables.getMissingShardIdsList());
    control.membership().getShardMap().listShards().stream()
        .map(ShardInfo::getShardId)
        .filter(shardId -> !knownShardIds.contains(shardId))
        .forEach(result::addMissingShardIds);
    Clock clock = control.environment().clock();
    long completeSinceMillis =
        control.membership().listMembers().stream()
            .filter(Member::isDead)
            .mapToLong(member ->
                clock.getEpochMillis()
                    - TimeUnit.NANOSECONDS.toMillis(
                        clock.getNanoTime() - member.livenessSinceNanos()))
            .reduce(tables.getActivity().getCompleteSinceMillis(), Math::max);
    result.getActivityBuilder().setCompleteSinceMillis(completeSinceMillis);
    return result.build();
  }

  private void storeActivity(UsageTables tables) {
    cachedActivity = tables;
    long cacheNanos =
        Math.max(MIN_CACHE_NANOS, CACHE_NANOS_PER_BROKER * control.membership().getMemberCount());
    control.environment().eventLoop().schedule(cacheNanos, () -> cachedActivity = null);
    List<Consumer<UsageTables>> waiters = List.copyOf(activityWaiters);
    activityWaiters.clear();
    waiters.forEach(waiter -> waiter.accept(tables));
  }
}
