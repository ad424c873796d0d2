package io.seglog.groups.statemachine;

import io.seglog.protocol.Failures;
import io.seglog.protocol.GroupMethods;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ConsumerGroupHeartbeatRequest;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.coordinator.group.GroupCoordinatorConfig;
import org.jspecify.annotations.Nullable;

/** The preconditions of the library's state machine. Each check throws an {@link ApiException}. */
public final class RequestChecks {
  /** Kafka's strings have at most 32,767 bytes, and a member id is a client id with a suffix. */
  private static final int MAX_STRING_BYTES = 32_000;

  private static final int MAX_ID_LENGTH = 255;
  private static final int MAX_EXPANDED_PATTERN_LENGTH = 20_000;
  private static final int MAX_EXPANDED_OPERATOR_COUNT = 500;
  private static final Pattern OPERATOR = Pattern.compile("[(|?*+{^$]|\\\\[AbBz]");
  private static final Pattern COUNTED_REPETITION =
      Pattern.compile("(\\)|\\\\E)?\\{(?:\\d{1,4},)?(\\d{1,4}),?}");

  private RequestChecks() {}

  /**
   * Refuses a string that the coordinator could not encode again. Each invalid byte of a request's
   * UTF-8 becomes a character of three bytes.
   */
  public static void checkEncodable(String field, @Nullable String value) {
    int sizeBytes = value == null ? 0 : Utils.utf8Length(value);
    if (sizeBytes > MAX_STRING_BYTES) {
      throw Errors.INVALID_REQUEST.exception(
          "%s has sizeBytes=%d as valid UTF-8, which must be at most %d"
              .formatted(field, sizeBytes, MAX_STRING_BYTES));
    }
  }

  static void checkJoin(JoinGroupRequestData request, GroupCoordinatorConfig config) {
    checkEncodable("the member id", request.memberId());
    checkEncodable("the instance id", request.groupInstanceId());
    checkEncodable("the protocol type", request.protocolType());
    request.protocols().forEach(protocol -> checkEncodable("a protocol name", protocol.name()));
    if (request.sessionTimeoutMs() < config.classicGroupMinSessionTimeoutMs()
        || request.sessionTimeoutMs() > config.classicGroupMaxSessionTimeoutMs()) {
      throw Errors.INVALID_SESSION_TIMEOUT.exception();
    }
  }

  static void checkHeartbeat(
      ConsumerGroupHeartbeatRequestData request, int version, GroupCoordinatorConfig config) {
    int epoch = request.memberEpoch();
    boolean isJoin = epoch == GroupMethods.JOIN_EPOCH;
    int minEpoch =
        request.instanceId() == null
            ? GroupMethods.LEAVE_EPOCH
            : ConsumerGroupHeartbeatRequest.LEAVE_GROUP_STATIC_MEMBER_EPOCH;
    checkCondition(epoch >= minEpoch, "member epoch=" + epoch + " must be at least " + minEpoch);
    checkCondition(
        !request.memberId().isBlank() || (isJoin && version == 0),
        "the member id must not be empty");
    checkCondition(!"".equals(request.instanceId()), "the instance id must not be empty");
    checkCondition(
        Stream.of(request.memberId(), request.instanceId(), request.rackId())
            .allMatch(id -> id == null || id.length() <= MAX_ID_LENGTH),
        "the member, instance and rack ids must have at most " + MAX_ID_LENGTH + " characters");
    if (isJoin) {
      checkCondition(request.rebalanceTimeoutMs() >= 0, "a join must have a rebalance timeout");
      checkCondition(
          request.topicPartitions() != null && request.topicPartitions().isEmpty(),
          "a join must have an empty list of owned ranges");
      checkCondition(
          request.subscribedTopicNames() != null || request.subscribedTopicRegex() != null,
          "a join must have topic names or a pattern");
    }
    if (request.subscribedTopicNames() != null) {
      request.subscribedTopicNames().forEach(name -> checkEncodable("a topic name", name));
    }
    if (request.subscribedTopicRegex() != null) {
      checkEncodable("the pattern", request.subscribedTopicRegex());
      checkPatternSize(request.subscribedTopicRegex());
    }
    if (request.serverAssignor() != null) {
      List<String> names =
          config.consumerGroupAssignors().stream().map(assignor -> assignor.name()).toList();
      if (!names.contains(request.serverAssignor())) {
        throw Errors.UNSUPPORTED_ASSIGNOR.exception(
            "assignor %s must be one of %s"
                .formatted(Failures.quoteText(request.serverAssignor()), names));
      }
    }
  }

  /**
   * RE2/J expands counted repetitions, so a few nested ones would exhaust the heap. It also
   * recurses once per operator, so thousands would overflow the stack.
   */
  static void checkPatternSize(String pattern) {
    double groupRepetitionCount = 1;
    int maxCharacterRepetitionCount = 1;
    Matcher matcher = COUNTED_REPETITION.matcher(pattern);
    while (matcher.find()) {
      int count = Math.max(1, Integer.parseInt(matcher.group(2)));
      if (matcher.group(1) == null) {
        maxCharacterRepetitionCount = Math.max(maxCharacterRepetitionCount, count);
      } else {
        groupRepetitionCount *= count;
      }
    }
    if (pattern.length() * groupRepetitionCount * maxCharacterRepetitionCount
        > MAX_EXPANDED_PATTERN_LENGTH) {
      throw Errors.INVALID_REGULAR_EXPRESSION.exception(
          "the length of pattern %s times its repetition counts must be at most %d"
              .formatted(Failures.quoteText(pattern), MAX_EXPANDED_PATTERN_LENGTH));
    }
    if ((double) OPERATOR.matcher(pattern).results().count() * groupRepetitionCount
        > MAX_EXPANDED_OPERATOR_COUNT) {
      throw Errors.INVALID_REGULAR_EXPRESSION.exception(
          "the operator count of pattern %s times its repetition counts must be at most %d"
              .formatted(Failures.quoteText(pattern), MAX_EXPANDED_OPERATOR_COUNT));
    }
  }

  private static void checkCondition(boolean condition, String message) {
    if (!condition) {
      throw Errors.INVALID_REQUEST.exception(message);
    }
  }
}
