package io.seglog.replication.compaction;

import io.seglog.protocol.Hashes;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;

/**
 * Maps keys to integers in bounded memory. It stores whole keys, because a collision of two hashes
 * would delete a record. It grows with its contents, so that a small range takes little memory.
 */
final class KeyTable {
  static final int MAX_PREFETCH_COUNT = 256;

  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int PAGE_SHIFT = 18;
  private static final int PAGE_MASK = (1 << PAGE_SHIFT) - 1;
  private static final int MIN_PAGE_BYTES = 64;
  private static final int MIN_SLOT_COUNT = 8;

  // An entry is its value, its key's size and its key. A key size is stored plus one, so that 0
  // ends a page.
  private static final int KEY_SIZE_INDEX = 4;
  private static final int KEY_INDEX = 8;

  private final long maxBytes;
  private final long seed;
  private final long[] prefetchedSlots = new long[MAX_PREFETCH_COUNT];
  private final List<byte[]> pages = new ArrayList<>();

  /** Each is 0, or a 32-bit hash above one more than the address of an entry. */
  private long[] slots = new long[MIN_SLOT_COUNT];

  private long pageBytes;
  private int freeIndex;
  private int keyCount;

  /** Only keeps the compiler from removing the loads of {@link #prefetchKeys}. */
  private long prefetchSum;

  /** A random {@code seed} keeps producers from choosing keys that share a slot. */
  KeyTable(long maxBytes, long seed) {
    this.maxBytes = Math.min(maxBytes, Integer.MAX_VALUE);
    this.seed = seed;
  }

  /**
   * Sets the value of a key. Returns false if a new key does not fit, which the first always does.
   */
  boolean putValue(int hash, byte[] bytes, int keyIndex, int keyBytes, int value) {
    long slot = slots[findSlotIndex(hash, bytes, keyIndex, keyBytes)];
    if (slot != 0) {
      INTS.set(getPage(slot), getEntryIndex(slot), value);
      return true;
    }
    if (!reserveSlot() || !reserveEntry(KEY_INDEX + keyBytes)) {
      return false;
    }
    byte[] page = pages.getLast();
    INTS.set(page, freeIndex, value);
    INTS.set(page, freeIndex + KEY_SIZE_INDEX, keyBytes + 1);
    System.arraycopy(bytes, keyIndex, page, freeIndex + KEY_INDEX, keyBytes);
    insertSlot(
        ((long) hash << Integer.SIZE)
            | ((((long) pages.size() - 1) << PAGE_SHIFT) + freeIndex + 1));
    freeIndex += KEY_INDEX + keyBytes;
    keyCount++;
    return true;
  }

  boolean containsKey(int hash, byte[] bytes, int keyIndex, int keyBytes) {
    return slots[findSlotIndex(hash, bytes, keyIndex, keyBytes)] != 0;
  }

  /**
   * Loads the slots, and then the entries, of the first {@code count} hashes. No load of a loop
   * depends on another, so their cache misses overlap.
   */
  void prefetchKeys(int[] hashes, int count) {
    long sum = prefetchSum;
    for (int index = 0; index < count; index++) {
      sum += slots[getInitialSlotIndex(hashes[index])];
    }
    for (int index = 0; index < count; index++) {
      int slotIndex = getInitialSlotIndex(hashes[index]);
      while (slots[slotIndex] != 0 && (int) (slots[slotIndex] >>> Integer.SIZE) != hashes[index]) {
        slotIndex = getNextIndex(slotIndex);
      }
      prefetchedSlots[index] = slots[slotIndex];
    }
    for (int index = 0; index < count; index++) {
      long slot = prefetchedSlots[index];
      sum += slot == 0 ? 0 : getKeyBytes(getPage(slot), getEntryIndex(slot));
    }
    prefetchSum = sum;
  }

