package io.seglog.server;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HeapTrimmerTest {
  private long heapMib;
  private int collectionCount;
  private final HeapTrimmer trimmer =
      new HeapTrimmer(40 << 20, () -> heapMib << 20, () -> collectionCount++);

  @Test
  void collectsOnlyAfterGrowthBeyondThresholdHasEnded() {
    checkHeapSizes(30, 30, 50, 70);
    assertThat(collectionCount).isZero();

    checkHeapSizes(71);
    assertThat(collectionCount).isOne();
  }

  @Test
  void doesNotRepeatCollectionThatFreedNothing() {
    checkHeapSizes(60, 60, 60, 70, 70);
    assertThat(collectionCount).isOne();

    checkHeapSizes(91, 91);
    assertThat(collectionCount).isEqualTo(2);
  }

  private void checkHeapSizes(long... sizesMib) {
    for (long sizeMib : sizesMib) {
      heapMib = sizeMib;
      trimmer.checkHeap();
    }
  }
}
