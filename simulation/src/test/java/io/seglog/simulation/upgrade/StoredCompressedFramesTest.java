package io.seglog.simulation.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.Frames;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.record.BatchValidator;
import io.seglog.replication.AppendListener;
import io.seglog.replication.AppendOptions;
import io.seglog.replication.LeaderRange;
import io.seglog.server.DataLoop;
import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.fixture.ClusterFixture;
import io.seglog.simulation.fixture.KafkaTopicProbe;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Earlier releases stored batches of several compressed frames, which some clients misread. */
class StoredCompressedFramesTest {
  private static final int LENGTH_INDEX = 8;
  private static final int ATTRIBUTES_INDEX = 21;

  private final ClusterFixture fixture = new ClusterFixture(3, 1, settings -> settings);
  private final RangeId rangeId =
      TopicId.fromKey(fixture.createTopic(ClusterFixture.TOPIC).getTopicId()).getRangeId(0);
  private final KafkaTopicProbe topic = new KafkaTopicProbe(fixture, ClusterFixture.TOPIC);

  @ParameterizedTest
  @ValueSource(strings = {"gzip", "snappy", "zstd"})
  void fetchesStoredBatchAsOneFrame(String codecName) throws IOException {
    for (int frameCount : List.of(1, 2, 1)) {
      storeBatch(createBatch(Compression.of(codecName).build(), frameCount));
    }

    var records =
        (MemoryRecords)
            topic
                .connectTo(topic.findLeader(), SimulatedKafkaClient.JAVA)
                .fetchPartition(ClusterFixture.TOPIC, "", 0)
                .records();

    var batch = new BatchView();
    for (ByteBuf remaining = Unpooled.wrappedBuffer(records.buffer()); remaining.isReadable(); ) {
      Frames.readBatch(remaining, batch);
      ByteBuf bytes = remaining.slice(batch.getStartIndex(), batch.getSizeBytes());
      assertThat(new BatchValidator().validateBatch(bytes, 0, bytes.readableBytes())).isNull();
    }
    List<String> entries = new ArrayList<>();
    records.records().forEach(record -> entries.add(record.offset() + ":" + record.value().get()));
    assertThat(entries).containsExactly("0:7", "1:8", "2:7", "3:8", "4:7", "5:8");
  }

  private static BatchView createBatch(Compression compression, int frameCount) throws IOException {
    ByteBuf plain =
        Unpooled.wrappedBuffer(
            MemoryRecords.withRecords(
                    Compression.NONE,
                    new SimpleRecord(1, new byte[] {7}),
                    new SimpleRecord(1, new byte[] {8}))
                .buffer());
    ByteBuf bytes = Unpooled.buffer().writeBytes(plain, BatchView.HEADER_SIZE_BYTES);
    int frameBytes = plain.readableBytes() / frameCount;
    while (plain.isReadable()) {
      var frame = new ByteBufferOutputStream(ByteBuffer.allocate(256));
      try (OutputStream compressor = compression.wrapForOutput(frame, BatchView.MAGIC)) {
        compressor.write(ByteBufUtil.getBytes(plain.readSlice(frameBytes)));
      }
      bytes.writeBytes(frame.buffer().flip());
    }
    bytes.setInt(LENGTH_INDEX, bytes.writerIndex() - BatchView.PREFIX_SIZE_BYTES);
    bytes.setShort(ATTRIBUTES_INDEX, compression.type().id);
    var batch = new BatchView();
    batch.wrapBuffer(bytes, 0);
    batch.updateChecksum();
    return batch;
  }

  /** Bypasses the validation of the listeners. */
  private void storeBatch(BatchView batch) {
    List<DataLoop> loops = topic.findLeader().findInstance().orElseThrow().dataLoops();
    DataLoop loop = loops.get(rangeId.getLoopIndex(loops.size()));
    List<Long> offsets = new ArrayList<>();
    var listener =
        new AppendListener() {
          @Override
          public void onAppendCommitted(int tag, long baseOffset, LeaderRange range) {
            offsets.add(baseOffset);
          }

          @Override
          public void onAppendFailed(int tag, Failure failure) {
            throw new AssertionError("the append failed with " + failure);
          }
        };
    loop.getEventLoop()
        .execute(() ->
            loop.replication()
                .getRangeLeaders()
                .appendBatch(
                    rangeId,
                    batch,
                    AppendOptions.ofWriter(
                        batch.getProducerId(), /* isClientInLocalDatacenter= */ false),
                    listener,
                    0));
    fixture.waitUntil(() -> !offsets.isEmpty());
  }
}
