package io.seglog.replication.producer;

import io.seglog.protocol.message.RangeProducer;
import io.seglog.protocol.message.RangeTransaction;
import java.util.Collection;
import java.util.TreeMap;

/** Describes the producers of a range for Kafka's DescribeProducers and ListTransactions. */
public final class ProducerListings {
  private static final int UNKNOWN = -1;

  private ProducerListings() {}

  /** Returns the producers of {@code table}, and those that have only an open transaction. */
  public static Collection<RangeProducer.Builder> listProducers(
      ProducerTable table, int nowSeconds) {
    var producersById = new TreeMap<Long, RangeProducer.Builder>();
    for (int entry : table.listEntries()) {
      long timestamp = table.getMaxTimestamp(entry);
      boolean hasTimestamp = timestamp >= 0 && timestamp != RetainedBatches.UNKNOWN_TIMESTAMP;
      producersById.put(
          table.getProducerId(entry),
          RangeProducer.newBuilder()
              .setProducerId(table.getProducerId(entry))
              .setProducerEpoch(table.getEpoch(entry))
              .setLastSequence(table.getNextSequence(entry) - 1)
              .setLastTimestampMillis(hasTimestamp ? timestamp : UNKNOWN));
    }
    TransactionTable transactions = table.getTransactions();
    if (transactions != null) {
      for (Transaction open : transactions.listOpenTransactions()) {
        producersById.merge(
            open.producerId,
            describeTransaction(open, nowSeconds),
            (known, added) ->
                known.getProducerEpoch() == open.producerEpoch
                    ? known.setOpenTransaction(added.getOpenTransaction())
                    : added);
      }
    }
    return producersById.values();
  }

  public static RangeProducer.Builder describeTransaction(Transaction open, int nowSeconds) {
    return RangeProducer.newBuilder()
        .setProducerId(open.producerId)
        .setProducerEpoch(open.producerEpoch)
        .setLastSequence(UNKNOWN)
        .setLastTimestampMillis(UNKNOWN)
        .setOpenTransaction(
            RangeTransaction.newBuilder()
                .setNumber(open.number)
                .setFirstOffset(open.firstOffset)
                .setAgeMillis(open.getAgeMillis(nowSeconds)));
  }
}
