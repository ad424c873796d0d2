package io.seglog.simulation.coordinator;

import static java.util.Objects.requireNonNull;

import io.seglog.runtime.Cancellable;
import io.seglog.runtime.Environment;
import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.cluster.Sampler;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Repeats one request at a time on random brokers until it has a final response, without advancing
 * the simulation. Some attempts arrive seconds after their repetition, or lose their response.
 */
final class KafkaRoute {
  private static final Duration REQUEST_TIMEOUT = Duration.ofMillis(1500);

  private final SimulatedCluster cluster;
  private final Sampler sampler;
  private final Environment environment;
  private final String softwareName;
  private final double disturbanceProbability;
  private @Nullable SimulatedKafkaClient connection;
  private int preferredBrokerId = -1;
  private int connectedBrokerId;
  private @Nullable ApiMessage lastRefusal;

  KafkaRoute(
      SimulatedCluster cluster,
      Environment environment,
      String softwareName,
      double disturbanceProbability) {
    this.cluster = cluster;
    this.environment = environment;
    this.softwareName = softwareName;
    this.disturbanceProbability = disturbanceProbability;
    sampler = cluster.getSampler();
  }

  @Override
  public String toString() {
    return "brokerId=%d, lastRefusal=%s".formatted(connectedBrokerId, lastRefusal);
  }

  /** Sends the next request to {@code brokerId} or, if that is not ready, to any broker. */
  void switchBroker(int brokerId) {
    preferredBrokerId = brokerId;
    if (connection != null) {
      connection.close();
      connection = null;
    }
  }

  /** Reports the first response for which {@code errorReader} finds no retriable error. */
  void callApi(
      ApiMessage request,
      int version,
      Function<ApiMessage, Errors> errorReader,
      Consumer<ApiMessage> callback) {
    Runnable retry =
        () ->
            cluster.scheduleTask(
                sampler.drawDuration(1, 100),
                () -> callApi(request, version, errorReader, callback));
    if (connection == null) {
      openConnection(() -> callApi(request, version, errorReader, callback), retry);
    } else if (sampler.drawBoolean(disturbanceProbability)) {
      abandonRequest(request, version);
      retry.run();
    } else {
      sendRequest(
          request,
          version,
          retry,
          response -> {
            Errors error = errorReader.apply(response);
            lastRefusal = error == Errors.NONE ? null : response;
            if (!(error.exception() instanceof RetriableException)) {
              callback.accept(response);
              return;
            }
            // As real clients do, it keeps the connection to a broker that asks for a repetition.
            int leaderId = findLeaderHint(response);
            boolean keepsConnection =
                error == Errors.COORDINATOR_LOAD_IN_PROGRESS
                    || error == Errors.NOT_ENOUGH_REPLICAS
                    || leaderId == connectedBrokerId;
            if (!keepsConnection || sampler.drawBoolean(0.1)) {
              switchBroker(leaderId);
            }
            retry.run();
          });
    }
  }

  /**
   * Lets {@code request} arrive late on the current connection, if there is one, and drops that.
   */
  void abandonRequest(ApiMessage request, int version) {
    SimulatedKafkaClient abandoned = connection;
    if (abandoned != null) {
      connection = null;
      abandoned.setDecodingListener(abandoned::close);
      cluster.scheduleTask(
          sampler.drawDuration(0.1, 5000), () -> abandoned.sendRequest(request, version));
    }
  }

  private static int findLeaderHint(ApiMessage response) {
    return response instanceof ProduceResponseData produced
        ? TransactionRequests.getPartitionResponse(produced).currentLeader().leaderId()
        : -1;
  }

  private void openConnection(Runnable onOpen, Runnable retry) {
    List<SimulatedBroker> brokers =
        cluster.getBrokers().stream().filter(SimulatedBroker::isReady).toList();
    if (brokers.isEmpty()) {
      retry.run();
      return;
    }
    SimulatedBroker broker =
        cluster
            .findBroker(preferredBrokerId)
            .filter(brokers::contains)
            .orElseGet(() -> sampler.drawElement(brokers));
    connectedBrokerId = broker.getId();
    connection = new SimulatedKafkaClient(cluster, environment, broker);
    var handshake =
        new ApiVersionsRequestData()
            .setClientSoftwareName(softwareName)
            .setClientSoftwareVersion("1");
    sendRequest(handshake, 3, retry, _ -> onOpen.run());
  }

  private void sendRequest(
      ApiMessage request, int version, Runnable onTimeout, Consumer<ApiMessage> callback) {
    SimulatedKafkaClient client = requireNonNull(connection);
    Cancellable timer =
        cluster
            .getSimulator()
            .schedule(
                REQUEST_TIMEOUT,
                () -> {
                  client.setDecodingListener(() -> {});
                  switchBroker(-1);
                  onTimeout.run();
                });
    client.setDecodingListener(() -> {
      timer.cancel();
      callback.accept(client.takeResponse());
    });
    client.sendRequest(request, version);
  }
}
