package io.seglog.protocol;

import com.google.protobuf.ByteString;
import io.seglog.protocol.message.ShardBackupHeader;
import io.seglog.protocol.message.ShardInfo;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.zip.CRC32C;

/** What brokers and the operator's tools agree on about the backup of a shard. */
public final class ShardBackups {
  /** With its array header, a chunk of a whole MiB would take two of G1's smallest regions. */
  public static final int CHUNK_SIZE_BYTES = (1 << 20) - 1024;

  private ShardBackups() {}

  public static int computeChecksum(ByteString bytes) {
    var checksum = new CRC32C();
    bytes.asReadOnlyByteBufferList().forEach(checksum::update);
    return (int) checksum.getValue();
  }

  /** Returns whether the backup has all topics of {@code shard}, as one of its parent has. */
  public static boolean coversShard(ShardBackupHeader header, ShardInfo shard) {
    return header.getFirstHash() <= shard.getFirstHash()
        && shard.getLastHash() <= header.getLastHash();
  }

  public static String describeBackup(ShardBackupHeader header) {
    return "the backup of shard %d from %s, up to index %d"
        .formatted(
            header.getShardId(),
            Instant.ofEpochMilli(header.getTimeMillis()).truncatedTo(ChronoUnit.SECONDS),
            header.getPosition().getIndex());
  }
}
