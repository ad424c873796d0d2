package io.seglog.server.operations;

import io.seglog.membership.Member;
import io.seglog.membership.gossip.MembershipService;
import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.BrokerDescription;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.BrokerLoad;
import io.seglog.protocol.message.DescribeClusterRequest;
import io.seglog.protocol.message.DescribeClusterResponse;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Liveness;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.runtime.loop.FanOut;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Verifies that no broker runs on a data directory before {@code declare-lost} excludes it. The
 * local table is insufficient, because an isolated broker considers every other one dead. So does
 * the minority side of a partition, and the verdict therefore needs a majority of the other
 * members. The broker itself counts against the verdict if its host does not respond.
 */
record LossVerifier(MembershipService membership, BrokerCaller caller) {
  private static final int MAX_WITNESS_COUNT = 4;

  private record Reply(int brokerId, Result<DescribeClusterResponse> view) {
    boolean isFromHost() {
      return view.isSuccess() || view.hasErrorCode(ErrorCode.CONNECTION_REFUSED);
    }
  }

  /** Each failure is retryable, because gossip may not have noticed the fault yet. */
  void verifyLoss(BrokerIdentity storage, Consumer<Result<Empty>> callback) {
    int brokerId = storage.getBrokerId();
    Member member = membership.findMember(brokerId);
    if (membership.isLost(storage)) {
      callback.accept(Result.DONE);
      return;
    }
    if (member != null && isRunning(storage, member.identity(), member.liveness(), member.load())) {
      callback.accept(createRunningResult(brokerId));
      return;
    }
    List<Member> peers = listPeers(brokerId);
    List<Member> witnesses = selectWitnesses(peers);
    // With the local broker, half of the peers are a majority. Gossip vouches for unasked ones.
    long unaskedLiveCount =
        peers.stream().filter(peer -> isAlive(peer) && !witnesses.contains(peer)).count();
    long peerCount = peers.size() - countReplacedPeers(peers);
    boolean isVoter =
        membership.getShardMap().listShards().stream()
            .anyMatch(shard -> shard.getVoterIdsList().contains(brokerId));
    long peerCountWithTarget = 1 + (isVoter ? peers.size() : peerCount);
    var request =
        DescribeClusterRequest.newBuilder().addBrokerIds(brokerId).setOmitShards(true).build();
    FanOut.<Member, Reply>collectValues(
        Stream.concat(Stream.ofNullable(member), witnesses.stream())
            .filter(receiver -> !caller.isLocal(receiver.getBrokerId()))
            .toList(),
        (receiver, done) ->
            caller.callLastAddress(
                receiver,
                ClientMethods.DESCRIBE_CLUSTER,
                request,
                result -> done.accept(new Reply(receiver.getBrokerId(), result))),
        replies -> {
          boolean mayBePartitioned =
              replies.stream()
                  .anyMatch(reply -> reply.brokerId() == brokerId && !reply.isFromHost());
          long minPeerCount = Math.ceilDiv(mayBePartitioned ? peerCountWithTarget : peerCount, 2);
          long minViewCount =
              peers.isEmpty() ? minPeerCount : Math.max(1, minPeerCount - unaskedLiveCount);
          List<DescribeClusterResponse> views =
              replies.stream()
                  .map(Reply::view)
                  .filter(Result::isSuccess)
                  .map(Result::getValue)
                  .toList();
          callback.accept(checkViews(storage, views, minViewCount));
        });
  }

  /** Returns the members other than the local broker and {@code brokerId}, in random order. */
  private List<Member> listPeers(int brokerId) {
    var members = new ArrayList<>(membership.listMembers());
    members.removeIf(member ->
        member.getBrokerId() == brokerId
            || caller.isLocal(member.getBrokerId())
            || membership.isLost(member.identity()));
    Collections.shuffle(members, caller.rpc().getEnvironment().random());
    return members;
  }

  /**
   * Counts the dead peers that vote in no shard. Returns 0 unless every shard has a live majority,
   * which at most one side of a partition can have.
   */
  private long countReplacedPeers(List<Member> peers) {
    var voterIds = new HashSet<Integer>();
    for (ShardInfo shard : membership.getShardMap().listShards()) {
      long liveCount =
          shard.getVoterIdsList().stream()
              .map(membership::findMember)
              .filter(voter -> voter != null && isAlive(voter))
              .count();
      if (2 * liveCount <= shard.getVoterIdsCount()) {
        return 0;
      }
      voterIds.addAll(shard.getVoterIdsList());
    }
    return voterIds.isEmpty()
        ? 0
        : peers.stream()
            .filter(peer -> peer.isDead() && !voterIds.contains(peer.getBrokerId()))
            .count();
  }

  /** Returns a few of {@code members}, preferably live ones. */
  private static List<Member> selectWitnesses(List<Member> members) {
    boolean hasLiveMember = members.stream().anyMatch(LossVerifier::isAlive);
    return members.stream()
        .filter(member -> !hasLiveMember || isAlive(member))
        .limit(MAX_WITNESS_COUNT)
        .toList();
  }

  private static boolean isAlive(Member member) {
    return member.liveness() == Liveness.ALIVE;
  }

  private static Result<Empty> checkViews(
      BrokerIdentity storage, List<DescribeClusterResponse> views, long minViewCount) {
    for (DescribeClusterResponse view : views) {
      for (BrokerDescription broker : view.getBrokersList()) {
        if (isRunning(storage, broker.getIdentity(), broker.getLiveness(), broker.getLoad())) {
          return createRunningResult(storage.getBrokerId());
        }
      }
    }
    return views.size() >= minViewCount
        ? Result.DONE
        : Result.ofFailure(
            ErrorCode.UNREACHABLE,
            "no majority of the other brokers can confirm that broker %d is down; start, reconnect or add brokers, and repeat the request"
                .formatted(storage.getBrokerId()));
  }

  private static boolean isRunning(
      BrokerIdentity storage, BrokerIdentity process, Liveness liveness, BrokerLoad load) {
    return process.getStorageId() == storage.getStorageId()
        && liveness == Liveness.ALIVE
        && !isDiskDown(load);
  }

  /** A failed Raft journal only refuses segments. */
  private static boolean isDiskDown(BrokerLoad load) {
    return load.getStorageDown()
        || (load.getRefusesSegments() && !load.getDiskFull() && !load.getMemoryExhausted());
  }

  private static Result<Empty> createRunningResult(int brokerId) {
    return Result.ofFailure(
        ErrorCode.REPLICA_UNAVAILABLE,
        "broker %1$d is running; stop it first, or run: seglog broker decommission %1$d"
            .formatted(brokerId));
  }
}
