package io.seglog.kafka.admin;

import static io.seglog.kafka.admin.ConfigHandler.createEntry;
import static io.seglog.kafka.admin.ConfigHandler.requireValue;
import static io.seglog.metadata.operation.TopicConfigs.CLEANUP_POLICY;

import io.seglog.metadata.operation.ConfigEntries;
import io.seglog.metadata.operation.TopicConfigs;
import io.seglog.protocol.Failures;
import io.seglog.protocol.message.AlterTopic;
import io.seglog.protocol.message.ConfigEntry;
import io.seglog.protocol.message.TopicInfo;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.AlterConfigOp.OpType;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData.AlterConfigsResource;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData.AlterableConfig;
import org.apache.kafka.common.protocol.Errors;

/** Translates the operations of IncrementalAlterConfigs into one change of a topic. */
final class ConfigUpdates {
  private ConfigUpdates() {}

  static AlterTopic.Builder planUpdates(AlterConfigsResource resource, TopicInfo topic) {
    var change = AlterTopic.newBuilder();
    for (AlterableConfig update : resource.configs()) {
      String key = update.name();
      switch (OpType.forId(update.configOperation())) {
        case SET -> change.addConfigChanges(createEntry(key, requireValue(key, update.value())));
        case DELETE -> {
          // MirrorMaker deletes every key that its source leaves unset, including unknown ones.
          if (TopicConfigs.isKnownKey(key)) {
            change.addConfigChanges(createEntry(key, null));
          }
        }
        case APPEND -> addListUpdate(change, update, topic, Set::add);
        case SUBTRACT -> addListUpdate(change, update, topic, Set::remove);
        case null ->
            throw Errors.INVALID_CONFIG.exception(
                "key %s has the unknown operation %d"
                    .formatted(Failures.quoteText(key), update.configOperation()));
      }
    }
    return change;
  }

  /** The change is conditional on the list in {@code topic}, so it undoes no concurrent update. */
  private static void addListUpdate(
      AlterTopic.Builder change,
      AlterableConfig update,
      TopicInfo topic,
      BiConsumer<Set<String>, String> operation) {
    String key = TopicConfigs.normalizeKey(update.name());
    if (!key.equals(CLEANUP_POLICY.key())) {
      throw Errors.INVALID_CONFIG.exception(
          "key " + Failures.quoteText(key) + " is not a list, so it supports only SET and DELETE");
    }
    ConfigEntry current = ConfigEntries.getEntry(topic.getConfigOverridesList(), key);
    var elements = new TreeSet<String>();
    splitList(current.hasValue() ? current.getValue() : CLEANUP_POLICY.defaultValue())
        .forEach(elements::add);
    splitList(requireValue(key, update.value()))
        .forEach(element -> operation.accept(elements, element));
    change
        .addExpectedOverrides(current)
        .addConfigChanges(createEntry(key, String.join(",", elements)));
  }

  private static Stream<String> splitList(String text) {
    return Stream.of(text.toLowerCase(Locale.ROOT).split(",", -1)).map(String::strip);
  }
}
