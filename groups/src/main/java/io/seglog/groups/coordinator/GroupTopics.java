package io.seglog.groups.coordinator;

import com.google.re2j.Pattern;
import io.seglog.groups.query.OffsetReader;
import io.seglog.groups.query.ShardAccess;
import io.seglog.metadata.offsets.OffsetSession;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Result;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.TopicNames;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.GroupFetchRequest;
import io.seglog.protocol.message.GroupOffsetsResponse;
import io.seglog.protocol.message.LatestStart;
import io.seglog.protocol.message.RangeStart;
import io.seglog.protocol.message.StoredTopic;
import io.seglog.protocol.message.TopicAssignment;
import io.seglog.protocol.message.TopicOffsets;
import io.seglog.protocol.message.TopicSummary;
import io.seglog.runtime.loop.FanOut;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The topics to which one group subscribes or has recently committed. */
final class GroupTopics {
  private static final Logger LOG = LoggerFactory.getLogger(GroupTopics.class);
  private static final int LISTING_PAGE_TOPIC_COUNT = 10_000;

  /** A group with a pattern can outlive any number of deleted topics. */
  private static final int MAX_AWAITED_TOPIC_COUNT = 16;

  private final CoordinatorContext context;
  private final HostedGroup group;
  private final Map<String, TrackedTopic> topicsByName = new LinkedHashMap<>();

  /** Has one of the topics whose names collide. */
  private final Map<Integer, TrackedTopic> topicsByNameHash = new HashMap<>();

  private Set<String> matchingNames = Set.of();

  /** The subscribed patterns whose topics exceeded the limit of one group at the last listing. */
  private final Set<String> oversizedPatterns = new HashSet<>();

  /** Whether the topics with offsets are being tracked for an unknown subscription. */
  private boolean tracksStoredTopics;

  GroupTopics(CoordinatorContext context, HostedGroup group) {
    this.context = context;
    this.group = group;
  }

  /** Returns the least memory that tracking {@code names} adds. */
  long estimateGrowthBytes(Collection<String> names) {
    return TopicResolver.BASE_SIZE_BYTES
        * names.stream().filter(name -> !topicsByName.containsKey(name)).count();
  }

  TrackedTopic trackTopic(String name) {
    TrackedTopic topic = topicsByName.get(name);
    if (topic == null) {
      topic = new TrackedTopic(context, group, name);
      topicsByName.put(name, topic);
      topicsByNameHash.put(TopicNames.hashName(name), topic);
      if (group.isDiscarded()) {
        topic.close();
      }
      topic.getResolver().refreshTopic();
    }
    return topic;
  }

  Optional<TrackedTopic> findTopic(String name) {
    return Optional.ofNullable(topicsByName.get(name));
  }

  /**
   * Returns a topic whose name has the hash in {@code topicId}. It may have another id, or none.
   */
  Optional<TopicSummary> findSummary(TopicId topicId) {
    return Optional.ofNullable(topicsByNameHash.get(topicId.getNameHash()))
        .map(topic -> topic.toStoredTopic().getSummary());
  }

  /** Runs {@code callback} once each of {@code names} is open, unknown or unavailable. */
  void awaitTopics(Collection<String> names, Runnable callback) {
    FanOut.<String, String>collectValues(
        List.copyOf(names),
        (name, done) ->
            trackTopic(name).awaitState(/* needsNewLookup= */ false, () -> done.accept(name)),
        _ -> callback.run());
  }

  /** As {@link #awaitTopics}, but each result reflects every earlier change of its topic. */
  void awaitLookups(Collection<String> names, Runnable callback) {
    FanOut.<String, String>collectValues(
        List.copyOf(names),
        (name, done) ->
            trackTopic(name).awaitState(/* needsNewLookup= */ true, () -> done.accept(name)),
        _ -> callback.run());
  }

  /** Reads each topic after {@link TrackedTopic#awaitCommits}. */
  void fetchOffsets(GroupFetchRequest request, Consumer<Result<GroupOffsetsResponse>> callback) {
    Optional<GroupMembers.MemberState> newOwner =
        group
            .getMembers()
            .findMember(request.getMemberId())
            .filter(member -> !member.hasFetchedOffsets);
    new OffsetReader(
            context.shards(), (name, done) -> awaitCommits(name, newOwner.isPresent(), done))
        .fetchOffsets(
            request,
            result -> {
              if (result.isSuccess()
                  && result.getValue().getTopicsList().stream()
                      .noneMatch(TopicOffsets::hasFailure)) {
                newOwner.ifPresent(member -> member.hasFetchedOffsets = true);
              }
              callback.accept(result);
            });
  }

