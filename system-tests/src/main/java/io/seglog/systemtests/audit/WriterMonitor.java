package io.seglog.systemtests.audit;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Finds writers that make some progress after a fault while most of their appends fail. A writer
 * has recovered once it has had a window with acknowledgements and no failure. Thread-safe.
 */
final class WriterMonitor {
  private static final class Results {
    long acknowledgedCount;
    long failedCount;
  }

  private final Map<String, Results> resultsByClient = new TreeMap<>();
  private final Set<String> recoveredClients = new HashSet<>();

  synchronized void countResult(String client, boolean acknowledged) {
    Results results = resultsByClient.computeIfAbsent(client, _ -> new Results());
    if (acknowledged) {
      results.acknowledgedCount++;
    } else {
      results.failedCount++;
    }
  }

  synchronized void startWindow() {
    resultsByClient.replaceAll((_, _) -> new Results());
  }

  /** Returns whether every writer has recovered since the last {@link #takeLivelocks}. */
  synchronized boolean endWindow() {
    resultsByClient.forEach((client, results) -> {
      if (results.acknowledgedCount > 0 && results.failedCount == 0) {
        recoveredClients.add(client);
      }
    });
    return !recoveredClients.isEmpty() && recoveredClients.size() == resultsByClient.size();
  }

  /** Returns the writers that have not recovered, and requires a new recovery of all writers. */
  synchronized List<Event.Livelock> takeLivelocks() {
    List<Event.Livelock> livelocks =
        resultsByClient.entrySet().stream()
            .filter(entry -> !recoveredClients.contains(entry.getKey()))
            .map(entry ->
                new Event.Livelock(
                    entry.getKey(),
                    entry.getValue().acknowledgedCount,
                    entry.getValue().failedCount))
            .toList();
    recoveredClients.clear();
    return livelocks;
  }
}
