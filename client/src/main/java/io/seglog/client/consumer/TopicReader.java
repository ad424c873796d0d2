package io.seglog.client.consumer;

import io.seglog.client.common.ClientContext;
import io.seglog.client.common.TopicRoutes;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.Failure;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** The assignments that one consumer has in one topic, and the routes that they share. */
final class TopicReader {
  private final String topicName;
  private final TopicRoutes routes;
  private final Map<Integer, Assignment> assignmentsByIndex = new HashMap<>();
  private boolean started;
  private boolean checkRunning;

  TopicReader(ClientContext client, String topicName) {
    this.topicName = topicName;
    routes = new TopicRoutes(client, topicName);
    routes.deferLookups();
  }

  String getTopicName() {
    return topicName;
  }

  TopicRoutes getRoutes() {
    return routes;
  }

  boolean isEmpty() {
    return assignmentsByIndex.isEmpty();
  }

  void startAssignment(int rangeIndex, Assignment assignment) {
    removeAssignment(rangeIndex);
    assignmentsByIndex.put(rangeIndex, assignment);
    if (started) {
      assignment.startNextStep();
    }
  }

  /** Starts the assignments, and from now on each new one. Returns whether there were any. */
  boolean startReading() {
    started = true;
    assignmentsByIndex.values().forEach(Assignment::startNextStep);
    return !isEmpty();
  }

  void removeAssignment(int rangeIndex) {
    Assignment assignment = assignmentsByIndex.remove(rangeIndex);
    if (assignment != null) {
      assignment.stop();
    }
  }

  void failAllAssignments(Failure failure) {
    List.copyOf(assignmentsByIndex.values())
        .forEach(assignment -> assignment.endWithFailure(failure));
  }

  void removeAllAssignments() {
    assignmentsByIndex.values().forEach(Assignment::stop);
    assignmentsByIndex.clear();
  }

  /**
   * Returns the leaders of the subscribed ranges that have not advanced since the last call, or
   * none during a check. A replaced leader commits nothing, so a range that advances needs no
   * lookup.
   */
  Set<Integer> findInactiveLeaders() {
    var leaderIds = new HashSet<Integer>();
    for (Assignment assignment : assignmentsByIndex.values()) {
      if (!assignment.checkProgress() && assignment.isSubscribed() && !checkRunning) {
        leaderIds.add(assignment.getSubscribedLeaderId());
      }
    }
    return leaderIds;
  }

  /**
   * Asks the shard whether the subscribed leaders are still current, and reports those that are
   * not.
   */
  void checkRoutes(Consumer<Result<Set<Integer>>> callback) {
    checkRunning = true;
    routes.lookUpTopic(result -> {
      checkRunning = false;
      var replacedIds = new HashSet<Integer>();
      for (Assignment assignment : List.copyOf(assignmentsByIndex.values())) {
        int leaderId = assignment.getSubscribedLeaderId();
        if (assignment.checkSubscribedRoute()) {
          replacedIds.add(leaderId);
        }
      }
      callback.accept(result.map(_ -> replacedIds));
    });
  }
}
