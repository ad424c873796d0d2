package io.seglog.kafka.metadata;

import io.seglog.groups.statemachine.TopicUuids;
import io.seglog.kafka.cluster.AdapterContext;
import io.seglog.kafka.cluster.TopicSelector;
import io.seglog.membership.Member;
import io.seglog.metadata.admin.ShardMonitor;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.ListTopics;
import io.seglog.protocol.message.LookupTopic;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.protocol.message.TopicPage;
import io.seglog.protocol.message.TopicSummary;
import io.seglog.runtime.loop.FanOut;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.MetadataResponse;

/**
 * One pass over the topics of all shards, a few small pages at a time so that appends run between
 * them. A topic gets its full description if that fits in the first half of {@code maxBytes}, so
 * large topics do not displace small ones. {@link ListingDetail} determines what the others get.
 */
final class CatalogScan {
  private static final String UNAVAILABLE_SHARD_PREFIX = "<unavailable-shard-";

  /** The first pages of all shards are requested at once, so that their timeouts overlap. */
  private static final int FIRST_PAGE_TOPIC_COUNT = 16;

  private static final int FIRST_PAGE_ROUTE_COUNT = 64;
  private static final int PAGE_TOPIC_COUNT = 1000;
  private static final int PAGE_ROUTE_COUNT = 1000;
  private static final int MAX_RUNNING_PAGE_COUNT = 8;
  private static final long MAX_PARTITION_BYTES = 42;
  private static final long MIN_PARTITION_BYTES = 18;

  /**
   * The share of {@code maxBytes} for partitions once it is known that not all fit. More of them
   * would leave the listing incomplete too, and make it miss the 5 s for which kcat waits.
   */
  private static final int INCOMPLETE_PARTITIONS_DIVISOR = 32;

  private static final long PAGE_DELAY_NANOS = TimeUnit.MICROSECONDS.toNanos(300);

  private record ReceivedPage(ShardInfo shard, TopicPage page) {}

  /** The topics of a shard after {@code afterName}. */
  private record Cursor(ShardInfo shard, String afterName) {}

  private final AdapterContext context;
  private final ShardMonitor shardMonitor;
  private final TopicDescriber describer;
  private final ListingDetail detail;
  private final boolean hasRouteHints;
  private final boolean omitsRetriableErrors;
  private final boolean usesGateway;
  private final long maxBytes;
  private final EncodedListing listing;
  private final ListedNames previousNames;
  private final ListedNames names = new ListedNames();
  private final Set<Integer> answeredShardIds = new HashSet<>();
  private final Queue<Cursor> waitingCursors = new ArrayDeque<>();
  private final Queue<ReceivedPage> receivedPages = new ArrayDeque<>();
  private final Consumer<CatalogScan> callback;
  private int runningPageCount;

  /** The partitions of the topics that are being looked up. */
  private long pendingPartitionCount;

  /** The partitions of the shards that have answered. */
  private long knownPartitionCount;

  /** The partitions that were added since {@code knownPartitionCount} exceeded the limit. */
  private long incompletePartitionCount;

  private boolean truncated;

  CatalogScan(
      TopicDescriber describer,
      TopicCatalog.Format format,
      long maxBytes,
      ListedNames previousNames,
      Consumer<CatalogScan> callback) {
    this.describer = describer;
    this.maxBytes = maxBytes;
    this.previousNames = previousNames;
    this.callback = callback;
    context = describer.context();
    shardMonitor = describer.directory().getShardMonitor();
    listing =
        new EncodedListing(
            context.getEnvironment().allocator(), format.version(), format.usesGateway());
    usesGateway = format.usesGateway();
    detail = format.detail();
    hasRouteHints = format.hasRouteHints();
    omitsRetriableErrors = format.omitsRetriableErrors();
  }

  /** {@code shards} must not be empty. */
  void scanShards(List<ShardInfo> shards) {
    shards.forEach(shard ->
        requestPage(new Cursor(shard, ""), FIRST_PAGE_TOPIC_COUNT, FIRST_PAGE_ROUTE_COUNT));
  }

  EncodedListing getListing() {
    return listing;
  }

  ListedNames getNames() {
    return names;
  }

  /** Returns whether some topics lack their partitions to save memory. */
  boolean isTruncated() {
    return truncated;
  }

  /** Returns whether the scan has stopped because its entries do not fit. */
  boolean isOversized() {
    return listing.getSizeBytes() > maxBytes
        || (detail == ListingDetail.ALL_LEADERS
            && knownPartitionCount * MIN_PARTITION_BYTES > maxBytes);
  }

  private boolean canAddPartitions(int partitionCount) {
    return detail == ListingDetail.ALL_LEADERS
        ? !isOversized()
        : hasMemoryForReplicas(partitionCount);
  }

