package io.seglog.security;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Runs credential checks on one worker, round-robin by the peer's host. A full queue refuses the
 * newest check of the host with the most, so a flood from one host does not exclude others.
 */
final class LoginQueue {
  private record Entry(Runnable check, Runnable refusal) {}

  private final Executor worker;
  private final int capacity;
  private final LinkedHashMap<String, ArrayDeque<Entry>> entriesByHost = new LinkedHashMap<>();
  private int entryCount;

  LoginQueue(Executor worker, int capacity) {
    this.worker = worker;
    this.capacity = capacity;
  }

  /** Runs either {@code check} on the worker, or {@code refusal} on a submitting thread. */
  void submitCheck(String host, Runnable check, Runnable refusal) {
    Entry evicted = addEntry(host, new Entry(check, refusal));
    if (evicted == null) {
      worker.execute(() -> takeEntry().check.run());
    } else {
      evicted.refusal.run();
    }
  }

  private synchronized @Nullable Entry addEntry(String host, Entry entry) {
    entriesByHost.computeIfAbsent(host, _ -> new ArrayDeque<>()).add(entry);
    if (entryCount < capacity) {
      entryCount++;
      return null;
    }
    // The reversed order breaks a tie against the host that would be served last.
    var longest =
        Collections.max(
            entriesByHost.reversed().entrySet(),
            Comparator.comparingInt(queue -> queue.getValue().size()));
    Entry evicted = longest.getValue().removeLast();
    if (longest.getValue().isEmpty()) {
      entriesByHost.remove(longest.getKey());
    }
    return evicted;
  }

  private synchronized Entry takeEntry() {
    var first = entriesByHost.pollFirstEntry();
    Entry entry = first.getValue().removeFirst();
    if (!first.getValue().isEmpty()) {
      entriesByHost.put(first.getKey(), first.getValue());
    }
    entryCount--;
    return entry;
  }
}
