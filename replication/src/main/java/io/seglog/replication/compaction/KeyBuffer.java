package io.seglog.replication.compaction;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.seglog.protocol.record.RecordCursor;

/** Collects the keys of several records, so that their accesses to a large table overlap. */
final class KeyBuffer {
  private static final int MAX_BYTES = 16 << 10;

  /** Accesses the table for one key. */
  interface KeyHandler {
    void handleKey(int hash, byte[] bytes, int keyIndex, int keyBytes, int tag);
  }

  private final KeyTable table;
  private final KeyHandler handler;
  private final ByteBuf keys = Unpooled.buffer();
  private final int[] endIndexes = new int[KeyTable.MAX_PREFETCH_COUNT];
  private final int[] hashes = new int[KeyTable.MAX_PREFETCH_COUNT];
  private final int[] tags = new int[KeyTable.MAX_PREFETCH_COUNT];
  private int count;

  KeyBuffer(KeyTable table, KeyHandler handler) {
    this.table = table;
    this.handler = handler;
  }

  /** Adds the key of the current record of {@code cursor}, which must have one. */
  void addKey(RecordCursor cursor, int tag) {
    int keyIndex = keys.writerIndex();
    keys.writeBytes(cursor.getBuffer(), cursor.getKeyIndex(), cursor.getKeySizeBytes());
    hashes[count] = table.hashKey(keys.array(), keyIndex, cursor.getKeySizeBytes());
    endIndexes[count] = keys.writerIndex();
    tags[count++] = tag;
    if (count == tags.length || keys.writerIndex() >= MAX_BYTES) {
      flushKeys();
    }
  }

  /** Passes the keys to the handler, in the order of their addition. */
  void flushKeys() {
    table.prefetchKeys(hashes, count);
    for (int index = 0; index < count; index++) {
      int keyIndex = index == 0 ? 0 : endIndexes[index - 1];
      handler.handleKey(
          hashes[index], keys.array(), keyIndex, endIndexes[index] - keyIndex, tags[index]);
    }
    keys.clear();
    count = 0;
  }
}
