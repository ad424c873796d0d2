package io.seglog.kafka.produce;

import io.seglog.protocol.Hashes;
import io.seglog.protocol.message.RetriedSend;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Identifies the records of an idempotent producer's request, in whichever partitions. */
final class SendDigests {
  private SendDigests() {}

  /** Returns null unless every append has a digest. */
  static @Nullable RetriedSend computeDigest(long producerId, List<PartitionAppend> appends) {
    long recordsHash = 0;
    long layoutHash = 0;
    for (PartitionAppend append : appends) {
      BatchDigest digest = append.getDigest();
      if (digest == null) {
        return null;
      }
      // The product is linear in the sum, so it does not matter which batch has a record.
      long batchHash =
          digest.recordHashSum() * (Hashes.mixBits(append.getTopic().name().hashCode()) | 1);
      recordsHash += batchHash;
      layoutHash += Hashes.mixBits(batchHash + append.getResponse().index());
    }
    return RetriedSend.newBuilder()
        .setProducerId(producerId)
        .setRecordsHash(recordsHash)
        .setLayoutHash(layoutHash)
        .build();
  }
}
