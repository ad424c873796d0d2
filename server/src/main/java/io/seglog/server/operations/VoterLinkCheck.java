package io.seglog.server.operations;

import io.seglog.membership.Member;
import io.seglog.membership.ShardMap;
import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.MessageType;
import io.seglog.protocol.Result;
import io.seglog.protocol.RpcMethod;
import io.seglog.protocol.message.BrokerSelection;
import io.seglog.protocol.message.ClusterHealth;
import io.seglog.protocol.message.ClusterHealthRequest;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.Liveness;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.runtime.loop.FanOut;
import io.seglog.runtime.rpc.Endpoint;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Finds voters of one shard that cannot call each other. Followers exchange no messages, so neither
 * Raft nor gossip notices that before the stop of a third voter needs their link.
 */
record VoterLinkCheck(ShardMap shardMap, BrokerCaller caller) {
  /** The response has those of the requested brokers that the receiver cannot call. */
  static final RpcMethod<BrokerSelection, BrokerSelection> CHECK_LINKS =
      new RpcMethod<>(MessageType.CHECK_LINKS, BrokerSelection.parser(), BrokerSelection.parser());

  /** With more voters, only the shards of the request's detailed brokers are checked. */
  private static final int MAX_VOTER_COUNT = 64;

  private record Link(int sourceId, int targetId) {}

  void probeBrokers(BrokerSelection request, Consumer<Result<BrokerSelection>> callback) {
    var unreachable = BrokerSelection.newBuilder();
    FanOut.<Integer, Boolean>collectValues(
        request.getBrokerIdsList(),
        (brokerId, done) ->
            caller.callBroker(
                brokerId,
                ClientMethods.PING,
                Empty.getDefaultInstance(),
                result -> {
                  if (result.isFailure()) {
                    unreachable.addBrokerIds(brokerId);
                  }
                  done.accept(true);
                }),
        _ -> callback.accept(Result.ofValue(unreachable.build())));
  }

  /** The result has only a problem and stop blockers, if any link is cut. */
  void checkLinks(
      ClusterHealthRequest request,
      List<Integer> excludedIds,
      Consumer<Result<ClusterHealth>> callback) {
    List<ShardInfo> shards = selectShards(request);
    Map<Integer, Set<Integer>> peerIdsByVoter = new TreeMap<>();
    for (ShardInfo shard : shards) {
      List<Integer> voterIds =
          shard.getVoterIdsList().stream()
              .filter(voterId -> !excludedIds.contains(voterId) && isAlive(voterId))
              .toList();
      voterIds.forEach(voterId ->
          peerIdsByVoter.computeIfAbsent(voterId, _ -> new TreeSet<>()).addAll(voterIds));
    }
    peerIdsByVoter.forEach((voterId, peerIds) -> peerIds.remove(voterId));
    FanOut.<Map.Entry<Integer, Set<Integer>>, List<Link>>collectValues(
        new ArrayList<>(peerIdsByVoter.entrySet()),
        (entry, done) -> findCutLinks(entry.getKey(), entry.getValue(), done),
        links ->
            callback.accept(
                Result.ofValue(
                    createHealth(shards, links.stream().flatMap(List::stream).toList()))));
  }

  private List<ShardInfo> selectShards(ClusterHealthRequest request) {
    List<ShardInfo> shards = shardMap.listShards();
    if (shards.stream().flatMap(shard -> shard.getVoterIdsList().stream()).distinct().count()
        <= MAX_VOTER_COUNT) {
      return shards;
    }
    var brokerIds = new TreeSet<>(request.getDetailedBrokers().getBrokerIdsList());
    return shards.stream()
        .filter(shard -> shard.getVoterIdsList().stream().anyMatch(brokerIds::contains))
        .toList();
  }

  private boolean isAlive(int brokerId) {
    Member member = caller.membership().findMember(brokerId);
    return member != null && member.liveness() == Liveness.ALIVE;
  }

  /** The links of a voter that does not answer are unknown, and so count as cut. */
  private void findCutLinks(int voterId, Set<Integer> peerIds, Consumer<List<Link>> callback) {
    caller
        .rpc()
        .call(
            Endpoint.ofControlLoop(
                Objects.requireNonNull(caller.membership().findMember(voterId)).info()),
            CHECK_LINKS,
            BrokerSelection.newBuilder().addAllBrokerIds(peerIds).build(),
            BrokerCaller.TIMEOUT_NANOS * 3 / 2,
            result -> {
              Collection<Integer> unreachableIds =
                  result.isSuccess() ? result.getValue().getBrokerIdsList() : peerIds;
              callback.accept(
                  unreachableIds.stream().map(peerId -> new Link(voterId, peerId)).toList());
            });
  }

  private static ClusterHealth createHealth(List<ShardInfo> shards, List<Link> cutLinks) {
    var health = ClusterHealth.newBuilder();
    var descriptions = new TreeSet<String>();
    for (Link link : cutLinks) {
      descriptions.add(link.sourceId() + " to " + link.targetId());
      List<Integer> endIds = List.of(link.sourceId(), link.targetId());
      for (ShardInfo shard : shards) {
        if (shard.getVoterIdsList().containsAll(endIds)) {
          String reason =
              "its fellow voters %d and %d of shard %d may be unable to reach each other"
                  .formatted(link.sourceId(), link.targetId(), shard.getShardId());
          shard.getVoterIdsList().stream()
              .filter(voterId -> !endIds.contains(voterId))
              .forEach(voterId -> health.putStopBlockers(voterId, reason));
        }
      }
    }
    if (!descriptions.isEmpty()) {
      health
          .addProblemsBuilder()
          .setDescription(
              "calls between voters that fail or cannot be checked: "
                  + HealthReport.formatIds(descriptions))
          .setRemedy("check the network and the firewall between these brokers");
    }
    return health.build();
  }
}
