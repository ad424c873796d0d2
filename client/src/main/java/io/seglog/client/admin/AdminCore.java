package io.seglog.client.admin;

import com.google.protobuf.MessageLite;
import io.seglog.client.common.ClientContext;
import io.seglog.client.common.ControlClient;
import io.seglog.client.common.RangeRoute;
import io.seglog.client.common.TopicRange;
import io.seglog.client.common.TopicRoutes;
import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Isolation;
import io.seglog.protocol.OperatorMethods;
import io.seglog.protocol.Result;
import io.seglog.protocol.RpcMethod;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.AccessChange;
import io.seglog.protocol.message.AccessDocument;
import io.seglog.protocol.message.AlterTopic;
import io.seglog.protocol.message.BrokerSelection;
import io.seglog.protocol.message.BrokerStatus;
import io.seglog.protocol.message.BrokerStatusRequest;
import io.seglog.protocol.message.ChangeAccessRequest;
import io.seglog.protocol.message.ClusterHealth;
import io.seglog.protocol.message.ClusterHealthRequest;
import io.seglog.protocol.message.ClusterSetting;
import io.seglog.protocol.message.ClusterSettingList;
import io.seglog.protocol.message.ConfigEntry;
import io.seglog.protocol.message.CreateTopic;
import io.seglog.protocol.message.DeleteTopic;
import io.seglog.protocol.message.DescribeAccessRequest;
import io.seglog.protocol.message.DescribeClusterRequest;
import io.seglog.protocol.message.DescribeClusterResponse;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.FindOffsetResponse;
import io.seglog.protocol.message.InitializeClusterRequest;
import io.seglog.protocol.message.Liveness;
import io.seglog.protocol.message.LookupTopic;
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
import io.seglog.protocol.message.ShardBackupHeader;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.protocol.message.SplitShardRequest;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.protocol.message.TrimRange;
import io.seglog.protocol.message.UploadShardBackupResponse;
import io.seglog.protocol.message.UsageReport;
import io.seglog.protocol.message.UsageRequest;
import io.seglog.runtime.Environment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The single-threaded admin client, for code that runs on the client's event loop. {@link Admin} is
 * its thread-safe facade, and describes each operation. A callback runs once, never inline.
 */
public final class AdminCore {
  private final ClientContext context;
  private final Environment environment;
  private final ControlClient control;
  private final BrokerClock brokerClock;
  private final SharedLookups rangeLookups;
  private final long timeoutNanos;

  /** Lets concurrent offset requests for one topic share a lookup. */
  private final Map<String, TopicRoutes> routesAwaitingLookup = new HashMap<>();

  public AdminCore(ClientContext context) {
    this.context = context;
    environment = context.getEnvironment();
    control = context.getControlClient();
    brokerClock = new BrokerClock(context);
    rangeLookups = new SharedLookups(environment.eventLoop(), this::lookupTopic);
    timeoutNanos = context.getConfig().timeout().toNanos();
  }

  public void createTopic(
      String name,
      int rangeCount,
      Map<String, String> config,
      Consumer<Result<TopicInfo>> callback) {
    var request =
        CreateTopic.newBuilder()
            .setName(name)
            .setTopicId(
                TopicId.generate(name, environment.random()).balanceLoops(rangeCount).toKey())
            .setRangeCount(rangeCount)
            .addAllConfigOverrides(encodeConfig(config));
    changeTopic(
        issuedAtMillis ->
            Operation.newBuilder().setCreateTopic(request.setIssuedAtMillis(issuedAtMillis)),
        callback);
  }

  public void deleteTopic(String name, Consumer<Result<Empty>> callback) {
    resolveTopic(
        name, callback, topic -> deleteTopic(TopicId.fromKey(topic.getTopicId()), callback));
  }

  public void deleteTopic(TopicId topicId, Consumer<Result<Empty>> callback) {
    // An earlier call whose lookup followed this delete could find a recreated topic.
    rangeLookups.flushLookups();
    var request =
        DeleteTopic.newBuilder()
            .setTopicId(topicId.toKey())
            .setRequestId(environment.random().nextLong());
    executeOperation(
        Operation.newBuilder().setDeleteTopic(request), _ -> Empty.getDefaultInstance(), callback);
  }

  public void lookupTopic(String name, Consumer<Result<TopicInfo>> callback) {
    executeOperation(
        Operation.newBuilder().setLookupTopic(LookupTopic.newBuilder().setName(name)),
        OperationResult::getTopic,
        callback);
  }

  public void describeTopic(String name, Consumer<Result<TopicDescription>> callback) {
    resolveTopic(
        name,
        callback,
        topic -> new TopicDescriber(control, topic, timeoutNanos).describeRanges(callback));
  }

