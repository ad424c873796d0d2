package io.seglog.server.listener;

import com.google.protobuf.Message;
import com.google.protobuf.MessageLite;
import io.netty.buffer.ByteBuf;
import io.seglog.metadata.admin.TopicAdmin;
import io.seglog.protocol.MessageType;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.AbortTransactionRequest;
import io.seglog.protocol.message.ChangeAccessRequest;
import io.seglog.protocol.message.ClusterHealth;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.FindOffsetRequest;
import io.seglog.protocol.message.GroupCommitRequest;
import io.seglog.protocol.message.GroupFetchRequest;
import io.seglog.protocol.message.GroupHeartbeatRequest;
import io.seglog.protocol.message.GroupListing;
import io.seglog.protocol.message.GroupName;
import io.seglog.protocol.message.OpenTransaction;
import io.seglog.protocol.message.OperationResult;
import io.seglog.protocol.message.ReadSegmentRequest;
import io.seglog.protocol.message.TopicOffsets;
import io.seglog.protocol.message.TransactionListing;
import io.seglog.protocol.message.TransactionalIdDescription;
import io.seglog.protocol.message.TransactionalIdName;
import io.seglog.protocol.message.UsageRequest;
import io.seglog.runtime.limits.MemoryBudget;
import io.seglog.runtime.rpc.ChannelGuard;
import io.seglog.runtime.rpc.RpcCall;
import io.seglog.runtime.rpc.RpcChannel;
import io.seglog.security.AppendGate;
import io.seglog.security.AuditLog;
import io.seglog.security.Principal;
import io.seglog.security.TopicAuthorizer;
import io.seglog.security.policy.AccessChanges;
import io.seglog.security.policy.Permission;
import io.seglog.security.policy.ResourceKind;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides which permission each native call needs, and refuses a type that it does not list.
 * Applies the byte quotas to appends and segment reads.
 */
public final class ClientGuard implements ChannelGuard, AppendGate.Source {
  private final TopicAuthorizer authorizer;
  private final RpcChannel channel;

  ClientGuard(TopicAuthorizer authorizer, RpcChannel channel) {
    this.authorizer = authorizer;
    this.channel = channel;
  }

  /** Returns {@code admin} as the peer of {@code channel} may use it. */
  public static TopicAdmin restrictAdmin(TopicAdmin admin, RpcChannel channel) {
    TopicAuthorizer authorizer = findAuthorizer(channel);
    return authorizer == null ? admin : authorizer.restrictAdmin(admin);
  }

  static AuditLog createAuditLog(RpcChannel channel) {
    ChannelGuard guard = channel.getGuard();
    return new AuditLog(
        guard == null ? null : guard.getPrincipalName(), channel.getRemoteAddress(), "native");
  }

  /** Returns null if security is off or the peer is a broker. */
  static @Nullable TopicAuthorizer findAuthorizer(RpcChannel channel) {
    return channel.getGuard() instanceof ClientGuard guard ? guard.authorizer : null;
  }

  @Override
  public String getPrincipalName() {
    return authorizer.getPrincipal().getName();
  }

  @Override
  public void admitCall(MessageType type, RpcCall<?, ?> call, Runnable handler) {
    Consumer<Result<Empty>> callback =
        result -> {
          if (result.isSuccess()) {
            handler.run();
          } else {
            call.sendFailure(result.getFailure());
          }
        };
    switch (type) {
      // restrictAdmin covers METADATA, and filterResponse covers LIST_GROUPS.
      case PING, READ_CLUSTER_TIME, DESCRIBE_CLUSTER, METADATA, LIST_GROUPS -> handler.run();
      case READ_SEGMENT ->
          authorizer.authorizeRange(
              Permission.READ,
              ((ReadSegmentRequest) call.getRequest()).getSegment().getRange(),
              callback);
      case FIND_OFFSET ->
          authorizer.authorizeRange(
              Permission.DESCRIBE, ((FindOffsetRequest) call.getRequest()).getRange(), callback);
      case GROUP_HEARTBEAT -> {
        var request = (GroupHeartbeatRequest) call.getRequest();
        callback.accept(
            checkGroupAndTopics(Permission.READ, request.getGroup(), request.getTopicsList()));
      }
      case COMMIT_GROUP_OFFSETS -> {
        var request = (GroupCommitRequest) call.getRequest();
        callback.accept(
            checkGroupAndTopics(
                Permission.READ,
                request.getGroup(),
                request.getTopicsList().stream().map(TopicOffsets::getTopic).toList()));
      }
      case FETCH_GROUP_OFFSETS -> {
        var request = (GroupFetchRequest) call.getRequest();
        callback.accept(
            checkGroupAndTopics(Permission.DESCRIBE, request.getGroup(), request.getTopicsList()));
      }
      case DESCRIBE_GROUP ->
          callback.accept(
              checkGroup(Permission.DESCRIBE, ((GroupName) call.getRequest()).getGroup()));
      case DELETE_GROUP ->
          callback.accept(
              checkGroup(Permission.DELETE, ((GroupName) call.getRequest()).getGroup()));
      // filterResponse removes the ids that the principal may not describe.
      case LIST_TRANSACTIONS -> handler.run();
      case DESCRIBE_TRANSACTIONAL_ID ->
          callback.accept(
              checkTransactionalId(
                  Permission.DESCRIBE,
                  ((TransactionalIdName) call.getRequest()).getTransactionalId()));
      case ABORT_TRANSACTION -> {
        var request = (AbortTransactionRequest) call.getRequest();
        callback.accept(
            request.hasProducerId()
                ? checkCluster(Permission.ALTER)
                : checkTransactionalId(Permission.WRITE, request.getTransactionalId()));
      }
      case GET_USAGE ->
          callback.accept(
              Result.fromRefusal(
                  authorizer
                      .getPrincipal()
                      .checkUsageAccess(((UsageRequest) call.getRequest()).getNamePrefix())));
      case DESCRIBE_ACCESS -> callback.accept(checkPolicy(Permission.DESCRIBE));
      case CHANGE_ACCESS ->
          callback.accept(
              ((ChangeAccessRequest) call.getRequest())
                      .getChangesList().stream().allMatch(AccessChanges::changesOnlyLimits)
                  ? checkCluster(Permission.ALTER_CONFIGS)
                  : checkPolicy(Permission.ALTER));
      // A backup has the stored credentials, and an uploaded one decides the names of topics.
      case RESTORE_ACCESS, READ_SHARD_BACKUP, UPLOAD_SHARD_BACKUP ->
          callback.accept(checkPolicy(Permission.ALTER));
      case GET_CLUSTER_HEALTH, GET_BROKER_STATUS, DESCRIBE_SHARD_REPLICAS ->
          callback.accept(checkCluster(Permission.DESCRIBE));
      case LIST_CLUSTER_SETTINGS ->
          callback.accept(
              authorizer
                      .getPrincipal()
                      .isAllowed(Permission.DESCRIBE_CONFIGS, ResourceKind.CLUSTER, "")
                  ? Result.DONE
                  : checkCluster(Permission.DESCRIBE));
      case INITIALIZE_CLUSTER,
          MANAGE_BROKER,
          SEAL_UNCLEANLY,
          RECOVER_SHARD,
          RESUME_SHARD_CLEANUP,
          SPLIT_SHARD ->
          callback.accept(checkCluster(Permission.ALTER));
      case CHANGE_CLUSTER_SETTINGS -> callback.accept(checkCluster(Permission.ALTER_CONFIGS));
      default ->
          call.sendFailure(ErrorCode.NOT_AUTHORIZED, "no permission allows request type=" + type);
    }
  }

