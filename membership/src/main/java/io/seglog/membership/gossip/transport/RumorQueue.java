package io.seglog.membership.gossip.transport;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;

/**
 * The updates of one type that are still being gossiped, at most one per key. The least sent go
 * first. Overflow drops the most sent, which {@code StateSynchronizer} then delivers in bulk.
 */
final class RumorQueue<K, T extends MessageLite> {
  enum Stage {
    NEW,
    REPEATED
  }

  /** The first round, and one repetition per tick. Two reach each neighbor on the probes' ring. */
  private static final int MAX_ROUND_COUNT = 1 + 4;

  private final int capacity;

  /** Element i holds the rumors that were sent in i rounds, oldest first. */
  private final List<SequencedMap<K, T>> rumorsByRoundCount = new ArrayList<>();

  private int size;

  RumorQueue(int capacity) {
    this.capacity = capacity;
  }

  boolean hasRumors(Stage stage) {
    int newCount = size == 0 ? 0 : rumorsByRoundCount.getFirst().size();
    return stage == Stage.NEW ? newCount > 0 : size > newCount;
  }

  void addRumor(K key, T rumor) {
    for (SequencedMap<K, T> rumors : rumorsByRoundCount) {
      if (rumors.remove(key) != null) {
        size--;
      }
    }
    for (int roundCount = rumorsByRoundCount.size() - 1; size == capacity; roundCount--) {
      if (rumorsByRoundCount.get(roundCount).pollFirstEntry() != null) {
        size--;
      }
    }
    insertRumor(0, key, rumor);
  }

  /**
   * Passes the rumors of one round to {@code output}, and drops those that have then had their last
   * round. Returns the unused part of {@code budgetBytes}.
   */
  int takeRumors(Stage stage, int budgetBytes, Consumer<T> output) {
    record SentRumor<K, T>(int roundCount, K key, T rumor) {}
    List<SentRumor<K, T>> sentRumors = new ArrayList<>();
    int remainingBytes = budgetBytes;
    int endRoundCount =
        Math.min(rumorsByRoundCount.size(), stage == Stage.NEW ? 1 : MAX_ROUND_COUNT);
    for (int roundCount = stage == Stage.NEW ? 0 : 1; roundCount < endRoundCount; roundCount++) {
      SequencedMap<K, T> rumors = rumorsByRoundCount.get(roundCount);
      while (!rumors.isEmpty()
          && computeSizeBytes(rumors.lastEntry().getValue()) <= remainingBytes) {
        Map.Entry<K, T> newest = rumors.pollLastEntry();
        size--;
        remainingBytes -= computeSizeBytes(newest.getValue());
        sentRumors.add(new SentRumor<>(roundCount + 1, newest.getKey(), newest.getValue()));
      }
    }
    for (SentRumor<K, T> sent : sentRumors.reversed()) {
      output.accept(sent.rumor());
      if (sent.roundCount() < MAX_ROUND_COUNT) {
        insertRumor(sent.roundCount(), sent.key(), sent.rumor());
      }
    }
    return remainingBytes;
  }

  private void insertRumor(int roundCount, K key, T rumor) {
    if (roundCount == rumorsByRoundCount.size()) {
      rumorsByRoundCount.add(new LinkedHashMap<>());
    }
    rumorsByRoundCount.get(roundCount).put(key, rumor);
    size++;
  }

  private static int computeSizeBytes(MessageLite rumor) {
    return CodedOutputStream.computeMessageSize(1, rumor);
  }
}
