package io.seglog.simulation.register;

import static io.seglog.simulation.register.RegisterWorkload.TIMEOUT_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.seglog.protocol.message.RegisterKey;
import io.seglog.runtime.config.Settings;
import io.seglog.server.Broker;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Prints the latency and throughput of updates in simulated time, and bounds their commands. */
class RegisterCostTest {
  private static final int DURATION_SECONDS = 2;
  private static final Optional<ByteString> VALUE = Optional.of(ByteString.copyFrom(new byte[100]));

  private final RegisterCluster fixture = new RegisterCluster(1, 6, 3, Settings.DEFAULTS);
  private final List<Long> latenciesMicros = new ArrayList<>();

  /** Each caller starts its next update when the last one ends. A command counts per acceptor. */
  @ParameterizedTest
  @CsvSource({"1, 1, 1, 3.1", "1, 32, 32, 3.1", "1, 32, 1, 0.2", "2, 2, 1, 9.1", "6, 6, 1, 12"})
  void boundsCommandsPerUpdate(
      int brokerCount, int callerCount, int keyCount, double maxCommandCount) {
    long initialCommandCount = sumCommands();
    for (int index = 0; index < callerCount; index++) {
      repeatUpdates(
          RegisterCluster.getInstance(fixture.cluster.getBrokers().get(index % brokerCount)),
          RegisterWorkload.createKey(0, "key-" + index % keyCount));
    }
    fixture.runSeconds(DURATION_SECONDS);

    List<Long> sorted = latenciesMicros.stream().sorted().toList();
    double commandCount = (double) (sumCommands() - initialCommandCount) / sorted.size();
    System.out.printf(
        "brokers=%d callers=%d keys=%d: %d updates/s, %.2f commands each, p50=%d p99=%d max=%d"
            + " us%n",
        brokerCount,
        callerCount,
        keyCount,
        sorted.size() / DURATION_SECONDS,
        commandCount,
        sorted.get(sorted.size() / 2),
        sorted.get(sorted.size() * 99 / 100),
        sorted.getLast());
    assertThat(commandCount).isLessThan(maxCommandCount);
  }

  private void repeatUpdates(Broker broker, RegisterKey key) {
    long startNanos = fixture.simulator.getNanoTime();
    broker
        .controlLoop()
        .registers()
        .updateValue(
            key,
            RegisterWorkload.createWrite(VALUE),
            TIMEOUT_NANOS,
            result -> {
              assertThat(result.isSuccess()).as("%s", result).isTrue();
              latenciesMicros.add((fixture.simulator.getNanoTime() - startNanos) / 1000);
              repeatUpdates(broker, key);
            });
  }

  private long sumCommands() {
    return fixture.cluster.getBrokers().stream()
        .mapToLong(
            broker -> broker.getMachine().getProcess().getMetrics().getValue("shard_commands"))
        .sum();
  }
}
