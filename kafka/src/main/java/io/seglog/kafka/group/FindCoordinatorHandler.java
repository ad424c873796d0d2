package io.seglog.kafka.group;

import io.seglog.groups.coordinator.CoordinatorLocator;
import io.seglog.kafka.connection.ClientNetwork;
import io.seglog.kafka.connection.ClientProfile;
import io.seglog.kafka.gateway.GatewaySelector;
import io.seglog.membership.Member;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.BrokerInfo;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.transactions.TransactionCoordinator;
import java.util.function.Consumer;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FindCoordinatorRequest;
import org.jspecify.annotations.Nullable;

/** FindCoordinator. With a {@code gatewaySelector}, it names the gateway for every key. */
record FindCoordinatorHandler(
    CoordinatorLocator locator,
    TransactionCoordinator transactions,
    ClientProfile profile,
    ClientNetwork network,
    @Nullable GatewaySelector gatewaySelector,
    boolean mayLackMetadata,
    Runnable connectionCloser) {
  void findCoordinators(FindCoordinatorRequest request, Consumer<Result<ApiMessage>> callback) {
    var response = new FindCoordinatorResponseData();
    byte keyType = request.data().keyType();
    if (request.version() >= FindCoordinatorRequest.MIN_BATCHED_VERSION) {
      response.setCoordinators(
          request.data().coordinatorKeys().stream()
              .map(key -> findCoordinator(keyType, key))
              .toList());
    } else {
      var coordinator = findCoordinator(keyType, request.data().key());
      response
          .setErrorCode(coordinator.errorCode())
          .setErrorMessage(coordinator.errorMessage())
          .setNodeId(coordinator.nodeId())
          .setHost(coordinator.host())
          .setPort(coordinator.port());
    }
    callback.accept(Result.ofValue(response));
    if (locator.isolation().isIsolated()) {
      // Clients prefer an idle open connection, so they would ask this broker again.
      connectionCloser.run();
    }
  }

  private FindCoordinatorResponseData.Coordinator findCoordinator(byte keyType, String key) {
    var coordinator =
        new FindCoordinatorResponseData.Coordinator().setKey(key).setNodeId(-1).setPort(-1);
    boolean isGroup = keyType == FindCoordinatorRequest.CoordinatorType.GROUP.id();
    if (!isGroup && keyType != FindCoordinatorRequest.CoordinatorType.TRANSACTION.id()) {
      return coordinator
          .setErrorCode(Errors.INVALID_REQUEST.code())
          .setErrorMessage("Seglog does not support share groups");
    }
    // A KafkaJS consumer stops for good if no broker names a coordinator.
    Result<Member> result =
        (profile.handlesAllRetries() ? locator.checkConnected() : Result.DONE)
            .flatMap(_ -> isGroup ? findGroupCoordinator(key) : transactions.findCoordinator(key));
    if (result.isFailure()) {
      Errors error =
          Failures.isRetryable(result.getFailure())
              ? Errors.COORDINATOR_NOT_AVAILABLE
              : isGroup ? Errors.INVALID_GROUP_ID : Errors.INVALID_REQUEST;
      return coordinator
          .setErrorCode(error.code())
          .setErrorMessage(result.getFailure().getMessage());
    }
    BrokerInfo broker =
        network.findBrokerInfo(
            (gatewaySelector == null ? result.getValue() : gatewaySelector.selectGateway()).info());
    if (broker == null) {
      return coordinator
          .setErrorCode(Errors.COORDINATOR_NOT_AVAILABLE.code())
          .setErrorMessage("the coordinator has no listener " + network.listenerName());
    }
    return coordinator
        .setNodeId(broker.getBrokerId())
        .setHost(broker.getHost())
        .setPort(broker.getKafkaPort());
  }

  private Result<Member> findGroupCoordinator(String group) {
    if (mayLackMetadata) {
      return Result.ofFailure(ErrorCode.COORDINATOR_LOADING, "the cluster is restarting");
    }
    return group.isEmpty()
        ? Result.ofValue(locator.membership().getLocalMember())
        : locator.findCoordinator(group);
  }
}
