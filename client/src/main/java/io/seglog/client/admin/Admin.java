package io.seglog.client.admin;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.MessageLite;
import io.seglog.client.common.ClientConfig;
import io.seglog.client.common.ClientLoop;
import io.seglog.client.common.SeglogException;
import io.seglog.client.common.TopicRange;
import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.Isolation;
import io.seglog.protocol.OperatorMethods;
import io.seglog.protocol.RpcMethod;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.TransactionMethods;
import io.seglog.protocol.message.AbortTransactionRequest;
import io.seglog.protocol.message.AccessChange;
import io.seglog.protocol.message.AccessDocument;
import io.seglog.protocol.message.BrokerStatus;
import io.seglog.protocol.message.ClusterHealth;
import io.seglog.protocol.message.ClusterSetting;
import io.seglog.protocol.message.ClusterSettingList;
import io.seglog.protocol.message.DescribeClusterResponse;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.FindOffsetResponse;
import io.seglog.protocol.message.ListTransactionsRequest;
import io.seglog.protocol.message.ManageBrokerRequest;
import io.seglog.protocol.message.ManageBrokerResponse;
import io.seglog.protocol.message.ReadShardBackupRequest;
import io.seglog.protocol.message.RecoverShardResponse;
import io.seglog.protocol.message.ResumeCleanup;
import io.seglog.protocol.message.ShardBackupChunk;
import io.seglog.protocol.message.ShardBackupHeader;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.protocol.message.TransactionListing;
import io.seglog.protocol.message.TransactionalIdDescription;
import io.seglog.protocol.message.TransactionalIdName;
import io.seglog.protocol.message.UploadShardBackupResponse;
import io.seglog.protocol.message.UsageReport;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Administers topics and the cluster. Thread-safe and asynchronous: calls are pipelined, and may
 * take effect in any order until their futures complete.
 *
 * <p>Each request is retried, without being applied twice, until {@link ClientConfig#timeout}. A
 * future fails with a {@link SeglogException}. Its dependent stages run on the client's event loop
 * and must not block.
 */
public final class Admin {
  private final ClientLoop loop;
  private @Nullable AdminCore core;

  /** Use {@code SeglogClient.getAdmin}. */
  public Admin(ClientLoop loop) {
    this.loop = loop;
  }

  /** Creates a topic, or fails with {@code TOPIC_EXISTS}. Config keys are those of Kafka. */
  public CompletableFuture<TopicInfo> createTopic(
      String name, int rangeCount, Map<String, String> config) {
    Map<String, String> configCopy = Map.copyOf(config);
    return loop.submitOperation(
        callback -> getCore().createTopic(name, rangeCount, configCopy, callback));
  }

  /** Deletes the topic that has this name now, or fails with {@code UNKNOWN_TOPIC}. */
  public CompletableFuture<Empty> deleteTopic(String name) {
    return loop.submitOperation(callback -> getCore().deleteTopic(name, callback));
  }

  /** Deletes one creation of a topic, and never a later one with the same name. */
  public CompletableFuture<Empty> deleteTopic(TopicId topicId) {
    return loop.submitOperation(callback -> getCore().deleteTopic(topicId, callback));
  }

  /** Returns a topic's id, config and routes, reflecting every change acknowledged before. */
  public CompletableFuture<TopicInfo> lookupTopic(String name) {
    return loop.submitOperation(callback -> getCore().lookupTopic(name, callback));
  }

  /** Like {@link #lookupTopic}, and also returns the segment chain of each range. */
  public CompletableFuture<TopicDescription> describeTopic(String name) {
    return loop.submitOperation(callback -> getCore().describeTopic(name, callback));
  }

  /**
   * Changes a topic's config or adds ranges. Adding ranges changes the range of most keys.
   *
   * @param rangeCount the new number of ranges, or 0 to keep it
   * @param keysToReset config keys that return to their defaults
   */
  public CompletableFuture<TopicInfo> alterTopic(
      String name, int rangeCount, Map<String, String> configToSet, Set<String> keysToReset) {
    Map<String, String> configCopy = Map.copyOf(configToSet);
    Set<String> keysCopy = Set.copyOf(keysToReset);
    return loop.submitOperation(
        callback -> getCore().alterTopic(name, rangeCount, configCopy, keysCopy, callback));
  }

  /** Deletes the records below {@code startOffset}, and returns the range's new start offset. */
  public CompletableFuture<Long> trimRange(TopicRange range, long startOffset) {
    return loop.submitOperation(callback -> getCore().trimRange(range, startOffset, callback));
  }

  /** Lists the topics whose names start with {@code namePrefix}, even if some shards are down. */
  public CompletableFuture<TopicListing> listTopics(String namePrefix) {
    requireNonNull(namePrefix, "namePrefix");
    return loop.submitOperation(callback -> getCore().listTopics(namePrefix, callback));
  }

  /**
   * Finds the first record with at least {@code timestamp}, or else the end of the range. {@link
   * ClientMethods#EARLIEST_TIMESTAMP} finds the start, and {@link ClientMethods#LATEST_TIMESTAMP}
   * the end, which is above every offset acknowledged before the call.
   */
  public CompletableFuture<FindOffsetResponse> findOffset(TopicRange range, long timestamp) {
    return findOffset(range, timestamp, Isolation.READ_UNCOMMITTED);
  }

  /**
   * Like the other overload. With {@code READ_COMMITTED}, a range ends at its oldest open
   * transaction.
   */
  public CompletableFuture<FindOffsetResponse> findOffset(
      TopicRange range, long timestamp, Isolation isolation) {
    requireNonNull(isolation, "isolation");
    return loop.submitOperation(
        callback -> getCore().findOffset(range, timestamp, isolation, callback));
  }

  /** Asks every shard what is unavailable or under-replicated, and which brokers must not stop. */
  public CompletableFuture<ClusterHealth> getClusterHealth() {
    return getClusterHealth(List.of());
  }

  /** Also returns the segment counts and storage ids of {@code detailedBrokerIds}. */
  public CompletableFuture<ClusterHealth> getClusterHealth(List<Integer> detailedBrokerIds) {
    List<Integer> brokerIds = List.copyOf(detailedBrokerIds);
    return loop.submitOperation(callback -> getCore().getClusterHealth(brokerIds, callback));
  }

  /**
   * Ranks the topics whose names start with {@code namePrefix}, their prefixes and the principals,
   * and reports the storage quotas. {@code limit} is in [1, 100].
   */
  public CompletableFuture<UsageReport> getUsage(String namePrefix, int limit) {
    requireNonNull(namePrefix, "namePrefix");
    return loop.submitOperation(callback -> getCore().getUsage(namePrefix, limit, callback));
  }

  /** Lists the transactions of Kafka producers that are open in any range. */
  public CompletableFuture<TransactionListing> listTransactions() {
    return callMethod(
        TransactionMethods.LIST_TRANSACTIONS, ListTransactionsRequest.getDefaultInstance());
  }

  /** Returns the id's state and open ranges, or fails with {@code UNKNOWN_TRANSACTIONAL_ID}. */
  public CompletableFuture<TransactionalIdDescription> describeTransactionalId(
      String transactionalId) {
    return callMethod(
        TransactionMethods.DESCRIBE_ID,
        TransactionalIdName.newBuilder().setTransactionalId(transactionalId).build());
  }

  /** Fences the id's producer, which aborts its open transaction. */
  public CompletableFuture<Empty> abortTransaction(String transactionalId) {
    return callMethod(
        TransactionMethods.ABORT_TRANSACTION,
        AbortTransactionRequest.newBuilder().setTransactionalId(transactionalId).build());
  }

  /** Aborts the transactions of {@code producerId} whose outcome is lost, in each open range. */
  public CompletableFuture<Empty> abortUnknownTransactions(long producerId) {
    return callMethod(
        TransactionMethods.ABORT_TRANSACTION,
        AbortTransactionRequest.newBuilder().setProducerId(producerId).build());
  }

  /** Limits the total size of the topics whose names start with {@code prefix}. */
  public CompletableFuture<Void> setStorageQuota(String prefix, long limitBytes) {
    return changeSettings(
            ClusterSetting.Kind.STORAGE_QUOTA, Map.of(prefix, String.valueOf(limitBytes)), Set.of())
        .thenAccept(_ -> {});
  }

  /** Succeeds also if {@code prefix} has no quota. */
  public CompletableFuture<Void> removeStorageQuota(String prefix) {
    return changeSettings(ClusterSetting.Kind.STORAGE_QUOTA, Map.of(), Set.of(prefix))
        .thenAccept(_ -> {});
  }

  /**
   * Limits the number of topics whose names start with {@code prefix}, and of their ranges. A null
   * leaves that cap as it is. If one value is invalid, neither cap changes.
   */
  public CompletableFuture<Void> setCaps(
      String prefix, @Nullable Long maxTopicCount, @Nullable Long maxRangeCount) {
    return changeCaps(
        prefix, Objects.toString(maxTopicCount, null), Objects.toString(maxRangeCount, null));
  }

  /** Removes both caps of {@code prefix}. Succeeds also if it has none. */
  public CompletableFuture<Void> removeCaps(String prefix) {
    return changeCaps(prefix, "", "");
  }

  /** Returns the caps on topics by prefix. */
  public CompletableFuture<Map<String, Long>> getTopicCaps() {
    return listPrefixLimits(ClusterSetting.Kind.TOPIC_CAP);
  }

  /** Returns the caps on ranges by prefix. */
  public CompletableFuture<Map<String, Long>> getRangeCaps() {
    return listPrefixLimits(ClusterSetting.Kind.RANGE_CAP);
  }

  /** Returns the users, rules and client quotas of {@code principal}, or all if it is empty. */
  public CompletableFuture<List<AccessDocument>> describeAccess(String principal) {
    return loop.submitOperation(callback -> getCore().describeAccess(principal, callback));
  }

  /**
   * Changes one principal's credentials, rules and quotas atomically. False means that it had them.
   */
  public CompletableFuture<Boolean> changeAccess(AccessChange change) {
    return loop.submitOperation(callback -> getCore().changeAccess(change, callback));
  }

  /** Accepts that a shard recovery has lost users, rules or quotas. */
  public CompletableFuture<Void> restoreAccess() {
    return loop.<Empty>submitOperation(callback -> getCore().restoreAccess(callback))
        .thenAccept(_ -> {});
  }

  /** Returns the configs that a new topic gets unless its creator sets them. */
  public CompletableFuture<Map<String, String>> getTopicDefaults() {
    return loop.submitOperation(
        callback -> getCore().listClusterSettings(ClusterSetting.Kind.TOPIC_DEFAULT, callback));
  }

  /** Changes the result of {@link #getTopicDefaults}, and returns it. No existing topic changes. */
  public CompletableFuture<Map<String, String>> alterTopicDefaults(
      Map<String, String> configToSet, Set<String> keysToReset) {
    return changeSettings(
        ClusterSetting.Kind.TOPIC_DEFAULT, Map.copyOf(configToSet), Set.copyOf(keysToReset));
  }

  /** Returns a running broker's own report of its state, storage and remaining work. */
  public CompletableFuture<BrokerStatus> getBrokerStatus(int brokerId) {
    return getBrokerStatus(brokerId, List.of());
  }

  /** Adds the values of metrics, named without the {@code seglog_} prefix and {@code _total}. */
  public CompletableFuture<BrokerStatus> getBrokerStatus(int brokerId, List<String> metricNames) {
    return loop.submitOperation(
        callback -> getCore().getBrokerStatus(brokerId, metricNames, callback));
  }

  /** Starts or advances an operator action. Repeat the call until no work remains. */
  public CompletableFuture<ManageBrokerResponse> manageBroker(
      int brokerId, ManageBrokerRequest.Action action) {
    return loop.submitOperation(callback -> getCore().manageBroker(brokerId, action, callback));
  }

  /**
   * As {@link #manageBroker(int, ManageBrokerRequest.Action)}, for a request with further fields.
   */
  public CompletableFuture<ManageBrokerResponse> manageBroker(ManageBrokerRequest request) {
    return loop.submitOperation(callback -> getCore().manageBroker(request, callback));
  }

  /**
   * Seals a range's active segment after two of its replicas were declared lost. Acknowledged
   * records that only they held are lost, and a gap of 1,000,000,000 offsets keeps later records
   * from reusing theirs. The segment stays marked as unclean.
   */
  public CompletableFuture<Empty> sealUncleanly(TopicRange range) {
    return loop.submitOperation(callback -> getCore().sealUncleanly(range, callback));
  }

  /**
   * Starts or advances the recovery of a shard that has lost its majority, and accepts the loss of
   * its latest changes. Repeat the call until the response has a generation.
   *
   * @param knownGeneration the shard's generation in {@link #describeCluster} before the first call
   * @param backup the source, unless a surviving log is as new. If the response names a broker,
   *     send it the state by {@link #uploadShardBackup}.
   */
  public CompletableFuture<RecoverShardResponse> recoverShard(
      int shardId, int knownGeneration, @Nullable ShardBackupHeader backup) {
    return loop.submitOperation(
        callback -> getCore().recoverShard(shardId, knownGeneration, backup, callback));
  }

  /**
   * Reads one chunk of a shard's state, which has every change that preceded the first chunk's
   * request. After {@code STALE_EPOCH}, start again at offset 0.
   */
  public CompletableFuture<ShardBackupChunk> readShardBackup(ReadShardBackupRequest request) {
    return loop.submitOperation(callback -> getCore().readShardBackup(request, callback));
  }

  /** Sends one chunk of a backup to the broker that {@link #recoverShard} has named. */
  public CompletableFuture<UploadShardBackupResponse> uploadShardBackup(ShardBackupChunk chunk) {
    return loop.submitOperation(callback -> getCore().uploadShardBackup(chunk, callback));
  }

  /**
   * Halves the interval that {@code shard}, a value from {@link #describeCluster}, had. Returns the
   * new shard once both halves serve their topics. Repeating the call splits nothing further.
   */
  public CompletableFuture<ShardInfo> splitShard(ShardInfo shard) {
    return loop.submitOperation(callback -> getCore().splitShard(shard, callback));
  }

  /** Resumes the retention and compaction that the recovery of a shard has suspended. */
  public CompletableFuture<Empty> resumeShardCleanup(ResumeCleanup request) {
    return loop.submitOperation(callback -> getCore().resumeShardCleanup(request, callback));
  }

  /** Returns one broker's view of the brokers and shards, which may be slightly out of date. */
  public CompletableFuture<DescribeClusterResponse> describeCluster() {
    return loop.submitOperation(callback -> getCore().describeCluster(callback));
  }

  /**
   * Creates the metadata shards of a new cluster. It has no effect on an initialized cluster.
   *
   * @param shardCount the number of shards, or 0 for the default
   * @param minBrokerCount the number of live brokers to wait for
   */
  public CompletableFuture<Empty> initializeCluster(int shardCount, int minBrokerCount) {
    return loop.submitOperation(
        callback -> getCore().initializeCluster(shardCount, minBrokerCount, callback));
  }

  /** An empty value removes a cap. */
  private CompletableFuture<Void> changeCaps(
      String prefix, @Nullable String topicValue, @Nullable String rangeValue) {
    var request = ClusterSettingList.newBuilder();
    var setting = ClusterSetting.newBuilder().setName(prefix);
    if (topicValue != null) {
      request.addSettings(setting.setKind(ClusterSetting.Kind.TOPIC_CAP).setValue(topicValue));
    }
    if (rangeValue != null) {
      request.addSettings(setting.setKind(ClusterSetting.Kind.RANGE_CAP).setValue(rangeValue));
    }
    return callMethod(OperatorMethods.CHANGE_CLUSTER_SETTINGS, request.build()).thenAccept(_ -> {});
  }

  private CompletableFuture<Map<String, Long>> listPrefixLimits(ClusterSetting.Kind kind) {
    return loop.<Map<String, String>>submitOperation(
            callback -> getCore().listClusterSettings(kind, callback))
        .thenApply(values ->
            values.entrySet().stream()
                .collect(
                    Collectors.toMap(
                        Map.Entry::getKey, entry -> Long.parseLong(entry.getValue()))));
  }

  private CompletableFuture<Map<String, String>> changeSettings(
      ClusterSetting.Kind kind, Map<String, String> valuesToSet, Set<String> namesToRemove) {
    return loop.submitOperation(
        callback -> getCore().changeClusterSettings(kind, valuesToSet, namesToRemove, callback));
  }

  private <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> callMethod(
      RpcMethod<Q, R> method, Q request) {
    return loop.submitOperation(callback -> getCore().callMethod(method, request, callback));
  }

  private AdminCore getCore() {
    if (core == null) {
      core = new AdminCore(loop.getContext());
    }
    return core;
  }
}
