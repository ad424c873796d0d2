package io.seglog.security;

import io.seglog.metadata.admin.TopicAdmin;
import io.seglog.protocol.Failures;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.AlterTopic;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.LookupTopic;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.RangeKey;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.security.policy.Permission;
import io.seglog.security.policy.ResourceKind;
import java.util.function.Consumer;

/**
 * Checks the topic requests of one connection, on its loop. A request that carries only a topic id
 * waits for the name without delaying requests for other topics.
 */
public final class TopicAuthorizer {
  private static final int MAX_WAITING_BYTES = 8 << 20;
  private static final int REQUEST_OVERHEAD_BYTES = 256;
  private static final int RETRY_DELAY_MILLIS = 20;

  private final Principal principal;
  private final TopicNameCache names;
  private long waitingBytes;

  public TopicAuthorizer(Principal principal, TopicNameCache names) {
    this.principal = principal;
    this.names = names;
  }

  public Principal getPrincipal() {
    return principal;
  }

  /** Returns a view of {@code admin} that checks each operation, and filters listings. */
  public TopicAdmin restrictAdmin(TopicAdmin admin) {
    return admin.wrapMetadata(
        (metadata, eventLoop) -> new AuthorizedMetadata(metadata, this, eventLoop));
  }

  /**
   * Returns true if the access is allowed. False means that {@link #authorizeTopic} must decide.
   */
  public boolean isKnownAllowed(Permission permission, TopicId topicId) {
    // While requests wait, a new grant on all topics must not let a later one overtake them.
    if (waitingBytes == 0 && principal.isAllowed(permission, ResourceKind.TOPIC, "")) {
      return true;
    }
    String name = names.findName(topicId);
    return name != null && principal.isAllowed(permission, ResourceKind.TOPIC, name);
  }

  /**
   * Decides on one access. {@code callback} may run inline; those of one topic run in call order.
   *
   * @param retainedBytes the memory that {@code callback} holds
   */
  public void authorizeTopic(
      Permission permission, TopicId topicId, int retainedBytes, Consumer<Result<Empty>> callback) {
    String cachedName = names.findName(topicId);
    if (cachedName != null) {
      callback.accept(checkResolvedName(permission, topicId, cachedName));
    } else if (isKnownAllowed(permission, topicId)) {
      callback.accept(Result.DONE);
    } else if (waitingBytes >= MAX_WAITING_BYTES) {
      callback.accept(
          Result.ofFailure(
              Failures.createOverloaded(
                  "requests of waitingBytes=" + waitingBytes + " already wait for topic names",
                  RETRY_DELAY_MILLIS)));
    } else {
      int costBytes = retainedBytes + REQUEST_OVERHEAD_BYTES;
      waitingBytes += costBytes;
      names.loadName(
          topicId,
          result -> {
            waitingBytes -= costBytes;
            callback.accept(result.flatMap(name -> checkResolvedName(permission, topicId, name)));
          });
    }
  }

  /** New ranges need {@code alter}, and a config change needs {@code alter-configs}. */
  public void authorizeAlteration(AlterTopic change, Consumer<Result<Empty>> callback) {
    TopicId topicId = TopicId.fromKey(change.getTopicId());
    boolean addsRanges = change.getRangeCount() > 0;
    authorizeTopic(
        addsRanges ? Permission.ALTER : Permission.ALTER_CONFIGS,
        topicId,
        0,
        addsRanges && change.getConfigChangesCount() > 0
            ? Result.<Empty, Empty>forwardFailure(
                callback, _ -> authorizeTopic(Permission.ALTER_CONFIGS, topicId, 0, callback))
            : callback);
  }

  /** Decides on a metadata operation, except a listing. {@code callback} may run inline. */
  void authorizeOperation(Operation operation, Consumer<Result<Empty>> callback) {
    switch (operation.getKindCase()) {
      case CREATE_TOPIC ->
          callback.accept(
              checkName(Permission.CREATE, operation.getCreateTopic().getName())
                  .flatMap(_ -> Result.fromRefusal(principal.chargeTopicCreation())));
      case LOOKUP_TOPIC -> authorizeLookup(operation.getLookupTopic(), callback);
      // The retry of a delete that succeeded finds no name, and the shard must repeat its result.
      case DELETE_TOPIC ->
          authorizeTopic(
              Permission.DELETE,
              TopicId.fromKey(operation.getDeleteTopic().getTopicId()),
              0,
              result ->
                  callback.accept(
                      result.hasErrorCode(ErrorCode.UNKNOWN_TOPIC) ? Result.DONE : result));
      case ALTER_TOPIC -> authorizeAlteration(operation.getAlterTopic(), callback);
      case TRIM_RANGE ->
          authorizeRange(Permission.DELETE, operation.getTrimRange().getRange(), callback);
      case LIST_SEGMENTS ->
          authorizeRange(Permission.DESCRIBE, operation.getListSegments().getRange(), callback);
      case GET_RANGE ->
          authorizeRange(Permission.DESCRIBE, operation.getGetRange().getRange(), callback);
      default ->
          callback.accept(
              Result.ofFailure(
                  ErrorCode.NOT_AUTHORIZED,
                  "only brokers may send operation kind=" + operation.getKindCase()));
    }
  }

  /** As {@link #authorizeTopic}, for the topic of {@code range}. */
  public void authorizeRange(
      Permission permission, RangeKey range, Consumer<Result<Empty>> callback) {
    authorizeTopic(permission, RangeId.fromKey(range).getTopicId(), 0, callback);
  }

  /** Checks a topic that the caller has looked up, and remembers its name. */
  public Result<Empty> checkTopic(Permission permission, TopicInfo topic) {
    TopicId topicId = TopicId.fromKey(topic.getTopicId());
    names.putName(topicId, topic.getName());
    return checkResolvedName(permission, topicId, topic.getName());
  }

  /** Reports that the caller's own lookup failed, so that a retry can use a local name. */
  public void reportLookupFailure(TopicId topicId, Failure failure) {
    names.reportLookupFailure(topicId, failure);
  }

  private void authorizeLookup(LookupTopic lookup, Consumer<Result<Empty>> callback) {
    if (lookup.getName().isEmpty()) {
      authorizeTopic(
          Permission.DESCRIBE,
          TopicId.fromKey(lookup.getTopicId()),
          lookup.getSerializedSize(),
          callback);
    } else {
      callback.accept(checkName(Permission.DESCRIBE, lookup.getName()));
    }
  }

  /** A denial reveals the name only to a principal that may describe the topic. */
  private Result<Empty> checkResolvedName(Permission permission, TopicId topicId, String name) {
    return principal.isAllowed(Permission.DESCRIBE, ResourceKind.TOPIC, name)
        ? checkName(permission, name)
        : Result.ofFailure(principal.denyAccess(permission, "topicId=" + topicId));
  }

  public Result<Empty> checkName(Permission permission, String name) {
    return Result.fromRefusal(principal.checkAccess(permission, ResourceKind.TOPIC, name));
  }
}