  private boolean omitsReplicas() {
    return detail == ListingDetail.ALL_LEADERS
        && (hasTooManyPartitions() || listing.getSizeBytes() > maxBytes / 2);
  }

  private MetadataResponseTopic describeRoutes(TopicInfo topic) {
    return omitsReplicas() ? describer.describeLeaders(topic) : describer.describeRoutes(topic);
  }

  private boolean hasMemoryForReplicas(int partitionCount) {
    return listing.getSizeBytes() + (pendingPartitionCount + partitionCount) * MAX_PARTITION_BYTES
            <= maxBytes / 2
        && (!hasTooManyPartitions()
            || (incompletePartitionCount + partitionCount) * MAX_PARTITION_BYTES
                <= maxBytes / INCOMPLETE_PARTITIONS_DIVISOR);
  }

  private boolean hasTooManyPartitions() {
    return knownPartitionCount * MAX_PARTITION_BYTES > maxBytes / 2;
  }

  private void requestPage(Cursor cursor, int topicCount, int routeCount) {
    runningPageCount++;
    var request =
        ListTopics.newBuilder()
            .setShardId(cursor.shard().getShardId())
            .setAfterName(cursor.afterName())
            .setLimit(topicCount)
            .setRouteLimit(canAddPartitions(routeCount) ? routeCount : 0);
    context
        .getMetadata()
        .submitOperation(
            Operation.newBuilder()
                .setListTopics(request)
                .setIntervalEpoch(cursor.shard().getIntervalEpoch())
                .build(),
            ShardMonitor.LOOKUP_TIMEOUT_NANOS,
            result -> {
              if (result.isSuccess()) {
                queuePage(new ReceivedPage(cursor.shard(), result.getValue().getTopicPage()));
              } else {
                addUnavailableShard(cursor);
              }
            });
  }

  /** A loop polls its sockets only once it has no task, so each page gets a timer of its own. */
  private void queuePage(ReceivedPage page) {
    receivedPages.add(page);
    if (receivedPages.size() == 1) {
      context.getEventLoop().schedule(PAGE_DELAY_NANOS, this::addNextPage);
    }
  }

  private void addNextPage() {
    ReceivedPage received = receivedPages.remove();
    addPage(received.shard(), received.page());
    if (!receivedPages.isEmpty()) {
      context.getEventLoop().schedule(PAGE_DELAY_NANOS, this::addNextPage);
    }
  }

  private void addPage(ShardInfo shard, TopicPage page) {
    names.addNames(shard, page.getTopicsList().stream().map(TopicSummary::getName).toList());
    knownPartitionCount += page.getShardRangeCount();
    var unresolvedTopics = new ArrayList<TopicSummary>();
    for (TopicSummary topic : page.getTopicsList()) {
      if (!canAddPartitions(topic.getRangeCount())) {
        truncated = true;
        addEntry(
            TopicDescriber.describeError(
                    TopicSelector.ofName(topic.getName()),
                    detail == ListingDetail.NAMES_WITH_FATAL_ERROR
                        ? Errors.INVALID_TOPIC_EXCEPTION
                        : Errors.LEADER_NOT_AVAILABLE)
                .setTopicId(TopicUuids.toUuid(topic.getTopicId())));
        continue;
      }
      incompletePartitionCount += hasTooManyPartitions() ? topic.getRangeCount() : 0;
      if (!addDescribedTopic(topic)) {
        unresolvedTopics.add(topic);
        pendingPartitionCount += topic.getRangeCount();
      }
    }
    FanOut.<TopicSummary, TopicSummary>collectValues(
        unresolvedTopics,
        (topic, done) ->
            lookUpTopic(
                topic.getName(),
                () -> {
                  pendingPartitionCount -= topic.getRangeCount();
                  done.accept(topic);
                }),
        _ -> {
          if (page.getHasMore()) {
            waitingCursors.add(new Cursor(shard, page.getTopicsList().getLast().getName()));
          }
          completePage();
        });
  }

  /**
   * Returns false if the topic needs a lookup: only that makes the shard replace the dead leader of
   * an idle range, and a page omits the routes beyond its limit.
   */
  private boolean addDescribedTopic(TopicSummary topic) {
    MetadataResponseTopic description = describeSummary(topic);
    boolean complete =
        topic.getRoutesCount() == topic.getRangeCount()
            && description.partitions().stream().allMatch(partition -> partition.errorCode() == 0);
    if (complete) {
      addEntry(description);
    }
    return complete;
  }

  private MetadataResponseTopic describeSummary(TopicSummary topic) {
    return describeRoutes(
        TopicInfo.newBuilder()
            .setName(topic.getName())
            .setTopicId(topic.getTopicId())
            .addAllRoutes(topic.getRoutesList())
            .build());
  }

