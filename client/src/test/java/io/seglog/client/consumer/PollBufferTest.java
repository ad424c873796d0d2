package io.seglog.client.consumer;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.common.TopicRange;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.record.BatchBuilder;
import io.seglog.runtime.simulated.Simulator;
import java.util.List;
import org.junit.jupiter.api.Test;

class PollBufferTest {
  private static final int CAPACITY_BYTES = 10_000;
  private static final TopicRange CLOSED_RANGE = new TopicRange("events", 0);
  private static final TopicRange OTHER_RANGE = new TopicRange("events", 1);

  private final PollBuffer buffer =
      new PollBuffer(
          CAPACITY_BYTES, new Simulator(1).createEnvironment("client").clock(), () -> {});
  private final RecordHandler closedSource = buffer.openSource(CLOSED_RANGE);
  private final RecordHandler otherSource = buffer.openSource(OTHER_RANGE);

  @Test
  void ignoresBatchThatArrivesAfterClose() {
    buffer.closeSource(CLOSED_RANGE);
    addTwoRecords(closedSource, 0, CAPACITY_BYTES);

    assertThat(buffer.isFull()).isFalse();
  }

  @Test
  void discardsPartlyPolledBatch() throws InterruptedException {
    addTwoRecords(closedSource, 0, CAPACITY_BYTES);
    addTwoRecords(otherSource, 10, 1);
    assertThat(pollOffsets()).containsExactly(0L);

    buffer.closeSource(CLOSED_RANGE);

    assertThat(buffer.isFull()).isFalse();
    assertThat(pollOffsets()).containsExactly(10L, 11L);
  }

  @Test
  void releasesCapacityOfSmallSourceOnce() throws InterruptedException {
    addTwoRecords(closedSource, 0, 300);
    addTwoRecords(otherSource, 10, CAPACITY_BYTES * 2 / 5);
    buffer.closeSource(CLOSED_RANGE);
    assertThat(pollOffsets()).containsExactly(10L, 11L);

    addTwoRecords(otherSource, 12, CAPACITY_BYTES / 2);

    assertThat(buffer.isFull()).isTrue();
  }

  private List<Long> pollOffsets() throws InterruptedException {
    return buffer.pollRecords(0, null).stream().map(ConsumerRecord::offset).toList();
  }

  private static void addTwoRecords(RecordHandler source, long baseOffset, int valueBytes) {
    var builder = new BatchBuilder(0);
    builder.appendRecord(0, null, new byte[valueBytes], List.of());
    builder.appendRecord(0, null, new byte[valueBytes], List.of());
    var batch = new BatchView();
    batch.wrapBuffer(builder.buildBatch(1, (short) 0, 0), 0);
    batch.assignOffset(baseOffset, 1);
    ((BatchHandler) source).addBatch(batch, baseOffset);
  }
}
