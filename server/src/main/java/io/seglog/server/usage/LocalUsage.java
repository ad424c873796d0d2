package io.seglog.server.usage;

import io.seglog.membership.Member;
import io.seglog.metadata.leader.ShardServer;
import io.seglog.metadata.state.Range;
import io.seglog.metadata.state.Topic;
import io.seglog.metadata.state.TopicTable;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.TopicPrefixes;
import io.seglog.protocol.message.QuotaCheck;
import io.seglog.protocol.message.Usage;
import io.seglog.protocol.message.UsageQuery;
import io.seglog.protocol.message.UsageSource;
import io.seglog.protocol.message.UsageTable;
import io.seglog.protocol.message.UsageTables;
import io.seglog.replication.TrafficCounter;
import io.seglog.replication.leader.RecentSeals;
import io.seglog.runtime.loop.SlicedIteration;
import io.seglog.security.BrokerSecurity;
import io.seglog.server.Broker;
import io.seglog.server.DataLoop;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Measures one broker's part of the usage: the sealed segments of the shards that it is asked for,
 * the active segments that it leads, and the traffic that it serves.
 */
final class LocalUsage {

  /** Returns the name under which a topic counts, or null if it does not. Thread-safe. */
  private interface TopicFilter {
    @Nullable String findRowName(String topicName);

    static TopicFilter ofPredicate(Predicate<String> counts) {
      return name -> counts.test(name) ? name : null;
    }

    default void addFigures(
        UsageSums sums, String topicName, long storedBytes, long appendRate, long readRate) {
      String rowName = topicName.isEmpty() ? null : findRowName(topicName);
      if (rowName != null) {
        sums.addFigures(rowName, storedBytes, appendRate, readRate);
      }
    }
  }

  /** The figures of one loop or of the shards, or their sum. See {@code UsageTables}. */
  private static final class Measurement {
    final UsageSums stored = new UsageSums();
    final UsageSums sealing = new UsageSums();
    final UsageSums leaderless = new UsageSums();
    final List<RecentSeals.Entry> seals = new ArrayList<>();
    long activeSegmentDigest;

    Measurement addMeasurement(Measurement other) {
      stored.addSums(other.stored, name -> name);
      sealing.addSums(other.sealing, name -> name);
      leaderless.addSums(other.leaderless, name -> name);
      seals.addAll(other.seals);
      activeSegmentDigest ^= other.activeSegmentDigest;
      return this;
    }
  }

  private final Broker broker;
  private final Executor worker;
  private final @Nullable PrincipalUsage principals;
  private final Map<Integer, Long> checkNanosBySender = new HashMap<>();

  LocalUsage(Broker broker, Executor worker) {
    this.broker = broker;
    this.worker = worker;
    BrokerSecurity security = broker.context().security();
    principals = security == null ? null : new PrincipalUsage(security, broker.getEventLoop());
  }

  void answerQuery(UsageQuery query, UsageSource source, Consumer<UsageTables> callback) {
    List<Integer> shardIds = source.getShardIdsList();
    UsageTables selection = query.getSelection();
    Predicate<String> counts = name -> name.startsWith(query.getNamePrefix());
    List<Topic> topics;
    if (query.hasSelection() && !selection.hasPrefixes() && !selection.hasPrincipals()) {
      // Lookups instead of a scan also leave little time for a seal to be missed.
      Set<String> names =
          selection.getTopics().getRowsList().stream()
              .map(Usage::getName)
              .collect(Collectors.toSet());
      counts = names::contains;
      topics =
          listTopics(
              shardIds,
              table -> names.stream().map(table::findTopic).filter(Objects::nonNull).toList());
    } else {
      topics = listTopics(shardIds, TopicTable::listTopics);
    }
    measureTopics(
        TopicFilter.ofPredicate(counts),
        listMissingShardIds(source, ShardServer::hasCurrentReplica),
        topics,
        /* includesTraffic= */ true,
        measurement ->
            createTables(query, measurement.stored.addSums(measurement.sealing, name -> name)),
        callback);
  }

