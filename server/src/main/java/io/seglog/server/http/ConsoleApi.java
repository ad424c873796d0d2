package io.seglog.server.http;

import io.seglog.metadata.admin.TopicAdmin;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.DescribeClusterRequest;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.ListTopics;
import io.seglog.protocol.message.UsageReport;
import io.seglog.protocol.message.UsageRequest;
import io.seglog.protocol.message.UsageTables;
import io.seglog.runtime.config.Units;
import io.seglog.security.Principal;
import io.seglog.security.TopicAuthorizer;
import io.seglog.security.TopicNameCache;
import io.seglog.security.policy.Permission;
import io.seglog.security.policy.ResourceKind;
import io.seglog.server.ControlLoop;
import io.seglog.server.operations.ClusterHealthService;
import io.seglog.server.usage.ConsoleQueries;
import io.seglog.server.usage.UsageServices;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Answers the console's queries. Confined to the control loop. */
final class ConsoleApi {
  static final String PATH_PREFIX = "/api/";
  static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final int MAX_TOPIC_COUNT = 50;

  private static final class InvalidParameterException extends RuntimeException {
    InvalidParameterException(String message, Throwable cause) {
      super(message, cause);
    }
  }

  private final ControlLoop control;
  private final ConsoleQueries queries;
  private final @Nullable Principal principal;
  private final TopicAdmin topicAdmin;

  /** {@code principal} is null if security is off. */
  ConsoleApi(ControlLoop control, ConsoleQueries queries, @Nullable Principal principal) {
    this.control = control;
    this.queries = queries;
    this.principal = principal;
    topicAdmin =
        principal == null
            ? control.topicAdmin()
            : new TopicAuthorizer(principal, new TopicNameCache(control.router()))
                .restrictAdmin(control.topicAdmin());
  }

  void answerQuery(String path, Map<String, String> parameters, Consumer<Result<Object>> callback) {
    try {
      routeQuery(path, parameters, callback);
    } catch (InvalidParameterException e) {
      callback.accept(Result.ofFailure(ErrorCode.INVALID_REQUEST, String.valueOf(e.getMessage())));
    }
  }

  private void routeQuery(
      String path, Map<String, String> parameters, Consumer<Result<Object>> callback) {
    String name = parameters.getOrDefault("name", "");
    var topic = new TopicQueries(control, topicAdmin, name);
    switch (path.substring(PATH_PREFIX.length())) {
      case "cluster" ->
          callback.accept(
              Result.ofValue(
                  control
                      .membership()
                      .describeCluster(DescribeClusterRequest.getDefaultInstance())));
      case "health" ->
          new ClusterHealthService(control)
              .getHealth(
                  List.of(),
                  result ->
                      callback.accept(
                          result.map(health ->
                              principal == null ? health : principal.filterHealth(health))));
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
      case "topic" -> topic.lookupTopic(widenCallback(callback));
      case "topic-usage" -> topic.measureUsage(queries, widenCallback(callback));
      case "range" ->
          topic.inspectRange(
              parseIndex(parameters, "range", 0),
              /* includesRecords= */ false,
              widenCallback(callback));
      case "records" -> readRecords(topic, parseIndex(parameters, "range", 0), callback);
      case "activity" -> queryActivity(parameters, callback);
      case "groups" ->
          control
              .groups()
              .listGroups(result ->
                  callback.accept(
                      result.map(listing ->
                          principal == null ? listing : principal.filterGroups(listing))));
      case "group" -> describeGroup(name, callback);
      case "usage" -> queryUsage(parameters, widenCallback(callback));
      case "segments" ->
          topic.listSegments(
              parseIndex(parameters, "range", 0),
              parseInteger(parameters, "before", Long.MAX_VALUE, Long.MAX_VALUE),
              widenCallback(callback));
      default ->
          callback.accept(
              Result.ofFailure(
                  ErrorCode.INVALID_REQUEST, "unknown query " + Failures.quoteText(path)));
    }
  }

  private void queryUsage(Map<String, String> parameters, Consumer<Result<UsageReport>> callback) {
    var request =
        UsageRequest.newBuilder()
            .setNamePrefix(parameters.getOrDefault("prefix", ""))
            .setLimit(parseIndex(parameters, "limit", 10));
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
                        group -> principal == null ? group : principal.filterTopicNames(group))));
  }

  private void queryActivity(Map<String, String> parameters, Consumer<Result<Object>> callback) {
    Consumer<UsageTables> completion =
        tables -> callback.accept(Result.ofValue(ActivityView.fromTables(tables, principal)));
    if (parameters.containsKey("broker")) {
      queries.queryBrokerActivity(parseIndex(parameters, "broker", 0), completion);
    } else {
      queries.queryClusterActivity(completion);
    }
  }

  private void readRecords(TopicQueries topic, int rangeIndex, Consumer<Result<Object>> callback) {
    Failure denial =
        principal == null
            ? null
            : principal.checkAccess(Permission.READ, ResourceKind.TOPIC, topic.name());
    if (denial != null) {
      callback.accept(Result.ofFailure(denial));
    } else {
      topic.inspectRange(rangeIndex, /* includesRecords= */ true, widenCallback(callback));
    }
  }

  private static int parseIndex(Map<String, String> parameters, String name, int defaultValue) {
    return (int) parseInteger(parameters, name, defaultValue, Integer.MAX_VALUE);
  }

  private static long parseInteger(
      Map<String, String> parameters, String name, long defaultValue, long maxValue) {
    String text = parameters.get(name);
    try {
      return text == null ? defaultValue : Units.parseInteger(text, 0, maxValue);
    } catch (IllegalArgumentException e) {
      throw new InvalidParameterException(
          "parameter " + name + " is invalid: " + e.getMessage(), e);
    }
  }

  private static <T> Consumer<Result<T>> widenCallback(Consumer<Result<Object>> callback) {
    return result -> callback.accept(result.map(value -> value));
  }
}
