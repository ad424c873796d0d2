package io.seglog.server.usage;

import io.seglog.membership.BrokerRelay;
import io.seglog.membership.Member;
import io.seglog.protocol.MessageType;
import io.seglog.protocol.RpcMethod;
import io.seglog.protocol.message.CollectUsageRequest;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.protocol.message.UsageSource;
import io.seglog.protocol.message.UsageTables;
import io.seglog.runtime.loop.FanOut;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.server.ControlLoop;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Sends a request to every live broker and adds up the answers. A large cluster is asked through
 * one level of relays, so that no broker needs a connection to every other.
 */
final class UsageCollector {
  static final RpcMethod<CollectUsageRequest, UsageTables> COLLECT_USAGE =
      new RpcMethod<>(
          MessageType.COLLECT_USAGE, CollectUsageRequest.parser(), UsageTables.parser());

  private static final int MAX_DIRECT_SOURCE_COUNT = 64;
  private static final long LEVEL_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

  private final ControlLoop control;
  private final Executor worker;
  private final BrokerRelay brokerRelay;

  UsageCollector(ControlLoop control, Executor worker) {
    this.control = control;
    this.worker = worker;
    brokerRelay = new BrokerRelay(control.rpc(), control.membership());
  }

  /** Returns whether this broker knows the members and the shards that a collection needs. */
  boolean isReady() {
    return control.membership().isReady()
        && !control.membership().getShardMap().listShards().isEmpty();
  }

  /**
   * Asks the live brokers, except {@code skippedIds}. Each shard is counted by its leader or, if
   * that is down, by another voter.
   */
  void collectUsage(
      CollectUsageRequest.Builder request,
      List<Integer> skippedIds,
      Consumer<UsageTables> callback) {
    var sourcesById = new TreeMap<Integer, UsageSource.Builder>();
    var missing = UsageTables.newBuilder();
    for (Member member : control.membership().listMembers()) {
      int brokerId = member.getBrokerId();
      if (member.isDead()) {
        continue;
      }
      if (!skippedIds.contains(brokerId)) {
        sourcesById.put(brokerId, UsageSource.newBuilder().setBrokerId(brokerId));
      } else {
        missing.addMissingBrokerIds(brokerId);
      }
    }
    for (ShardInfo shard : control.membership().getShardMap().listShards()) {
      Stream.concat(
              shard.hasLeaderId() ? Stream.of(shard.getLeaderId()) : Stream.empty(),
              shard.getVoterIdsList().stream())
          .map(sourcesById::get)
          .filter(Objects::nonNull)
          .findFirst()
          .ifPresentOrElse(
              source ->
                  source
                      .addShardIds(shard.getShardId())
                      .addIntervalEpochs(shard.getIntervalEpoch()),
              () -> missing.addMissingShardIds(shard.getShardId()));
    }
    sourcesById.values().forEach(request::addSources);
    askSources(request.build(), tables -> callback.accept(missing.mergeFrom(tables).build()));
  }

  /** Asks the sources of {@code request}, directly or in groups. */
  void askSources(CollectUsageRequest request, Consumer<UsageTables> callback) {
    List<UsageSource> sources = request.getSourcesList();
    int groupSize =
        sources.size() <= MAX_DIRECT_SOURCE_COUNT
            ? 1
            : Math.min(MAX_DIRECT_SOURCE_COUNT, (int) Math.sqrt(sources.size()));
    FanOut.<List<UsageSource>, UsageTables>collectValues(
        sources.stream().gather(Gatherers.windowFixed(groupSize)).toList(),
        (group, done) ->
            askGroup(request.toBuilder().clearSources().addAllSources(group).build(), done),
        parts ->
            worker.execute(() -> {
              UsageTables tables = UsageSums.mergeTables(parts, request.getQuery().getLimit());
              control.environment().eventLoop().execute(() -> callback.accept(tables));
            }));
  }

  private void askGroup(CollectUsageRequest request, Consumer<UsageTables> callback) {
    Member relay =
        request.getSourcesList().stream()
            .map(source -> control.membership().findMember(source.getBrokerId()))
            .filter(Objects::nonNull)
            .min(Comparator.comparing(Member::liveness))
            .orElse(null);
    if (relay == null) {
      callback.accept(listMissingSources(request));
      return;
    }
    brokerRelay.callBroker(
        Endpoint.ofControlLoop(relay.info()),
        COLLECT_USAGE,
        request,
        (request.getSourcesCount() == 1 ? 1 : 2) * LEVEL_TIMEOUT_NANOS,
        (result, _) ->
            callback.accept(result.isSuccess() ? result.getValue() : listMissingSources(request)));
  }

  private static UsageTables listMissingSources(CollectUsageRequest request) {
    var tables = UsageTables.newBuilder();
    for (UsageSource source : request.getSourcesList()) {
      tables
          .addMissingBrokerIds(source.getBrokerId())
          .addAllMissingShardIds(source.getShardIdsList());
    }
    return tables.build();
  }
}
