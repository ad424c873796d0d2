package io.seglog.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.seglog.runtime.metrics.Metrics;
import java.lang.management.ManagementFactory;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated
class MetricsPageTest {
  private static final int SCRAPE_COUNT = 20;

  @Test
  void allocatesLittleOnVirtualThread() throws Exception {
    var metrics = new Metrics();
    for (int index = 0; index < 200; index++) {
      metrics.registerCounter("counter" + index, "A help text of the usual length. ".repeat(2));
    }
    MetricsPage page = MetricsPage.captureMetrics(metrics, /* principal= */ null);
    page.formatResponse();
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long initialBytes = threads.getTotalThreadAllocatedBytes();

    for (int count = 0; count < SCRAPE_COUNT; count++) {
      var scrape =
          new FutureTask<>(() -> HttpListener.formatOnPlatformThread(page::formatResponse));
      Thread.startVirtualThread(scrape);
      assertThat(scrape.get().body().toStringUtf8()).contains("seglog_counter199_total 0");
    }

    assertThat((threads.getTotalThreadAllocatedBytes() - initialBytes) / SCRAPE_COUNT)
        .isLessThan(4 << 20);
  }
}
