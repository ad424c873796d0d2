package io.seglog.replication.testing;

import io.netty.buffer.ByteBuf;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.record.BatchBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Single-record batches, each labelled by its producer id and sequence. */
public final class TestBatches {
  public static final long PRODUCER_ID = 7;

  private TestBatches() {}

  public static ByteBuf createBatch(int sequence) {
    return createBatch(PRODUCER_ID, sequence, 100);
  }

  public static ByteBuf createBatch(long producerId, int sequence, int valueBytes) {
    var builder = new BatchBuilder(valueBytes);
    builder.appendRecord(1000, null, new byte[valueBytes], List.of());
    return builder.buildBatch(producerId, (short) 0, sequence);
  }

  /** Returns the labels of the first {@code count} batches of {@link #PRODUCER_ID}. */
  public static List<String> listLabels(int count) {
    return IntStream.range(0, count)
        .mapToObj(sequence -> formatLabel(PRODUCER_ID, sequence))
        .toList();
  }

  static String formatLabel(long producerId, int sequence) {
    return producerId + ":" + sequence;
  }

  static List<String> readLabels(ByteBuf batches) {
    var labels = new ArrayList<String>();
    var batch = new BatchView();
    for (int index = batches.readerIndex();
        index < batches.writerIndex();
        index += batch.getSizeBytes()) {
      batch.wrapBuffer(batches, index);
      labels.add(formatLabel(batch.getProducerId(), batch.getBaseSequence()));
    }
    return labels;
  }
}
