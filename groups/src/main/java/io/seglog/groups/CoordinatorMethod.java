package io.seglog.groups;

import com.google.protobuf.MessageLite;
import io.seglog.groups.coordinator.CoordinatorLocator;
import io.seglog.groups.query.ShardAccess;
import io.seglog.membership.Member;
import io.seglog.protocol.MessageType;
import io.seglog.protocol.Result;
import io.seglog.protocol.RpcMethod;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.runtime.rpc.RpcNode;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * A request to a coordinator: a broker-only RPC, or a direct call if this broker is the receiver.
 */
final class CoordinatorMethod<Q extends MessageLite, R extends MessageLite> {
  /** Covers a lookup, an epoch advance and a commit that each take almost their whole timeout. */
  private static final long TIMEOUT_NANOS = 3 * ShardAccess.TIMEOUT_NANOS;

  private final RpcNode rpc;
  private final CoordinatorLocator locator;
  private final Predicate<String> holdsGroup;
  private final RpcMethod<Q, R> method;
  private final BiConsumer<Q, Consumer<Result<R>>> handler;

  /** Registers {@code handler} for {@code type}, with the messages of {@code clientMethod}. */
  CoordinatorMethod(
      RpcNode rpc,
      CoordinatorLocator locator,
      Predicate<String> holdsGroup,
      MessageType type,
      RpcMethod<Q, R> clientMethod,
      BiConsumer<Q, Consumer<Result<R>>> handler) {
    this.rpc = rpc;
    this.locator = locator;
    this.holdsGroup = holdsGroup;
    this.handler = handler;
    method = new RpcMethod<>(type, clientMethod.requestParser(), clientMethod.responseParser());
    rpc.registerMethod(method, call -> handler.accept(call.getRequest(), call::sendResult));
  }

  void callCoordinator(String group, Q request, Consumer<Result<R>> callback) {
    if (holdsGroup.test(group)) {
      handler.accept(request, callback);
      return;
    }
    Result.<Member, R>forwardFailure(
            callback, coordinator -> callBroker(coordinator, request, callback))
        .accept(locator.findCoordinator(group));
  }

  void callBroker(Member broker, Q request, Consumer<Result<R>> callback) {
    if (locator.isLocal(broker)) {
      handler.accept(request, callback);
    } else {
      rpc.call(Endpoint.ofControlLoop(broker.info()), method, request, TIMEOUT_NANOS, callback);
    }
  }
}
