package io.seglog.kafka.metadata;

import io.seglog.kafka.cluster.AdapterContext;
import io.seglog.membership.Member;
import io.seglog.metadata.operation.Operations;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ListTopics;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.OperationResult;
import io.seglog.protocol.message.ShardRequest;
import io.seglog.protocol.message.ShardResponse;
import io.seglog.protocol.message.TopicPage;
import io.seglog.protocol.message.TopicSummary;
import io.seglog.runtime.loop.FanOut;
import io.seglog.runtime.rpc.Endpoint;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Lists the last known topics of a shard that has no quorum. As {@link RouteHints}, they may be
 * stale or deleted.
 *
 * @param visitor receives each page, and returns whether the listing continues
 * @param callback runs at the end, also if no replica answers
 */
record ReplicaListing(
    AdapterContext context,
    int intervalEpoch,
    Predicate<List<TopicSummary>> visitor,
    Runnable callback) {
  private record Reply(Member voter, TopicPage page) {}

  /** Continues with the one of {@code voters} that knows the most topics. */
  void listTopics(List<Member> voters, ListTopics request) {
    ShardRequest shardRequest =
        ShardRequest.newBuilder()
            .setShardId(request.getShardId())
            .setAllowsStaleListing(true)
            .addOperations(
                Operation.newBuilder().setListTopics(request).setIntervalEpoch(intervalEpoch))
            .build();
    FanOut.<Member, Optional<Reply>>collectValues(
        voters,
        (voter, done) ->
            context
                .localLoop()
                .context()
                .rpc()
                .call(
                    Endpoint.ofControlLoop(voter.info()),
                    Operations.SHARD_REQUEST,
                    shardRequest,
                    RouteHints.REPLICA_TIMEOUT_NANOS,
                    result -> done.accept(parsePage(result).map(page -> new Reply(voter, page)))),
        replies ->
            replies.stream()
                .flatMap(Optional::stream)
                .max(
                    Comparator.comparingLong((Reply reply) -> reply.page().getShardRangeCount())
                        .thenComparingInt(reply -> reply.page().getTopicsCount()))
                .ifPresentOrElse(reply -> visitPage(reply, request), callback));
  }

  private void visitPage(Reply reply, ListTopics request) {
    List<TopicSummary> topics = reply.page().getTopicsList();
    if (visitor.test(topics) && reply.page().getHasMore()) {
      listTopics(
          List.of(reply.voter()),
          request.toBuilder().setAfterName(topics.getLast().getName()).build());
    } else {
      callback.run();
    }
  }

  private static Optional<TopicPage> parsePage(Result<ShardResponse> result) {
    return result.isFailure()
        ? Optional.empty()
        : Operations.parseOnlyResult(result.getValue()).map(OperationResult::getTopicPage);
  }
}
