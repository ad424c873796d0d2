package io.seglog.server.operations;

import io.seglog.protocol.Result;
import io.seglog.protocol.message.BrokerSelection;
import io.seglog.protocol.message.ClusterHealth;
import io.seglog.protocol.message.ClusterHealthRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Runs one costly check at a time. Callers share the next one, which starts after their calls, so
 * no result is stale. It has the details that any of them has requested.
 */
final class SharedHealthCheck {
  private record Caller(ClusterHealthRequest request, Consumer<Result<ClusterHealth>> callback) {}

  private final Executor starter;
  private final BiConsumer<ClusterHealthRequest, Consumer<Result<ClusterHealth>>> check;
  private final List<Caller> nextCallers = new ArrayList<>();
  private boolean running;

  SharedHealthCheck(
      Executor starter, BiConsumer<ClusterHealthRequest, Consumer<Result<ClusterHealth>>> check) {
    this.starter = starter;
    this.check = check;
  }

  void getHealth(ClusterHealthRequest request, Consumer<Result<ClusterHealth>> callback) {
    nextCallers.add(new Caller(request, callback));
    if (!running) {
      running = true;
      starter.execute(this::startNextCheck);
    }
  }

  private void startNextCheck() {
    List<Caller> callers = List.copyOf(nextCallers);
    nextCallers.clear();
    running = !callers.isEmpty();
    if (running) {
      check.accept(
          mergeRequests(callers.stream().map(Caller::request).toList()),
          result -> {
            callers.forEach(caller -> caller.callback().accept(result));
            startNextCheck();
          });
    }
  }

  private static ClusterHealthRequest mergeRequests(List<ClusterHealthRequest> requests) {
    if (!requests.stream().allMatch(ClusterHealthRequest::hasDetailedBrokers)) {
      return ClusterHealthRequest.getDefaultInstance();
    }
    List<Integer> brokerIds =
        requests.stream()
            .flatMap(request -> request.getDetailedBrokers().getBrokerIdsList().stream())
            .distinct()
            .limit(ClusterHealthService.MAX_PENDING_DETAIL_COUNT + 1)
            .toList();
    if (brokerIds.size() > ClusterHealthService.MAX_PENDING_DETAIL_COUNT) {
      // All brokers are fewer than the requested ids.
      return ClusterHealthRequest.getDefaultInstance();
    }
    return ClusterHealthRequest.newBuilder()
        .setDetailedBrokers(BrokerSelection.newBuilder().addAllBrokerIds(brokerIds))
        .build();
  }
}
