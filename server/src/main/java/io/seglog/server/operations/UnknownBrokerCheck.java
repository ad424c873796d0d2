package io.seglog.server.operations;

import io.seglog.membership.Member;
import io.seglog.membership.gossip.MembershipService;
import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.BrokerDescription;
import io.seglog.protocol.message.DescribeClusterRequest;
import io.seglog.protocol.message.DescribeClusterResponse;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Liveness;
import io.seglog.runtime.loop.FanOut;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/**
 * Asks the other brokers before an operator gets a definite answer about an id that the local table
 * lacks. Gossip may not have reported a new broker yet, or a partition may hide it.
 */
record UnknownBrokerCheck(MembershipService membership, BrokerCaller caller) {
  private static final int MAX_WITNESS_COUNT = 32;

  /** Reports {@code UNKNOWN_BROKER} if a majority confirms it, and otherwise fails retryably. */
  <T> void reportUnknownBroker(int brokerId, Consumer<Result<T>> callback) {
    Result<T> localResult = caller.createUnknownBrokerResult(brokerId);
    if (!localResult.hasErrorCode(ErrorCode.UNKNOWN_BROKER)) {
      callback.accept(localResult);
      return;
    }
    askWitnesses(
        brokerId,
        Result.forwardFailure(
            callback,
            hasMajority ->
                callback.accept(
                    hasMajority
                        ? localResult
                        : Result.ofFailure(
                            ErrorCode.UNREACHABLE,
                            "broker %d is unknown, but no majority of the brokers can confirm that it has not joined"
                                .formatted(brokerId)))));
  }

  /** Fails retryably unless a majority confirms that no new broker has the id of a removed one. */
  void checkIdIsNotReused(int brokerId, Consumer<Result<Empty>> callback) {
    askWitnesses(
        brokerId,
        Result.forwardFailure(
            callback,
            hasMajority ->
                callback.accept(
                    hasMajority
                        ? Result.DONE
                        : Result.ofFailure(
                            ErrorCode.UNREACHABLE,
                            "broker %d was removed, but no majority of the brokers can confirm that no new broker has its id"
                                .formatted(brokerId)))));
  }

  /** Fails if a witness lists {@code brokerId}, and otherwise tells whether a majority answered. */
  private void askWitnesses(int brokerId, Consumer<Result<Boolean>> callback) {
    var peers = new ArrayList<>(membership.listMembers());
    peers.removeIf(
        peer -> caller.isLocal(peer.getBrokerId()) || membership.isLost(peer.identity()));
    if (peers.size() > MAX_WITNESS_COUNT) {
      Collections.shuffle(peers, caller.rpc().getEnvironment().random());
    }
    List<Member> livePeers =
        peers.stream().filter(peer -> peer.liveness() == Liveness.ALIVE).toList();
    var request =
        DescribeClusterRequest.newBuilder().addBrokerIds(brokerId).setOmitShards(true).build();
    FanOut.<Member, Result<DescribeClusterResponse>>collectValues(
        livePeers.stream().limit(MAX_WITNESS_COUNT).toList(),
        (witness, done) ->
            caller.callLastAddress(witness, ClientMethods.DESCRIBE_CLUSTER, request, done),
        views -> {
          if (views.stream()
              .filter(Result::isSuccess)
              .flatMap(view -> view.getValue().getBrokersList().stream())
              .anyMatch(broker -> isNewMember(brokerId, broker))) {
            callback.accept(
                Result.ofFailure(
                    ErrorCode.UNREACHABLE,
                    "broker %d has joined, but gossip has not yet reported that to broker %d"
                        .formatted(brokerId, membership.getLocalMember().getBrokerId())));
            return;
          }
          // With the local broker, half of the peers are a majority. Gossip vouches for unasked
          // ones.
          long failureCount = views.stream().filter(Result::isFailure).count();
          callback.accept(Result.ofValue(2 * (livePeers.size() - failureCount) >= peers.size()));
        });
  }

  /** After a removal, a witness can still list the removed directory, or an earlier one as dead. */
  private boolean isNewMember(int brokerId, BrokerDescription broker) {
    return broker.getIdentity().getBrokerId() == brokerId
        && (membership.findRemovedStorage(brokerId).isEmpty()
            || (broker.getLiveness() == Liveness.ALIVE
                && !membership.isRemoved(broker.getIdentity())));
  }
}
