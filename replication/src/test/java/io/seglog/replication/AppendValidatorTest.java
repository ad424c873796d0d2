package io.seglog.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.record.BatchBuilder;
import io.seglog.protocol.record.Compression;
import io.seglog.runtime.simulated.Simulator;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

final class AppendValidatorTest {
  @Test
  void refusesHighlyCompressedBatchesUntilTheRateAllowsThem() {
    var simulator = new Simulator(1);
    var validator = new AppendValidator(simulator.createEnvironment("broker").clock());
    var builder = new BatchBuilder(0);
    for (int count = 0; count < 40; count++) {
      builder.appendRecord(0, null, new byte[1 << 20], List.of());
    }
    builder.compressRecords(Compression.GZIP);
    ByteBuf batch = builder.buildBatch(BatchView.NO_PRODUCER_ID, (short) -1, -1);
    int sizeBytes = batch.readableBytes();

    assertThat(validator.validateBatch(batch, 0, sizeBytes)).isNull();
    assertThat(validator.validateBatch(batch, 0, sizeBytes)).isNull();
    assertThat(validator.validateBatch(batch, 0, sizeBytes))
        .extracting(Failure::getCode)
        .isEqualTo(ErrorCode.OVERLOADED);

    simulator.runFor(Duration.ofSeconds(1));
    assertThat(validator.validateBatch(batch, 0, sizeBytes)).isNull();
  }
}
