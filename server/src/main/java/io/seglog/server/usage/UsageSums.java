package io.seglog.server.usage;

import io.seglog.protocol.TopicPrefixes;
import io.seglog.protocol.UsageMeasure;
import io.seglog.protocol.message.Usage;
import io.seglog.protocol.message.UsageTable;
import io.seglog.protocol.message.UsageTables;
import io.seglog.server.activity.Activities;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** Adds up {@link Usage} rows by name. */
final class UsageSums {
  /** Mutable, because a broker adds one figure for each of its topics and ranges. */
  private static final class Sum {
    final String name;
    long storedBytes;
    long appendRate;
    long readRate;

    Sum(String name) {
      this.name = name;
    }

    Usage toRow() {
      return Usage.newBuilder()
          .setName(name)
          .setStoredBytes(storedBytes)
          .setAppendBytesPerSecond(appendRate)
          .setReadBytesPerSecond(readRate)
          .build();
    }
  }

  private final Map<String, Sum> sumsByName = new HashMap<>();
  private Usage omittedBound = Usage.getDefaultInstance();

  /** Returns the sum of the figures, with the name of {@code first}. */
  private static Usage sumRows(Usage first, Usage second) {
    return first.toBuilder()
        .setStoredBytes(first.getStoredBytes() + second.getStoredBytes())
        .setAppendBytesPerSecond(first.getAppendBytesPerSecond() + second.getAppendBytesPerSecond())
        .setReadBytesPerSecond(first.getReadBytesPerSecond() + second.getReadBytesPerSecond())
        .build();
  }

  static UsageTables mergeTables(List<UsageTables> parts, int limit) {
    var merged = UsageTables.newBuilder();
    var estimates = new TreeMap<String, Long>();
    long newestMillis =
        parts.stream().mapToLong(UsageTables::getStoredEstimateTimestampMillis).max().orElse(0);
    parts.stream()
        .flatMap(part -> part.getRecentSealsByShardMap().keySet().stream())
        .distinct()
        .forEach(shardId ->
            merged.putRecentSealsByShard(
                shardId, sumTables(parts, part -> getRecentSeals(part, shardId)).toTable()));
    parts.stream()
        .flatMap(part -> part.getRecentRecoveriesByShardMap().keySet().stream())
        .distinct()
        .forEach(shardId ->
            merged.putRecentRecoveriesByShard(
                shardId, sumTables(parts, part -> getRecentRecoveries(part, shardId)).toTable()));
    for (UsageTables part : parts) {
      if (part.getStoredEstimateTimestampMillis() == newestMillis) {
        indexStoredBytes(part.getStoredEstimates())
            .forEach((prefix, storedBytes) -> estimates.merge(prefix, storedBytes, Math::max));
      }
      merged
          .setTotal(sumRows(merged.getTotal(), part.getTotal()))
          .setActiveSegmentDigest(merged.getActiveSegmentDigest() ^ part.getActiveSegmentDigest())
          .addAllMissingBrokerIds(part.getMissingBrokerIdsList())
          .addAllMissingShardIds(part.getMissingShardIdsList());
    }
    if (parts.stream().anyMatch(UsageTables::hasActivity)) {
      merged.setActivity(
          Activities.mergeActivities(parts.stream().map(UsageTables::getActivity).toList()));
    }
    return merged
        .setTopics(sumTables(parts, UsageTables::getTopics).rankRows(limit))
        .setPrefixes(sumTables(parts, UsageTables::getPrefixes).rankRows(limit))
        .setPrincipals(sumTables(parts, UsageTables::getPrincipals).rankRows(limit))
        .setQuotas(sumTables(parts, UsageTables::getQuotas).toTable())
        .setSealingQuotas(sumTables(parts, UsageTables::getSealingQuotas).toTable())
        .setLeaderlessQuotas(sumTables(parts, UsageTables::getLeaderlessQuotas).toTable())
        .setStoredEstimates(createTable(estimates))
        .setStoredEstimateTimestampMillis(newestMillis)
        .build();
  }

  /** Returns, by quota, the bytes that were recently sealed into the shards that did not answer. */
  static UsageTable sumUnmeasuredSeals(UsageTables tables) {
    return sumTables(tables.getMissingShardIdsList(), shardId -> getRecentSeals(tables, shardId))
        .toTable();
  }

  /** Returns, by quota, the bytes that were recently recovered into the shards that answered. */
  static UsageTable sumMeasuredRecoveries(UsageTables tables) {
    List<Integer> shardIds =
        tables.getRecentRecoveriesByShardMap().keySet().stream()
            .filter(shardId -> !tables.getMissingShardIdsList().contains(shardId))
            .toList();
    return sumTables(shardIds, shardId -> getRecentRecoveries(tables, shardId)).toTable();
  }

