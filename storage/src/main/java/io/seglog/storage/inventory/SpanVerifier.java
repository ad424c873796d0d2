package io.seglog.storage.inventory;

import io.seglog.storage.index.Extent;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Marks the replicas whose cataloged batches the data files lack. A copy of a running store has
 * such replicas, because its catalog and its files are from different times. Blocks.
 */
public final class SpanVerifier {
  /** A span whose batches from {@code foundOffset} on exist. */
  private static final class Search {
    final Span span;

    /** Earlier files are trusted, so a link to one of their extents ends the search. */
    final long firstSuspectLogNumber;

    long foundOffset;

    Search(Span span, long firstSuspectLogNumber) {
      this.span = span;
      this.firstSuspectLogNumber = firstSuspectLogNumber;
      foundOffset = span.endOffset;
    }
  }

  /** Bounds the heap, of which a search takes over ten times as much as its encoded span. */
  private static final int MAX_SEARCH_COUNT = 1 << 16;

  private final Inventory inventory;

  /** The first number of each suspect interval, by its last one. The intervals are disjoint. */
  private final NavigableMap<Long, Long> suspectIntervals = new TreeMap<>();

  /** The searches by the first log number of their next file, and by segment number. */
  private final NavigableMap<Long, Map<Long, List<Search>>> searchesByLogNumber = new TreeMap<>();

  public SpanVerifier(Inventory inventory) {
    this.inventory = inventory;
  }

  /** Adds an inclusive interval of log file numbers whose files may be absent or incomplete. */
  public void addSuspectInterval(long firstLogNumber, long lastLogNumber) {
    if (firstLogNumber > lastLogNumber) {
      return;
    }
    Map.Entry<Long, Long> overlap = suspectIntervals.ceilingEntry(firstLogNumber);
    long first = firstLogNumber;
    long last = lastLogNumber;
    while (overlap != null && overlap.getValue() <= last) {
      first = Math.min(first, overlap.getValue());
      last = Math.max(last, overlap.getKey());
      suspectIntervals.remove(overlap.getKey());
      overlap = suspectIntervals.ceilingEntry(first);
    }
    suspectIntervals.put(last, first);
  }

  /** Reads only the indexes of spans that overlap a suspect interval. */
  public void markIncompleteReplicas() throws IOException {
    long searchCount = 0;
    for (Replica replica : inventory.listReplicas(candidate -> !candidate.damaged)) {
      for (Span span : replica.listSpans()) {
        Map.Entry<Long, Long> suspect = suspectIntervals.ceilingEntry(span.firstLogNumber);
        if (findLastFile(span, span.lastLogNumber) == null) {
          inventory.markDamaged(replica);
        } else if (suspect != null && suspect.getValue() <= span.lastLogNumber) {
          continueSearch(replica.number, new Search(span, suspect.getValue()), span.lastLogNumber);
          if (++searchCount % MAX_SEARCH_COUNT == 0) {
            finishSearches();
          }
        }
      }
    }
    finishSearches();
  }

  private void finishSearches() throws IOException {
    while (!searchesByLogNumber.isEmpty()) {
      var entry = searchesByLogNumber.pollLastEntry();
      searchFile(
          inventory.files.findFiles(entry.getKey(), entry.getKey()).getFirst(), entry.getValue());
    }
  }

  private void searchFile(DataFile file, Map<Long, List<Search>> searchesBySegment)
      throws IOException {
    List<Extent> extents =
        inventory.files.indexes.queryIndexFile(
            file, index -> index.listExtents(searchesBySegment::containsKey));
    Map<Long, List<Extent>> extentsBySegment =
        extents.stream().collect(Collectors.groupingBy(Extent::segmentNumber));
    searchesBySegment.forEach((segmentNumber, searches) -> {
      for (Search search : searches) {
        long previousOffset = search.foundOffset;
        for (Extent extent : extentsBySegment.getOrDefault(segmentNumber, List.of()).reversed()) {
          if (extent.getEndOffset() >= search.foundOffset) {
            search.foundOffset = Math.min(search.foundOffset, extent.baseOffset());
          }
        }
        boolean isLinked =
            search.foundOffset < previousOffset
                && file.name.lastLogNumber() < search.firstSuspectLogNumber;
        if (!isLinked && search.foundOffset > search.span.baseOffset) {
          continueSearch(segmentNumber, search, file.name.firstLogNumber() - 1);
        }
      }
    });
  }

  private void continueSearch(long segmentNumber, Search search, long lastLogNumber) {
    DataFile file = findLastFile(search.span, lastLogNumber);
    if (file == null) {
      inventory.markDamaged(Objects.requireNonNull(inventory.findReplica(segmentNumber)));
    } else {
      searchesByLogNumber
          .computeIfAbsent(file.name.firstLogNumber(), _ -> new TreeMap<>())
          .computeIfAbsent(segmentNumber, _ -> new ArrayList<>())
          .add(search);
    }
  }

  private @Nullable DataFile findLastFile(Span span, long lastLogNumber) {
    List<DataFile> files =
        lastLogNumber < span.firstLogNumber
            ? List.of()
            : inventory.files.findFiles(span.firstLogNumber, lastLogNumber);
    return files.isEmpty() ? null : files.getLast();
  }
}
