package io.seglog.kafka.metadata;

import io.seglog.groups.statemachine.TopicUuids;
import io.seglog.kafka.cluster.AdapterContext;
import io.seglog.kafka.cluster.ShardMonitor;
import io.seglog.kafka.cluster.TopicDirectory;
import io.seglog.kafka.cluster.TopicSelector;
import io.seglog.kafka.connection.KafkaSettings;
import io.seglog.metadata.admin.Listing;
import io.seglog.metadata.admin.TopicAdmin;
import io.seglog.protocol.Result;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.TopicSummary;
import io.seglog.runtime.ConcurrencyLimiter;
import io.seglog.runtime.EventLoop;
import io.seglog.runtime.FanOut;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.Errors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Describes all topics, in bounded memory. One scan runs at a time, and the requests that arrive
 * during it share the next, so each sees every earlier creation and deletion.
 */
final class TopicCatalog {
  private static final Logger LOG = LoggerFactory.getLogger(TopicCatalog.class);
  private static final int BYTES_PER_TOPIC = 256;
  private static final int BYTES_PER_PARTITION = 200;
  private static final int MAX_CONCURRENT_LOOKUP_COUNT = 512;
  private static final long RESPONSE_DELAY_NANOS_PER_ENTRY = 500;

  private final EventLoop eventLoop;
  private final TopicDirectory directory;
  private final TopicDescriber describer;
  private final TopicAdmin admin;
  private final ConcurrencyLimiter lookups;
  private final long memoryBytes;
  private final LongAdder truncatedScanCount;
  private List<Consumer<Result<List<MetadataResponseTopic>>>> nextCallbacks = new ArrayList<>();
  private boolean scanning;

  /**
   * Supplies the names of a shard that has become unavailable, so that they do not look deleted.
   */
  private List<TopicSummary> lastSummaries = List.of();

  TopicCatalog(AdapterContext context, TopicDirectory directory, TopicDescriber describer) {
    this.directory = directory;
    this.describer = describer;
    eventLoop = context.getEventLoop();
    admin = context.createTopicAdmin();
    lookups = new ConcurrencyLimiter(context.getEventLoop(), MAX_CONCURRENT_LOOKUP_COUNT);
    memoryBytes = context.getLoopMemoryBytes();
    truncatedScanCount =
        context.registerCounter(
            "kafka_truncated_topic_listings",
            "Listings of all topics that omitted partitions to save memory.");
  }

  /** Reports descriptions that other requests share, and that {@code callback} must not modify. */
  void describeAllTopics(Consumer<Result<List<MetadataResponseTopic>>> callback) {
    nextCallbacks.add(callback);
    startNextScan();
  }

  private void startNextScan() {
    if (scanning || nextCallbacks.isEmpty()) {
      return;
    }
    scanning = true;
    var callbacks = nextCallbacks;
    nextCallbacks = new ArrayList<>();
    Consumer<Result<List<MetadataResponseTopic>>> done =
        result -> reportToNextCallback(callbacks.iterator(), result);
    int maxTopicCount = Math.clamp(memoryBytes / BYTES_PER_TOPIC, 1, Integer.MAX_VALUE);
    admin.listTopics(
        "",
        "",
        maxTopicCount,
        ShardMonitor.LOOKUP_TIMEOUT_NANOS,
        Result.forwardFailure(done, listing -> describeListing(listing, done)));
  }

  /** Paces the responses by their size, so that encoding them leaves the loop time for appends. */
  private void reportToNextCallback(
      Iterator<Consumer<Result<List<MetadataResponseTopic>>>> callbacks,
      Result<List<MetadataResponseTopic>> result) {
    if (!callbacks.hasNext()) {
      scanning = false;
      startNextScan();
      return;
    }
    callbacks.next().accept(result);
    long entryCount =
        result.isSuccess()
            ? result.getValue().stream().mapToLong(topic -> 1L + topic.partitions().size()).sum()
            : 0;
    eventLoop.schedule(
        entryCount * RESPONSE_DELAY_NANOS_PER_ENTRY, () -> reportToNextCallback(callbacks, result));
  }

  private void describeListing(
      Listing<TopicSummary> listing, Consumer<Result<List<MetadataResponseTopic>>> callback) {
    if (listing.hasMore()) {
      String message =
          "%s allows a listing of %d topics, and the cluster has more"
              .formatted(KafkaSettings.MEMORY_BYTES.key(), listing.items().size());
      LOG.warn("refusing a request for all topics: {}", message);
      callback.accept(Result.ofFailure(ErrorCode.INVALID_REQUEST, message));
      return;
    }
    var summariesByName = new TreeMap<String, TopicSummary>();
    for (TopicSummary summary : lastSummaries) {
      if (listing
          .unavailableShardIds()
          .contains(
              directory
                  .getShardMonitor()
                  .getShardId(TopicId.fromKey(summary.getTopicId()).getNameHash()))) {
        summariesByName.put(summary.getName(), summary);
      }
    }
    listing.items().forEach(summary -> summariesByName.put(summary.getName(), summary));
    lastSummaries = List.copyOf(summariesByName.values());
    describeSummaries(
        lastSummaries,
        topics -> {
          listing
              .unavailableShardIds()
              .forEach(shardId -> topics.add(describeMissingShard(shardId)));
          callback.accept(Result.ofValue(topics));
        });
  }

  /** The protocol has no field that marks a listing as incomplete. No topic can have this name. */
  private static MetadataResponseTopic describeMissingShard(int shardId) {
    return TopicDescriber.describeError(
        TopicSelector.ofName("<unavailable-shard-" + shardId + ">"), Errors.LEADER_NOT_AVAILABLE);
  }

  private void describeSummaries(
      List<TopicSummary> summaries, Consumer<List<MetadataResponseTopic>> callback) {
    int describedCount = countDescribableTopics(summaries);
    if (describedCount < summaries.size()) {
      truncatedScanCount.increment();
    }
    FanOut.<TopicSummary, MetadataResponseTopic>collectValues(
        summaries.subList(0, describedCount),
        (summary, done) ->
            lookups.submitTask(
                taskDone ->
                    describer.describeTopic(TopicSelector.ofName(summary.getName()), taskDone),
                done),
        described -> {
          var topics = new ArrayList<>(described);
          topics.removeIf(topic -> topic.errorCode() == Errors.UNKNOWN_TOPIC_OR_PARTITION.code());
          for (TopicSummary summary : summaries.subList(describedCount, summaries.size())) {
            topics.add(
                TopicDescriber.describeError(
                        TopicSelector.ofName(summary.getName()), Errors.LEADER_NOT_AVAILABLE)
                    .setTopicId(TopicUuids.toUuid(summary.getTopicId())));
          }
          callback.accept(topics);
        });
  }

  private int countDescribableTopics(List<TopicSummary> summaries) {
    long remainingBytes = memoryBytes - (long) summaries.size() * BYTES_PER_TOPIC;
    for (int index = 0; index < summaries.size(); index++) {
      remainingBytes -= (long) summaries.get(index).getRangeCount() * BYTES_PER_PARTITION;
      if (remainingBytes < 0) {
        return index;
      }
    }
    return summaries.size();
  }
}
