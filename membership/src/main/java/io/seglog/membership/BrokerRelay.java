package io.seglog.membership;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.Failures;
import io.seglog.protocol.MessageType;
import io.seglog.protocol.Result;
import io.seglog.protocol.RpcMethod;
import io.seglog.protocol.message.BrokerInfo;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Liveness;
import io.seglog.protocol.message.RelayedCall;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.runtime.rpc.RpcCall;
import io.seglog.runtime.rpc.RpcNode;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Calls another broker, through a third one while the direct link is down. That is the case if a
 * call and a direct ping have failed, and a relayed ping has succeeded. Only {@link #queryBroker}
 * repeats a call; otherwise the relay serves the caller's next attempt. An instance belongs to one
 * loop.
 */
public final class BrokerRelay {
  private static final long PING_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /**
   * The handlers of these types do not depend on which broker's connection has the request. A
   * caller's ping tests the direct link, so it is never relayed.
   */
  private static final Set<MessageType> RELAYED_TYPES =
      EnumSet.of(
          MessageType.READ_SEGMENT,
          MessageType.FENCE,
          MessageType.RECOVER,
          MessageType.RANGE_CHANGE,
          MessageType.DELETE_REPLICAS,
          MessageType.REPAIR,
          MessageType.COLLECT_USAGE,
          MessageType.LIST_LOCAL_TRANSACTIONS,
          MessageType.PING_TRANSACTION_LISTER,
          MessageType.LIST_TRANSACTION_EVIDENCE);

  private final RpcNode rpc;
  private final Membership membership;
  private final Map<Integer, Integer> relayIdsByTarget = new HashMap<>();
  private final Set<Integer> probedTargetIds = new HashSet<>();
  private int nextRelayIndex;

  public BrokerRelay(RpcNode rpc, Membership membership) {
    this.rpc = rpc;
    this.membership = membership;
  }

  /** Makes the data loop of {@code rpc} forward the calls of other brokers. */
  public static void registerHandler(RpcNode rpc, Membership membership) {
    rpc.registerMethod(
        createOpaqueMethod(MessageType.RELAY_CALL, RelayedCall.parser()),
        call -> forwardCall(rpc, membership, call));
  }

  /** {@code callback} gets the attachment of the response, which is valid only during the call. */
  public <Q extends MessageLite, R extends MessageLite> void callBroker(
      Endpoint target,
      RpcMethod<Q, R> method,
      Q request,
      long timeoutNanos,
      BiConsumer<Result<R>, ByteBuf> callback) {
    boolean mayRelay = RELAYED_TYPES.contains(method.type());
    Member relay = mayRelay ? findRelay(target.brokerId()) : null;
    BiConsumer<Result<R>, ByteBuf> onResult =
        (result, attachment) -> {
          if (mayRelay && result.isFailure() && Failures.isLinkFailure(result.getFailure())) {
            if (relay != null) {
              relayIdsByTarget.remove(target.brokerId(), relay.getBrokerId());
            }
            probeLink(target);
          }
          callback.accept(result, attachment);
        };
    if (relay == null) {
      rpc.getPooledChannel(target)
          .call(method, request, Unpooled.EMPTY_BUFFER, timeoutNanos, onResult);
    } else {
      probeLink(target);
      callThroughRelay(relay.info(), target, method, request, timeoutNanos, onResult);
    }
  }

  /**
   * Calls a {@code method} without side effects. After a link failure, it repeats the call once
   * through a relay, with a new {@code timeoutNanos}, if gossip has {@code target} alive.
   */
  public <Q extends MessageLite, R extends MessageLite> void queryBroker(
      Endpoint target,
      RpcMethod<Q, R> method,
      Q request,
      long timeoutNanos,
      Consumer<Result<R>> callback) {
    callBroker(
        target,
        method,
        request,
        timeoutNanos,
        (result, _) -> {
          Member member = membership.findMember(target.brokerId());
          boolean mayRepeat =
              result.isFailure()
                  && Failures.isLinkFailure(result.getFailure())
                  && member != null
                  && member.liveness() == Liveness.ALIVE;
          Member relay = mayRepeat ? selectRelay(target.brokerId()) : null;
          if (relay == null) {
            callback.accept(result);
          } else {
            callThroughRelay(
                relay.info(),
                target,
                method,
                request,
                timeoutNanos,
                (relayed, _) -> callback.accept(relayed));
          }
        });
  }

  private @Nullable Member findRelay(int targetId) {
    Integer relayId = relayIdsByTarget.get(targetId);
    Member relay = relayId == null ? null : membership.findMember(relayId);
    return relay != null && relay.liveness() == Liveness.ALIVE ? relay : null;
  }

  /** Ends the use of a relay if {@code target} answers directly, and otherwise tries one relay. */
  public void probeLink(Endpoint target) {
    int targetId = target.brokerId();
    Member member = membership.findMember(targetId);
    if (member == null || member.isDead() || !probedTargetIds.add(targetId)) {
      return;
    }
    rpc.call(
        target,
        ClientMethods.PING,
        Empty.getDefaultInstance(),
        PING_TIMEOUT_NANOS,
        result -> {
          if (result.isSuccess()) {
            relayIdsByTarget.remove(targetId);
          }
          Member relay =
              result.isFailure() && findRelay(targetId) == null ? selectRelay(targetId) : null;
          if (relay == null) {
            probedTargetIds.remove(targetId);
          } else {
            probeRelay(relay, target);
          }
        });
  }

  private void probeRelay(Member relay, Endpoint target) {
    callThroughRelay(
        relay.info(),
        target,
        ClientMethods.PING,
        Empty.getDefaultInstance(),
        PING_TIMEOUT_NANOS,
        (result, _) -> {
          probedTargetIds.remove(target.brokerId());
          if (result.isSuccess()) {
            relayIdsByTarget.put(target.brokerId(), relay.getBrokerId());
          }
        });
  }

  /** Returns the candidates in turn, because some may not reach {@code targetId} either. */
  private @Nullable Member selectRelay(int targetId) {
    int localId = membership.getLocalMember().getBrokerId();
    List<Member> candidates =
        membership.listMembers().stream()
            .filter(member -> member.getBrokerId() != localId && member.getBrokerId() != targetId)
            .filter(member -> member.liveness() == Liveness.ALIVE)
            .toList();
    return candidates.isEmpty()
        ? null
        : candidates.get(Math.floorMod(localId + nextRelayIndex++, candidates.size()));
  }

  private <Q extends MessageLite, R extends MessageLite> void callThroughRelay(
      BrokerInfo relay,
      Endpoint target,
      RpcMethod<Q, R> method,
      Q request,
      long timeoutNanos,
      BiConsumer<Result<R>, ByteBuf> callback) {
    rpc.getPooledChannel(Endpoint.ofDataLoop(relay, target.service() % relay.getDataLoopCount()))
        .call(
            new RpcMethod<>(MessageType.RELAY_CALL, RelayedCall.parser(), method.responseParser()),
            RelayedCall.newBuilder()
                .setBrokerId(target.brokerId())
                .setService(target.service())
                .setType(method.type().getCode())
                .setRequest(request.toByteString())
                .setTimeoutNanos(timeoutNanos)
                .build(),
            Unpooled.EMPTY_BUFFER,
            timeoutNanos,
            callback);
  }

  /** Calls the target directly, so relays form no chain. */
  private static void forwardCall(
      RpcNode rpc, Membership membership, RpcCall<RelayedCall, Empty> call) {
    RelayedCall relayed = call.getRequest();
    MessageType type = MessageType.findByCode(relayed.getType());
    Member target = membership.isReady() ? membership.findMember(relayed.getBrokerId()) : null;
    if (type == null || (type != MessageType.PING && !RELAYED_TYPES.contains(type))) {
      call.sendFailure(ErrorCode.UNSUPPORTED, "type=" + relayed.getType() + " is not relayed");
      return;
    }
    if (target == null) {
      call.sendFailure(
          ErrorCode.UNREACHABLE, "brokerId=" + relayed.getBrokerId() + " is not a known member");
      return;
    }
    Empty request;
    try {
      request = Empty.parseFrom(relayed.getRequest());
    } catch (InvalidProtocolBufferException e) {
      call.sendFailure(ErrorCode.INVALID_REQUEST, "request is malformed: " + e.getMessage());
      return;
    }
    Endpoint controlLoop = Endpoint.ofControlLoop(target.info());
    rpc.getPooledChannel(
            new Endpoint(controlLoop.address(), relayed.getService(), controlLoop.brokerId()))
        .call(
            createOpaqueMethod(type, Empty.parser()),
            request,
            Unpooled.EMPTY_BUFFER,
            relayed.getTimeoutNanos(),
            (result, attachment) -> {
              if (result.isSuccess()) {
                call.sendResponse(result.getValue(), attachment);
              } else {
                call.sendFailure(result.getFailure());
              }
            });
  }

  /** {@link Empty} keeps all fields of any message as unknown fields, and writes them again. */
  private static <Q extends MessageLite> RpcMethod<Q, Empty> createOpaqueMethod(
      MessageType type, Parser<Q> requestParser) {
    return new RpcMethod<>(type, requestParser, Empty.parser());
  }
}