  /** Bypasses the directory, whose cache would retain every topic. */
  private void lookUpTopic(String name, Runnable done) {
    shardMonitor.lookUpTopic(
        LookupTopic.newBuilder().setName(name).build(),
        result -> {
          if (result.isSuccess()) {
            addEntry(describeRoutes(result.getValue()));
          } else if (!result.hasErrorCode(ErrorCode.UNKNOWN_TOPIC)) {
            addEntry(describer.describeResult(TopicSelector.ofName(name), result));
          }
          done.run();
        });
  }

  /** The protocol has no field that marks a listing as incomplete. No topic can have this name. */
  static String formatUnavailableShard(int shardId) {
    return UNAVAILABLE_SHARD_PREFIX + shardId + ">";
  }

  static boolean isUnavailableShard(String name) {
    return name.startsWith(UNAVAILABLE_SHARD_PREFIX);
  }

  private void addUnavailableShard(Cursor cursor) {
    listing.addUnavailableShardId(cursor.shard().getShardId());
    MetadataResponseTopic marker =
        describeUnavailableTopic(formatUnavailableShard(cursor.shard().getShardId()));
    if (omitsRetriableErrors) {
      listing.recordOmittedError();
      marker.setErrorCode(Errors.NONE.code());
    }
    addEntry(marker);
    // The shard's topics must not look deleted.
    var remainingNames =
        new TreeSet<>(previousNames.listNamesAfter(cursor.shard(), cursor.afterName()));
    remainingNames.forEach(name -> addEntry(describeUnavailableTopic(name)));
    List<Member> voters =
        context.broker().shardMap().listShards().stream()
            .filter(shard -> hasRouteHints && shard.getShardId() == cursor.shard().getShardId())
            .flatMap(shard -> context.listLiveVoters(shard).stream())
            .toList();
    ListTopics request =
        ListTopics.newBuilder()
            .setShardId(cursor.shard().getShardId())
            .setAfterName(cursor.afterName())
            .setLimit(PAGE_TOPIC_COUNT)
            .setRouteLimit(PAGE_ROUTE_COUNT)
            .build();
    Consumer<List<TopicSummary>> completeShard =
        groupTopics -> {
          // A group's topics may be deleted, so listings for other clients must not repeat them.
          names.addNames(cursor.shard(), List.copyOf(remainingNames));
          for (TopicSummary topic : groupTopics) {
            addErrorEntry(topic, remainingNames);
            addEntry(TopicDescriber.describeWithoutLeaders(topic));
          }
          completePage();
        };
    new ReplicaListing(
            context,
            cursor.shard().getIntervalEpoch(),
            topics -> addRouteHints(cursor.shard().getShardId(), topics, remainingNames),
            () -> {
              if (hasRouteHints && !answeredShardIds.contains(cursor.shard().getShardId())) {
                new CoordinatorListing(context).listTopics(request, completeShard);
              } else {
                completeShard.accept(List.of());
              }
            })
        .listTopics(voters, request);
  }

  /** Returns whether more topics fit. */
  private boolean addRouteHints(int shardId, List<TopicSummary> topics, Set<String> listedNames) {
    answeredShardIds.add(shardId);
    for (TopicSummary topic : topics) {
      addErrorEntry(topic, listedNames);
      if (topic.getRoutesCount() == topic.getRangeCount()) {
        addEntry(describeSummary(topic));
      }
    }
    return !isOversized();
  }

  /** {@code listedNames} are the topics that have an entry with an error. */
  private void addErrorEntry(TopicSummary topic, Set<String> listedNames) {
    if (listedNames.add(topic.getName())) {
      addEntry(describeUnavailableTopic(topic.getName()));
    }
  }

  /**
   * A topic whose error is omitted gets no entry. KafkaJS requests a topic that its cache lacks,
   * but would take an entry without partitions as the answer.
   */
  private void addEntry(MetadataResponseTopic topic) {
    if (usesGateway) {
      // The catalog replaces the leader ids for each gateway.
      TopicDescriber.assignGateway(topic, MetadataResponse.NO_LEADER_ID);
    }
    if (omitsRetriableErrors && topic.errorCode() == Errors.LEADER_NOT_AVAILABLE.code()) {
      listing.recordOmittedError();
      return;
    }
    listing.addTopic(topic);
  }

  private void completePage() {
    runningPageCount--;
    while (runningPageCount < MAX_RUNNING_PAGE_COUNT
        && !waitingCursors.isEmpty()
        && !isOversized()) {
      requestPage(waitingCursors.remove(), PAGE_TOPIC_COUNT, PAGE_ROUTE_COUNT);
    }
    if (runningPageCount == 0) {
      callback.accept(this);
    }
  }

  private static MetadataResponseTopic describeUnavailableTopic(String name) {
    return TopicDescriber.describeError(TopicSelector.ofName(name), Errors.LEADER_NOT_AVAILABLE);
  }
}