  private void awaitCommits(String name, boolean isFromNewOwner, Consumer<Result<Empty>> callback) {
    TrackedTopic topic = topicsByName.get(name);
    if (topic == null) {
      callback.accept(Result.DONE);
    } else {
      topic.awaitCommits(isFromNewOwner, callback);
    }
  }

  /** Call this after a Kafka member has stopped reading the topic {@code name}. */
  void recordUnsubscribe(String name) {
    findTopic(name).ifPresent(TrackedTopic::updateReaders);
  }

  /** Call this before the Kafka member that gets these ranges counts as their reader. */
  void recordAssignment(List<TopicAssignment> assignment) {
    if (assignment.stream()
        .anyMatch(ranges ->
            findTopic(ranges.getTopic()).filter(TrackedTopic::hasKafkaStarts).isPresent())) {
      group.removeDepartedMembers(); // The starts end if their last reader has expired.
    }
    assignment.forEach(ranges ->
        findTopic(ranges.getTopic())
            .ifPresent(topic -> topic.recordAssignment(ranges.getRangeIndexesList())));
  }

  /** As {@link TrackedTopic#recordInitialRanges}, for each tracked topic. */
  void recordLatestStart(LatestStart start) {
    start
        .getRangesByTopicMap()
        .forEach((name, ranges) ->
            findTopic(name).ifPresent(topic -> topic.recordInitialRanges(ranges)));
  }

  /** Removes the starts that are for Kafka members, unless one has to resume there. */
  static GroupOffsetsResponse selectStarts(
      Optional<HostedGroup> group, String memberId, GroupOffsetsResponse offsets) {
    GroupOffsetsResponse.Builder response = offsets.toBuilder().clearTopics();
    for (TopicOffsets topic : offsets.getTopicsList()) {
      List<RangeStart> starts =
          group
              .filter(HostedGroup::isActive)
              .flatMap(active -> active.getTopics().findTopic(topic.getTopic()))
              .flatMap(tracked -> tracked.selectStarts(memberId, topic))
              .orElseGet(() ->
                  topic.getStartsList().stream()
                      .filter(start -> start.getSource() == RangeStart.Source.NATIVE_LATEST)
                      .toList());
      response.addTopics(
          starts.equals(topic.getStartsList())
              ? topic
              : topic.toBuilder().clearStarts().addAllStarts(starts).build());
    }
    return response.build();
  }

  /**
   * Returns whether {@code names} would not fit even without other groups. Otherwise an
   * unassignable topic only waits for those to free memory.
   */
  boolean isAnyOversized(Collection<String> names) {
    long missingBytes =
        names.stream()
            .map(topicsByName::get)
            .mapToLong(topic -> topic == null ? 0 : topic.getResolver().getMissingBytes())
            .sum();
    return group.getMemory().exceedsChildLimit(missingBytes);
  }

  boolean wasAnySessionValidAt(long nanoTime) {
    return streamWriters().anyMatch(writer -> writer.wasValidAt(nanoTime));
  }

  boolean isAnyLoading(Collection<String> names) {
    return names.stream()
        .anyMatch(name -> trackTopic(name).getState() instanceof TopicState.Loading);
  }

  Set<String> selectUnassignableTopics(Collection<String> names) {
    return names.stream()
        .filter(name -> !trackTopic(name).getGate().isAssignable())
        .collect(Collectors.toSet());
  }

  /**
   * Returns whether a member should keep {@code names}, which are unassignable. A rebalance would
   * discard its positions. Where none is stored, {@code auto.offset.reset=latest} would then skip
   * records, and where only a start is stored, the member would read records again.
   */
  boolean defersRevocation(Collection<String> names, boolean toleratesUnavailableRanges) {
    return names.stream().map(this::trackTopic).allMatch(TrackedTopic::isShardUnavailable)
        && topicsByName.values().stream()
            .anyMatch(topic ->
                topic.hasUnknownPosition()
                    || (toleratesUnavailableRanges && topic.hasUncommittableRange()))
        && topicsByName.values().stream().noneMatch(topic -> topic.getGate().isRebalanceRequired());
  }

  /**
   * Returns whether cooperative members keep their ranges of an unavailable topic in a rebalance.
   */
  boolean keepsOwners(String name) {
    return findTopic(name)
        .filter(topic ->
            topic.hasUnknownPosition()
                && topic.isShardUnavailable()
                && !topic.getGate().isRebalanceRequired())
        .isPresent();
  }

