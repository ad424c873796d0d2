package io.seglog.runtime.memory;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.runtime.metrics.Metrics;
import org.junit.jupiter.api.Test;

class MemoryAccountTest {
  @Test
  void releasesChildOnceIfItClosesAfterItsParent() {
    var memory = new MemoryTree(new Metrics());
    MemoryAccount root = memory.openAccount(MemoryKind.GROUPS, 100);
    MemoryAccount group = root.openChild(10);
    MemoryAccount topic = group.openChild(20);
    topic.setSizeBytes(80);
    assertThat(memory.getUsedBytes(MemoryKind.STATE)).isEqualTo(90);
    assertThat(topic.hasCapacity(10)).isTrue();
    assertThat(topic.hasCapacity(11)).isFalse();

    group.close();
    topic.close();
    assertThat(root.getTotalBytes()).isZero();
  }
}
