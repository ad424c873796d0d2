package io.seglog.cli.bench;

import io.seglog.cli.bench.BenchEvent.Figure;
import io.seglog.client.SeglogClient;
import io.seglog.client.admin.Admin;
import io.seglog.client.common.ClientConfig;
import io.seglog.loadgen.MetricSample;
import io.seglog.protocol.message.BrokerInfo;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;

/**
 * Measures what the brokers spend per record, from their metrics. It covers all of their clients.
 */
record CostMeter(ClientConfig config) {
  private static final List<String> METRIC_NAMES =
      List.of(
          "appended_records",
          "process_cpu_microseconds",
          "storage_commit_duration",
          "host_sent_packets");

  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  /** Starts a measurement, which the result ends. Brokers that miss either sample are left out. */
  Supplier<List<Figure>> startMeasurement() {
    MetricSample start = sampleMetrics();
    return () -> {
      MetricSample end = sampleMetrics();
      long[] sums = new long[METRIC_NAMES.size()];
      var hosts = new HashSet<String>();
      for (BrokerInfo broker : end.valuesByBroker().keySet()) {
        if (start.valuesByBroker().containsKey(broker)) {
          // The last metric is the same on all brokers of a host.
          int metricCount = hosts.add(broker.getHost()) ? sums.length : sums.length - 1;
          for (int index = 0; index < metricCount; index++) {
            sums[index] += end.getIncrease(start, broker, index);
          }
        }
      }
      double recordCount = (double) sums[0];
      return recordCount == 0
          ? List.of()
          : List.of(
              new Figure("Cluster CPU", (double) sums[1] / recordCount, "us per record"),
              new Figure("Disk writes", (double) sums[2] / recordCount, "group commits per record"),
              new Figure(
                  "Packets", (double) sums[3] / recordCount, "per record, sent by broker hosts"));
    };
  }

  private MetricSample sampleMetrics() {
    try (SeglogClient client = SeglogClient.connect(config.withTimeout(TIMEOUT))) {
      Admin admin = client.getAdmin();
      return MetricSample.read(
          admin.describeCluster().join().getBrokersList().stream()
              .map(member -> member.getInfo())
              .toList(),
          broker -> admin.getBrokerStatus(broker.getBrokerId(), METRIC_NAMES));
    } catch (CompletionException e) {
      // The cluster is unreachable, or the client may not describe it. The report omits the costs.
      return new MetricSample(Map.of());
    }
  }
}
