package io.seglog.runtime.simulated;

import static io.seglog.runtime.disk.Disk.BLOCK_SIZE_BYTES;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A file's contents in the page cache and on the medium, and the changes between the two. */
final class Inode {
  private static final int SECTOR_SIZE_BYTES = 512;

  /** A write to one block that ends at {@code endPosition}, or without a block, a truncation. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Change(long endPosition, byte @Nullable [] block) {
    void applyTo(FileContents contents) {
      if (block == null) {
        contents.truncate(endPosition);
      } else {
        contents.setBlock(endPosition - 1, block);
      }
    }
  }

  private final boolean directory;
  private final long number;
  private final List<Change> unsyncedChanges = new ArrayList<>();
  private FileContents cached = new FileContents();
  private FileContents durable = new FileContents();

  Inode(boolean directory, long number) {
    this.number = number;
    this.directory = directory;
  }

  /** Returns an inode in which this one's cached contents are durable. */
  Inode createSyncedCopy(long copyNumber) {
    var copy = new Inode(directory, copyNumber);
    copy.cached = cached.createCopy();
    copy.durable = cached.createCopy();
    return copy;
  }

  long getNumber() {
    return number;
  }

  boolean isDirectory() {
    return directory;
  }

  FileContents getContents() {
    return cached;
  }

  void writeBytes(ByteBuffer source, long startPosition) {
    long position = startPosition;
    while (source.hasRemaining()) {
      int length =
          Math.min(source.remaining(), BLOCK_SIZE_BYTES - (int) (position % BLOCK_SIZE_BYTES));
      byte[] block = cached.createUpdatedBlock(position, source, length);
      position += length;
      addChange(new Change(position, block));
    }
  }

  void punchHole(long startPosition, long endPosition) {
    for (long blockEnd = startPosition + BLOCK_SIZE_BYTES;
        blockEnd <= Math.min(endPosition, cached.getSizeBytes());
        blockEnd += BLOCK_SIZE_BYTES) {
      addChange(new Change(blockEnd, FileContents.HOLE_BLOCK));
    }
  }

  void truncate(long sizeBytes) {
    if (sizeBytes < cached.getSizeBytes()) {
      addChange(new Change(sizeBytes, null));
    }
  }

  void syncChanges() {
    unsyncedChanges.forEach(change -> change.applyTo(durable));
    unsyncedChanges.clear();
  }

  /** Makes some of the unsynced changes durable, and discards the others. */
  void resolveUnsyncedChanges(UnsyncedDataPolicy policy, RandomGenerator random) {
    if (unsyncedChanges.isEmpty()) {
      return;
    }
    double keepProbability = policy.drawKeepProbability(random);
    for (Change change : unsyncedChanges) {
      if (random.nextDouble() < keepProbability) {
        Change durableChange =
            switch (policy) {
              case TEAR -> random.nextBoolean() ? tearChange(change, random) : change;
              case DESTROY -> random.nextBoolean() ? destroyChange(change, random) : change;
              case DROP_ALL, KEEP_ALL, REORDER -> change;
            };
        durableChange.applyTo(durable);
      }
    }
    unsyncedChanges.clear();
    cached = durable.createCopy();
  }

  void flipBit(long position, int bitIndex) {
    cached.flipBit(position, bitIndex);
    durable.flipBit(position, bitIndex);
  }

  void markUnreadable(long position) {
    cached.markUnreadable(position);
    durable.markUnreadable(position);
  }

  private Change destroyChange(Change change, RandomGenerator random) {
    if (change.block() == null) {
      return change;
    }
    if (random.nextBoolean()) {
      return new Change(change.endPosition(), FileContents.UNREADABLE_BLOCK);
    }
    long blockPosition = (change.endPosition() - 1) & -BLOCK_SIZE_BYTES;
    long sizeBytes = Math.max(change.endPosition(), durable.getSizeBytes());
    var randomBytes = new byte[(int) Math.min(BLOCK_SIZE_BYTES, sizeBytes - blockPosition)];
    random.nextBytes(randomBytes);
    return new Change(change.endPosition(), Arrays.copyOf(randomBytes, BLOCK_SIZE_BYTES));
  }

  private void addChange(Change change) {
    change.applyTo(cached);
    unsyncedChanges.add(change);
  }

  private Change tearChange(Change change, RandomGenerator random) {
    if (change.block() == null) {
      return change;
    }
    byte[] block = durable.copyBlock(change.endPosition() - 1);
    byte[] newBlock = Arrays.copyOf(change.block(), BLOCK_SIZE_BYTES);
    for (int offset = 0; offset < BLOCK_SIZE_BYTES; offset += SECTOR_SIZE_BYTES) {
      if (random.nextBoolean()) {
        System.arraycopy(newBlock, offset, block, offset, SECTOR_SIZE_BYTES);
      }
    }
    return new Change(change.endPosition(), block);
  }
}
