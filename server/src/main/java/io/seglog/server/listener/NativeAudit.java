package io.seglog.server.listener;

import com.google.protobuf.MessageLite;
import io.seglog.protocol.MessageType;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.AbortTransactionRequest;
import io.seglog.protocol.message.AlterTopic;
import io.seglog.protocol.message.ClusterSettingList;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.GroupCommitRequest;
import io.seglog.protocol.message.GroupName;
import io.seglog.protocol.message.GroupOffsetsResponse;
import io.seglog.protocol.message.InitializeClusterRequest;
import io.seglog.protocol.message.ManageBrokerRequest;
import io.seglog.protocol.message.ManageBrokerResponse;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.OperationResult;
import io.seglog.protocol.message.RangeKey;
import io.seglog.protocol.message.ReadShardBackupRequest;
import io.seglog.protocol.message.RecoverShardRequest;
import io.seglog.protocol.message.RecoverShardResponse;
import io.seglog.protocol.message.ResumeCleanup;
import io.seglog.protocol.message.ShardBackupChunk;
import io.seglog.protocol.message.SplitShardRequest;
import io.seglog.protocol.message.TopicKey;
import io.seglog.protocol.message.TopicOffsets;
import io.seglog.runtime.rpc.RpcCall;
import io.seglog.runtime.rpc.RpcChannel;
import io.seglog.security.AuditLog;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Logs the administrative changes of one native connection from their answers. */
public final class NativeAudit {
  private record Change(String action, String resource, String details) {}

  private final RpcChannel channel;
  private List<Object> lastLine = List.of();
  private TopicKey lastTopicId = TopicKey.getDefaultInstance();
  private String lastTopicName = "";

  private NativeAudit(RpcChannel channel) {
    this.channel = channel;
  }

  /** Call this for each request of a client, before its access check. */
  public static void observeCall(MessageType type, RpcCall<?, ?> call) {
    NativeAudit audit = call.getChannel().getState(NativeAudit.class, NativeAudit::new);
    Change change = audit.describeRequest(type, call.getRequest());
    if (change != null) {
      call.setAnswerListener(answer -> audit.logChange(type, change, answer));
    } else if (call.getRequest() instanceof Operation operation && operation.hasLookupTopic()) {
      call.setAnswerListener(audit::recordLookup);
    }
  }

  private @Nullable Change describeRequest(MessageType type, MessageLite request) {
    return switch (request) {
      case Operation operation -> describeOperation(operation);
      case GroupName group when type == MessageType.DELETE_GROUP ->
          new Change("delete-group", group.getGroup(), "");
      case GroupCommitRequest commit when !commit.hasMember() ->
          new Change("set-offsets", commit.getGroup(), "");
      case InitializeClusterRequest cluster ->
          new Change("initialize-cluster", "", "shards=" + cluster.getShardCount());
      case ManageBrokerRequest broker ->
          new Change(
              "manage-broker",
              String.valueOf(broker.getBrokerId()),
              broker.getAction().name().toLowerCase(Locale.ROOT));
      case RecoverShardRequest shard when shard.getAcceptsDataLoss() ->
          new Change(
              "recover-shard",
              String.valueOf(shard.getShardId()),
              "generation=" + shard.getKnownGeneration());
      case ReadShardBackupRequest backup ->
          new Change(
              "backup-shard",
              "",
              "hash=%d backup=%016x".formatted(backup.getNameHash(), backup.getBackupId()));
      case ShardBackupChunk chunk ->
          new Change(
              "upload-shard-backup",
              String.valueOf(chunk.getHeader().getShardId()),
              "index=" + chunk.getHeader().getPosition().getIndex());
      case AbortTransactionRequest abort ->
          new Change(
              "abort-transaction",
              abort.getTransactionalId(),
              abort.hasProducerId() ? "producer=" + abort.getProducerId() : "");
      case SplitShardRequest shard ->
          new Change(
              "split-shard",
              String.valueOf(shard.getShardId()),
              "interval-epoch=" + shard.getIntervalEpoch());
      case ResumeCleanup shard ->
          new Change("resume-cleanup", String.valueOf(shard.getShardId()), "");
      case RangeKey range when type == MessageType.SEAL_UNCLEANLY ->
          describeRange("seal-uncleanly", range, "");
      case ClusterSettingList settings ->
          new Change(
              "change-settings",
              "",
              settings.getSettingsList().stream()
                  .map(setting ->
                      setting.getKind() + " " + setting.getName() + "=" + setting.getValue())
                  .collect(Collectors.joining("; ")));
      default ->
          switch (type) {
            case CHANGE_ACCESS -> new Change("change-access", "", "");
            case RESTORE_ACCESS -> new Change("restore-access", "", "");
            default -> null;
          };
    };
  }

