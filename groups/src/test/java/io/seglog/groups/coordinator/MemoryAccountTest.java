package io.seglog.groups.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class MemoryAccountTest {
  @Test
  void releasesChildOnceIfItClosesAfterItsParent() {
    var root = new MemoryAccount(100);
    MemoryAccount group = root.openChild(10);
    MemoryAccount topic = group.openChild(20);
    topic.setSizeBytes(80);
    assertThat(topic.hasCapacity(10)).isTrue();
    assertThat(topic.hasCapacity(11)).isFalse();

    group.close();
    topic.close();
    assertThat(root.getTotalBytes()).isZero();
  }
}