  /** Runs periodically, so it allocates nothing per topic. */
  void measureQuotas(QuotaCheck check, UsageSource source, Consumer<UsageTables> callback) {
    List<Integer> shardIds = source.getShardIdsList();
    long nowNanos = broker.controlLoop().environment().clock().getNanoTime();
    long previousNanos =
        Objects.requireNonNullElse(checkNanosBySender.put(check.getSenderId(), nowNanos), nowNanos);
    NavigableSet<String> prefixes = new TreeSet<>(check.getPrefixesList());
    List<Integer> missingShardIds = listMissingShardIds(source, ShardServer::isShardLeader);
    // A follower may still list deleted topics and segments.
    List<Integer> ledShardIds =
        shardIds.stream().filter(shardId -> !missingShardIds.contains(shardId)).toList();
    measureTopics(
        name -> TopicPrefixes.findLongestPrefix(prefixes, name),
        missingShardIds,
        listTopics(ledShardIds, TopicTable::listTopics),
        /* includesTraffic= */ false,
        measurement ->
            UsageTables.newBuilder()
                .setQuotas(sumQuotas(measurement.stored, prefixes))
                .putAllRecentSealsByShard(
                    sumSeals(
                        measurement.seals,
                        prefixes,
                        /* recovered= */ false,
                        previousNanos,
                        nowNanos))
                .putAllRecentRecoveriesByShard(
                    sumSeals(
                        measurement.seals,
                        prefixes,
                        /* recovered= */ true,
                        previousNanos,
                        nowNanos))
                .setSealingQuotas(sumQuotas(measurement.sealing, prefixes))
                .setLeaderlessQuotas(sumQuotas(measurement.leaderless, prefixes)),
        callback);
  }

  private List<Integer> listMissingShardIds(
      UsageSource source, BiPredicate<ShardServer, Integer> isCurrent) {
    ShardServer shards = broker.controlLoop().shardServer();
    return IntStream.range(0, source.getShardIdsCount())
        .filter(index ->
            !isCurrent.test(shards, source.getShardIds(index))
                || !shards.hasInterval(source.getShardIds(index), source.getIntervalEpochs(index)))
        .mapToObj(source::getShardIds)
        .toList();
  }

  private void measureTopics(
      TopicFilter filter,
      List<Integer> missingShardIds,
      List<Topic> shardTopics,
      boolean includesTraffic,
      Function<Measurement, UsageTables.Builder> summarizer,
      Consumer<UsageTables> callback) {
    measureShards(
        shardTopics,
        filter,
        sealedSums ->
            broker.<Measurement>queryDataLoops(
                (loop, done) -> measureLoop(loop, filter, includesTraffic, done),
                loopSums ->
                    worker.execute(() -> {
                      Measurement topics =
                          loopSums.stream()
                              .reduce(Measurement::addMeasurement)
                              .orElseThrow()
                              .addMeasurement(sealedSums);
                      UsageTables tables =
                          summarizer
                              .apply(topics)
                              .setActiveSegmentDigest(topics.activeSegmentDigest)
                              .addAllMissingShardIds(missingShardIds)
                              .build();
                      broker.getEventLoop().execute(() -> callback.accept(tables));
                    })));
  }

  private List<Topic> listTopics(
      List<Integer> shardIds, Function<TopicTable, Collection<Topic>> selector) {
    var topics = new ArrayList<Topic>();
    for (int shardId : shardIds) {
      broker
          .controlLoop()
          .shardServer()
          .findReplicaTopics(shardId)
          .map(selector)
          .ifPresent(topics::addAll);
    }
    return topics;
  }

  private void measureShards(
      List<Topic> topics, TopicFilter filter, Consumer<Measurement> callback) {
    var sums = new Measurement();
    SlicedIteration.visitSmallItems(
        broker.getEventLoop(),
        topics.iterator(),
        topic -> {
          String rowName = filter.findRowName(topic.getName());
          if (rowName == null) {
            return 1;
          }
          long sizeBytes = topic.sumSealedBytes();
          if (sizeBytes > 0) {
            sums.stored.addFigures(rowName, sizeBytes, 0, 0);
          }
          for (int index = 0; index < topic.getRangeCount(); index++) {
            Range range = topic.getRange(index);
            if (range.isIdle()) {
              continue;
            }
            sums.activeSegmentDigest ^=
                new SegmentId(topic.getId().getRangeId(index), range.getEpoch()).computeDigest();
            if (!hasRunningLeader(range)) {
              sums.leaderless.addFigures(rowName, topic.getMaxSegmentBytes(), 0, 0);
            }
          }
          return topic.getRangeCount();
        },
        () -> callback.accept(sums));
  }

