package io.seglog.server.usage;

import io.seglog.membership.gossip.MembershipService;
import io.seglog.membership.gossip.table.SettingTable;
import io.seglog.metadata.operation.ConfigEntries;
import io.seglog.metadata.operation.Operations;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Result;
import io.seglog.protocol.TopicPrefixes;
import io.seglog.protocol.message.ClusterSetting;
import io.seglog.protocol.message.ClusterSettingList;
import io.seglog.protocol.message.CollectUsageRequest;
import io.seglog.protocol.message.ConfigEntry;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.runtime.Clock;
import io.seglog.runtime.config.Units;
import io.seglog.runtime.rpc.RpcCall;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Lists and changes the topic defaults and the storage quotas. */
record ClusterSettingsService(MembershipService membership, UsageCollector collector, Clock clock) {
  private static final int MAX_QUOTA_COUNT = 1000;
  private static final long MAX_QUOTA_BYTES = 999_999_999_999_999_999L;

  ClusterSettingList listSettings() {
    return ClusterSettingList.newBuilder()
        .addAllSettings(
            membership.getSettingTable().listSettings().stream()
                .filter(setting -> !setting.getValue().isEmpty())
                .toList())
        .build();
  }

  /**
   * Succeeds once the change is on two disks, and every broker that answers has it. The versions
   * are assigned before the sender is confirmed, so its next change has higher ones.
   */
  void changeSettings(RpcCall<ClusterSettingList, ClusterSettingList> call) {
    Result<List<ClusterSetting>> changes =
        collector.isReady()
            ? prepareChanges(call.getRequest().getSettingsList())
            : Result.ofFailure(Operations.SHARD_MAP_INCOMPLETE);
    if (changes.isFailure()) {
      call.sendFailure(changes.getFailure());
      return;
    }
    call.runIfAwaited(() -> publishChanges(changes.getValue(), call::sendResult));
  }

  private void publishChanges(
      List<ClusterSetting> changes, Consumer<Result<ClusterSettingList>> callback) {
    var broadcast =
        CollectUsageRequest.newBuilder()
            .setChangedSettings(ClusterSettingList.newBuilder().addAllSettings(changes));
    membership.publishSettings(
        changes,
        Result.forwardFailure(
            callback,
            _ ->
                collector.collectUsage(
                    broadcast, List.of(), _ -> callback.accept(Result.ofValue(listSettings())))));
  }

  private Result<List<ClusterSetting>> prepareChanges(List<ClusterSetting> requested) {
    var changes = new ArrayList<ClusterSetting>();
    var quotaPrefixes =
        new HashSet<>(membership.getClusterSettings().quotaBytesByPrefix().keySet());
    for (ClusterSetting setting : requested) {
      Result<ClusterSetting> change =
          switch (setting.getKind()) {
            case TOPIC_DEFAULT -> normalizeDefault(setting);
            case STORAGE_QUOTA -> validateQuota(setting, quotaPrefixes);
            case FEATURE, UNRECOGNIZED ->
                Result.ofFailure(
                    ErrorCode.UNSUPPORTED,
                    "setting kind=" + setting.getKindValue() + " is unknown");
          };
      if (change.isFailure()) {
        return Result.ofFailure(change.getFailure());
      }
      changes.add(
          membership.getSettingTable().assignVersion(change.getValue(), clock.getEpochMillis()));
    }
    return changes.stream().map(SettingTable::getKey).distinct().count() == changes.size()
        ? Result.ofValue(changes)
        : Result.ofFailure(ErrorCode.INVALID_CONFIG, "the request changes one setting twice");
  }

  private static Result<ClusterSetting> normalizeDefault(ClusterSetting setting) {
    var entry = ConfigEntry.newBuilder().setKey(setting.getName());
    List<ConfigEntry> entries =
        List.of(
            (setting.getValue().isEmpty() ? entry : entry.setValue(setting.getValue())).build());
    return Result.fromRefusal(ConfigEntries.validateEntries(entries))
        .map(_ -> ConfigEntries.normalizeEntries(entries).getFirst())
        .map(normalized ->
            ClusterSetting.newBuilder()
                .setName(normalized.getKey())
                .setValue(normalized.getValue())
                .build());
  }

  /** Also applies the change to {@code quotaPrefixes}. */
  private static Result<ClusterSetting> validateQuota(
      ClusterSetting setting, Set<String> quotaPrefixes) {
    var quota = ClusterSetting.newBuilder().setKind(setting.getKind()).setName(setting.getName());
    if (setting.getValue().isEmpty()) {
      quotaPrefixes.remove(setting.getName());
    } else {
      quotaPrefixes.add(setting.getName());
      try {
        quota.setValue(String.valueOf(Units.parseInteger(setting.getValue(), 0, MAX_QUOTA_BYTES)));
      } catch (IllegalArgumentException e) {
        return Result.ofFailure(
            ErrorCode.INVALID_CONFIG,
            "storage quota %s is invalid: %s"
                .formatted(Failures.quoteText(setting.getValue()), e.getMessage()));
      }
      if (quotaPrefixes.size() > MAX_QUOTA_COUNT) {
        return Result.ofFailure(
            ErrorCode.INVALID_CONFIG,
            "a cluster has at most %d storage quotas".formatted(MAX_QUOTA_COUNT));
      }
    }
    return Result.fromRefusal(TopicPrefixes.validatePrefix(setting.getName()))
        .map(_ -> quota.build());
  }
}
