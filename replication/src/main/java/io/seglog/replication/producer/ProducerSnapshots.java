package io.seglog.replication.producer;

import com.google.protobuf.InvalidProtocolBufferException;
import io.seglog.protocol.message.ProducerEntry;
import io.seglog.protocol.message.ProducerSnapshot;
import io.seglog.protocol.message.RangeState;

/** Converts between a {@link ProducerTable} and the snapshot that a seal stores in the shard. */
public final class ProducerSnapshots {
  /** Limit on the producers of one range, which keeps a snapshot near 1 MiB. */
  public static final int MAX_PRODUCER_COUNT = 16_384;

  /**
   * Idle time after which a producer may be evicted to admit a new one. It is five times the
   * default delivery timeout of the native and the Kafka producer.
   */
  public static final int MIN_RETENTION_SECONDS = 600;

  private ProducerSnapshots() {}

  /** Returns the producer state at the sealed end of a range. */
  public static ProducerTable restoreTable(RangeState state, int nowSeconds) {
    try {
      ProducerTable table =
          createTable(ProducerSnapshot.parseFrom(state.getProducerState()), nowSeconds);
      if (state.getProducerState().isEmpty() && state.getSealedEndOffset() > 0) {
        table.markIncomplete();
      }
      return table;
    } catch (InvalidProtocolBufferException e) {
      throw new AssertionError("producer state at epoch=" + state.getEpoch() + " is malformed", e);
    }
  }

  public static ProducerSnapshot createSnapshot(ProducerTable table, int nowSeconds) {
    var snapshot = ProducerSnapshot.newBuilder().setIncomplete(table.isIncomplete());
    for (int entry : table.listEntries()) {
      var producer =
          ProducerEntry.newBuilder()
              .setProducerId(table.getProducerId(entry))
              .setEpoch(table.getEpoch(entry))
              .setNextSequence(table.getNextSequence(entry))
              .setIdleSeconds(nowSeconds - table.getAppendSeconds(entry));
      long previousOffset = 0;
      for (int i = table.getBatchCount(entry) - 1; i >= 0; i--) {
        long offset = table.getBaseOffset(entry, i);
        producer
            .addRecordCounts(table.getRecordCount(entry, i))
            .addOffsetDeltas(offset - previousOffset);
        previousOffset = offset;
      }
      snapshot.addProducers(producer);
    }
    return snapshot.build();
  }

  static ProducerTable createTable(ProducerSnapshot snapshot, int nowSeconds) {
    var table = new ProducerTable();
    if (snapshot.getIncomplete()) {
      table.markIncomplete();
    }
    for (ProducerEntry producer : snapshot.getProducersList()) {
      int sequence = producer.getNextSequence();
      for (int i = 0; i < producer.getRecordCountsCount(); i++) {
        sequence -= producer.getRecordCounts(i);
      }
      int entry =
          table.prepareEntry(
              producer.getProducerId(),
              (short) producer.getEpoch(),
              sequence,
              nowSeconds - producer.getIdleSeconds());
      long offset = 0;
      for (int i = 0; i < producer.getRecordCountsCount(); i++) {
        offset += producer.getOffsetDeltas(i);
        table.addBatch(entry, producer.getRecordCounts(i), offset);
      }
    }
    return table;
  }
}