  public void alterTopic(
      String name,
      int rangeCount,
      Map<String, String> configToSet,
      Set<String> keysToReset,
      Consumer<Result<TopicInfo>> callback) {
    var request =
        AlterTopic.newBuilder()
            .setRequestId(environment.random().nextLong())
            .setRangeCount(rangeCount)
            .addAllConfigChanges(encodeConfig(configToSet));
    new TreeSet<>(keysToReset)
        .forEach(key -> request.addConfigChanges(ConfigEntry.newBuilder().setKey(key)));
    resolveTopic(
        name,
        callback,
        topic ->
            changeTopic(
                issuedAtMillis ->
                    Operation.newBuilder()
                        .setAlterTopic(
                            request
                                .setTopicId(topic.getTopicId())
                                .setIssuedAtMillis(issuedAtMillis)),
                callback));
  }

  public void trimRange(TopicRange range, long startOffset, Consumer<Result<Long>> callback) {
    resolveRange(
        range,
        callback,
        rangeKey -> {
          var request = TrimRange.newBuilder().setRange(rangeKey).setStartOffset(startOffset);
          executeOperation(
              Operation.newBuilder().setTrimRange(request),
              OperationResult::getStartOffset,
              callback);
        });
  }

  public void listTopics(String namePrefix, Consumer<Result<TopicListing>> callback) {
    new TopicLister(control, namePrefix, timeoutNanos, callback).startListing();
  }

  public void findOffset(
      TopicRange range, long timestamp, Consumer<Result<FindOffsetResponse>> callback) {
    findOffset(range, timestamp, Isolation.READ_UNCOMMITTED, callback);
  }

  public void findOffset(
      TopicRange range,
      long timestamp,
      Isolation isolation,
      Consumer<Result<FindOffsetResponse>> callback) {
    long deadlineNanos = environment.clock().getNanoTime() + timeoutNanos;
    TopicRoutes routes =
        routesAwaitingLookup.computeIfAbsent(
            range.topic(), name -> new TopicRoutes(context, name, timeoutNanos));
    environment.eventLoop().execute(() -> routesAwaitingLookup.remove(range.topic(), routes));
    routes.lookUpRange(
        range.index(),
        Result.forwardFailure(
            callback,
            route -> findOffsetUntil(deadlineNanos, route, timestamp, isolation, callback)));
  }

  public void describeCluster(Consumer<Result<DescribeClusterResponse>> callback) {
    control.call(
        ClientMethods.DESCRIBE_CLUSTER,
        DescribeClusterRequest.getDefaultInstance(),
        timeoutNanos,
        result -> {
          if (result.isSuccess()) {
            result.getValue().getBrokersList().stream()
                .filter(broker -> broker.getLiveness() == Liveness.ALIVE)
                .forEach(broker -> context.getBrokers().addBroker(broker.getInfo()));
          }
          callback.accept(result);
        });
  }

  public void getUsage(String namePrefix, int limit, Consumer<Result<UsageReport>> callback) {
    control.call(
        OperatorMethods.GET_USAGE,
        UsageRequest.newBuilder().setNamePrefix(namePrefix).setLimit(limit).build(),
        timeoutNanos,
        callback);
  }

  public <Q extends MessageLite, R extends MessageLite> void callMethod(
      RpcMethod<Q, R> method, Q request, Consumer<Result<R>> callback) {
    control.call(method, request, timeoutNanos, callback);
  }

  /** Reports the documents of {@code name}, or all if it is empty, without their secrets. */
  public void describeAccess(String name, Consumer<Result<List<AccessDocument>>> callback) {
    describeAccessPages(
        DescribeAccessRequest.newBuilder().setName(name), new ArrayList<>(), callback);
  }

  private void describeAccessPages(
      DescribeAccessRequest.Builder request,
      List<AccessDocument> documents,
      Consumer<Result<List<AccessDocument>>> callback) {
    control.call(
        OperatorMethods.DESCRIBE_ACCESS,
        request.build(),
        timeoutNanos,
        Result.forwardFailure(
            callback,
            page -> {
              documents.addAll(page.getDocumentsList());
              if (page.getHasMore()) {
                describeAccessPages(
                    request.setAfterName(documents.getLast().getName()), documents, callback);
              } else {
                callback.accept(Result.ofValue(documents));
              }
            }));
  }

  /** Reports whether the change altered its document. */
  public void changeAccess(AccessChange change, Consumer<Result<Boolean>> callback) {
    control.call(
        OperatorMethods.CHANGE_ACCESS,
        ChangeAccessRequest.newBuilder().addChanges(change).build(),
        timeoutNanos,
        result ->
            callback.accept(
                result
                    .map(response -> response.getResults(0))
                    .flatMap(outcome ->
                        outcome.hasFailure()
                            ? Result.ofFailure(outcome.getFailure())
                            : Result.ofValue(outcome.getChanged()))));
  }

