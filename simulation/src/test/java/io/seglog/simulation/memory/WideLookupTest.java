package io.seglog.simulation.memory;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.server.BrokerSettings;
import io.seglog.simulation.fixture.ClusterFixture;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Native lookups whose responses are far larger than they are. */
class WideLookupTest {
  private static final int BROKER_COUNT = 3;
  private static final long REQUEST_MEMORY_BYTES = 3 << 20;
  private static final long MAX_ALLOCATED_BYTES = 32 << 20;
  private static final Duration CLIENT_DELAY = Duration.ofMillis(100);

  @Test
  void boundsResponsesThatClientHasNotRead() {
    var fixture =
        new ClusterFixture(
            BROKER_COUNT,
            settings ->
                settings.withValue(
                    BrokerSettings.REQUEST_MEMORY_BYTES, String.valueOf(REQUEST_MEMORY_BYTES)));
    fixture.<TopicInfo>requireSuccess(
        callback -> fixture.admin.createTopic("wide", 10_000, Map.of(), callback));
    fixture.cluster.getMachines().getLast().setNetworkDelay(CLIENT_DELAY);
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long initialBytes = threads.getCurrentThreadAllocatedBytes();

    for (int i = 0; i < 500; i++) {
      fixture.admin.lookupTopic("wide", _ -> {});
    }
    // The client reads few responses in this time, so the broker holds the others.
    fixture.simulator.runFor(CLIENT_DELAY.multipliedBy(4));

    assertThat(threads.getCurrentThreadAllocatedBytes() - initialBytes)
        .isLessThan(MAX_ALLOCATED_BYTES);
  }
}
