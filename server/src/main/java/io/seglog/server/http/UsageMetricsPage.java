package io.seglog.server.http;

import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.seglog.protocol.message.QuotaUsage;
import io.seglog.protocol.message.Usage;
import io.seglog.protocol.message.UsageReport;
import io.seglog.protocol.message.UsageRequest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/** The whole cluster's usage in the Prometheus text format. Only the top names get a series. */
final class UsageMetricsPage {
  static final UsageRequest REQUEST = UsageRequest.newBuilder().setLimit(20).build();

  private final List<MetricSnapshot> snapshots = new ArrayList<>();

  private UsageMetricsPage() {}

  static HttpResponse formatResponse(UsageReport report) throws IOException {
    var page = new UsageMetricsPage();
    page.addRows("usage_", List.of(report.getTotal()), _ -> Labels.EMPTY);
    page.addRows("usage_topic_", report.getTopicsList(), row -> Labels.of("topic", row.getName()));
    page.addRows(
        "usage_prefix_", report.getPrefixesList(), row -> Labels.of("prefix", row.getName()));
    page.addRows(
        "usage_principal_",
        report.getPrincipalsList(),
        row -> Labels.of("principal", row.getName()));
    Function<QuotaUsage, Labels> quotaLabels = quota -> Labels.of("prefix", quota.getPrefix());
    page.addGauge(
        "storage_quota_limit_bytes",
        "The storage quota.",
        report.getQuotasList(),
        quotaLabels,
        QuotaUsage::getLimitBytes);
    page.addGauge(
        "storage_quota_stored_bytes",
        "Bytes that count toward the quota.",
        report.getQuotasList(),
        quotaLabels,
        QuotaUsage::getStoredBytes);
    page.addGauge(
        "usage_missing_sources",
        "Brokers and shards that did not answer, so that figures may be too low.",
        List.of(report),
        _ -> Labels.EMPTY,
        _ -> (long) report.getMissingBrokerIdsCount() + report.getMissingShardIdsCount());
    return MetricsPage.formatSnapshots(page.snapshots);
  }

  private void addRows(String namePrefix, List<Usage> rows, Function<Usage, Labels> getLabels) {
    addGauge(
        namePrefix + "stored_bytes",
        "One copy of all segments.",
        rows,
        getLabels,
        Usage::getStoredBytes);
    addGauge(
        namePrefix + "append_bytes_per_second",
        "Recent append rate.",
        rows,
        getLabels,
        Usage::getAppendBytesPerSecond);
    addGauge(
        namePrefix + "read_bytes_per_second",
        "Recent read rate.",
        rows,
        getLabels,
        Usage::getReadBytesPerSecond);
  }

  private <T> void addGauge(
      String name,
      String help,
      List<T> rows,
      Function<T, Labels> getLabels,
      ToLongFunction<T> getValue) {
    GaugeSnapshot.Builder gauge =
        GaugeSnapshot.builder().name(MetricsPage.NAME_PREFIX + name).help(help);
    for (T row : rows) {
      gauge.dataPoint(
          GaugeDataPointSnapshot.builder()
              .labels(getLabels.apply(row))
              .value((double) getValue.applyAsLong(row))
              .build());
    }
    snapshots.add(gauge.build());
  }
}
