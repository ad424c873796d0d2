package io.seglog.kafka.metadata;

import io.seglog.groups.statemachine.TopicUuids;
import io.seglog.kafka.cluster.AdapterContext;
import io.seglog.kafka.cluster.ShardMonitor;
import io.seglog.kafka.cluster.TopicSelector;
import io.seglog.kafka.connection.KafkaSettings;
import io.seglog.metadata.admin.Listing;
import io.seglog.metadata.admin.TopicAdmin;
import io.seglog.protocol.Result;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.LookupTopic;
import io.seglog.protocol.message.TopicSummary;
import io.seglog.runtime.EventLoop;
import io.seglog.runtime.FanOut;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.Errors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Describes all topics, in bounded memory. A broker runs one scan at a time, and the requests of
 * one version that arrive during it share a later one, so each sees every earlier creation and
 * deletion.
 */
public final class TopicCatalog {
  /**
   * Receives a listing that other requests share, and runs {@code done}, on any loop, once it has
   * copied it.
   */
  interface Reader {
    void readListing(Result<List<EncodedTopic>> listing, Runnable done);
  }

  private static final Logger LOG = LoggerFactory.getLogger(TopicCatalog.class);
  private static final int BYTES_PER_TOPIC = 384;
  private static final int BYTES_PER_PARTITION = 48;
  private static final int MAX_CONCURRENT_LOOKUP_COUNT = 256;

  private final EventLoop eventLoop;
  private final ShardMonitor shardMonitor;
  private final TopicDescriber describer;
  private final TopicAdmin admin;

  private final long memoryBytes;
  private final LongAdder truncatedScanCount;
  private final SequencedMap<Short, List<Reader>> waitingReadersByVersion = new LinkedHashMap<>();
  private boolean scanning;

  /**
   * Supplies the names of a shard that has become unavailable, so that they do not look deleted.
   */
  private List<TopicSummary> lastSummaries = List.of();

  TopicCatalog(AdapterContext context, ShardMonitor shardMonitor, TopicDescriber describer) {
    this.shardMonitor = shardMonitor;
    this.describer = describer;
    eventLoop = context.getEventLoop();
    admin = context.createTopicAdmin();

    memoryBytes =
        Math.min(context.getSettings().getValue(KafkaSettings.MEMORY_BYTES), Integer.MAX_VALUE / 2);
    truncatedScanCount =
        context.registerCounter(
            "kafka_truncated_topic_listings",
            "Listings of all topics that omitted partitions to save memory.");
  }

  void describeAllTopics(short version, Reader reader) {
    waitingReadersByVersion.computeIfAbsent(version, _ -> new ArrayList<>()).add(reader);
    startNextScan();
  }

  private void startNextScan() {
    if (scanning || waitingReadersByVersion.isEmpty()) {
      return;
    }
    scanning = true;
    Map.Entry<Short, List<Reader>> scan = waitingReadersByVersion.pollFirstEntry();
    Consumer<Result<List<EncodedTopic>>> done =
        result -> reportToNextReader(scan.getValue().iterator(), result);
    int maxTopicCount = Math.clamp(memoryBytes / BYTES_PER_TOPIC, 1, Integer.MAX_VALUE);
    admin.listTopics(
        "",
        "",
        maxTopicCount,
        ShardMonitor.LOOKUP_TIMEOUT_NANOS,
        Result.forwardFailure(done, listing -> describeListing(listing, scan.getKey(), done)));
  }

  private void reportToNextReader(Iterator<Reader> readers, Result<List<EncodedTopic>> result) {
    if (readers.hasNext()) {
      readers
          .next()
          .readListing(result, () -> eventLoop.execute(() -> reportToNextReader(readers, result)));
    } else {
      scanning = false;
      startNextScan();
    }
  }

  private void describeListing(
      Listing<TopicSummary> listing, short version, Consumer<Result<List<EncodedTopic>>> callback) {
    if (listing.hasMore()) {
      String message =
          "%s allows a listing of %d topics, and the cluster has more"
              .formatted(KafkaSettings.MEMORY_BYTES.key(), listing.items().size());
      LOG.warn("refusing a request for all topics: {}", message);
      callback.accept(Result.ofFailure(ErrorCode.INVALID_REQUEST, message));
      return;
    }
    var summaries = new ArrayList<>(listing.items());
    var topics = new ArrayList<EncodedTopic>();
    List<Integer> unavailableIds = listing.unavailableShardIds();
    if (!unavailableIds.isEmpty()) {
      lastSummaries.stream()
          .filter(summary ->
              unavailableIds.contains(
                  shardMonitor.getShardId(TopicId.fromKey(summary.getTopicId()).getNameHash())))
          .forEach(summaries::add);
      unavailableIds.forEach(
          shardId -> topics.add(new EncodedTopic(describeMissingShard(shardId), version)));
    }
    lastSummaries = summaries;
    int describedCount = Math.min(countDescribableTopics(summaries), listing.items().size());
    if (describedCount < listing.items().size()) {
      truncatedScanCount.increment();
    }
    new Scan(
            summaries,
            describedCount,
            version,
            topics,
            () -> callback.accept(Result.ofValue(topics)))
        .describeFrom(0);
  }

  /** The protocol has no field that marks a listing as incomplete. No topic can have this name. */
  private static MetadataResponseTopic describeMissingShard(int shardId) {
    return TopicDescriber.describeError(
        TopicSelector.ofName("<unavailable-shard-" + shardId + ">"), Errors.LEADER_NOT_AVAILABLE);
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

  /** Looks up the first {@code describedCount} topics, and gives the others a retriable error. */
  private final class Scan {
    private final List<TopicSummary> summaries;
    private final int describedCount;
    private final short version;
    private final List<EncodedTopic> topics;
    private final Runnable callback;

    Scan(
        List<TopicSummary> summaries,
        int describedCount,
        short version,
        List<EncodedTopic> topics,
        Runnable callback) {
      this.summaries = summaries;
      this.describedCount = describedCount;
      this.version = version;
      this.topics = topics;
      this.callback = callback;
    }

    void describeFrom(int startIndex) {
      if (startIndex == summaries.size()) {
        callback.run();
        return;
      }
      int endIndex = Math.min(summaries.size(), startIndex + MAX_CONCURRENT_LOOKUP_COUNT);
      FanOut.<Integer, Optional<EncodedTopic>>collectValues(
          IntStream.range(startIndex, endIndex).boxed().toList(),
          this::describeTopic,
          described -> {
            described.forEach(topic -> topic.ifPresent(topics::add));
            eventLoop.execute(() -> describeFrom(endIndex));
          });
    }

    private void describeTopic(int index, Consumer<Optional<EncodedTopic>> done) {
      TopicSummary summary = summaries.get(index);
      var selector = TopicSelector.ofName(summary.getName());
      Consumer<MetadataResponseTopic> encoder =
          topic ->
              done.accept(
                  topic.errorCode() == Errors.UNKNOWN_TOPIC_OR_PARTITION.code()
                      ? Optional.empty()
                      : Optional.of(new EncodedTopic(topic, version)));
      if (index < describedCount) {
        // Bypasses the directory, whose cache would retain every topic.
        shardMonitor.lookUpTopic(
            LookupTopic.newBuilder().setName(summary.getName()).build(),
            result -> encoder.accept(describer.describeResult(selector, result)));
      } else {
        encoder.accept(
            TopicDescriber.describeError(selector, Errors.LEADER_NOT_AVAILABLE)
                .setTopicId(TopicUuids.toUuid(summary.getTopicId())));
      }
    }
  }
}
