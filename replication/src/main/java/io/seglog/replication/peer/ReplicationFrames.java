package io.seglog.replication.peer;

import io.netty.buffer.ByteBuf;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.Frames;
import io.seglog.protocol.MalformedDataException;

/**
 * The payloads of the two one-way messages on a connection from a leader to a follower.
 *
 * <pre>
 * REPLICATE: any number of entries; none is a heartbeat
 *   OPEN    u8 1 | i32 slot | OpenReplica
 *   BATCH   u8 2 | i32 slot | i64 commitOffset | batch
 *   SEAL    u8 3 | i32 slot | AppliedSeal
 *   DETACH  u8 4 | i32 slot
 *   PING    u8 5 | i32 0
 * REPLICATE_ACKNOWLEDGEMENT: i64 durableBatchCount | i64 pingCount | SegmentKey of each rejection
 * </pre>
 *
 * A slot names a segment on one connection, from its OPEN to its SEAL or DETACH. Both counts are
 * totals for the connection, and say nothing about a segment that this or an earlier
 * acknowledgement rejects.
 */
public final class ReplicationFrames {
  public static final int OPEN = 1;
  public static final int BATCH = 2;
  public static final int SEAL = 3;
  public static final int DETACH = 4;
  public static final int PING = 5;

  public static final int ENTRY_HEADER_BYTES = 1 + Integer.BYTES;
  public static final int ACKNOWLEDGEMENT_HEADER_BYTES = 2 * Long.BYTES;

  private ReplicationFrames() {}

  /** Points {@code batch} at the next batch of {@code buffer}, verifies it, and skips it. */
  public static void readBatch(ByteBuf buffer, BatchView batch) {
    Frames.requireReadable(buffer, BatchView.HEADER_SIZE_BYTES, "batch header");
    batch.wrapBuffer(buffer, buffer.readerIndex());
    int sizeBytes = batch.getSizeBytes();
    Frames.requireReadable(buffer, sizeBytes, "batch");
    if (sizeBytes < BatchView.HEADER_SIZE_BYTES || !batch.hasValidChecksum()) {
      throw new MalformedDataException(
          "batch with baseOffset=%d and sizeBytes=%d fails its checksum"
              .formatted(batch.getBaseOffset(), sizeBytes));
    }
    buffer.skipBytes(sizeBytes);
  }
}