  private @Nullable Change describeOperation(Operation operation) {
    return switch (operation.getKindCase()) {
      case CREATE_TOPIC ->
          new Change(
              "create-topic",
              operation.getCreateTopic().getName(),
              "ranges=" + operation.getCreateTopic().getRangeCount());
      case DELETE_TOPIC ->
          new Change("delete-topic", formatTopic(operation.getDeleteTopic().getTopicId()), "");
      case ALTER_TOPIC -> {
        AlterTopic change = operation.getAlterTopic();
        String configs =
            change.getConfigChangesList().stream()
                .map(entry -> entry.getKey() + "=" + entry.getValue())
                .collect(Collectors.joining(" "));
        yield new Change(
            "alter-topic",
            formatTopic(change.getTopicId()),
            change.getRangeCount() > 0
                ? ("ranges=" + change.getRangeCount() + " " + configs).strip()
                : configs);
      }
      case TRIM_RANGE ->
          describeRange(
              "trim-range",
              operation.getTrimRange().getRange(),
              " start=" + operation.getTrimRange().getStartOffset());
      default -> null;
    };
  }

  private Change describeRange(String action, RangeKey key, String details) {
    RangeId range = RangeId.fromKey(key);
    return new Change(
        action, formatTopic(range.getTopicId().toKey()), "range=" + range.index() + details);
  }

  /** A change names its topic by the id that the client has usually just looked up. */
  private String formatTopic(TopicKey topicId) {
    return topicId.equals(lastTopicId) ? lastTopicName : "id:" + TopicId.fromKey(topicId);
  }

  private void recordLookup(MessageLite answer) {
    if (answer instanceof OperationResult result && result.hasTopic()) {
      lastTopicId = result.getTopic().getTopicId();
      lastTopicName = result.getTopic().getName();
    }
  }

  private void logChange(MessageType type, Change change, MessageLite answer) {
    // AccessHandler logs each change of a request that it receives.
    if (type == MessageType.CHANGE_ACCESS
        && !(answer instanceof Failure failure && failure.getCode() == ErrorCode.NOT_AUTHORIZED)) {
      return;
    }
    String outcome = describeOutcome(answer);
    // Clients poll these or send them per chunk, and one without membership commits repeatedly.
    boolean isRepeatable =
        type == MessageType.MANAGE_BROKER
            || type == MessageType.RECOVER_SHARD
            || type == MessageType.READ_SHARD_BACKUP
            || type == MessageType.UPLOAD_SHARD_BACKUP
            || type == MessageType.INITIALIZE_CLUSTER
            || type == MessageType.COMMIT_GROUP_OFFSETS;
    List<Object> line = List.of(change, outcome);
    if (!isRepeatable || !line.equals(lastLine)) {
      lastLine = line;
      ClientGuard.createAuditLog(channel)
          .logChange(change.action, change.resource, change.details, outcome);
    }
  }

  private static String describeOutcome(MessageLite answer) {
    return switch (answer) {
      case Failure failure -> failure.getCode().name();
      case ManageBrokerResponse broker when !broker.getRemainingWork().isEmpty() -> "STARTED";
      case RecoverShardResponse shard when !shard.getRemainingWork().isEmpty() -> "STARTED";
      case GroupOffsetsResponse offsets ->
          offsets.getTopicsList().stream()
              .filter(TopicOffsets::hasFailure)
              .findFirst()
              .map(topic -> topic.getFailure().getCode().name())
              .orElse(AuditLog.SUCCESS);
      default -> AuditLog.SUCCESS;
    };
  }
}
