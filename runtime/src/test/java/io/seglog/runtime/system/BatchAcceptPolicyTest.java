package io.seglog.runtime.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ChannelConfig;
import io.netty.channel.RecvByteBufAllocator.ExtendedHandle;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BatchAcceptPolicyTest {
  private long nowNanos;
  private final ChannelConfig config = new EmbeddedChannel().config();
  private final ExtendedHandle handle = new BatchAcceptPolicy(() -> nowNanos).newHandle();

  @ParameterizedTest
  @ValueSource(longs = {50, 1000, 4000})
  void keepsIterationsFarBelowTheFailureTimeout(long microsPerConnection) {
    for (int iteration = 0; iteration < 50; iteration++) {
      long micros = acceptBatch() * microsPerConnection;
      assertThat(micros).isLessThan(150_000);
      nowNanos += TimeUnit.MICROSECONDS.toNanos(micros);
    }
  }

  @Test
  void spendsMostOfEachIterationOnConnectionsBesideOtherWork() {
    long microsPerConnection = 250;
    long otherMicros = 30_000;
    long acceptMicros = 0;
    for (int iteration = 0; iteration < 20; iteration++) {
      acceptMicros = acceptBatch() * microsPerConnection;
      nowNanos += TimeUnit.MICROSECONDS.toNanos(acceptMicros + otherMicros);
    }

    assertThat(acceptMicros).isGreaterThan(2 * otherMicros);
  }

  /** Returns how many connections Netty's accept loop takes from a long queue. */
  private int acceptBatch() {
    handle.reset(config);
    int count = 0;
    do {
      count++;
      handle.incMessagesRead(1);
    } while (handle.continueReading(() -> true));
    return count;
  }
}
