package io.seglog.systemtests.scale;

import io.seglog.client.admin.AdminCore;
import io.seglog.client.common.ClientConfig;
import io.seglog.client.common.ClientContext;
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
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Blocking queries about the state of a cluster. Thread-safe. */
final class ClusterProbe {
  private static final long METRIC_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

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

  /** Returns the live brokers in id order. */
  List<BrokerInfo> listBrokers() {
    return describeCluster().getBrokersList().stream()
        .filter(broker -> broker.getLiveness() != Liveness.DEAD && !broker.getLost())
        .map(BrokerDescription::getInfo)
        .sorted(Comparator.comparingInt(BrokerInfo::getBrokerId))
        .toList();
  }

  List<Integer> listBrokerIds(Predicate<BrokerInfo> filter) {
    return listBrokers().stream().filter(filter).map(BrokerInfo::getBrokerId).toList();
  }

  List<ShardInfo> listShards() {
    return describeCluster().getShardsList();
  }

  ClusterHealth getHealth() {
    return CheckedClient.<ClusterHealth>submitOperation(
            environment, callback -> new AdminCore(client).getClusterHealth(callback))
        .join();
  }

  /** Asks each broker directly for a counter. A broker that does not answer has no entry. */
  Map<Integer, Long> readMetric(List<BrokerInfo> brokers, String name) {
    var valuesByBrokerId = new ConcurrentHashMap<Integer, Long>();
    brokers.stream()
        .map(broker ->
            readMetric(broker, name)
                .thenAccept(
                    status -> valuesByBrokerId.put(broker.getBrokerId(), status.getMetricValues(0)))
                .exceptionally(_ -> null))
        .toList()
        .forEach(CompletableFuture::join);
    return valuesByBrokerId;
  }

  /** Returns a function that gives the total increase of a counter since this call. */
  LongSupplier trackMetric(Predicate<BrokerInfo> filter, String name) {
    Supplier<Map<Integer, Long>> reader =
        () -> readMetric(listBrokers().stream().filter(filter).toList(), name);
    Map<Integer, Long> startValues = reader.get();
    return () ->
        reader.get().entrySet().stream()
            .mapToLong(entry -> entry.getValue() - startValues.getOrDefault(entry.getKey(), 0L))
            .sum();
  }

  private CompletableFuture<BrokerStatus> readMetric(BrokerInfo broker, String name) {
    var request =
        BrokerStatusRequest.newBuilder()
            .setBrokerId(broker.getBrokerId())
            .addMetricNames(name)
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
                    METRIC_TIMEOUT_NANOS,
                    (result, _) -> callback.accept(result)));
  }

  private DescribeClusterResponse describeCluster() {
    return CheckedClient.<DescribeClusterResponse>submitOperation(
            environment, callback -> new AdminCore(client).describeCluster(callback))
        .join();
  }
}
