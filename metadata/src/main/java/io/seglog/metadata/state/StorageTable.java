package io.seglog.metadata.state;

import io.seglog.protocol.Hashes;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.SegmentInfo;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongPredicate;
import java.util.function.Predicate;

/**
 * Numbers the data directories that the shard's segments have named, so that a replica list fits
 * into the low 60 bits of a word. The number 0 is a vacant replica.
 */
final class StorageTable {
  private static final int PACKED_BIT_COUNT = 60;
  private static final int BITS_PER_REPLICA = 20;
  private static final int MAX_NUMBER = (1 << BITS_PER_REPLICA) - 1;

  private record Key(int brokerId, long storageId) {}

  /** Also read by the worker that encodes a snapshot. */
  private final List<BrokerIdentity> storages = new CopyOnWriteArrayList<>();

  private final Map<Key, Integer> numbersByKey = new HashMap<>();

  /**
   * By number, the XOR of the digests of the sealed segments that list a data directory as
   * complete. It is derived from the ranges, so it is in no snapshot.
   */
  private long[] digests = {};

  StorageTable(List<BrokerIdentity> initialStorages) {
    initialStorages.forEach(this::assignNumber);
  }

  List<BrokerIdentity> listStorages() {
    return storages;
  }

  /** Packs up to three replicas, without their incarnations. */
  long packReplicas(List<BrokerIdentity> replicas) {
    long packedReplicas = 0;
    for (BrokerIdentity replica : replicas.reversed()) {
      packedReplicas = (packedReplicas << BITS_PER_REPLICA) | assignNumber(replica);
    }
    return packedReplicas;
  }

  /** Ignores the bits of {@code word} from {@link #PACKED_BIT_COUNT} up. */
  List<BrokerIdentity> unpackReplicas(long word) {
    var replicas = new ArrayList<BrokerIdentity>(3);
    for (long rest = word & ((1L << PACKED_BIT_COUNT) - 1); rest != 0; rest >>= BITS_PER_REPLICA) {
      replicas.add(storages.get((int) (rest & MAX_NUMBER) - 1));
    }
    return replicas;
  }

  /** Packs the complete replica mask above the replicas, and leaves the top bit free. */
  long packReplicaSet(ReplicaSet replicaSet) {
    long completeMask = replicaSet.completeMask() & ReplicaSet.FULL_MASK;
    return (completeMask << PACKED_BIT_COUNT) | packReplicas(replicaSet.replicas());
  }

  ReplicaSet unpackReplicaSet(long word) {
    return new ReplicaSet(
        unpackReplicas(word), (int) (word >>> PACKED_BIT_COUNT) & ReplicaSet.FULL_MASK);
  }

  /**
   * Returns a test for packed sets that lack a complete replica, or have one that passes {@code
   * filter}.
   */
  LongPredicate createSetFilter(Predicate<BrokerIdentity> filter) {
    var numbers = new BitSet();
    for (int index = 0; index < storages.size(); index++) {
      numbers.set(index + 1, filter.test(storages.get(index)));
    }
    numbers.set(0);
    return word -> {
      boolean passes = ((word >>> PACKED_BIT_COUNT) & ReplicaSet.FULL_MASK) != ReplicaSet.FULL_MASK;
      for (int shift = 0; shift < PACKED_BIT_COUNT; shift += BITS_PER_REPLICA) {
        passes |= numbers.get((int) (word >>> shift) & MAX_NUMBER);
      }
      return passes;
    };
  }

  /**
   * Adds a sealed segment to the digests of its complete replicas, or removes it again. An {@code
   * unclean} one makes them differ from the brokers' digests, so that every audit checks its size.
   */
  void toggleDigests(SegmentId segmentId, long packedReplicaSet, boolean unclean) {
    long digest = unclean ? Hashes.mixBits(segmentId.computeDigest()) : segmentId.computeDigest();
    if (digests.length <= storages.size()) {
      digests = Arrays.copyOf(digests, 2 * storages.size() + 1);
    }
    for (int index = 0; index < ReplicaSet.FULL_SIZE; index++) {
      if ((packedReplicaSet >>> (PACKED_BIT_COUNT + index) & 1) != 0) {
        digests[(int) (packedReplicaSet >>> (index * BITS_PER_REPLICA)) & MAX_NUMBER] ^= digest;
      }
    }
  }

  /** As the other overload. An active segment has no complete replica, so it changes nothing. */
  void toggleDigests(RangeId rangeId, SegmentInfo segment) {
    toggleDigests(
        new SegmentId(rangeId, segment.getEpoch()),
        packReplicaSet(ReplicaSet.fromSegment(segment)),
        segment.getUnclean());
  }

  long getDigest(long storageId) {
    long digest = 0;
    for (int number = 1; number <= Math.min(storages.size(), digests.length - 1); number++) {
      digest ^= storages.get(number - 1).getStorageId() == storageId ? digests[number] : 0;
    }
    return digest;
  }

  private int assignNumber(BrokerIdentity replica) {
    return numbersByKey.computeIfAbsent(
        new Key(replica.getBrokerId(), replica.getStorageId()),
        _ -> {
          if (storages.size() == MAX_NUMBER) {
            throw new AssertionError("storageCount exceeds " + MAX_NUMBER);
          }
          storages.add(replica.toBuilder().clearIncarnation().build());
          return storages.size();
        });
  }
}
