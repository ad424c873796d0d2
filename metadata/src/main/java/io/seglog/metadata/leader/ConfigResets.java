package io.seglog.metadata.leader;

import io.seglog.membership.ClusterSettings;
import io.seglog.metadata.operation.TopicConfigs;
import io.seglog.metadata.state.ShardState;
import io.seglog.metadata.state.Topic;
import io.seglog.protocol.Failures;
import io.seglog.protocol.message.ConfigEntry;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.shard.CommandOrBuilder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Guards the topics of release 0.2, which cannot tell a copied default from a value that was set.
 * MirrorMaker resets every key that it has not set, which must not delete records.
 */
final class ConfigResets {
  private ConfigResets() {}

  /** Returns why the resets of the alter {@code command} must be refused, or null. */
  static @Nullable Failure checkResets(
      ShardState state, CommandOrBuilder command, ClusterSettings settings) {
    Operation operation = command.getOperation();
    if (state.isChangeDecided(operation)) {
      return null;
    }
    Topic topic = state.getTopics().resolveTopic(operation.getAlterTopic().getTopicId()).getValue();
    List<String> ambiguousKeys =
        command.getInheritedKeysList().stream()
            .filter(
                key -> topic.hasUnknownOrigin(key) && settings.changedDefaultKeys().contains(key))
            .toList();
    List<ConfigEntry> changes = command.getConfigChangesList();
    List<ConfigEntry> otherChanges =
        changes.stream().filter(change -> !ambiguousKeys.contains(change.getKey())).toList();
    return TopicConfigs.removesRecordsEarlier(
            topic.resolveConfig(otherChanges), topic.resolveConfig(changes))
        ? Failures.create(
            ErrorCode.INVALID_CONFIG,
            "keys=%s may be defaults that the topic copied before release 0.3, and their reset would remove records earlier; set the new values instead"
                .formatted(ambiguousKeys))
        : null;
  }
}