  /** As {@link TrackedTopic#hasUnknownPosition}, for any topic. */
  boolean hasUnknownPosition() {
    return topicsByName.values().stream().anyMatch(TrackedTopic::hasUnknownPosition);
  }

  /** Tracks the topics of the cluster that match a member's pattern. */
  void loadMatchingTopics(Runnable callback) {
    listMatchingTopics("", new LinkedHashMap<>(), callback);
  }

  boolean isOversizedPattern(String pattern) {
    return oversizedPatterns.contains(pattern);
  }

  /** Returns the topics whose added ranges the leader of a classic group may not know. */
  List<TrackedTopic> listGrownTopics() {
    return topicsByName.values().stream()
        .filter(topic -> topic.getGate().hasUnassignedRanges())
        .toList();
  }

  /**
   * Returns whether the classic leader must learn of a recreated topic. librdkafka omits an absent
   * topic from its subscription, and looks it up again only in a rebalance or after 5 minutes.
   */
  boolean takeRecreationReports() {
    List<TrackedTopic> markedTopics =
        topicsByName.values().stream()
            .filter(topic -> topic.getGate().hasRecreationReport() && topic.hasResetMarker())
            .toList();
    Set<String> subscribedNames = markedTopics.isEmpty() ? Set.of() : group.listSubscribedTopics();
    boolean hasReport = false;
    for (TrackedTopic topic : markedTopics) {
      hasReport |=
          !subscribedNames.contains(topic.getName()) && topic.getGate().takeRecreationReport();
    }
    return hasReport;
  }

  /** Refreshes the topics in use, and closes the others, whose offsets then begin to expire. */
  void maintainTopics(Set<String> subscribedNames) {
    if (group.getMembers().listPatterns().isEmpty()) {
      matchingNames = Set.of();
    }
    oversizedPatterns.retainAll(group.getMembers().listPatterns());
    boolean usesAllTopics = group.hasUnknownSubscription();
    if (!usesAllTopics) {
      tracksStoredTopics = false;
    } else if (!tracksStoredTopics) {
      trackStoredTopics();
    }
    List<TrackedTopic> awaitedTopics =
        List.copyOf(topicsByName.values()).reversed().stream()
            .filter(topic -> topic.getGate().hasRecreationReport() && topic.findSession().isEmpty())
            .limit(MAX_AWAITED_TOPIC_COUNT)
            .toList();
    for (String name : List.copyOf(topicsByName.keySet())) {
      TrackedTopic topic = trackTopic(name);
      if (topic.countTick(
              usesAllTopics
                  || subscribedNames.contains(name)
                  || matchingNames.contains(name)
                  || awaitedTopics.contains(topic))
          < HostedGroup.MAX_IDLE_TICKS) {
        topic.getResolver().refreshTopic();
      } else {
        topicsByName.remove(name);
        topicsByNameHash.remove(TopicNames.hashName(name), topic);
        topic.closeAsUnused();
        group.getStateMachine().setTopic(name, null);
      }
    }
  }

  /**
   * Fails if one of {@code names} is unavailable, or awaits the members of an earlier coordinator.
   */
  void checkEarlierMembers(List<String> names, Consumer<Result<Empty>> callback) {
    awaitTopics(
        names,
        () -> {
          boolean uncertain =
              names.stream()
                  .map(this::trackTopic)
                  .anyMatch(topic ->
                      topic.getState().toResult().isFailure()
                          || topic.findWriter().orElseThrow().awaitsEarlierMembers());
          callback.accept(uncertain ? Result.ofFailure(HostedGroup.AWAITING_MEMBERS) : Result.DONE);
        });
  }

  /**
   * Completes the sessions' writes, and discards the group if one is fenced. It does not wait for a
   * shard that is known to be unavailable.
   */
  void flushAvailableSessions(Runnable callback) {
    FanOut.<TrackedTopic, TrackedTopic>collectValues(
        topicsByName.values().stream()
            .filter(topic -> topic.getState() instanceof TopicState.Open)
            .toList(),
        (topic, done) -> {
          topic.storeMemberPresence();
          topic.confirmSession(_ -> done.accept(topic));
        },
        _ -> callback.run());
  }

  List<OffsetSession> listSessions() {
    return streamWriters().map(OffsetWriter::getSession).toList();
  }

  Stream<StoredTopic> listStoredTopics() {
    return topicsByName.values().stream()
        .map(TrackedTopic::toStoredTopic)
        .filter(topic -> topic.getSummary().hasTopicId() || topic.getAwaitsRecreation());
  }

  void restoreTopic(StoredTopic stored) {
    trackTopic(stored.getSummary().getName()).restoreTopic(stored);
  }

