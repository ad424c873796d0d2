package io.seglog.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.common.ClientLoop;
import io.seglog.client.consumer.StartPosition;
import io.seglog.client.group.GroupConsumer;
import io.seglog.client.group.GroupConsumerConfig;
import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.GroupMethods;
import io.seglog.protocol.Result;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.FindOffsetResponse;
import io.seglog.protocol.message.GroupHeartbeatResponse;
import io.seglog.protocol.message.GroupOffsetsResponse;
import io.seglog.protocol.message.TopicAssignment;
import io.seglog.protocol.message.TopicOffsets;
import io.seglog.runtime.rpc.RpcNode;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A new {@code LATEST} group starts on a topic of two ranges. */
class LatestStartTest {
  private static final long END_OFFSET = 25;

  private final TopicOffsets.Builder storedOffsets =
      TopicOffsets.newBuilder()
          .setTopic(ScriptedCluster.TOPIC)
          .setRangeCount(2)
          .setTopicId(new TopicId(1, 2).toKey());

  @Test
  void startsAvailableRangeBeforeLookupOfOtherRangeTimesOut() throws IOException {
    assertThat(pollForFiveSeconds(1)).isEqualTo(Map.of(0, END_OFFSET));
  }

  @Test
  void startsInitialRangeAtItsEndAlthoughAnotherHasOffset() throws IOException {
    storedOffsets.setInitialRangeCount(2).addOffsetsBuilder().setOffset(7);

    assertThat(pollForFiveSeconds(2)).isEqualTo(Map.of(0, 7L, 1, END_OFFSET));
  }

  /** Returns the committed offsets by range index. */
  private Map<Integer, Long> pollForFiveSeconds(int availableRangeCount) throws IOException {
    var cluster = new ScriptedCluster(1);
    cluster.routeCount = 2;
    cluster.rpcNodes.forEach(rpc -> registerMethods(rpc, availableRangeCount));
    var consumer =
        new GroupConsumer(
            new ClientLoop(cluster.client.getConfig(), cluster.client.getEnvironment()),
            GroupConsumerConfig.of("group", List.of(ScriptedCluster.TOPIC))
                .withInitialPosition(StartPosition.LATEST));
    for (int pollCount = 0; pollCount < 50; pollCount++) {
      // This thread runs the event loop, on which poll throws.
      CompletableFuture.runAsync(() -> consumer.poll(Duration.ZERO), Thread::startVirtualThread)
          .join();
      cluster.simulator.runFor(Duration.ofMillis(100));
    }
    var offsetsByIndex = new HashMap<Integer, Long>();
    storedOffsets
        .getOffsetsList()
        .forEach(offset -> offsetsByIndex.put(offset.getRangeIndex(), offset.getOffset()));
    return offsetsByIndex;
  }

  private void registerMethods(RpcNode rpc, int availableRangeCount) {
    var heartbeat =
        GroupHeartbeatResponse.newBuilder()
            .setEpoch(1)
            .setHeartbeatIntervalMillis(1000)
            .setSessionTimeoutMillis(30_000)
            .addAssignment(
                TopicAssignment.newBuilder()
                    .setTopic(ScriptedCluster.TOPIC)
                    .setTopicId(storedOffsets.getTopicId())
                    .addAllRangeIndexes(List.of(0, 1)))
            .build();
    rpc.registerMethod(GroupMethods.HEARTBEAT, call -> call.sendResult(Result.ofValue(heartbeat)));
    rpc.registerMethod(GroupMethods.FETCH_OFFSETS, call -> call.sendResult(createResponse()));
    rpc.registerMethod(
        GroupMethods.COMMIT_OFFSETS,
        call -> {
          TopicOffsets topic = call.getRequest().getTopics(0);
          storedOffsets
              .addAllOffsets(topic.getInitialOffsetsList())
              .addAllOffsets(topic.getOffsetsList());
          call.sendResult(createResponse());
        });
    rpc.registerMethod(
        ClientMethods.FIND_OFFSET,
        call ->
            call.sendResult(
                call.getRequest().getRange().getIndex() < availableRangeCount
                    ? Result.ofValue(FindOffsetResponse.newBuilder().setOffset(END_OFFSET).build())
                    : Result.ofFailure(ErrorCode.SHARD_UNAVAILABLE, "scripted")));
  }

  private Result<GroupOffsetsResponse> createResponse() {
    return Result.ofValue(GroupOffsetsResponse.newBuilder().addTopics(storedOffsets).build());
  }
}
