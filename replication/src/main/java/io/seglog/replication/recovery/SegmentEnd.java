package io.seglog.replication.recovery;

import io.seglog.protocol.message.RangeState;
import io.seglog.protocol.message.Seal;
import io.seglog.replication.producer.ProducerSnapshots;
import io.seglog.replication.producer.ProducerTable;

/**
 * An end that a leader or a recovery may propose.
 *
 * @param seal the seal without its producer state
 * @param producers the producer state at the seal's end offset
 */
public record SegmentEnd(Seal seal, ProducerTable producers) {
  /** Returns the end of the active segment of {@code state} if it holds no batch. */
  public static SegmentEnd createEmpty(RangeState state, boolean unclean, int nowSeconds) {
    Seal seal =
        Seal.newBuilder()
            .setEndOffset(state.getSealedEndOffset())
            .setMaxTimestamp(-1)
            .setUnclean(unclean)
            .build();
    return new SegmentEnd(seal, ProducerSnapshots.restoreTable(state, nowSeconds));
  }
}
