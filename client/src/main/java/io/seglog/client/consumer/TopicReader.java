package io.seglog.client.consumer;

import io.seglog.client.common.ClientContext;
import io.seglog.client.common.TopicRoutes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The assignments that one consumer has in one topic, and the routes that they share. */
final class TopicReader {
  private final String topicName;
  private final TopicRoutes routes;
  private final Map<Integer, Assignment> assignmentsByIndex = new HashMap<>();
  private boolean checkRunning;

  TopicReader(ClientContext client, String topicName) {
    this.topicName = topicName;
    routes = new TopicRoutes(client, topicName);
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
    assignment.startNextStep();
  }

  void removeAssignment(int rangeIndex) {
    Assignment assignment = assignmentsByIndex.remove(rangeIndex);
    if (assignment != null) {
      assignment.stop();
    }
  }

  void removeAllAssignments() {
    assignmentsByIndex.values().forEach(Assignment::stop);
    assignmentsByIndex.clear();
  }

  /** Asks the shard whether the subscribed leaders are still current. */
  void checkRoutes() {
    boolean allAdvanced = true;
    for (Assignment assignment : assignmentsByIndex.values()) {
      allAdvanced &= assignment.checkProgress();
    }
    // A replaced leader commits nothing, so a range that advances needs no lookup.
    if (!checkRunning && !allAdvanced) {
      checkRunning = true;
      routes.lookUpTopic(_ -> {
        checkRunning = false;
        List.copyOf(assignmentsByIndex.values()).forEach(Assignment::checkSubscribedRoute);
      });
    }
  }
}
