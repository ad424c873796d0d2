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
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;

/** Lists and changes the topic defaults, the storage quotas and the caps on topics and ranges. */
record ClusterSettingsService(MembershipService membership, UsageCollector collector, Clock clock) {
  private static final int MAX_QUOTA_COUNT = 1000;
  private static final long MAX_QUOTA_VALUE = 999_999_999_999_999_999L;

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
    Map<ClusterSetting.Kind, Set<String>> namesByKind = new EnumMap<>(ClusterSetting.Kind.class);
    Function<ClusterSetting, Set<String>> getNames =
        setting -> namesByKind.computeIfAbsent(setting.getKind(), _ -> new HashSet<>());
    listSettings()
        .getSettingsList()
        .forEach(setting -> getNames.apply(setting).add(setting.getName()));
    for (ClusterSetting setting : requested) {
      Result<ClusterSetting> change =
          switch (setting.getKind()) {
            case TOPIC_DEFAULT -> normalizeDefault(setting);
            case STORAGE_QUOTA -> validateQuota(setting, "storage quota", getNames.apply(setting));
            case TOPIC_CAP -> validateQuota(setting, "topic cap", getNames.apply(setting));
            case RANGE_CAP -> validateQuota(setting, "range cap", getNames.apply(setting));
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
      ClusterSetting setting, String label, Set<String> quotaPrefixes) {
    var quota = ClusterSetting.newBuilder().setKind(setting.getKind()).setName(setting.getName());
    if (setting.getValue().isEmpty()) {
      quotaPrefixes.remove(setting.getName());
    } else {
      quotaPrefixes.add(setting.getName());
      try {
        quota.setValue(String.valueOf(Units.parseInteger(setting.getValue(), 0, MAX_QUOTA_VALUE)));
      } catch (IllegalArgumentException e) {
        return Result.ofFailure(
            ErrorCode.INVALID_CONFIG,
            "%s %s is invalid: %s"
                .formatted(label, Failures.quoteText(setting.getValue()), e.getMessage()));
      }
      if (quotaPrefixes.size() > MAX_QUOTA_COUNT) {
        return Result.ofFailure(
            ErrorCode.INVALID_CONFIG,
            "a cluster has at most %d %ss".formatted(MAX_QUOTA_COUNT, label));
      }
    }
    return Result.fromRefusal(TopicPrefixes.validatePrefix(setting.getName()))
        .map(_ -> quota.build());
  }
}
