package io.seglog.kafka.metadata;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The topic names of each shard, as one listing saw them. They are joined to save heap. */
final class ListedNames {
  /** No topic name contains this. */
  private static final String SEPARATOR = " ";

  private final Map<Integer, List<String>> pagesByShard = new HashMap<>();

  void addNames(int shardId, List<String> names) {
    if (!names.isEmpty()) {
      pagesByShard
          .computeIfAbsent(shardId, _ -> new ArrayList<>())
          .add(String.join(SEPARATOR, names));
    }
  }

  List<String> listNamesAfter(int shardId, String afterName) {
    return pagesByShard.getOrDefault(shardId, List.of()).stream()
        .flatMap(page -> Arrays.stream(page.split(SEPARATOR, -1)))
        .filter(name -> name.compareTo(afterName) > 0)
        .toList();
  }
}
