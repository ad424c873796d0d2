package io.seglog.systemtests.scale;

import io.seglog.client.admin.AdminCore;
import io.seglog.client.common.ClientConfig;
import io.seglog.client.common.ClientContext;
import io.seglog.loadgen.MetricSample;
import io.seglog.protocol.OperatorMethods;
import io.seglog.protocol.TopicNames;
import io.seglog.protocol.message.BrokerDescription;
import io.seglog.protocol.message.BrokerInfo;
import io.seglog.protocol.message.BrokerStatus;
import io.seglog.protocol.message.BrokerStatusRequest;
import io.seglog.protocol.message.ClusterHealth;
import io.seglog.protocol.message.DescribeClusterResponse;
import io.seglog.protocol.message.Liveness;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.runtime.Environment;
import io.seglog.runtime.rpc.Endpoint;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Blocking queries about the state of a cluster. Thread-safe. */
final class ClusterProbe {
  private static final Duration METRIC_TIMEOUT = Duration.ofSeconds(3);

  private final Environment environment;
  private final ClientContext client;

  ClusterProbe(Environment environment, ClientConfig config) {
    this.environment = environment;
    client =
        CompletableFuture.supplyAsync(
                () -> new ClientContext(environment, config), environment.eventLoop())
            .join();
  }

  static boolean ownsTopic(ShardInfo shard, String topicName) {
    int hash = TopicNames.hashName(topicName);
    return hash >= shard.getFirstHash() && hash <= shard.getLastHash();
  }

  List<BrokerDescription> describeLiveBrokers() {
    return describeCluster().getBrokersList().stream()
        .filter(broker -> broker.getLiveness() != Liveness.DEAD && !broker.getLost())
        .toList();
  }

  /** Returns the live brokers in id order. */
  List<BrokerInfo> listBrokers() {
    return describeLiveBrokers().stream()
        .map(BrokerDescription::getInfo)
        .sorted(Comparator.comparingInt(BrokerInfo::getBrokerId))
        .toList();
  }

  List<BrokerInfo> listBrokers(Predicate<BrokerInfo> filter) {
    return listBrokers().stream().filter(filter).toList();
  }

  List<Integer> listBrokerIds(Predicate<BrokerInfo> filter) {
    return listBrokers(filter).stream().map(BrokerInfo::getBrokerId).toList();
  }

  List<ShardInfo> listShards() {
    return describeCluster().getShardsList();
  }

  ClusterHealth getHealth(List<Integer> detailedBrokerIds) {
    return CheckedClient.<ClusterHealth>submitOperation(
            environment,
            callback -> new AdminCore(client).getClusterHealth(detailedBrokerIds, callback))
        .join();
  }

  /** Asks each broker directly for a counter. A broker that does not answer has no entry. */
  Map<Integer, Long> readMetric(List<BrokerInfo> brokers, String name) {
    return readMetrics(brokers, List.of(name), METRIC_TIMEOUT).valuesByBroker().entrySet().stream()
        .collect(
            Collectors.toMap(
                entry -> entry.getKey().getBrokerId(), entry -> entry.getValue().getFirst()));
  }

  int countAnsweringBrokers(List<BrokerInfo> brokers, Duration timeout) {
    return readMetrics(brokers, List.of(), timeout).valuesByBroker().size();
  }

  /** Returns a function that gives the total increase of a counter since this call. */
  LongSupplier trackMetric(Predicate<BrokerInfo> filter, String name) {
    Supplier<List<Long>> increases = trackMetrics(filter, List.of(name));
    return () -> increases.get().getFirst();
  }

  Supplier<List<Long>> trackMetrics(Predicate<BrokerInfo> filter, List<String> names) {
    List<BrokerInfo> initialBrokers = listBrokers(filter);
    MetricSample start = readMetrics(initialBrokers, names, METRIC_TIMEOUT);
    return () -> {
      MetricSample end = readMetrics(listBrokers(filter), names, METRIC_TIMEOUT);
      return IntStream.range(0, names.size())
          .mapToObj(index ->
              end.valuesByBroker().keySet().stream()
                  // A broker that missed the first sample would add its whole total.
                  .filter(broker ->
                      start.valuesByBroker().containsKey(broker)
                          || !initialBrokers.contains(broker))
                  .mapToLong(broker -> end.getIncrease(start, broker, index))
                  .sum())
          .toList();
    };
  }

  private MetricSample readMetrics(List<BrokerInfo> brokers, List<String> names, Duration timeout) {
    return MetricSample.read(brokers, broker -> requestStatus(broker, names, timeout));
  }

  private CompletableFuture<BrokerStatus> requestStatus(
      BrokerInfo broker, List<String> metricNames, Duration timeout) {
    var request =
        BrokerStatusRequest.newBuilder()
            .setBrokerId(broker.getBrokerId())
            .addAllMetricNames(metricNames)
            .build();
    return CheckedClient.submitOperation(
        environment,
        callback ->
            client
                .getCallLinks()
                .getLink(Endpoint.ofControlLoop(broker))
                .call(
                    OperatorMethods.GET_BROKER_STATUS,
                    request,
                    timeout.toNanos(),
                    (result, _) -> callback.accept(result)));
  }

  private DescribeClusterResponse describeCluster() {
    return CheckedClient.<DescribeClusterResponse>submitOperation(
            environment, callback -> new AdminCore(client).describeCluster(callback))
        .join();
  }
}
