package io.seglog.systemtests.scale;

import io.seglog.client.admin.TopicDescription;
import io.seglog.client.common.TopicRange;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.protocol.message.ShardInfo;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Gatherers;

/**
 * The slowest appends of one part in one scenario, with the brokers and the shard on which each
 * depended. It keeps one append per topic, because one stall delays many. Thread-safe.
 */
final class SlowAppends {
  private static final int REPORTED_COUNT = 12;

  /**
   * An acknowledged append.
   *
   * @param sentNanos when the generator passed the record to its producer
   * @param isFirst whether its producer had no acknowledgement for the topic at the send
   */
  record Append(
      TopicRange range,
      long offset,
      long dueNanos,
      long sentNanos,
      long acknowledgedNanos,
      boolean isFirst) {
    long getLatencyNanos() {
      return acknowledgedNanos - dueNanos;
    }
  }

  /**
   * A row of the report. Points in time count from the start of the fault.
   *
   * @param generatorMs the part of the latency before the send
   * @param shardLeaders the shard's leader before the scenario and, if it changed, after it
   * @param openedMs when the segment that holds the record was opened
   * @param replicas the brokers of that segment, with its leader first
   * @param previousReplicas those of the segment before it
   */
  record Trace(
      long latencyMs,
      long dueMs,
      int part,
      long generatorMs,
      String range,
      boolean first,
      int shard,
      List<Integer> shardLeaders,
      long openedMs,
      List<Integer> replicas,
      List<Integer> previousReplicas) {}

  private final Map<String, Append> slowestByTopic = new ConcurrentHashMap<>();

  void addAppend(Append append) {
    slowestByTopic.merge(
        append.range().topic(),
        append,
        (first, second) -> first.getLatencyNanos() >= second.getLatencyNanos() ? first : second);
  }

  /** Reads the segments of the slowest appends, so the shards must be available again. */
  Trace[] traceAppends(ScenarioContext context, FaultPlan plan, List<ShardInfo> initialShards) {
    List<ShardInfo> finalShards = context.probe.listShards();
    return slowestByTopic.values().stream()
        .sorted(Comparator.comparingLong(Append::getLatencyNanos).reversed())
        .limit(REPORTED_COUNT)
        .gather(
            Gatherers.mapConcurrent(
                REPORTED_COUNT,
                append -> traceAppend(context, plan, append, List.of(initialShards, finalShards))))
        .toArray(Trace[]::new);
  }

  private static Trace traceAppend(
      ScenarioContext context, FaultPlan plan, Append append, List<List<ShardInfo>> shardMaps) {
    TopicRange range = append.range();
    TopicDescription description = context.client.getAdmin().describeTopic(range.topic()).join();
    List<SegmentInfo> segments =
        description.ranges().get(range.index()).segments().stream()
            .filter(segment -> segment.getBaseOffset() <= append.offset())
            .toList()
            .reversed();
    return new Trace(
        TimeUnit.NANOSECONDS.toMillis(append.getLatencyNanos()),
        TimeUnit.NANOSECONDS.toMillis(append.dueNanos() - context.getFaultNanos()),
        context.topics.partIndex(),
        TimeUnit.NANOSECONDS.toMillis(append.sentNanos() - append.dueNanos()),
        range.topic() + ":" + range.index(),
        append.isFirst(),
        description.info().getShardId(),
        shardMaps.stream()
            .flatMap(List::stream)
            .filter(shard -> shard.hasLeaderId() && ClusterProbe.ownsTopic(shard, range.topic()))
            .map(ShardInfo::getLeaderId)
            .distinct()
            .toList(),
        segments.isEmpty() ? 0 : segments.getFirst().getOpenedAtMillis() - plan.startEpochMillis(),
        listReplicaIds(segments, 0),
        listReplicaIds(segments, 1));
  }

  /** Returns an empty list if there is no segment at {@code index}, as after retention. */
  private static List<Integer> listReplicaIds(List<SegmentInfo> segments, int index) {
    return segments.stream()
        .skip(index)
        .limit(1)
        .flatMap(segment -> segment.getReplicasList().stream())
        .map(BrokerIdentity::getBrokerId)
        .toList();
  }
}
