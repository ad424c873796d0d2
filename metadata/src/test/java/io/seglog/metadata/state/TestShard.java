package io.seglog.metadata.state;

import static io.seglog.metadata.TestOperations.buildCreate;
import static io.seglog.metadata.TestOperations.buildDelete;
import static io.seglog.metadata.TestOperations.buildGetRange;
import static io.seglog.metadata.TestOperations.buildSeal;
import static io.seglog.metadata.TestOperations.buildSealAndOpen;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.metadata.operation.OperationClass;
import io.seglog.metadata.operation.Operations;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.ListSegments;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.OperationResult;
import io.seglog.protocol.message.RangeState;
import io.seglog.protocol.message.Seal;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.protocol.message.SegmentPage;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.protocol.message.shard.Command;
import io.seglog.protocol.message.shard.CommandBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Drives a {@link ShardState} as its leader does, one command per batch, and records its events.
 */
final class TestShard implements ShardListener {
  static final List<BrokerIdentity> REPLICAS = createReplicas(1, 2, 3);

  final List<SegmentId> deletedSegments = new ArrayList<>();
  final List<RangeId> changedRanges = new ArrayList<>();
  final List<CommandBatch> appliedBatches = new ArrayList<>();
  ShardState state = new ShardState(0);
  long timeMillis = 1_000_000_000;
  long maxRangeCount = Long.MAX_VALUE;
  long maxOffsetBytes = Long.MAX_VALUE;
  long maxHistoryEntryCount;
  long timeUncertaintyMillis;
  int commandVersion = ShardState.COMMAND_VERSION;

  private final SplittableRandom random = new SplittableRandom(1);

  static List<BrokerIdentity> createReplicas(int... brokerIds) {
    return Arrays.stream(brokerIds)
        .mapToObj(id ->
            BrokerIdentity.newBuilder()
                .setBrokerId(id)
                .setStorageId(100L + id)
                .setIncarnation(200L + id)
                .build())
        .toList();
  }

  @Override
  public void onSegmentDeleted(RangeId rangeId, SegmentInfo segment) {
    deletedSegments.add(new SegmentId(rangeId, segment.getEpoch()));
  }

  @Override
  public void onRangeChanged(RangeId rangeId, int leaderId) {
    changedRanges.add(rangeId);
  }

  Result<OperationResult> applyCommand(Command.Builder command) {
    CommandBatch batch =
        CommandBatch.newBuilder()
            .setVersion(commandVersion)
            .setTimeMillis(timeMillis)
            .setTimeUncertaintyMillis(timeUncertaintyMillis)
            .setMaxRangeCount(maxRangeCount)
            .setMaxHistoryEntryCount(maxHistoryEntryCount)
            .setMaxOffsetBytes(maxOffsetBytes)
            .addCommands(command)
            .build();
    appliedBatches.add(batch);
    return state.applyBatch(batch, this).getFirst().map(Reply::buildResult);
  }

  Result<OperationResult> executeOperation(Operation operation) {
    if (operation.hasLookupTopic()) {
      return state
          .getTopics()
          .resolveTopic(operation.getLookupTopic())
          .map(state.getTopics()::describeTopic);
    }
    if (!OperationClass.classifyOperation(operation).isWrite()) {
      return state.executeRead(operation);
    }
    return applyCommand(
        Command.newBuilder()
            .setOperation(operation)
            .addAllLeaderIds(List.of(1, 2, 3))
            .addAllConfigChanges(operation.getCreateTopic().getConfigOverridesList())
            .addAllConfigChanges(operation.getAlterTopic().getConfigChangesList()));
  }

  TopicId generateId(String name) {
    return TopicId.generate(name, random);
  }

  TopicId createTopic(String name, int rangeCount, String... config) {
    Operation create = buildCreate(name, generateId(name), rangeCount, timeMillis, config);
    return TopicId.fromKey(executeOperation(create).getValue().getTopic().getTopicId());
  }

  Result<TopicInfo> lookUpTopic(String name) {
    return executeOperation(Operations.createLookup(name)).map(OperationResult::getTopic);
  }

  RangeState getRange(RangeId rangeId) {
    return executeOperation(buildGetRange(rangeId)).getValue().getRange();
  }

  /** Applies a {@code SealAndOpen} at the current epoch. */
  RangeState rollRange(RangeId rangeId, @Nullable Seal seal, List<BrokerIdentity> successor) {
    return executeOperation(
            buildSealAndOpen(rangeId, getRange(rangeId).getEpoch(), seal, successor))
        .getValue()
        .getRange();
  }

  /** Creates topic "t" with one range: sealed segments of 10 records, then an active segment. */
  RangeId createRange(int sealedSegmentCount, String... config) {
    RangeId rangeId = createTopic("t", 1, config).getRangeId(0);
    rollRange(rangeId, null, REPLICAS);
    for (int count = 1; count <= sealedSegmentCount; count++) {
      rollRange(rangeId, buildSeal(10L * count), REPLICAS);
    }
    return rangeId;
  }

  SegmentPage listSegments(RangeId rangeId, ListSegments.Builder request) {
    return executeOperation(
            Operation.newBuilder().setListSegments(request.setRange(rangeId.toKey())).build())
        .getValue()
        .getSegmentPage();
  }

  void applyRetentionAfter(long delayMillis, TopicId topicId) {
    timeMillis += delayMillis;
    applyCommand(Command.newBuilder().setApplyRetention(topicId.toKey()));
  }

  /** Applies both phases of a delete. */
  void removeTopic(TopicId topicId) {
    executeOperation(buildDelete(topicId, 1));
    applyCommand(Command.newBuilder().setRemoveTopic(topicId.toKey()));
  }

  /** Also checks the digests, which each command updates and a restore computes anew. */
  void restoreFromSnapshot() {
    List<Long> expectedDigests = listDigests();
    state = ShardSnapshots.decodeState(0, ShardSnapshots.captureState(state).get());
    assertThat(listDigests()).isEqualTo(expectedDigests);
  }

  private List<Long> listDigests() {
    StorageTable storages = state.getTopics().getStorages();
    return storages.listStorages().stream()
        .map(storage -> storages.getDigest(storage.getStorageId()))
        .toList();
  }
}
