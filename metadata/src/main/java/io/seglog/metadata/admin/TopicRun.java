package io.seglog.metadata.admin;

import io.seglog.protocol.message.CreateTopic;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Topics that start on the same leaders. Each topic is striped over all of them, so their loads are
 * about equal whichever topics become busy.
 */
final class TopicRun {
  /** A run with fewer ranges adds too little load to count against its leaders. */
  static final int MIN_REPORTED_RANGE_COUNT = 256;

  static final int MIN_LEADER_COUNT = 2;

  private static final int MAX_LEADER_COUNT = 10;
  private static final int BROKERS_PER_LEADER = 10;

  /** A fifth more than a broker leads at the design point. */
  private static final int MAX_RANGES_PER_LEADER = 1500;

  /** After this many topics with one name prefix, another prefix marks another application. */
  private static final int MIN_PREFIXED_TOPIC_COUNT = 32;

  private final long id;
  private final int maxRangeCount;
  private final List<Integer> leaderIds;
  private final List<Integer> remainingLeaderIds = new ArrayList<>();
  private final RandomGenerator random;
  private int rangeCount;
  private int nextReportRangeCount = MIN_REPORTED_RANGE_COUNT;
  private String prefix = "";
  private int prefixedTopicCount;

  TopicRun(long id, List<Integer> leaderIds, RandomGenerator random) {
    this.id = id;
    this.random = random;
    maxRangeCount = MAX_RANGES_PER_LEADER * leaderIds.size();
    this.leaderIds = leaderIds;
  }

  /** A run's size is unknown at its start. Larger clusters tend to have larger applications. */
  static int computeLeaderCount(int brokerCount) {
    return Math.clamp(
        brokerCount / BROKERS_PER_LEADER - MIN_LEADER_COUNT, MIN_LEADER_COUNT, MAX_LEADER_COUNT);
  }

  long getId() {
    return id;
  }

  int getRangeCount() {
    return rangeCount;
  }

  boolean acceptsTopic(CreateTopic creation) {
    return rangeCount < maxRangeCount
        && (prefixedTopicCount < MIN_PREFIXED_TOPIC_COUNT
            || getPrefix(creation.getName()).equals(prefix));
  }

  /** Returns {@code creation} with a suggested leader for each range. */
  CreateTopic addTopic(CreateTopic creation) {
    String topicPrefix = getPrefix(creation.getName());
    prefixedTopicCount = topicPrefix.equals(prefix) ? prefixedTopicCount + 1 : 1;
    prefix = topicPrefix;
    rangeCount += creation.getRangeCount();
    CreateTopic.Builder suggestion = creation.toBuilder();
    for (int index = 0; index < creation.getRangeCount(); index++) {
      if (remainingLeaderIds.isEmpty()) {
        remainingLeaderIds.addAll(leaderIds);
        Collections.shuffle(remainingLeaderIds, random);
      }
      suggestion.addSuggestedLeaderIds(remainingLeaderIds.removeLast());
    }
    return suggestion.build();
  }

  /** Returns whether the run has doubled since the sequencer last learned its size. */
  boolean startReport() {
    boolean due = rangeCount >= nextReportRangeCount;
    if (due) {
      nextReportRangeCount = 2 * rangeCount;
    }
    return due;
  }

  /** Returns {@code topicName} up to its last separator. */
  private static String getPrefix(String topicName) {
    return topicName.substring(
        0, 1 + "-._".chars().map(topicName::lastIndexOf).max().orElseThrow());
  }
}
