package io.seglog.kafka.admin;

import static java.util.Objects.requireNonNull;

import io.seglog.kafka.cluster.AdapterContext;
import io.seglog.kafka.cluster.RangeServices;
import io.seglog.kafka.connection.ApiRegistry;
import io.seglog.kafka.connection.KafkaCall;
import io.seglog.metadata.operation.Operations;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.TopicNames;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.runtime.limits.ConcurrencyLimiter;
import io.seglog.runtime.loop.FanOut;
import io.seglog.runtime.loop.SlicedIteration;
import io.seglog.security.TopicAuthorizer;
import io.seglog.security.policy.Permission;
import io.seglog.security.policy.ResourceKind;
import io.seglog.storage.SegmentStore;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.kafka.common.message.DescribeLogDirsRequestData;
import org.apache.kafka.common.message.DescribeLogDirsResponseData;
import org.apache.kafka.common.message.DescribeLogDirsResponseData.DescribeLogDirsPartition;
import org.apache.kafka.common.message.DescribeLogDirsResponseData.DescribeLogDirsResult;
import org.apache.kafka.common.message.DescribeLogDirsResponseData.DescribeLogDirsTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeLogDirsRequest;

/**
 * Serves DescribeLogDirs: the size of each partition's segment replicas on this broker. As in
 * Kafka, the sum over all brokers counts every copy.
 */
public final class LogDirectoryHandler {
  /** Tools show the name, and group by it. A broker has one data directory. */
  private static final String DIRECTORY_NAME = "data";

  private static final int MAX_RUNNING_LOOKUP_COUNT = 1024;
  private static final long LOOKUP_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private record LoopSizes(Map<RangeId, Long> sizeBytesByRange, long totalBytes, long freeBytes) {}

  private final AdapterContext context;
  private final ConcurrencyLimiter requestLimiter;

  public LogDirectoryHandler(AdapterContext context) {
    this.context = context;
    requestLimiter = new ConcurrencyLimiter(context.getEventLoop(), 1);
  }

  public void registerApis(ApiRegistry registry) {
    registry.registerApi(
        ApiKeys.DESCRIBE_LOG_DIRS,
        4,
        DescribeLogDirsRequest.class,
        call ->
            requestLimiter.<DescribeLogDirsResult>submitTask(
                done ->
                    FanOut.<RangeServices, LoopSizes>collectValues(
                        context.broker().dataLoops(),
                        this::measureLoop,
                        loops -> new Description(call, loops).describeTopics(done)),
                result ->
                    call.sendResponse(
                        new DescribeLogDirsResponseData().setResults(List.of(result)))));
  }

  private void measureLoop(RangeServices loop, Consumer<LoopSizes> callback) {
    context.runOnLoop(
        loop,
        () -> {
          SegmentStore store = loop.context().store();
          var sizes = new LoopSizes(new HashMap<>(), store.getTotalBytes(), store.getFreeBytes());
          SlicedIteration.visitItems(
              loop.getEventLoop(),
              store.listSegments().iterator(),
              segment -> {
                sizes.sizeBytesByRange.merge(
                    segment.getSegmentId().rangeId(), segment.getSizeBytes(), Long::sum);
                return 1;
              },
              () -> context.returnFromLoop(loop, () -> callback.accept(sizes)));
        });
  }

  /** One response. The store knows only topic ids, so each needs a lookup. */
  private final class Description {
    private final Map<TopicId, List<DescribeLogDirsPartition>> partitionsByTopic = new TreeMap<>();
    private final Set<Integer> failedShardIds = new HashSet<>();
    private final DescribeLogDirsResult result =
        new DescribeLogDirsResult().setLogDir(DIRECTORY_NAME);
    private final KafkaCall<DescribeLogDirsRequest> call;
    private final List<LoopSizes> loops;

    Description(KafkaCall<DescribeLogDirsRequest> call, List<LoopSizes> loops) {
      this.call = call;
      this.loops = loops;
      result
          .setTotalBytes(loops.getFirst().totalBytes)
          .setUsableBytes(loops.stream().mapToLong(LoopSizes::freeBytes).min().orElseThrow());
    }

    void describeTopics(Consumer<DescribeLogDirsResult> callback) {
      DescribeLogDirsRequestData request = call.getRequest().data();
      Set<Integer> nameHashes = new HashSet<>();
      if (request.topics() != null) {
        request.topics().forEach(topic -> nameHashes.add(TopicNames.hashName(topic.topic())));
      }
      SlicedIteration.visitItems(
          context.getEventLoop(),
          loops.stream()
              .map(loop -> loop.sizeBytesByRange.entrySet())
              .flatMap(Set::stream)
              .iterator(),
          entry -> {
            TopicId topicId = entry.getKey().getTopicId();
            if (request.topics() == null || nameHashes.contains(topicId.getNameHash())) {
              partitionsByTopic
                  .computeIfAbsent(topicId, _ -> new ArrayList<>())
                  .add(
                      new DescribeLogDirsPartition()
                          .setPartitionIndex(entry.getKey().index())
                          .setPartitionSize(entry.getValue()));
            }
            return 1;
          },
          () -> {
            var limiter = new ConcurrencyLimiter(context.getEventLoop(), MAX_RUNNING_LOOKUP_COUNT);
            FanOut.<TopicId, Boolean>collectValues(
                List.copyOf(partitionsByTopic.keySet()),
                (topicId, done) ->
                    limiter.submitTask(release -> describeTopic(topicId, release), done),
                _ -> callback.accept(result));
          });
    }

    /** Skips the topics of a shard that has failed once, so that it delays the response once. */
    private void describeTopic(TopicId topicId, Consumer<Boolean> callback) {
      int shardId = context.getMetadata().getShardId(topicId.getNameHash());
      if (failedShardIds.contains(shardId)) {
        callback.accept(false);
        return;
      }
      context
          .getMetadata()
          .submitOperation(
              Operations.createLookup(topicId),
              LOOKUP_TIMEOUT_NANOS,
              lookup -> {
                if (lookup.isSuccess()) {
                  addTopic(
                      lookup.getValue().getTopic().getName(),
                      requireNonNull(partitionsByTopic.get(topicId)));
                } else if (!lookup.hasErrorCode(ErrorCode.UNKNOWN_TOPIC)) {
                  failedShardIds.add(shardId);
                  result.setErrorCode(Errors.LEADER_NOT_AVAILABLE.code());
                }
                callback.accept(lookup.isSuccess());
              });
    }

    private void addTopic(String name, List<DescribeLogDirsPartition> partitions) {
      var requestedTopics = call.getRequest().data().topics();
      if (requestedTopics != null) {
        var requested = requestedTopics.find(name);
        Set<Integer> indexes = requested == null ? Set.of() : new HashSet<>(requested.partitions());
        partitions.removeIf(partition -> !indexes.contains(partition.partitionIndex()));
      }
      TopicAuthorizer authorizer = call.getConnection().getAuthorizer();
      if (!partitions.isEmpty()
          && (authorizer == null
              || authorizer
                  .getPrincipal()
                  .isAllowed(Permission.DESCRIBE, ResourceKind.TOPIC, name))) {
        partitions.sort(Comparator.comparingInt(DescribeLogDirsPartition::partitionIndex));
        result.topics().add(new DescribeLogDirsTopic().setName(name).setPartitions(partitions));
      }
    }
  }
}
