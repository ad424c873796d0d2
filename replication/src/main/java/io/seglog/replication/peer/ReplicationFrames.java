package io.seglog.replication.peer;

import io.netty.buffer.ByteBuf;
import java.util.zip.CRC32C;

/**
 * The payloads of the two one-way messages on a connection from a leader to a follower.
 * docs/internals/formats/replication.md has the meaning of each entry.
 *
 * <pre>
 * REPLICATE: empty for a heartbeat, or else i32 checksum | entries, each u8 type | i32 slot | ...
 *  * OPEN        i64 openSequence | u8 catchingUp | OpenReplica
 *  * BATCH       i64 commitOffset | batch
 *  * BARE_BATCH  batch
 *  * MISSED      i32 sizeBytes | batches
 *  * CURRENT     i64 commitOffset | i64 startOffset
 *  * SEAL        AppliedSeal
 *  * REVOKE
 *    COMMIT      i64 commitOffset
 *    START       i64 startOffset
 *    SOLE, DETACH, PING, PUBLISHED
 *    TENANTS     (i32 tenantKey | i32 cost), as many as its slot says
 * REPLICATE_ACKNOWLEDGEMENT: i64 durableEntryCount | i64 pingCount | i32 sharing flags |
 *    SegmentKey of each rejection
 * </pre>
 *
 * {@code durableEntryCount} counts the entries with an asterisk. Both counts are totals for the
 * connection, and say nothing about a segment that this or an earlier acknowledgement rejects.
 */
public final class ReplicationFrames {
  public static final int OPEN = 1;
  public static final int BATCH = 2;
  public static final int SEAL = 3;
  public static final int DETACH = 4;
  public static final int PING = 5;
  public static final int BARE_BATCH = 6;
  public static final int COMMIT = 7;
  public static final int START = 8;
  public static final int PUBLISHED = 9;
  public static final int SOLE = 10;
  public static final int REVOKE = 11;
  public static final int MISSED = 12;
  public static final int CURRENT = 13;
  public static final int TENANTS = 14;

  public static final int CHECKSUM_BYTES = Integer.BYTES;
  public static final int ENTRY_HEADER_BYTES = 1 + Integer.BYTES;
  public static final int ACKNOWLEDGEMENT_HEADER_BYTES = 2 * Long.BYTES + Integer.BYTES;

  private ReplicationFrames() {}

  /** Returns the checksum of the entries from {@code startIndex} to the writer index. */
  public static int computeChecksum(ByteBuf frame, int startIndex) {
    var checksum = new CRC32C();
    checksum.update(frame.internalNioBuffer(startIndex, frame.writerIndex() - startIndex));
    return (int) checksum.getValue();
  }
}
