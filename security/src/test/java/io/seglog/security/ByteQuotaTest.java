package io.seglog.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.netty.buffer.Unpooled;
import io.seglog.protocol.MalformedDataException;
import io.seglog.runtime.Environment;
import io.seglog.runtime.limits.MemoryBudget;
import io.seglog.runtime.simulated.Simulator;
import io.seglog.security.policy.AccessRules;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ByteQuotaTest {
  private static final int BYTES_PER_SECOND = 1 << 20;

  private final Simulator simulator = new Simulator(1);
  private final Environment environment =
      simulator.addMachine("broker").startProcess().createEnvironment("main");
  private final MemoryBudget requestMemory = new MemoryBudget(1 << 20);
  private Principal principal;

  @BeforeEach
  void createPrincipal(@TempDir Path directory) throws IOException {
    Path rules =
        Files.writeString(
            directory.resolve("rules"), "version 1\nquota * read.rate=1MiB write.rate=1MiB");
    var events = new SecurityEvents(environment.clock(), environment.metrics());
    principal = new Principal("alice", AccessRules.readFrom(rules), environment.clock(), events);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 20})
  void sharesRateAmongGreedyReadersWithBoundedDelay(int readerCount) {
    List<GreedyReader> readers = Stream.generate(GreedyReader::new).limit(readerCount).toList();

    readers.forEach(GreedyReader::readUntilSuspended);
    simulator.runFor(Duration.ofSeconds(100));

    assertThat(readers)
        .allSatisfy(reader -> {
          assertThat(reader.readBytes)
              .isCloseTo(100L * BYTES_PER_SECOND / readerCount, withinPercentage(5));
          assertThat(reader.maxDelayMillis).isBetween(1, 500);
        });
  }

  @Test
  void pausesReadingOnlyForAppendThatArrivesEarly() {
    var source = new RecordingSource();
    List<String> events = source.events;
    var gate = new AppendGate(environment, principal, source);

    gate.admitFrame(Unpooled.wrappedBuffer(new byte[BYTES_PER_SECOND]), _ -> events.add("first"));
    assertThat(events).containsExactly("first");
    gate.admitFrame(
        Unpooled.wrappedBuffer(new byte[1]),
        _ -> {
          throw new MalformedDataException("the second frame is malformed");
        });
    simulator.runFor(Duration.ofMillis(890));
    assertThat(events).containsExactly("first", "pause");
    simulator.runFor(Duration.ofMillis(20));

    assertThat(events).containsExactly("first", "pause", "close", "resume");
  }

  @Test
  void holdsBoundedBytesAndKeepsRateWithManyConnections() {
    int frameBytes = 64 << 10;
    List<RecordingSource> sources = Stream.generate(RecordingSource::new).limit(100).toList();
    List<AppendGate> gates =
        sources.stream().map(source -> new AppendGate(environment, principal, source)).toList();
    var heldBytes = new AtomicLong();
    var handledBytes = new AtomicLong();

    for (int step = 0; step < 6000; step++) {
      for (int index = 0; index < gates.size(); index++) {
        if (sources.get(index).pauseCount == 0 && gates.get(index).admitFrameSize(frameBytes)) {
          heldBytes.addAndGet(frameBytes);
          gates
              .get(index)
              .admitFrame(
                  Unpooled.wrappedBuffer(new byte[frameBytes]),
                  _ -> {
                    heldBytes.addAndGet(-frameBytes);
                    handledBytes.addAndGet(frameBytes);
                  });
        }
      }
      assertThat(heldBytes.get()).isLessThanOrEqualTo(requestMemory.getLimitBytes() / 4);
      assertThat(requestMemory.getReservedBytes()).isEqualTo(heldBytes.get());
      simulator.runFor(Duration.ofMillis(50));
    }

    assertThat(sources).noneMatch(source -> source.events.contains("close"));
    assertThat(handledBytes.get()).isCloseTo(300L * BYTES_PER_SECOND, withinPercentage(5));
  }

  @Test
  void keepsRateOfShortLivedConnectionsWithoutRequestMemory() {
    requestMemory.openReservation().resize(requestMemory.getLimitBytes());
    var handledBytes = new AtomicLong();

    for (int step = 0; step < 1000; step++) {
      new AppendGate(environment, principal, new RecordingSource())
          .admitFrame(
              Unpooled.wrappedBuffer(new byte[256 << 10]),
              frame -> handledBytes.addAndGet(frame.readableBytes()));
      simulator.runFor(Duration.ofMillis(20));
    }

    assertThat(handledBytes.get()).isCloseTo(20L * BYTES_PER_SECOND, withinPercentage(5));
  }

  private final class RecordingSource implements AppendGate.Source {
    private final List<String> events = new ArrayList<>();
    private int pauseCount;

    @Override
    public void pauseReading() {
      pauseCount++;
      events.add("pause");
    }

    @Override
    public void resumeReading() {
      pauseCount--;
      events.add("resume");
    }

    @Override
    public void close() {
      events.add("close");
    }

    @Override
    public MemoryBudget.Reservation openReservation() {
      return requestMemory.openReservation();
    }
  }

  private final class GreedyReader {
    private final ByteQuota quota = principal.openReadQuota(environment, this::readUntilSuspended);
    private long readBytes;
    private int maxDelayMillis;

    GreedyReader() {
      assertThat(principal.addConnection()).isNull();
    }

    void readUntilSuspended() {
      while (!quota.isSuspended()) {
        int sizeBytes = quota.limitBytes(50 << 20);
        quota.chargeBytes(sizeBytes);
        readBytes += sizeBytes;
      }
      maxDelayMillis = Math.max(maxDelayMillis, quota.getDelayMillis());
    }
  }
}