  @Override
  public MessageLite filterResponse(MessageLite response) {
    Principal principal = authorizer.getPrincipal();
    return switch (response) {
      // restrictAdmin has filtered it, and keeps the pages of a listing consistent.
      case OperationResult result -> result;
      case ClusterHealth health -> principal.filterHealth(health);
      case GroupListing listing -> principal.filterTopicNames(principal.filterGroups(listing));
      case TransactionListing listing -> principal.filterTopicNames(filterTransactions(listing));
      case TransactionalIdDescription id ->
          principal.filterTopicNames(
              id.toBuilder()
                  .setOpenTransactions(filterTransactions(id.getOpenTransactions()))
                  .build());
      default -> principal.filterTopicNames((Message) response);
    };
  }

  @Override
  public boolean admitFrameSize(int sizeBytes) {
    return sizeBytes <= AppendGate.GUARANTEED_FRAME_BYTES
        || getAppendGate().admitFrameSize(sizeBytes);
  }

  private AppendGate getAppendGate() {
    return channel.getState(
        AppendGate.class,
        _ -> new AppendGate(channel.getEnvironment(), authorizer.getPrincipal(), this));
  }

  @Override
  public void admitMessage(MessageType type, ByteBuf payload, Consumer<ByteBuf> handler) {
    if (type == MessageType.APPEND) {
      getAppendGate().admitFrame(payload, handler);
    } else {
      handler.accept(payload);
    }
  }

  @Override
  public void admitRead(RpcCall<?, ?> call, int maxBytes, MeteredRead read) {
    channel
        .getState(
            SegmentReadQueue.class, _ -> new SegmentReadQueue(channel, authorizer.getPrincipal()))
        .addRead(call, maxBytes, read);
  }

  @Override
  public MemoryBudget.Reservation openReservation() {
    return channel.openReservation();
  }

  @Override
  public void pauseReading() {
    channel.pauseReading();
  }

  @Override
  public void resumeReading() {
    channel.resumeReading();
  }

  @Override
  public void close() {
    channel.close();
  }

  private Result<Empty> checkPolicy(Permission permission) {
    return Result.fromRefusal(authorizer.getPrincipal().checkPolicyAccess(permission));
  }

  private Result<Empty> checkCluster(Permission permission) {
    return Result.fromRefusal(authorizer.getPrincipal().checkClusterAccess(permission));
  }

  private Result<Empty> checkTransactionalId(Permission permission, String transactionalId) {
    return Result.fromRefusal(
        authorizer
            .getPrincipal()
            .checkAccess(permission, ResourceKind.TRANSACTIONAL_ID, transactionalId));
  }

  /** A transaction whose register is lost has no id, so it needs the permission for the cluster. */
  private TransactionListing filterTransactions(TransactionListing listing) {
    Principal principal = authorizer.getPrincipal();
    TransactionListing.Builder visible = listing.toBuilder().clearTransactions();
    for (OpenTransaction open : listing.getTransactionsList()) {
      if (open.getTransactionalId().isEmpty()
          ? principal.isAllowed(Permission.DESCRIBE, ResourceKind.CLUSTER, "")
          : principal.isAllowed(
              Permission.DESCRIBE, ResourceKind.TRANSACTIONAL_ID, open.getTransactionalId())) {
        visible.addTransactions(open);
      }
    }
    return visible.build();
  }

  private Result<Empty> checkGroup(Permission permission, String group) {
    return Result.fromRefusal(
        authorizer.getPrincipal().checkAccess(permission, ResourceKind.GROUP, group));
  }

  private Result<Empty> checkGroupAndTopics(
      Permission permission, String group, List<String> topics) {
    Result<Empty> result = checkGroup(permission, group);
    for (String topic : topics) {
      result = result.flatMap(_ -> authorizer.checkName(permission, topic));
    }
    return result;
  }
}