  public void restoreAccess(Consumer<Result<Empty>> callback) {
    control.call(
        OperatorMethods.RESTORE_ACCESS, Empty.getDefaultInstance(), timeoutNanos, callback);
  }

  public void listClusterSettings(
      ClusterSetting.Kind kind, Consumer<Result<Map<String, String>>> callback) {
    control.call(
        OperatorMethods.LIST_CLUSTER_SETTINGS,
        Empty.getDefaultInstance(),
        timeoutNanos,
        selectSettings(kind, callback));
  }

  /** Reports all settings of {@code kind} after the change. */
  public void changeClusterSettings(
      ClusterSetting.Kind kind,
      Map<String, String> valuesToSet,
      Set<String> namesToRemove,
      Consumer<Result<Map<String, String>>> callback) {
    var request = ClusterSettingList.newBuilder();
    // An empty value would remove the setting, whereas the broker refuses a blank one.
    new TreeMap<>(valuesToSet)
        .forEach((name, value) ->
            request
                .addSettingsBuilder()
                .setKind(kind)
                .setName(name)
                .setValue(value.isEmpty() ? " " : value));
    new TreeSet<>(namesToRemove)
        .forEach(name -> request.addSettingsBuilder().setKind(kind).setName(name));
    control.call(
        OperatorMethods.CHANGE_CLUSTER_SETTINGS,
        request.build(),
        timeoutNanos,
        selectSettings(kind, callback));
  }

  private static Consumer<Result<ClusterSettingList>> selectSettings(
      ClusterSetting.Kind kind, Consumer<Result<Map<String, String>>> callback) {
    return Result.forwardFailure(
        callback,
        list -> {
          var valuesByName = new TreeMap<String, String>();
          list.getSettingsList().stream()
              .filter(setting -> setting.getKind() == kind)
              .forEach(setting -> valuesByName.put(setting.getName(), setting.getValue()));
          callback.accept(Result.ofValue(valuesByName));
        });
  }

  public void getClusterHealth(Consumer<Result<ClusterHealth>> callback) {
    getClusterHealth(List.of(), callback);
  }

  /** The result has the segment counts and storage ids of {@code detailedBrokerIds}. */
  public void getClusterHealth(
      List<Integer> detailedBrokerIds, Consumer<Result<ClusterHealth>> callback) {
    control.call(
        OperatorMethods.GET_CLUSTER_HEALTH,
        ClusterHealthRequest.newBuilder()
            .setDetailedBrokers(BrokerSelection.newBuilder().addAllBrokerIds(detailedBrokerIds))
            .build(),
        timeoutNanos,
        callback);
  }

  public void getBrokerStatus(int brokerId, Consumer<Result<BrokerStatus>> callback) {
    getBrokerStatus(brokerId, List.of(), callback);
  }

  public void getBrokerStatus(
      int brokerId, List<String> metricNames, Consumer<Result<BrokerStatus>> callback) {
    control.call(
        OperatorMethods.GET_BROKER_STATUS,
        BrokerStatusRequest.newBuilder()
            .setBrokerId(brokerId)
            .addAllMetricNames(metricNames)
            .build(),
        timeoutNanos,
        callback);
  }

  public void manageBroker(
      int brokerId,
      ManageBrokerRequest.Action action,
      Consumer<Result<ManageBrokerResponse>> callback) {
    // This request cannot be marked as a poll, so a retry at a newly learned broker would restart
    // it.
    sendBrokerCommand(
        ManageBrokerRequest.newBuilder().setBrokerId(brokerId).setAction(action), callback);
  }

  public void manageBroker(
      ManageBrokerRequest request, Consumer<Result<ManageBrokerResponse>> callback) {
    if (request.getAction() == ManageBrokerRequest.Action.DECOMMISSION && !request.getPoll()) {
      // The target may exit before its last response, so the retry needs another broker's address.
      describeCluster(_ -> {});
    }
    sendBrokerCommand(request.toBuilder(), callback);
  }

  private void sendBrokerCommand(
      ManageBrokerRequest.Builder request, Consumer<Result<ManageBrokerResponse>> callback) {
    if (request.getCommandId() == 0 && !request.getPoll()) {
      request.setCommandId(environment.random().nextLong() | 1);
    }
    control.call(OperatorMethods.MANAGE_BROKER, request.build(), timeoutNanos, callback);
  }

  public void sealUncleanly(TopicRange range, Consumer<Result<Empty>> callback) {
    resolveRange(
        range,
        callback,
        rangeKey -> control.call(OperatorMethods.SEAL_UNCLEANLY, rangeKey, timeoutNanos, callback));
  }

