package io.seglog.membership.gossip.transport;

import static io.seglog.protocol.Hashes.computeChecksum;

import com.google.protobuf.MessageLite;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.seglog.protocol.Frames;
import io.seglog.protocol.Hashes;
import io.seglog.protocol.MalformedDataException;
import io.seglog.protocol.message.BrokerInfo;
import io.seglog.protocol.message.BrokerState;
import io.seglog.protocol.message.ClusterSetting;
import io.seglog.protocol.message.GossipDatagram;
import io.seglog.protocol.message.GossipState;
import io.seglog.protocol.message.Liveness;
import io.seglog.protocol.message.MemberRecord;
import io.seglog.protocol.message.ShardInfo;

/**
 * Encodes, decodes and validates every gossip datagram.
 *
 * <pre>
 * u8 version | i64 hash of the cluster id | i32 length | GossipDatagram | i32 CRC-32C
 * </pre>
 */
public final class GossipCodec {
  /** Earlier releases have the same layout, and discard the datagrams of a later version. */
  static final int VERSION = 3;

  static final int MAX_DATAGRAM_BYTES = 1399;

  /** Lets the records of the sender and of the receiver fit in one datagram. */
  public static final int MAX_BROKER_INFO_BYTES = 450;

  /** Upper bound on the bytes of a datagram outside its sender record and its state. */
  static final int MAX_OVERHEAD_BYTES = 66;

  private static final int MAX_ITEM_BYTES = 600;
  private static final int HEADER_BYTES = 1 + Long.BYTES;
  private static final long MAX_RECORD_VERSION = 1L << 62;

  private final long clusterIdHash;

  public GossipCodec(String clusterId) {
    clusterIdHash =
        clusterId.chars().asLongStream().reduce(0, (hash, next) -> Hashes.mixBits(hash + next));
  }

  public ByteBuf encodeDatagram(GossipDatagram datagram) {
    int sizeBytes = HEADER_BYTES + datagram.getSerializedSize() + 2 * Integer.BYTES;
    if (sizeBytes > MAX_DATAGRAM_BYTES) {
      throw new AssertionError(
          "datagram sizeBytes=%d exceeds %d".formatted(sizeBytes, MAX_DATAGRAM_BYTES));
    }
    ByteBuf buffer = Unpooled.wrappedBuffer(new byte[sizeBytes]).clear();
    Frames.writeMessage(buffer.writeByte(VERSION).writeLong(clusterIdHash), datagram);
    return buffer.writeInt(computeChecksum(buffer.nioBuffer()));
  }

  static boolean isFromEarlierRelease(ByteBuf buffer) {
    int version = buffer.isReadable() ? buffer.getUnsignedByte(buffer.readerIndex()) : 0;
    return version > 0 && version < VERSION;
  }

  /**
   * Throws {@link MalformedDataException} unless the datagram is valid and from this cluster. It
   * may be {@linkplain #isFromEarlierRelease from an earlier release}.
   */
  GossipDatagram decodeDatagram(ByteBuf buffer) {
    int expectedVersion =
        isFromEarlierRelease(buffer) ? buffer.getUnsignedByte(buffer.readerIndex()) : VERSION;
    Frames.requireReadable(buffer, HEADER_BYTES + Integer.BYTES, "datagram header");
    ByteBuf body = buffer.readSlice(buffer.readableBytes() - Integer.BYTES);
    int expectedChecksum = computeChecksum(body.nioBuffer());
    requireEqual("version", body.readUnsignedByte(), expectedVersion);
    requireEqual("checksum", buffer.readInt(), expectedChecksum);
    requireEqual("clusterIdHash", body.readLong(), clusterIdHash);
    GossipDatagram datagram = Frames.readMessage(body, GossipDatagram.parser());
    if (!isValidRecord(datagram.getSender())
        || datagram.getSender().getLiveness() != Liveness.ALIVE
        || !isValidState(datagram.getState())) {
      throw new MalformedDataException("datagram has a member or shard with an invalid field");
    }
    return datagram;
  }

  public static boolean isValidState(GossipState state) {
    return state.getMembersList().stream().allMatch(GossipCodec::isValidRecord)
        && state.getShardsList().stream().allMatch(GossipCodec::isValidShard)
        && state.getSettingsList().stream().allMatch(GossipCodec::isValidSetting)
        && state.getLostStoragesList().stream().allMatch(GossipCodec::hasValidSize);
  }

  public static boolean isValidRecord(MemberRecord record) {
    BrokerInfo info = record.getInfo();
    return info.getBrokerId() >= 0
        && info.getBrokerId() == record.getIdentity().getBrokerId()
        && record.getIdentity().getStorageId() != 0
        && record.getIdentity().getIncarnation() != 0
        && !info.getHost().isEmpty()
        && info.getPort() > 0
        && info.getPort() <= 0xffff
        && info.getSerializedSize() <= MAX_BROKER_INFO_BYTES
        && record.getVersion() >= 0
        && record.getVersion() <= MAX_RECORD_VERSION
        && record.getLiveness() != Liveness.UNRECOGNIZED
        && record.getState() != BrokerState.UNRECOGNIZED
        && hasValidSize(record);
  }

  private static boolean isValidShard(ShardInfo shard) {
    return shard.getShardId() >= 0
        && shard.getFirstHash() <= shard.getLastHash()
        && shard.getSplitsList().stream().allMatch(split -> split.getChildId() > shard.getShardId())
        && hasValidSize(shard);
  }

  public static boolean isValidSetting(ClusterSetting setting) {
    return switch (setting.getKind()) {
          case STORAGE_QUOTA, TOPIC_CAP, RANGE_CAP -> setting.getValue().matches("[0-9]{0,18}");
          case TOPIC_DEFAULT, FEATURE, UNRECOGNIZED -> true;
        }
        && hasValidSize(setting);
  }

  private static boolean hasValidSize(MessageLite item) {
    return item.getSerializedSize() <= MAX_ITEM_BYTES;
  }

  private static void requireEqual(String fieldName, long actual, long expected) {
    if (actual != expected) {
      throw new MalformedDataException(
          "datagram has %s=%d; expected %d".formatted(fieldName, actual, expected));
    }
  }
}
