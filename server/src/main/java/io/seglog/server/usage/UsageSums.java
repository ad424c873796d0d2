package io.seglog.server.usage;

import io.seglog.protocol.TopicPrefixes;
import io.seglog.protocol.UsageMeasure;
import io.seglog.protocol.message.Usage;
import io.seglog.protocol.message.UsageTable;
import io.seglog.protocol.message.UsageTables;
import java.util.Collection;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.function.Function;

/** Adds up {@link Usage} rows by name. */
final class UsageSums {
  private final Map<String, Usage> rowsByName = new HashMap<>();
  private Usage omittedBound = Usage.getDefaultInstance();

  /** Returns the sum of the figures, with the name of {@code first}. */
  static Usage addFigures(Usage first, Usage second) {
    return first.toBuilder()
        .setStoredBytes(first.getStoredBytes() + second.getStoredBytes())
        .setAppendBytesPerSecond(first.getAppendBytesPerSecond() + second.getAppendBytesPerSecond())
        .setReadBytesPerSecond(first.getReadBytesPerSecond() + second.getReadBytesPerSecond())
        .build();
  }

  static UsageTables mergeTables(List<UsageTables> parts, int limit) {
    var merged = UsageTables.newBuilder();
    for (UsageTables part : parts) {
      merged
          .setTotal(addFigures(merged.getTotal(), part.getTotal()))
          .addAllMissingBrokerIds(part.getMissingBrokerIdsList())
          .addAllMissingShardIds(part.getMissingShardIdsList());
    }
    return merged
        .setTopics(sumTables(parts, UsageTables::getTopics).rankRows(limit))
        .setPrefixes(sumTables(parts, UsageTables::getPrefixes).rankRows(limit))
        .setPrincipals(sumTables(parts, UsageTables::getPrincipals).rankRows(limit))
        .setQuotas(
            UsageTable.newBuilder().addAllRows(sumTables(parts, UsageTables::getQuotas).listRows()))
        .build();
  }

  void addRow(String name, Usage row) {
    rowsByName.compute(
        name,
        (_, sum) -> {
          if (sum != null) {
            return addFigures(sum, row);
          }
          return row.getName().equals(name) ? row : row.toBuilder().setName(name).build();
        });
  }

  Usage getRow(String name) {
    return rowsByName.getOrDefault(name, Usage.getDefaultInstance());
  }

  Collection<Usage> listRows() {
    return rowsByName.values();
  }

  /** Returns the sums of the rows whose names start with each of {@code prefixes}. */
  UsageSums sumByPrefix(NavigableSet<String> prefixes) {
    var sums = new UsageSums();
    for (Usage row : listRows()) {
      TopicPrefixes.visitPrefixes(prefixes, row.getName(), prefix -> sums.addRow(prefix, row));
    }
    return sums;
  }

  /** Returns the rows that have the names of those in {@code selection}. */
  UsageTable selectRows(UsageTable selection) {
    return UsageTable.newBuilder()
        .addAllRows(
            selection.getRowsList().stream()
                .map(row -> rowsByName.get(row.getName()))
                .filter(Objects::nonNull)
                .toList())
        .build();
  }

  /** Returns the first {@code limit} rows by each figure, and a bound on all others. */
  UsageTable rankRows(int limit) {
    var keptRows = new LinkedHashSet<Usage>();
    var cutoffs = new EnumMap<UsageMeasure, Long>(UsageMeasure.class);
    for (UsageMeasure measure : UsageMeasure.values()) {
      List<Usage> ranking = measure.rankRows(listRows(), limit + 1);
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
        .setOmittedBound(addFigures(omittedBound, cutoff))
        .build();
  }

  private static UsageSums sumTables(
      List<UsageTables> parts, Function<UsageTables, UsageTable> getTable) {
    var sums = new UsageSums();
    for (UsageTables part : parts) {
      UsageTable table = getTable.apply(part);
      table.getRowsList().forEach(row -> sums.addRow(row.getName(), row));
      sums.omittedBound = addFigures(sums.omittedBound, table.getOmittedBound());
    }
    return sums;
  }
}
