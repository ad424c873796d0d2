package io.seglog.membership.gossip.table;

import io.seglog.protocol.Hashes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A set of broker ids with uniform sampling and cyclic order. Updates take logarithmic time. */
public final class BrokerIdSet {
  private final List<Integer> ids = new ArrayList<>();
  private final NavigableMap<Integer, Integer> indexesById =
      new TreeMap<>(Comparator.<Integer>comparingLong(Hashes::mixBits));

  public void setPresent(Integer brokerId, boolean present) {
    if (present) {
      if (indexesById.putIfAbsent(brokerId, ids.size()) == null) {
        ids.add(brokerId);
      }
      return;
    }
    Integer index = indexesById.remove(brokerId);
    if (index != null) {
      Integer lastId = ids.removeLast();
      if (index < ids.size()) {
        ids.set(index, lastId);
        indexesById.put(lastId, index);
      }
    }
  }

  public int getSize() {
    return ids.size();
  }

  /**
   * Returns the next id in cyclic order, or null if the set is empty. The order is that of a hash,
   * because the brokers of one rack often have consecutive ids.
   */
  public @Nullable Integer findSuccessor(int brokerId) {
    Integer higherId = indexesById.higherKey(brokerId);
    return higherId != null || ids.isEmpty() ? higherId : indexesById.firstKey();
  }

  /** Returns up to {@code maxCount} distinct random ids. {@code maxCount} should be small. */
  public List<Integer> sampleIds(int maxCount, RandomGenerator random) {
    if (ids.size() <= maxCount) {
      return List.copyOf(ids);
    }
    List<Integer> sample = new ArrayList<>(maxCount);
    while (sample.size() < maxCount) {
      Integer brokerId = ids.get(random.nextInt(ids.size()));
      if (!sample.contains(brokerId)) {
        sample.add(brokerId);
      }
    }
    return sample;
  }
}
