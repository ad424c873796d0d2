package io.seglog.server.usage;

import io.seglog.metadata.leader.ShardServer;
import io.seglog.metadata.state.Topic;
import io.seglog.metadata.state.TopicTable;
import io.seglog.protocol.TopicPrefixes;
import io.seglog.protocol.message.Usage;
import io.seglog.protocol.message.UsageQuery;
import io.seglog.protocol.message.UsageTable;
import io.seglog.protocol.message.UsageTables;
import io.seglog.replication.TrafficCounter;
import io.seglog.runtime.loop.SlicedIteration;
import io.seglog.security.BrokerSecurity;
import io.seglog.server.Broker;
import io.seglog.server.DataLoop;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Measures one broker's part of the usage: the sealed segments of the shards that it is asked for,
 * the active segments that it leads, and the traffic that it serves.
 */
final class LocalUsage {
  private static final String SEPARATORS = ".-_";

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

  private final Broker broker;
  private final Executor worker;
  private final @Nullable PrincipalUsage principals;

  LocalUsage(Broker broker, Executor worker) {
    this.broker = broker;
    this.worker = worker;
    BrokerSecurity security = broker.context().security();
    principals = security == null ? null : new PrincipalUsage(security, broker.getEventLoop());
  }

  void answerQuery(UsageQuery query, List<Integer> shardIds, Consumer<UsageTables> callback) {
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
        shardIds,
        topics,
        /* includesTraffic= */ true,
        sums -> createTables(query, sums),
        callback);
  }

  /** Runs periodically, so it allocates nothing per topic. */
  void measureQuotas(List<Integer> shardIds, Consumer<UsageTables> callback) {
    NavigableSet<String> prefixes = listQuotaPrefixes();
    measureTopics(
        name -> TopicPrefixes.findLongestPrefix(prefixes, name),
        shardIds,
        listTopics(shardIds, TopicTable::listTopics),
        /* includesTraffic= */ false,
        this::sumQuotas,
        callback);
  }

  /** Returns {@code name} through its first separator from {@code startIndex} on. */
  private static String getGroupPrefix(String name, int startIndex) {
    // A leading separator, as in __internal, starts a name and does not end a group.
    for (int index = startIndex + 1; index < name.length(); index++) {
      if (SEPARATORS.indexOf(name.charAt(index)) >= 0
          && SEPARATORS.indexOf(name.charAt(index - 1)) < 0) {
        return name.substring(0, index + 1);
      }
    }
    return name;
  }

  private void measureTopics(
      TopicFilter filter,
      List<Integer> shardIds,
      List<Topic> shardTopics,
      boolean includesTraffic,
      Function<UsageSums, UsageTables.Builder> summarizer,
      Consumer<UsageTables> callback) {
    ShardServer shards = broker.controlLoop().shardServer();
    List<Integer> missingShardIds =
        shardIds.stream().filter(shardId -> !shards.hasCurrentReplica(shardId)).toList();
    // In this order, a segment that is sealed meanwhile is missed instead of counted twice.
    measureShards(
        shardTopics,
        filter,
        sealedSums ->
            broker.<UsageSums>queryDataLoops(
                (loop, done) -> measureLoop(loop, filter, includesTraffic, done),
                loopSums ->
                    worker.execute(() -> {
                      UsageSums topics =
                          loopSums.stream()
                              .reduce((sums, other) -> sums.addSums(other, name -> name))
                              .orElseThrow()
                              .addSums(sealedSums, name -> name);
                      UsageTables tables =
                          summarizer.apply(topics).addAllMissingShardIds(missingShardIds).build();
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

  private void measureShards(List<Topic> topics, TopicFilter filter, Consumer<UsageSums> callback) {
    var sums = new UsageSums();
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
            sums.addFigures(rowName, sizeBytes, 0, 0);
          }
          return topic.getRangeCount();
        },
        () -> callback.accept(sums));
  }

  private static void measureLoop(
      DataLoop loop, TopicFilter filter, boolean includesTraffic, Consumer<UsageSums> callback) {
    var sums = new UsageSums();
    Runnable finish = () -> callback.accept(sums);
    ToIntFunction<TrafficCounter> addTraffic =
        counter -> {
          filter.addFigures(
              sums,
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
            (name, sizeBytes) -> filter.addFigures(sums, name, sizeBytes, 0, 0),
            includesTraffic ? measureTraffic : finish);
  }

  private UsageTables.Builder createTables(UsageQuery query, UsageSums topics) {
    UsageSums prefixes =
        new UsageSums()
            .addSums(topics, name -> getGroupPrefix(name, query.getNamePrefix().length()));
    UsageSums principalSums =
        principals == null || !query.getNamePrefix().isEmpty()
            ? new UsageSums()
            : principals.sumUsage(topics);
    UsageTables selection = query.getSelection();
    BiFunction<UsageSums, UsageTable, UsageTable> reducer =
        (sums, selectedRows) ->
            query.hasSelection() ? sums.selectRows(selectedRows) : sums.rankRows(query.getLimit());
    return sumQuotas(topics)
        .setTotal(new UsageSums().addSums(prefixes, _ -> "").getRow(""))
        .setTopics(reducer.apply(topics, selection.getTopics()))
        .setPrefixes(reducer.apply(prefixes, selection.getPrefixes()))
        .setPrincipals(reducer.apply(principalSums, selection.getPrincipals()));
  }

  private UsageTables.Builder sumQuotas(UsageSums topics) {
    return UsageTables.newBuilder()
        .setQuotas(
            UsageTable.newBuilder().addAllRows(topics.sumByPrefix(listQuotaPrefixes()).listRows()));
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
