package io.seglog.kafka.metadata;

import io.seglog.membership.ShardIntervals;
import io.seglog.protocol.TopicNames;
import io.seglog.protocol.message.ShardInfo;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The topic names of each shard, as one listing saw them. They are joined to save heap. */
final class ListedNames {
  /** No topic name contains this. */
  private static final String SEPARATOR = " ";

  private record Interval(int firstHash, int lastHash) {}

  private final Map<Interval, List<String>> pagesByInterval = new LinkedHashMap<>();

  void addNames(ShardInfo shard, List<String> names) {
    if (!names.isEmpty()) {
      pagesByInterval
          .computeIfAbsent(
              new Interval(shard.getFirstHash(), shard.getLastHash()), _ -> new ArrayList<>())
          .add(String.join(SEPARATOR, names));
    }
  }

  /** {@code shard} may result from a split since the listing. */
  List<String> listNamesAfter(ShardInfo shard, String afterName) {
    return pagesByInterval.entrySet().stream()
        .filter(entry ->
            entry.getKey().firstHash() <= shard.getLastHash()
                && entry.getKey().lastHash() >= shard.getFirstHash())
        .flatMap(entry -> entry.getValue().stream())
        .flatMap(page -> Arrays.stream(page.split(SEPARATOR, -1)))
        .filter(name -> name.compareTo(afterName) > 0)
        .filter(name -> ShardIntervals.ownsHash(shard, TopicNames.hashName(name)))
        .toList();
  }
}
