package io.seglog.replication.peer;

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
 *  after a follower's PUBLISH_OFFSETS call, with BARE_BATCH instead of BATCH:
 *   BARE_BATCH  u8 6 | i32 slot | batch
 *   COMMIT      u8 7 | i32 slot | i64 commitOffset
 *   START       u8 8 | i32 slot | i64 startOffset
 *   PUBLISHED   u8 9 | i32 0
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
  public static final int BARE_BATCH = 6;
  public static final int COMMIT = 7;
  public static final int START = 8;
  public static final int PUBLISHED = 9;

  public static final int ENTRY_HEADER_BYTES = 1 + Integer.BYTES;
  public static final int ACKNOWLEDGEMENT_HEADER_BYTES = 2 * Long.BYTES;

  private ReplicationFrames() {}
}
