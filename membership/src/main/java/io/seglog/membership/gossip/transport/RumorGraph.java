package io.seglog.membership.gossip.transport;

import io.seglog.membership.gossip.table.MemberTable;
import io.seglog.protocol.Hashes;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * Chooses the receivers of a member's rumors. Each edge of the graph is a permutation of the
 * members, so every member has as many senders as receivers. With random receivers, a rumor would
 * need three times the datagrams to miss no member.
 */
final class RumorGraph {
  private static final int DEGREE = 5;
  private static final int MIXING_ROUND_COUNT = 3;

  private RumorGraph() {}

  /** A random ALIVE member replaces each receiver that is not ALIVE, or occurs twice. */
  static Set<Integer> selectReceiverIds(int localId, MemberTable table, RandomGenerator random) {
    var receiverIds = new LinkedHashSet<Integer>();
    int localIndex = table.getIndex(localId);
    for (int edgeIndex = 0; edgeIndex < DEGREE; edgeIndex++) {
      int brokerId = table.getBrokerId(permuteIndex(localIndex, table.getSize(), edgeIndex));
      if (brokerId != localId && table.getEntry(brokerId).isAlive()) {
        receiverIds.add(brokerId);
      }
    }
    if (receiverIds.size() < DEGREE) {
      for (int brokerId : table.getAliveIds().sampleIds(DEGREE, random)) {
        if (receiverIds.size() < DEGREE) {
          receiverIds.add(brokerId);
        }
      }
    }
    return receiverIds;
  }

  /** Walks the cycle of a bijection on a power of two until it returns to [0, size). */
  private static int permuteIndex(int index, int size, int edgeIndex) {
    int bitCount = Integer.SIZE - Integer.numberOfLeadingZeros(size);
    int mask = (1 << bitCount) - 1;
    int value = index;
    do {
      for (int round = 1; round <= MIXING_ROUND_COUNT; round++) {
        long key = Hashes.mixBits((long) edgeIndex * MIXING_ROUND_COUNT + round);
        value = (value * ((int) key | 1) + (int) (key >>> Integer.SIZE)) & mask;
        value ^= value >>> Math.ceilDiv(bitCount, 2);
      }
    } while (value >= size);
    return value;
  }
}
