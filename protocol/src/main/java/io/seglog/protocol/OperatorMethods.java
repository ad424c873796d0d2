package io.seglog.protocol;

import io.seglog.protocol.message.AccessDescription;
import io.seglog.protocol.message.BrokerStatus;
import io.seglog.protocol.message.BrokerStatusRequest;
import io.seglog.protocol.message.ChangeAccessRequest;
import io.seglog.protocol.message.ChangeAccessResponse;
import io.seglog.protocol.message.ClusterHealth;
import io.seglog.protocol.message.ClusterHealthRequest;
import io.seglog.protocol.message.ClusterSettingList;
import io.seglog.protocol.message.DescribeAccessRequest;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ManageBrokerRequest;
import io.seglog.protocol.message.ManageBrokerResponse;
import io.seglog.protocol.message.RangeKey;
import io.seglog.protocol.message.ReadShardBackupRequest;
import io.seglog.protocol.message.RecoverShardRequest;
import io.seglog.protocol.message.RecoverShardResponse;
import io.seglog.protocol.message.ResumeCleanup;
import io.seglog.protocol.message.ShardBackupChunk;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.protocol.message.SplitShardRequest;
import io.seglog.protocol.message.UploadShardBackupResponse;
import io.seglog.protocol.message.UsageReport;
import io.seglog.protocol.message.UsageRequest;

/** The methods that inspect and manage a cluster. The control loop of any broker serves them. */
public final class OperatorMethods {
  /** Asks every shard, so it costs more than {@link ClientMethods#DESCRIBE_CLUSTER}. */
  public static final RpcMethod<ClusterHealthRequest, ClusterHealth> GET_CLUSTER_HEALTH =
      new RpcMethod<>(
          MessageType.GET_CLUSTER_HEALTH, ClusterHealthRequest.parser(), ClusterHealth.parser());

  /** Forwarded to the broker that the request names. */
  public static final RpcMethod<BrokerStatusRequest, BrokerStatus> GET_BROKER_STATUS =
      new RpcMethod<>(
          MessageType.GET_BROKER_STATUS, BrokerStatusRequest.parser(), BrokerStatus.parser());

  /** Idempotent. Repeat the request until the response has no remaining work. */
  public static final RpcMethod<ManageBrokerRequest, ManageBrokerResponse> MANAGE_BROKER =
      new RpcMethod<>(
          MessageType.MANAGE_BROKER, ManageBrokerRequest.parser(), ManageBrokerResponse.parser());

  /** Seals an active segment with two lost replicas, which may lose acknowledged records. */
  public static final RpcMethod<RangeKey, Empty> SEAL_UNCLEANLY =
      new RpcMethod<>(MessageType.SEAL_UNCLEANLY, RangeKey.parser(), Empty.parser());

  /** Idempotent. Repeat the request until the response has no remaining work. */
  public static final RpcMethod<RecoverShardRequest, RecoverShardResponse> RECOVER_SHARD =
      new RpcMethod<>(
          MessageType.RECOVER_SHARD, RecoverShardRequest.parser(), RecoverShardResponse.parser());

  /** Idempotent. Fails if the shard has another generation. */
  public static final RpcMethod<ResumeCleanup, Empty> RESUME_SHARD_CLEANUP =
      new RpcMethod<>(MessageType.RESUME_SHARD_CLEANUP, ResumeCleanup.parser(), Empty.parser());

  /**
   * Forwarded to the shard's leader. Fails with {@code STALE_EPOCH} once the state is discarded.
   */
  public static final RpcMethod<ReadShardBackupRequest, ShardBackupChunk> READ_SHARD_BACKUP =
      new RpcMethod<>(
          MessageType.READ_SHARD_BACKUP,
          ReadShardBackupRequest.parser(),
          ShardBackupChunk.parser());

  /** Idempotent. Forwarded to the broker that the chunk names. */
  public static final RpcMethod<ShardBackupChunk, UploadShardBackupResponse> UPLOAD_SHARD_BACKUP =
      new RpcMethod<>(
          MessageType.UPLOAD_SHARD_BACKUP,
          ShardBackupChunk.parser(),
          UploadShardBackupResponse.parser());

  /** Idempotent. Returns the child once both halves serve their topics. */
  public static final RpcMethod<SplitShardRequest, ShardInfo> SPLIT_SHARD =
      new RpcMethod<>(MessageType.SPLIT_SHARD, SplitShardRequest.parser(), ShardInfo.parser());

  /** Asks every broker. */
  public static final RpcMethod<UsageRequest, UsageReport> GET_USAGE =
      new RpcMethod<>(MessageType.GET_USAGE, UsageRequest.parser(), UsageReport.parser());

  /** Returns the answering broker's topic defaults and storage quotas. */
  public static final RpcMethod<Empty, ClusterSettingList> LIST_CLUSTER_SETTINGS =
      new RpcMethod<>(
          MessageType.LIST_CLUSTER_SETTINGS, Empty.parser(), ClusterSettingList.parser());

  /** Idempotent. Returns all settings after the change. */
  public static final RpcMethod<ClusterSettingList, ClusterSettingList> CHANGE_CLUSTER_SETTINGS =
      new RpcMethod<>(
          MessageType.CHANGE_CLUSTER_SETTINGS,
          ClusterSettingList.parser(),
          ClusterSettingList.parser());

  /** Returns a page of the users, rules and client quotas, with every completed change. */
  public static final RpcMethod<DescribeAccessRequest, AccessDescription> DESCRIBE_ACCESS =
      new RpcMethod<>(
          MessageType.DESCRIBE_ACCESS, DescribeAccessRequest.parser(), AccessDescription.parser());

  /** Idempotent. Each change has its own result. */
  public static final RpcMethod<ChangeAccessRequest, ChangeAccessResponse> CHANGE_ACCESS =
      new RpcMethod<>(
          MessageType.CHANGE_ACCESS, ChangeAccessRequest.parser(), ChangeAccessResponse.parser());

  /** Idempotent. Accepts that a shard recovery has lost users, rules or quotas. */
  public static final RpcMethod<Empty, Empty> RESTORE_ACCESS =
      new RpcMethod<>(MessageType.RESTORE_ACCESS, Empty.parser(), Empty.parser());

  private OperatorMethods() {}
}
