package io.seglog.kafka.produce;

import io.netty.buffer.ByteBuf;
import io.seglog.protocol.BatchView;
import java.util.random.RandomGenerator;

/**
 * Gives producer ids and sequences to forwarded batches that have none, so that any leader of their
 * range recognizes a retry. Confined to one loop.
 *
 * <p>Each incomplete batch of a range occupies a slot, and each slot has a producer id. A batch is
 * therefore the newest of its id for as long as it is retried. Sequences increase across all ranges
 * and slots, and the leader skips the gaps, so this broker keeps no state for an idle range.
 */
final class SequenceAssigner {
  /** A leader takes a greater gap for a step back across the wrap of the sequence. */
  private static final int MAX_SEQUENCE = Integer.MAX_VALUE / 2;

  record Assignment(int slot, long producerId, int baseSequence) {
    ByteBuf createBatch(ByteBuf original) {
      var view = new BatchView();
      view.wrapBuffer(original.copy(), 0);
      view.assignProducer(producerId, baseSequence);
      return view.getBuffer();
    }
  }

  private final RandomGenerator random;
  private long firstProducerId;
  private long nextSequence = MAX_SEQUENCE;

  SequenceAssigner(RandomGenerator random) {
    this.random = random;
  }

  Assignment assignSequence(int slot, int recordCount) {
    if (nextSequence >= MAX_SEQUENCE) {
      firstProducerId = random.nextLong(Long.MAX_VALUE - Integer.MAX_VALUE);
      nextSequence = 0;
    }
    var assignment = new Assignment(slot, firstProducerId + slot, (int) nextSequence);
    nextSequence += recordCount;
    return assignment;
  }
}
