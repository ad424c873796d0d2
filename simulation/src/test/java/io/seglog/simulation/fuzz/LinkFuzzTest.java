package io.seglog.simulation.fuzz;

import static io.seglog.simulation.fuzz.FuzzInputs.FUZZED_TOPIC;
import static io.seglog.simulation.fuzz.FuzzInputs.ROUND_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.Frames;
import io.seglog.protocol.MessageType;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.AppliedSeal;
import io.seglog.protocol.message.OpenReplica;
import io.seglog.protocol.message.RangeState;
import io.seglog.protocol.message.ResumeLinkRequest;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.protocol.record.BatchBuilder;
import io.seglog.protocol.record.ControlRecord;
import io.seglog.replication.peer.PeerRequests;
import io.seglog.replication.peer.ReplicationFrames;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.runtime.rpc.RpcChannel;
import io.seglog.runtime.rpc.RpcNode;
import io.seglog.server.BrokerContext;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Sends malformed entries to a follower, in frames whose checksum is mostly right. */
class LinkFuzzTest extends FuzzTestBase {
  private static final int EPOCH = 1;

  private final RpcNode rpc = createPeerNode();
  private final BrokerContext follower = getContext(fixture.cluster.getBrokers().getLast());
  private long linkId;

  @Test
  void survivesRandomReplicationEntries() {
    for (int round = 0; round < ROUND_COUNT; round++) {
      var entries = new byte[sampler.drawInteger(1, 64)];
      for (int index = 0; index < entries.length; index++) {
        entries[index] = (byte) (sampler.drawBoolean(0.6) ? 0 : inputs.drawByte());
      }
      sendFrames(entries);
    }
  }

  @Test
  void survivesMutatedEntriesOfOpenSlot() {
    RangeId intactRange = generateRangeId();
    assertThat(sendFrames(encodeOpening(intactRange), encodeEntries(intactRange)))
        .as("whether the follower accepts the unchanged entries")
        .isTrue();

    for (int round = 0; round < ROUND_COUNT; round++) {
      RangeId rangeId = generateRangeId();
      sendFrames(encodeOpening(rangeId), inputs.mutateBytes(encodeEntries(rangeId)));
    }
  }

  /** Uses a new link, and returns whether its connection has stayed open. */
  private boolean sendFrames(byte[]... frames) {
    RpcChannel channel = rpc.openChannel(Endpoint.ofDataLoop(follower.info(), 0));
    channel.call(
        PeerRequests.RESUME_LINK,
        ResumeLinkRequest.newBuilder().setLinkId(linkId++).setFollower(follower.identity()).build(),
        PeerRequests.TIMEOUT_NANOS,
        _ -> {});
    for (byte[] entries : frames) {
      ByteBuf frame = channel.allocateMessage(MessageType.REPLICATE, entries.length);
      int checksumIndex = frame.writerIndex();
      int entriesIndex = frame.writeInt(0).writerIndex();
      frame.writeBytes(entries);
      if (linkId % 10 != 0) {
        frame.setInt(checksumIndex, ReplicationFrames.computeChecksum(frame, entriesIndex));
      }
      channel.sendMessage(frame);
    }
    runRound();
    boolean isOpen = channel.isOpen();
    channel.close();
    return isOpen;
  }

  /** No shard knows the range, so its recovery ends with its deletion. */
  private RangeId generateRangeId() {
    return TopicId.generate(FUZZED_TOPIC, sampler.random()).getRangeId(0);
  }

  private byte[] encodeOpening(RangeId rangeId) {
    var segment = SegmentInfo.newBuilder().setEpoch(EPOCH);
    fixture
        .cluster
        .getBrokers()
        .forEach(broker -> segment.addReplicas(getContext(broker).identity()));
    ByteBuf entry = Unpooled.buffer();
    writeHeader(entry, ReplicationFrames.OPEN).writeLong(1).writeBoolean(true);
    Frames.writeMessage(
        entry,
        OpenReplica.newBuilder()
            .setRange(rangeId.toKey())
            .setState(
                RangeState.newBuilder()
                    .setTopicName(FUZZED_TOPIC)
                    .setEpoch(EPOCH)
                    .setActiveSegment(segment))
            .build());
    return ByteBufUtil.getBytes(entry);
  }

  /** Returns entries of each type that follows an opening, with enough bytes for a prefetch. */
  private byte[] encodeEntries(RangeId rangeId) {
    ByteBuf entries = Unpooled.buffer();
    byte[] missedBatch = encodeDataBatch(0, sampler.drawBoolean(0.2) ? 2048 : 1);
    writeHeader(entries, ReplicationFrames.MISSED)
        .writeInt(missedBatch.length)
        .writeBytes(missedBatch);
    writeHeader(entries, ReplicationFrames.CURRENT).writeLong(1).writeLong(0);
    writeHeader(entries, ReplicationFrames.SOLE);
    writeHeader(entries, ReplicationFrames.BATCH)
        .writeLong(1)
        .writeBytes(encodeControlBatch(1, ControlRecord.Type.COMMIT));
    writeHeader(entries, ReplicationFrames.BARE_BATCH)
        .writeBytes(encodeControlBatch(2, ControlRecord.Type.ABORT));
    writeHeader(entries, ReplicationFrames.BARE_BATCH)
        .writeBytes(encodeDataBatch(3, sampler.drawBoolean(0.2) ? 2048 : 1));
    writeHeader(entries, ReplicationFrames.REVOKE);
    writeHeader(entries, ReplicationFrames.START).writeLong(1);
    writeHeader(entries, ReplicationFrames.PUBLISHED);
    writeHeader(entries, ReplicationFrames.COMMIT).writeLong(4);
    writeHeader(entries, ReplicationFrames.PING);
    entries.writeByte(ReplicationFrames.TENANTS).writeInt(1).writeInt(7).writeInt(100);
    if (sampler.drawBoolean(0.5)) {
      writeHeader(entries, ReplicationFrames.DETACH);
    } else {
      Frames.writeMessage(
          writeHeader(entries, ReplicationFrames.SEAL),
          AppliedSeal.newBuilder()
              .setSegment(new SegmentId(rangeId, EPOCH).toKey())
              .setEndOffset(4)
              .build());
    }
    return ByteBufUtil.getBytes(entries);
  }

  private static ByteBuf writeHeader(ByteBuf entries, int type) {
    return entries.writeByte(type).writeInt(/* slot */ 0);
  }

  private static byte[] encodeDataBatch(long offset, int valueBytes) {
    var builder = new BatchBuilder(valueBytes);
    builder.appendRecord(1, null, new byte[valueBytes], List.of());
    var batch = new BatchView();
    batch.wrapBuffer(builder.buildBatch(1, (short) 0, offset == 0 ? 0 : 1), 0);
    return encodeBatch(batch, offset);
  }

  private static byte[] encodeControlBatch(long offset, ControlRecord.Type type) {
    return encodeBatch(new ControlRecord(type, 1).createBatch(2, (short) 0, 1), offset);
  }

  private static byte[] encodeBatch(BatchView batch, long offset) {
    batch.assignOffset(offset, EPOCH);
    return ByteBufUtil.getBytes(batch.getBuffer(), batch.getStartIndex(), batch.getSizeBytes());
  }
}