  public void recoverShard(
      int shardId, int knownGeneration, Consumer<Result<RecoverShardResponse>> callback) {
    recoverShard(shardId, knownGeneration, /* backup= */ null, callback);
  }

  public void recoverShard(
      int shardId,
      int knownGeneration,
      @Nullable ShardBackupHeader backup,
      Consumer<Result<RecoverShardResponse>> callback) {
    var request =
        RecoverShardRequest.newBuilder()
            .setShardId(shardId)
            .setKnownGeneration(knownGeneration)
            .setAcceptsDataLoss(true);
    if (backup != null) {
      request.setBackup(backup);
    }
    control.call(OperatorMethods.RECOVER_SHARD, request.build(), timeoutNanos, callback);
  }

  public void readShardBackup(
      ReadShardBackupRequest request, Consumer<Result<ShardBackupChunk>> callback) {
    control.call(OperatorMethods.READ_SHARD_BACKUP, request, timeoutNanos, callback);
  }

  public void uploadShardBackup(
      ShardBackupChunk chunk, Consumer<Result<UploadShardBackupResponse>> callback) {
    control.call(OperatorMethods.UPLOAD_SHARD_BACKUP, chunk, timeoutNanos, callback);
  }

  public void splitShard(ShardInfo shard, Consumer<Result<ShardInfo>> callback) {
    var request =
        SplitShardRequest.newBuilder()
            .setShardId(shard.getShardId())
            .setIntervalEpoch(shard.getIntervalEpoch());
    control.call(OperatorMethods.SPLIT_SHARD, request.build(), timeoutNanos, callback);
  }

  public void resumeShardCleanup(ResumeCleanup request, Consumer<Result<Empty>> callback) {
    control.call(OperatorMethods.RESUME_SHARD_CLEANUP, request, timeoutNanos, callback);
  }

  public void initializeCluster(
      int shardCount, int minBrokerCount, Consumer<Result<Empty>> callback) {
    control.call(
        ClientMethods.INITIALIZE_CLUSTER,
        InitializeClusterRequest.newBuilder()
            .setShardCount(shardCount)
            .setMinBrokerCount(minBrokerCount)
            .build(),
        timeoutNanos,
        callback);
  }

  private static RangeKey createRangeKey(TopicInfo topic, TopicRange range) {
    return TopicId.fromKey(topic.getTopicId()).getRangeId(range.index()).toKey();
  }

  private static List<ConfigEntry> encodeConfig(Map<String, String> config) {
    return new TreeMap<>(config)
        .entrySet().stream()
            .map(entry ->
                ConfigEntry.newBuilder().setKey(entry.getKey()).setValue(entry.getValue()).build())
            .toList();
  }

  /** Executes the operation that {@code operationFactory} builds for an issue time. */
  private void changeTopic(
      LongFunction<Operation.Builder> operationFactory, Consumer<Result<TopicInfo>> callback) {
    brokerClock.readEpochMillis(
        Result.forwardFailure(
            callback,
            issuedAtMillis ->
                executeOperation(
                    operationFactory.apply(issuedAtMillis), OperationResult::getTopic, callback)));
  }

  private <T> void executeOperation(
      Operation.Builder operation,
      Function<OperationResult, T> extractor,
      Consumer<Result<T>> callback) {
    control.executeOperation(
        operation, timeoutNanos, result -> callback.accept(result.map(extractor)));
  }

  /** Passes the topic to {@code nextStep}, or the failure of its lookup to {@code callback}. */
  private <T> void resolveTopic(
      String name, Consumer<Result<T>> callback, Consumer<TopicInfo> nextStep) {
    lookupTopic(name, Result.forwardFailure(callback, nextStep));
  }

  /** As {@link #resolveTopic}, but concurrent calls for one topic share lookups. */
  private <T> void resolveRange(
      TopicRange range, Consumer<Result<T>> callback, Consumer<RangeKey> nextStep) {
    rangeLookups.lookUpTopic(
        range.topic(),
        Result.forwardFailure(callback, topic -> nextStep.accept(createRangeKey(topic, range))));
  }

  private void findOffsetUntil(
      long deadlineNanos,
      RangeRoute route,
      long timestamp,
      Isolation isolation,
      Consumer<Result<FindOffsetResponse>> callback) {
    route.findOffset(
        timestamp,
        isolation,
        Math.max(1, deadlineNanos - environment.clock().getNanoTime()),
        result -> {
          if (result.isFailure()
              && Failures.isRetryable(result.getFailure())
              && deadlineNanos - environment.clock().getNanoTime() > 0
              && !context.isClosed()) {
            route.scheduleRetry(
                result.getFailure(),
                () -> findOffsetUntil(deadlineNanos, route, timestamp, isolation, callback));
          } else {
            callback.accept(result);
          }
        });
  }
}