  void forEachValue(IntConsumer action) {
    for (byte[] page : pages) {
      for (int index = 0;
          index + KEY_INDEX <= page.length && getKeyBytes(page, index) >= 0;
          index += KEY_INDEX + getKeyBytes(page, index)) {
        action.accept((int) INTS.get(page, index));
      }
    }
  }

  /** Returns the slot of a key, or a free one. */
  private int findSlotIndex(int hash, byte[] bytes, int keyIndex, int keyBytes) {
    int slotIndex = getInitialSlotIndex(hash);
    for (long slot = slots[slotIndex]; slot != 0; slot = slots[slotIndex]) {
      if ((int) (slot >>> Integer.SIZE) == hash) {
        byte[] page = getPage(slot);
        int storedIndex = getEntryIndex(slot) + KEY_INDEX;
        if (Arrays.equals(
            page,
            storedIndex,
            storedIndex + getKeyBytes(page, getEntryIndex(slot)),
            bytes,
            keyIndex,
            keyIndex + keyBytes)) {
          break;
        }
      }
      slotIndex = getNextIndex(slotIndex);
    }
    return slotIndex;
  }

  private void insertSlot(long slot) {
    int slotIndex = getInitialSlotIndex((int) (slot >>> Integer.SIZE));
    while (slots[slotIndex] != 0) {
      slotIndex = getNextIndex(slotIndex);
    }
    slots[slotIndex] = slot;
  }

  /** The old slots count toward the limit too, because they are live during the copy. */
  private boolean reserveSlot() {
    if (keyCount < slots.length / 4 * 3) {
      return true;
    }
    long freeBytes = maxBytes - getSizeBytes();
    int newLength = (int) Math.min(2L * slots.length, freeBytes / Long.BYTES);
    if (newLength < slots.length / 4 * 5) {
      return false;
    }
    long[] oldSlots = slots;
    slots = new long[newLength];
    for (long slot : oldSlots) {
      if (slot != 0) {
        insertSlot(slot);
      }
    }
    return true;
  }

  private boolean reserveEntry(int entryBytes) {
    if (!pages.isEmpty() && entryBytes <= pages.getLast().length - freeIndex) {
      return true;
    }
    int newPageBytes = Math.max(entryBytes, Math.clamp(pageBytes / 4, MIN_PAGE_BYTES, PAGE_MASK));
    if (keyCount > 0 && getSizeBytes() + newPageBytes > maxBytes) {
      return false;
    }
    pages.add(new byte[newPageBytes]);
    pageBytes += newPageBytes;
    freeIndex = 0;
    return true;
  }

  long getSizeBytes() {
    return pageBytes + (long) Long.BYTES * slots.length;
  }

  private int getInitialSlotIndex(int hash) {
    return (int) ((Integer.toUnsignedLong(hash) * slots.length) >>> Integer.SIZE);
  }

  private int getNextIndex(int slotIndex) {
    return slotIndex + 1 == slots.length ? 0 : slotIndex + 1;
  }

  private byte[] getPage(long slot) {
    return pages.get(((int) slot - 1) >>> PAGE_SHIFT);
  }

  private static int getEntryIndex(long slot) {
    return ((int) slot - 1) & PAGE_MASK;
  }

  private static int getKeyBytes(byte[] page, int entryIndex) {
    return (int) INTS.get(page, entryIndex + KEY_SIZE_INDEX) - 1;
  }

  int hashKey(byte[] bytes, int keyIndex, int keyBytes) {
    long hash = seed + keyBytes;
    int endIndex = keyIndex + keyBytes;
    int index = keyIndex;
    for (; index + Long.BYTES <= endIndex; index += Long.BYTES) {
      hash = Hashes.mixBits(hash ^ (long) LONGS.get(bytes, index));
    }
    long tail = 0;
    for (; index < endIndex; index++) {
      tail = (tail << Byte.SIZE) | Byte.toUnsignedInt(bytes[index]);
    }
    return (int) (Hashes.mixBits(hash ^ tail) >>> Integer.SIZE);
  }
}
