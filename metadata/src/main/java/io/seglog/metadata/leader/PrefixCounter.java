package io.seglog.metadata.leader;

import io.seglog.membership.Member;
import io.seglog.membership.Membership;
import io.seglog.membership.TopicCap;
import io.seglog.metadata.MetadataService;
import io.seglog.metadata.operation.Operations;
import io.seglog.metadata.state.Topic;
import io.seglog.metadata.state.TopicTable;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.CountPrefix;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.OperationResult;
import io.seglog.protocol.message.PrefixCount;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.protocol.message.ShardRequest;
import io.seglog.protocol.message.ShardResponse;
import io.seglog.runtime.loop.FanOut;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.runtime.rpc.RpcNode;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Counts the topics and ranges of one prefix in shards. A shard without a quorum must not stop the
 * others, so it counts as in the applied state of its remaining replicas.
 */
public final class PrefixCounter {
  private static final long LEADER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long REPLICA_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final RpcNode rpc;
  private final Membership membership;
  private final MetadataService metadata;
  private final String prefix;

  /** The shards whose leader is not awaited again until a replica knows one. */
  private final Set<Integer> silentShardIds = new HashSet<>();

  public PrefixCounter(
      RpcNode rpc, Membership membership, MetadataService metadata, String prefix) {
    this.rpc = rpc;
    this.membership = membership;
    this.metadata = metadata;
    this.prefix = prefix;
  }

  /** Reports one count for each shard. That of a shard of which nobody answers covers no hash. */
  public void countShards(List<ShardInfo> shards, Consumer<List<PrefixCount>> callback) {
    FanOut.collectValues(shards, this::countShard, callback);
  }

  /**
   * Returns false if a shard has not answered, or has split and no longer counts topics that no
   * other count has.
   */
  public static boolean coversAllHashes(List<PrefixCount> counts) {
    return counts.stream().mapToLong(PrefixCount::getHashCount).sum() == Integer.MAX_VALUE + 1L;
  }

  public static TopicCap sumExisting(List<PrefixCount> counts) {
    return counts.stream()
        .map(count -> new TopicCap(count.getTopicCount(), count.getRangeCount()))
        .reduce(TopicCap.ZERO, TopicCap::add);
  }

  /** Returns the part of {@code prefix} in one replica of {@code shard}, without claims. */
  static PrefixCount.Builder countTopics(TopicTable topics, ShardInfo shard, String prefix) {
    long topicCount = 0;
    long rangeCount = 0;
    for (Topic topic : topics.listTopicsFrom(prefix)) {
      if (!topic.getName().startsWith(prefix)) {
        break;
      }
      topicCount++;
      rangeCount += topic.getRangeCount();
    }
    return PrefixCount.newBuilder()
        .setTopicCount(topicCount)
        .setRangeCount(rangeCount)
        .setHashCount((long) shard.getLastHash() - shard.getFirstHash() + 1);
  }

  private void countShard(ShardInfo shard, Consumer<PrefixCount> callback) {
    if (!silentShardIds.contains(shard.getShardId())) {
      askLeader(shard, callback);
      return;
    }
    askReplicas(
        shard,
        responses -> {
          if (responses.stream().anyMatch(ShardResponse::hasLeaderId)) {
            askLeader(shard, callback);
          } else {
            callback.accept(mergeCounts(responses));
          }
        });
  }

  private void askLeader(ShardInfo shard, Consumer<PrefixCount> callback) {
    metadata.submitOperation(
        createOperation(shard),
        LEADER_TIMEOUT_NANOS,
        result -> {
          if (result.isSuccess()) {
            silentShardIds.remove(shard.getShardId());
            callback.accept(result.getValue().getPrefixCount());
          } else {
            silentShardIds.add(shard.getShardId());
            askReplicas(shard, responses -> callback.accept(mergeCounts(responses)));
          }
        });
  }

  private void askReplicas(ShardInfo shard, Consumer<List<ShardResponse>> callback) {
    ShardRequest request =
        ShardRequest.newBuilder()
            .setShardId(shard.getShardId())
            .setAllowsStaleListing(true)
            .addOperations(createOperation(shard))
            .build();
    FanOut.<Member, Result<ShardResponse>>collectValues(
        shard.getVoterIdsList().stream()
            .flatMap(brokerId -> Stream.ofNullable(membership.findMember(brokerId)))
            .filter(voter -> !voter.isDead())
            .toList(),
        (voter, done) ->
            rpc.call(
                Endpoint.ofControlLoop(voter.info()),
                Operations.SHARD_REQUEST,
                request,
                REPLICA_TIMEOUT_NANOS,
                done),
        results ->
            callback.accept(
                results.stream().filter(Result::isSuccess).map(Result::getValue).toList()));
  }

  private Operation createOperation(ShardInfo shard) {
    return Operation.newBuilder()
        .setCountPrefix(CountPrefix.newBuilder().setShardId(shard.getShardId()).setPrefix(prefix))
        .build();
  }

  /** A replica may lag, so the highest counts apply, within the interval after the last split. */
  private static PrefixCount mergeCounts(List<ShardResponse> responses) {
    return responses.stream()
        .flatMap(PrefixCounter::parseCount)
        .reduce((first, second) ->
            PrefixCount.newBuilder()
                .setTopicCount(Math.max(first.getTopicCount(), second.getTopicCount()))
                .setRangeCount(Math.max(first.getRangeCount(), second.getRangeCount()))
                .setHashCount(Math.min(first.getHashCount(), second.getHashCount()))
                .build())
        .orElse(PrefixCount.getDefaultInstance());
  }

  private static Stream<PrefixCount> parseCount(ShardResponse response) {
    return Operations.parseOnlyResult(response).map(OperationResult::getPrefixCount).stream();
  }
}