  void storeMemberPresence() {
    topicsByName.values().forEach(TrackedTopic::storeMemberPresence);
  }

  void close() {
    List.copyOf(topicsByName.values()).forEach(TrackedTopic::close);
  }

  /**
   * Keeps all offsets of the group from expiring. After an incomplete pass, the next tick repeats
   * it.
   */
  private void trackStoredTopics() {
    tracksStoredTopics = true;
    context
        .shards()
        .listEntries(
            group.getName(),
            result -> {
              List<String> names =
                  result.isSuccess()
                      ? ShardAccess.selectTopicNames(result.getValue().items())
                      : List.of();
              boolean hasCapacity = group.getMemory().hasCapacity(estimateGrowthBytes(names));
              if (hasCapacity) {
                names.forEach(this::trackTopic);
              }
              tracksStoredTopics =
                  hasCapacity
                      && result.isSuccess()
                      && result.getValue().unavailableShardIds().isEmpty();
            });
  }

  /** A listing can lack a shard, so only a tracked topic's own lookup proves that it is absent. */
  private void listMatchingTopics(
      String afterName, Map<String, Map<String, Integer>> matchesByPattern, Runnable callback) {
    context
        .shards()
        .topicAdmin()
        .listTopics(
            PatternPrefixes.findCommonPrefix(group.getMembers().listPatterns()),
            afterName,
            LISTING_PAGE_TOPIC_COUNT,
            ShardAccess.TIMEOUT_NANOS,
            result -> {
              List<TopicSummary> page = result.isSuccess() ? result.getValue().items() : List.of();
              List<TopicSummary> topics =
                  afterName.isEmpty()
                      ? Stream.concat(streamKnownTopics(), page.stream()).toList()
                      : page;
              for (String pattern : group.getMembers().listPatterns()) {
                addMatches(
                    Pattern.compile(pattern),
                    topics,
                    matchesByPattern.computeIfAbsent(pattern, _ -> new TreeMap<>()));
              }
              if (result.isSuccess() && result.getValue().hasMore()) {
                listMatchingTopics(page.getLast().getName(), matchesByPattern, callback);
              } else {
                var names = new TreeSet<String>();
                matchesByPattern.forEach(
                    (pattern, matches) -> trackMatches(pattern, matches, names));
                matchingNames = names;
                awaitTopics(names, callback);
              }
            });
  }

  /** Stops at a count that cannot fit in memory, which {@link #trackMatches} then refuses. */
  private void addMatches(
      Pattern pattern, List<TopicSummary> page, Map<String, Integer> rangeCountsByName) {
    long maxCount = group.getMemory().getLimitBytes() / TopicResolver.BASE_SIZE_BYTES + 1;
    for (TopicSummary topic : page) {
      if (rangeCountsByName.size() < maxCount && pattern.matches(topic.getName())) {
        rangeCountsByName.put(topic.getName(), topic.getRangeCount());
      }
    }
  }

  /**
   * Tracks either all new topics of {@code pattern} or none, and adds the tracked ones to {@code
   * names}.
   */
  private void trackMatches(
      String pattern, Map<String, Integer> rangeCountsByName, Set<String> names) {
    var newTopics = new TreeMap<>(rangeCountsByName);
    newTopics.keySet().removeIf(topicsByName::containsKey);
    long growthBytes =
        newTopics.values().stream().mapToLong(TopicResolver::estimateSizeBytes).sum();
    oversizedPatterns.remove(pattern);
    if (group.getMemory().hasCapacity(growthBytes)) {
      newTopics.forEach(
          (name, rangeCount) -> trackTopic(name).getResolver().reserveMemory(rangeCount));
    } else if (group.getMemory().exceedsChildLimit(growthBytes)) {
      oversizedPatterns.add(pattern);
    } else {
      context.unassignableTopicCount().add(newTopics.size());
      LOG.warn(
          "topicCount={} topics of pattern {} are unassignable in group {}: {}",
          newTopics.size(),
          Failures.quoteText(pattern),
          Failures.quoteText(group.getName()),
          Failures.formatFailure(CoordinatorContext.MEMORY_EXHAUSTED));
    }
    rangeCountsByName.keySet().stream().filter(topicsByName::containsKey).forEach(names::add);
  }

  Stream<TopicSummary> streamKnownTopics() {
    return listStoredTopics().map(StoredTopic::getSummary).filter(TopicSummary::hasTopicId);
  }

  private Stream<OffsetWriter> streamWriters() {
    return topicsByName.values().stream().flatMap(topic -> topic.findWriter().stream());
  }
}
