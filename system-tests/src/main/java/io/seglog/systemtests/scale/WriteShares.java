package io.seglog.systemtests.scale;

import io.seglog.client.common.TopicRange;
import io.seglog.loadgen.workload.TopicSet;
import io.seglog.loadgen.workload.Workload;
import io.seglog.metadata.state.ReplicaSet;
import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.message.BrokerInfo;
import java.util.Collections;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The bytes that each broker wrote during a sample interval, relative to the mean.
 *
 * @param hottestRangeShare the share that one replica of the hottest range wrote
 */
record WriteShares(Map<Integer, Double> sharesByBrokerId, double hottestRangeShare) {
  static final String WRITTEN_BYTES_METRIC = "storage_appended_bytes";

  private static final long SAMPLE_MILLIS = 5000;
  private static final double MAX_SHARE = 1.5;

  static long getSampleStartMillis(long endMillis) {
    return Math.max(endMillis / 2, endMillis - SAMPLE_MILLIS);
  }

  /** Blocks for the sample interval that ends {@code endMillis} after the start of the fault. */
  static WriteShares measureShares(ScenarioContext context, FaultPlan plan, long endMillis) {
    plan.sleepUntil(getSampleStartMillis(endMillis));
    List<BrokerInfo> brokers =
        context.probe.listBrokers(broker -> !plan.silencesBroker(broker.getBrokerId()));
    Map<Integer, Long> startBytes = context.probe.readMetric(brokers, WRITTEN_BYTES_METRIC);
    plan.sleepUntil(endMillis);
    Map<Integer, Long> bytes = context.probe.readMetric(brokers, WRITTEN_BYTES_METRIC);
    bytes.keySet().retainAll(startBytes.keySet());
    bytes.replaceAll((id, endBytes) -> endBytes - startBytes.getOrDefault(id, endBytes));
    double meanBytes = bytes.values().stream().mapToLong(Long::longValue).average().orElseThrow();
    return new WriteShares(
        bytes.entrySet().stream()
            .collect(
                Collectors.toMap(
                    Map.Entry::getKey, entry -> (double) entry.getValue() / meanBytes)),
        measureHottestRangeTraffic(context) * bytes.size() / ReplicaSet.FULL_SIZE);
  }

  /** Counts the brokers that missed a sample. {@link #findMinShare} gives them a share of 0. */
  long countUnsampledBrokers(List<Integer> brokerIds) {
    return brokerIds.stream().filter(id -> !sharesByBrokerId.containsKey(id)).count();
  }

  double findMinShare(List<Integer> brokerIds) {
    return brokerIds.stream()
        .mapToDouble(id -> sharesByBrokerId.getOrDefault(id, 0.0))
        .min()
        .orElseThrow();
  }

  /** The limit on the busiest broker does not apply if one range alone exceeds it. */
  List<Figure> createFigures() {
    String name = "busiest broker / mean";
    double maxShare = Collections.max(sharesByBrokerId.values());
    return List.of(
        hottestRangeShare > MAX_SHARE
            ? Figure.createInfo(name, maxShare)
            : Figure.createAtMost(name, maxShare, MAX_SHARE),
        Figure.createInfo("hottest range / mean broker", hottestRangeShare),
        Figure.createInfo(
            "brokers above " + MAX_SHARE + " times the mean",
            (double)
                sharesByBrokerId.values().stream().filter(share -> share > MAX_SHARE).count()));
  }

  /** Returns the fraction of all records that go to the hottest range of the hottest topic. */
  private static double measureHottestRangeTraffic(ScenarioContext context) {
    Workload workload = context.topics.workload();
    TopicSet topics = context.topics;
    LongSummaryStatistics endOffsets =
        IntStream.range(0, workload.rangesPerTopic())
            .mapToObj(index -> new TopicRange(topics.getTopicName(0), index))
            .mapToLong(range ->
                context
                    .client
                    .getAdmin()
                    .findOffset(range, ClientMethods.LATEST_TIMESTAMP)
                    .join()
                    .getOffset())
            .summaryStatistics();
    double topicWeightSum =
        IntStream.rangeClosed(1, workload.topicCount())
            .mapToDouble(rank -> Math.pow(rank, -workload.topicZipfExponent()))
            .sum();
    return workload.getTeamShare(0)
        / topicWeightSum
        * (double) endOffsets.getMax()
        / (double) endOffsets.getSum();
  }
}