  private boolean hasRunningLeader(Range range) {
    Member leader = broker.controlLoop().membership().findMember(range.getLeaderId());
    return leader != null
        && !leader.isDead()
        && leader.identity().getIncarnation() == range.getLeaderIncarnation();
  }

  private static void measureLoop(
      DataLoop loop, TopicFilter filter, boolean includesTraffic, Consumer<Measurement> callback) {
    var sums = new Measurement();
    sums.seals.addAll(loop.replication().listRecentSeals());
    Runnable finish = () -> callback.accept(sums);
    ToIntFunction<TrafficCounter> addTraffic =
        counter -> {
          filter.addFigures(
              sums.stored,
              counter.getTopicName(),
              0,
              counter.getAppendBytesPerSecond(),
              counter.getReadBytesPerSecond());
          return 1;
        };
    Runnable measureTraffic =
        () ->
            loop.context()
                .traffic()
                .listCounters(counters ->
                    SlicedIteration.visitItems(
                        loop.getEventLoop(), counters.iterator(), addTraffic, finish));
    loop.replication()
        .visitActiveSegments(
            (topicName, segmentId, sizeBytes, sealing) -> {
              String rowName = filter.findRowName(topicName);
              if (rowName == null) {
                return;
              }
              sums.activeSegmentDigest ^= segmentId.computeDigest();
              if (sizeBytes > 0) {
                (sealing ? sums.sealing : sums.stored).addFigures(rowName, sizeBytes, 0, 0);
              }
            },
            includesTraffic ? measureTraffic : finish);
  }

  private UsageTables.Builder createTables(UsageQuery query, UsageSums topics) {
    UsageSums prefixes =
        new UsageSums()
            .addSums(
                topics, name -> TopicPrefixes.getGroupPrefix(name, query.getNamePrefix().length()));
    UsageSums principalSums =
        principals == null || !query.getNamePrefix().isEmpty()
            ? new UsageSums()
            : principals.sumUsage(topics);
    UsageTables selection = query.getSelection();
    BiFunction<UsageSums, UsageTable, UsageTable> reducer =
        (sums, selectedRows) ->
            query.hasSelection() ? sums.selectRows(selectedRows) : sums.rankRows(query.getLimit());
    return UsageTables.newBuilder()
        .setQuotas(sumQuotas(topics, listQuotaPrefixes()))
        .setTotal(new UsageSums().addSums(prefixes, _ -> "").getRow(""))
        .setTopics(reducer.apply(topics, selection.getTopics()))
        .setPrefixes(reducer.apply(prefixes, selection.getPrefixes()))
        .setPrincipals(reducer.apply(principalSums, selection.getPrincipals()));
  }

  private static Map<Integer, UsageTable> sumSeals(
      List<RecentSeals.Entry> seals,
      NavigableSet<String> prefixes,
      boolean recovered,
      long startNanos,
      long endNanos) {
    var sumsByShard = new TreeMap<Integer, UsageSums>();
    for (RecentSeals.Entry seal : seals) {
      if (seal.recovered() == recovered
          && seal.sealNanos() - startNanos >= 0
          && seal.sealNanos() - endNanos < 0) {
        sumsByShard
            .computeIfAbsent(seal.shardId(), _ -> new UsageSums())
            .addFigures(seal.quotaPrefix(), seal.sizeBytes(), 0, 0);
      }
    }
    var tablesByShard = new TreeMap<Integer, UsageTable>();
    sumsByShard.forEach((shardId, sums) -> tablesByShard.put(shardId, sumQuotas(sums, prefixes)));
    return tablesByShard;
  }

  private static UsageTable sumQuotas(UsageSums topics, NavigableSet<String> prefixes) {
    return topics.sumByPrefix(prefixes).toTable();
  }

  private NavigableSet<String> listQuotaPrefixes() {
    return broker
        .controlLoop()
        .membership()
        .getClusterSettings()
        .quotaBytesByPrefix()
        .navigableKeySet();
  }
}