  private static UsageTable getRecentRecoveries(UsageTables tables, int shardId) {
    return tables.getRecentRecoveriesByShardOrDefault(shardId, UsageTable.getDefaultInstance());
  }

  private static UsageTable getRecentSeals(UsageTables tables, int shardId) {
    return tables.getRecentSealsByShardOrDefault(shardId, UsageTable.getDefaultInstance());
  }

  static NavigableMap<String, Long> indexStoredBytes(UsageTable table) {
    var storedBytesByName = new TreeMap<String, Long>();
    table.getRowsList().forEach(row -> storedBytesByName.put(row.getName(), row.getStoredBytes()));
    return storedBytesByName;
  }

  static UsageTable createTable(Map<String, Long> storedBytesByName) {
    var table = UsageTable.newBuilder();
    storedBytesByName.forEach((name, storedBytes) ->
        table.addRows(Usage.newBuilder().setName(name).setStoredBytes(storedBytes)));
    return table.build();
  }

  void addFigures(String name, long storedBytes, long appendRate, long readRate) {
    Sum sum = sumsByName.computeIfAbsent(name, Sum::new);
    sum.storedBytes += storedBytes;
    sum.appendRate += appendRate;
    sum.readRate += readRate;
  }

  void addRow(Usage row) {
    addFigures(
        row.getName(),
        row.getStoredBytes(),
        row.getAppendBytesPerSecond(),
        row.getReadBytesPerSecond());
  }

  /** Adds each sum of {@code other} under the name that {@code getName} derives from its own. */
  UsageSums addSums(UsageSums other, UnaryOperator<String> getName) {
    other.sumsByName.forEach((name, sum) -> addSum(getName.apply(name), sum));
    return this;
  }

  Usage getRow(String name) {
    return sumsByName.getOrDefault(name, new Sum(name)).toRow();
  }

  UsageTable toTable() {
    return UsageTable.newBuilder().addAllRows(listRows()).build();
  }

  private List<Usage> listRows() {
    return sumsByName.values().stream().map(Sum::toRow).toList();
  }

  /** Returns the sums of the rows whose names start with each of {@code prefixes}. */
  UsageSums sumByPrefix(NavigableSet<String> prefixes) {
    var sums = new UsageSums();
    if (!prefixes.isEmpty()) {
      sumsByName.forEach((name, sum) ->
          TopicPrefixes.visitPrefixes(prefixes, name, prefix -> sums.addSum(prefix, sum)));
    }
    return sums;
  }

  /** Returns the rows that have the names of those in {@code selection}. */
  UsageTable selectRows(UsageTable selection) {
    return UsageTable.newBuilder()
        .addAllRows(
            selection.getRowsList().stream()
                .map(Usage::getName)
                .filter(sumsByName::containsKey)
                .map(this::getRow)
                .toList())
        .build();
  }

  /** Returns the first {@code limit} rows by each figure, and a bound on all others. */
  UsageTable rankRows(int limit) {
    List<Usage> rows = listRows();
    var keptRows = new LinkedHashSet<Usage>();
    var cutoffs = new EnumMap<UsageMeasure, Long>(UsageMeasure.class);
    for (UsageMeasure measure : UsageMeasure.values()) {
      List<Usage> ranking = measure.rankRows(rows, limit + 1);
      keptRows.addAll(ranking.subList(0, Math.min(limit, ranking.size())));
      cutoffs.put(measure, ranking.size() > limit ? measure.getValue(ranking.getLast()) : 0);
    }
    Usage cutoff =
        Usage.newBuilder()
            .setStoredBytes(cutoffs.getOrDefault(UsageMeasure.STORED_BYTES, 0L))
            .setAppendBytesPerSecond(cutoffs.getOrDefault(UsageMeasure.APPEND_RATE, 0L))
            .setReadBytesPerSecond(cutoffs.getOrDefault(UsageMeasure.READ_RATE, 0L))
            .build();
    return UsageTable.newBuilder()
        .addAllRows(keptRows)
        .setOmittedBound(sumRows(omittedBound, cutoff))
        .build();
  }

  private void addSum(String name, Sum sum) {
    addFigures(name, sum.storedBytes, sum.appendRate, sum.readRate);
  }

  private static <T> UsageSums sumTables(List<T> parts, Function<T, UsageTable> getTable) {
    var sums = new UsageSums();
    for (T part : parts) {
      UsageTable table = getTable.apply(part);
      table.getRowsList().forEach(sums::addRow);
      sums.omittedBound = sumRows(sums.omittedBound, table.getOmittedBound());
    }
    return sums;
  }
}
