package io.seglog.server.http;

import io.seglog.metadata.admin.TopicAdmin;
import io.seglog.metadata.health.ReplicaClassifier;
import io.seglog.metadata.operation.Operations;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Result;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.DescribeClusterRequest;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.ListSegments;
import io.seglog.protocol.message.ListTopics;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.OperationResult;
import io.seglog.protocol.message.SegmentPage;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.protocol.message.UsageReport;
import io.seglog.protocol.message.UsageRequest;
import io.seglog.runtime.config.Units;
import io.seglog.security.Principal;
import io.seglog.security.TopicAuthorizer;
import io.seglog.security.TopicNameCache;
import io.seglog.security.policy.Permission;
import io.seglog.security.policy.ResourceKind;
import io.seglog.server.ControlLoop;
import io.seglog.server.operations.ClusterHealthService;
import io.seglog.server.usage.UsageServices;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Answers the console's queries. Confined to the control loop. */
final class ConsoleApi {
  static final String PATH_PREFIX = "/api/";
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final int MAX_TOPIC_COUNT = 50;
  private static final int MAX_SEGMENT_COUNT = 100;

  /** {@code replicaAvailability} has one element for each replica of each segment of the page. */
  record SegmentListing(SegmentPage page, List<List<Boolean>> replicaAvailability) {}

  private final ControlLoop control;
  private final @Nullable Principal principal;
  private final TopicAdmin topicAdmin;

  /** {@code principal} is null if security is off. */
  ConsoleApi(ControlLoop control, @Nullable Principal principal) {
    this.control = control;
    this.principal = principal;
    topicAdmin =
        principal == null
            ? control.topicAdmin()
            : new TopicAuthorizer(principal, new TopicNameCache(control.router()))
                .restrictAdmin(control.topicAdmin());
  }

  void answerQuery(String path, Map<String, String> parameters, Consumer<Result<Object>> callback) {
    String name = parameters.getOrDefault("name", "");
    switch (path.substring(PATH_PREFIX.length())) {
      case "cluster" ->
          callback.accept(
              Result.ofValue(
                  control
                      .membership()
                      .describeCluster(DescribeClusterRequest.getDefaultInstance())));
      case "health" ->
          new ClusterHealthService(control)
              .getHealth(result ->
                  callback.accept(
                      result.map(
                          health -> principal == null ? health : principal.filterHealth(health))));
      case "topics" ->
          topicAdmin.listTopics(
              ListTopics.newBuilder()
                  .setNamePrefix(name)
                  .setNameSubstring(parameters.getOrDefault("search", ""))
                  .setAfterName(parameters.getOrDefault("after", ""))
                  .setLimit(MAX_TOPIC_COUNT)
                  .build(),
              TIMEOUT_NANOS,
              widenCallback(callback));
      case "topic" -> lookupTopic(name, widenCallback(callback));
      case "groups" ->
          control
              .groups()
              .listGroups(result ->
                  callback.accept(
                      result.map(listing ->
                          principal == null ? listing : principal.filterGroups(listing))));
      case "group" -> describeGroup(name, callback);
      case "usage" -> queryUsage(parameters, widenCallback(callback));
      case "segments" -> listSegments(name, parameters, callback);
      default ->
          callback.accept(
              Result.ofFailure(
                  ErrorCode.INVALID_REQUEST, "unknown query " + Failures.quoteText(path)));
    }
  }

  private void queryUsage(Map<String, String> parameters, Consumer<Result<UsageReport>> callback) {
    var request = UsageRequest.newBuilder().setNamePrefix(parameters.getOrDefault("prefix", ""));
    try {
      request.setLimit(
          (int) Units.parseInteger(parameters.getOrDefault("limit", "10"), 0, Integer.MAX_VALUE));
    } catch (IllegalArgumentException e) {
      callback.accept(
          Result.ofFailure(
              ErrorCode.INVALID_REQUEST, "parameter limit is invalid: " + e.getMessage()));
      return;
    }
    UsageServices.queryUsage(control, principal, request.build(), callback);
  }

  private void describeGroup(String name, Consumer<Result<Object>> callback) {
    Failure denial =
        principal == null
            ? null
            : principal.checkAccess(Permission.DESCRIBE, ResourceKind.GROUP, name);
    if (denial != null) {
      callback.accept(Result.ofFailure(denial));
      return;
    }
    control
        .groups()
        .describeGroup(
            name,
            result ->
                callback.accept(
                    result.map(
                        group -> principal == null ? group : principal.filterRanges(group))));
  }

  private void lookupTopic(String name, Consumer<Result<TopicInfo>> callback) {
    topicAdmin.executeOperation(
        Operations.createLookup(name),
        TIMEOUT_NANOS,
        result -> callback.accept(result.map(OperationResult::getTopic)));
  }

  private void listSegments(
      String name, Map<String, String> parameters, Consumer<Result<Object>> callback) {
    int rangeIndex;
    long fromOffset;
    try {
      rangeIndex =
          (int) Units.parseInteger(parameters.getOrDefault("range", "0"), 0, Integer.MAX_VALUE);
      fromOffset = Units.parseInteger(parameters.getOrDefault("from", "0"), 0, Long.MAX_VALUE);
    } catch (IllegalArgumentException e) {
      callback.accept(
          Result.ofFailure(
              ErrorCode.INVALID_REQUEST, "parameter range or from is invalid: " + e.getMessage()));
      return;
    }
    lookupTopic(
        name,
        Result.forwardFailure(
            callback,
            topic -> {
              var request =
                  ListSegments.newBuilder()
                      .setRange(TopicId.fromKey(topic.getTopicId()).getRangeId(rangeIndex).toKey())
                      .setFromOffset(fromOffset)
                      .setLimit(MAX_SEGMENT_COUNT);
              topicAdmin.executeOperation(
                  Operation.newBuilder().setListSegments(request).build(),
                  TIMEOUT_NANOS,
                  result ->
                      callback.accept(
                          result.map(value -> describeSegments(value.getSegmentPage()))));
            }));
  }

  private SegmentListing describeSegments(SegmentPage page) {
    var classifier =
        new ReplicaClassifier(
            control.membership(), control.environment().clock(), /* gracePeriodNanos= */ 0);
    return new SegmentListing(
        page,
        page.getSegmentsList().stream()
            .map(segment ->
                segment.getReplicasList().stream()
                    .map(replica ->
                        segment.hasEndOffset()
                            ? classifier.isReadable(replica)
                            : classifier.isRunning(replica))
                    .toList())
            .toList());
  }

  private static <T> Consumer<Result<T>> widenCallback(Consumer<Result<Object>> callback) {
    return result -> callback.accept(result.map(value -> value));
  }
}
