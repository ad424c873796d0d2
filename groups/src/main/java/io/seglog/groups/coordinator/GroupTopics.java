package io.seglog.groups.coordinator;

import com.google.re2j.Pattern;
import io.seglog.groups.query.ShardAccess;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.TopicSnapshot;
import io.seglog.protocol.message.TopicSummary;
import io.seglog.runtime.loop.FanOut;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** The topics to which one group subscribes or has recently committed. */
final class GroupTopics {
  private static final int LISTING_PAGE_TOPIC_COUNT = 10_000;

  private final CoordinatorContext context;
  private final HostedGroup group;
  private final Map<String, TrackedTopic> topicsByName = new LinkedHashMap<>();
  private Set<String> matchingNames = Set.of();

  GroupTopics(CoordinatorContext context, HostedGroup group) {
    this.context = context;
    this.group = group;
  }

  /** Returns the least memory that tracking {@code names} adds. */
  long estimateGrowthBytes(Collection<String> names) {
    return TrackedTopic.BASE_SIZE_BYTES
        * names.stream().filter(name -> !topicsByName.containsKey(name)).count();
  }

  TrackedTopic trackTopic(String name) {
    TrackedTopic topic = topicsByName.get(name);
    if (topic == null) {
      topic = new TrackedTopic(context, group, name);
      topicsByName.put(name, topic);
      if (group.isDiscarded()) {
        topic.close();
      }
      topic.refreshTopic();
    }
    return topic;
  }

  /** Runs {@code callback} once each of {@code names} is open, unknown or unavailable. */
  void awaitTopics(Collection<String> names, Runnable callback) {
    FanOut.<String, String>collectValues(
        List.copyOf(names),
        (name, done) -> trackTopic(name).awaitResolution(() -> done.accept(name)),
        _ -> callback.run());
  }

  /** As {@link TrackedTopic#awaitCommits}, for a topic that may not be tracked. */
  void awaitCommits(String name, Consumer<Result<Empty>> callback) {
    TrackedTopic topic = topicsByName.get(name);
    if (topic == null) {
      callback.accept(Result.DONE);
    } else {
      topic.awaitCommits(callback);
    }
  }

  boolean isAnyLoading(Collection<String> names) {
    return names.stream().anyMatch(name -> trackTopic(name).isLoading());
  }

  Set<String> selectWithheldTopics(Collection<String> names) {
    return names.stream()
        .filter(name -> !trackTopic(name).isAssignable())
        .collect(Collectors.toSet());
  }

  /** Tracks the topics of the cluster that match a member's pattern. */
  void loadMatchingTopics(Runnable callback) {
    listMatchingTopics("", new TreeSet<>(), callback);
  }

  /** Refreshes the topics in use, and closes the others, whose offsets then begin to expire. */
  void maintainTopics(Set<String> subscribedNames) {
    if (group.getMembers().listPatterns().isEmpty()) {
      matchingNames = Set.of();
    }
    for (String name : List.copyOf(topicsByName.keySet())) {
      TrackedTopic topic = trackTopic(name);
      if (topic.countUnusedTicks(subscribedNames.contains(name) || matchingNames.contains(name))
          < HostedGroup.MAX_IDLE_TICKS) {
        topic.refreshTopic();
      } else {
        topicsByName.remove(name);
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
                  .anyMatch(
                      topic -> topic.awaitsEarlierMembers() || topic.getOpenTopic().isFailure());
          callback.accept(uncertain ? Result.ofFailure(HostedGroup.AWAITING_MEMBERS) : Result.DONE);
        });
  }

  /** As {@link TrackedTopic#flushSession}, for every topic. */
  void flushSessions(Runnable callback) {
    FanOut.<TrackedTopic, TrackedTopic>collectValues(
        List.copyOf(topicsByName.values()),
        (topic, done) -> topic.flushSession(() -> done.accept(topic)),
        _ -> callback.run());
  }

  List<TopicSnapshot> releaseTopics() {
    return topicsByName.values().stream().map(TrackedTopic::releaseTopic).toList();
  }

  void restoreSnapshot(TopicSnapshot snapshot) {
    var topic = new TrackedTopic(context, group, snapshot.getName());
    topicsByName.put(snapshot.getName(), topic);
    topic.restoreSnapshot(snapshot);
  }

  void storeMemberPresence() {
    topicsByName.values().forEach(TrackedTopic::storeMemberPresence);
  }

  void close() {
    List.copyOf(topicsByName.values()).forEach(TrackedTopic::close);
  }

  /** A listing that lacks a shard is used as it is: the next one adds the missing topics. */
  private void listMatchingTopics(String afterName, Set<String> matches, Runnable callback) {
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
              group
                  .getMembers()
                  .listPatterns()
                  .forEach(pattern -> addMatches(Pattern.compile(pattern), page, matches));
              if (result.isSuccess() && result.getValue().hasMore()) {
                listMatchingTopics(page.getLast().getName(), matches, callback);
              } else {
                matchingNames = matches;
                awaitTopics(matches, callback);
              }
            });
  }

  private void addMatches(Pattern pattern, List<TopicSummary> page, Set<String> matches) {
    for (TopicSummary topic : page) {
      String name = topic.getName();
      if (pattern.matches(name)
          && group.getMemory().hasCapacity(estimateGrowthBytes(List.of(name)))) {
        matches.add(name);
        trackTopic(name);
      }
    }
  }
}
