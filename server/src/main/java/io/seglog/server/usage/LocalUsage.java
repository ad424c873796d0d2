package io.seglog.server.usage;

import io.seglog.metadata.leader.ShardServer;
import io.seglog.metadata.state.Topic;
import io.seglog.protocol.TopicPrefixes;
import io.seglog.protocol.message.Usage;
import io.seglog.protocol.message.UsageQuery;
import io.seglog.protocol.message.UsageTable;
import io.seglog.protocol.message.UsageTables;
import io.seglog.replication.TrafficCounter;
import io.seglog.runtime.SlicedIteration;
import io.seglog.security.BrokerSecurity;
import io.seglog.server.Broker;
import io.seglog.server.DataLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Measures one broker's part of the usage: the sealed segments of the shards that it is asked for,
 * the active segments that it leads, and the traffic that it serves.
 */
final class LocalUsage {
  private static final String SEPARATORS = ".-_";

  /** The ranges whose sizes are read in one unit of a {@link SlicedIteration}. */
  private static final int RANGES_PER_UNIT = 32;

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
    measureTopics(
        name -> name.startsWith(query.getNamePrefix()),
        shardIds,
        /* includesTraffic= */ true,
        topics -> createTables(query, topics),
        callback);
  }

  void measureQuotas(List<Integer> shardIds, Consumer<UsageTables> callback) {
    NavigableSet<String> prefixes = listQuotaPrefixes();
    measureTopics(
        name -> TopicPrefixes.findLongestPrefix(prefixes, name) != null,
        shardIds,
        /* includesTraffic= */ false,
        this::sumQuotas,
        callback);
  }

  /** Returns {@code name} through its first separator from {@code startIndex} on. */
  static String getGroupPrefix(String name, int startIndex) {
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
      Predicate<String> nameFilter,
      List<Integer> shardIds,
      boolean includesTraffic,
      Function<UsageSums, UsageTables.Builder> summarizer,
      Consumer<UsageTables> callback) {
    ShardServer shards = broker.controlLoop().shardServer();
    List<Integer> missingShardIds =
        shardIds.stream().filter(shardId -> !shards.hasCurrentReplica(shardId)).toList();
    // In this order, a segment that is sealed meanwhile is missed instead of counted twice.
    sampleShards(
        shardIds,
        nameFilter,
        sealedSamples ->
            broker.<List<Usage>>queryDataLoops(
                (loop, done) -> sampleLoop(loop, nameFilter, includesTraffic, done),
                loopSamples ->
                    worker.execute(() -> {
                      var topics = new UsageSums();
                      sealedSamples.forEach(sample -> topics.addRow(sample.getName(), sample));
                      loopSamples.stream()
                          .flatMap(List::stream)
                          .forEach(sample -> topics.addRow(sample.getName(), sample));
                      UsageTables tables =
                          summarizer.apply(topics).addAllMissingShardIds(missingShardIds).build();
                      broker.getEventLoop().execute(() -> callback.accept(tables));
                    })));
  }

  private void sampleShards(
      List<Integer> shardIds, Predicate<String> nameFilter, Consumer<List<Usage>> callback) {
    var samples = new ArrayList<Usage>();
    var topics = new ArrayList<Topic>();
    shardIds.forEach(
        shardId -> topics.addAll(broker.controlLoop().shardServer().listReplicaTopics(shardId)));
    SlicedIteration.visitItems(
        broker.getEventLoop(),
        topics.iterator(),
        topic -> {
          long sizeBytes = nameFilter.test(topic.getName()) ? topic.sumSealedBytes() : 0;
          if (sizeBytes > 0) {
            samples.add(
                Usage.newBuilder().setName(topic.getName()).setStoredBytes(sizeBytes).build());
          }
          return 1 + topic.getRangeCount() / RANGES_PER_UNIT;
        },
        () -> callback.accept(samples));
  }

  private static void sampleLoop(
      DataLoop loop,
      Predicate<String> nameFilter,
      boolean includesTraffic,
      Consumer<List<Usage>> callback) {
    var samples = new ArrayList<Usage>();
    Runnable finish = () -> callback.accept(samples);
    loop.replication()
        .visitActiveSegments(
            (name, sizeBytes) -> {
              if (nameFilter.test(name)) {
                samples.add(Usage.newBuilder().setName(name).setStoredBytes(sizeBytes).build());
              }
            },
            includesTraffic ? () -> sampleTraffic(loop, nameFilter, samples, finish) : finish);
  }

  private static void sampleTraffic(
      DataLoop loop, Predicate<String> nameFilter, List<Usage> samples, Runnable callback) {
    ToIntFunction<TrafficCounter> visitor =
        counter -> {
          String name = counter.getTopicName();
          if (!name.isEmpty() && nameFilter.test(name)) {
            samples.add(
                Usage.newBuilder()
                    .setName(name)
                    .setAppendBytesPerSecond(counter.getAppendBytesPerSecond())
                    .setReadBytesPerSecond(counter.getReadBytesPerSecond())
                    .build());
          }
          return 1;
        };
    loop.context()
        .traffic()
        .listCounters(counters ->
            SlicedIteration.visitItems(
                loop.getEventLoop(), counters.iterator(), visitor, callback));
  }

  private UsageTables.Builder createTables(UsageQuery query, UsageSums topics) {
    var prefixes = new UsageSums();
    for (Usage topic : topics.listRows()) {
      prefixes.addRow(getGroupPrefix(topic.getName(), query.getNamePrefix().length()), topic);
    }
    UsageSums principalSums =
        principals == null || !query.getNamePrefix().isEmpty()
            ? new UsageSums()
            : principals.sumUsage(topics);
    UsageTables selection = query.getSelection();
    BiFunction<UsageSums, UsageTable, UsageTable> reducer =
        (sums, selectedRows) ->
            query.hasSelection() ? sums.selectRows(selectedRows) : sums.rankRows(query.getLimit());
    return sumQuotas(topics)
        .setTotal(
            prefixes.listRows().stream().reduce(Usage.getDefaultInstance(), UsageSums::addFigures))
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
