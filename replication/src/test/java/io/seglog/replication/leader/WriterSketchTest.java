package io.seglog.replication.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.replication.WriterSummary;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class WriterSketchTest {
  private final RandomGenerator random = new SplittableRandom(1);

  @Test
  void confirmsEqualMinimumOnlyForEqualWriters() {
    long label = addBatches(new WriterSketch(), 0, 8, 200).confirmedMinWriter();

    assertThat(label).isNotEqualTo(WriterSummary.NO_WRITER);
    assertThat(addBatches(new WriterSketch(), 0, 8, 200).confirmedMinWriter()).isEqualTo(label);
    assertThat(addBatches(new WriterSketch(), 8, 16, 200).confirmedMinWriter()).isNotEqualTo(label);
  }

  @Test
  void forgetsWritersThatHaveLeft() {
    var sketch = new WriterSketch();
    assertThat(addBatches(sketch, 0, 100, 2000).writerCount()).isGreaterThan(40);

    WriterSummary summary = addBatches(sketch, 100, 108, 100_000);

    assertThat(summary.writerCount()).isLessThanOrEqualTo(8);
    assertThat(summary.confirmedMinWriter())
        .isEqualTo(addBatches(new WriterSketch(), 100, 108, 200).confirmedMinWriter());
  }

  private WriterSummary addBatches(WriterSketch sketch, long firstId, long endId, int batchCount) {
    random
        .longs(batchCount, firstId, endId)
        .forEach(id -> sketch.addBatch(1 + id, /* isClientInLocalDatacenter= */ false));
    return sketch.createSummary();
  }
}
