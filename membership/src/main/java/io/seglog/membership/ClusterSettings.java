package io.seglog.membership;

import io.seglog.protocol.message.ClusterSetting;
import io.seglog.protocol.message.ConfigEntry;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * An immutable view of the settings that operators gave the whole cluster.
 *
 * @param changedDefaultKeys the keys of {@code topicDefaults}, and of the removed defaults
 */
public record ClusterSettings(
    List<ConfigEntry> topicDefaults,
    List<String> changedDefaultKeys,
    NavigableMap<String, Long> quotaBytesByPrefix,
    NavigableMap<String, TopicCap> capsByPrefix) {
  public static final ClusterSettings EMPTY = fromSettings(List.of());

  /** Ignores removed settings, and the kinds of later releases. */
  public static ClusterSettings fromSettings(Collection<ClusterSetting> settings) {
    var topicDefaults = new ArrayList<ConfigEntry>();
    var quotaBytesByPrefix = new TreeMap<String, Long>();
    var capsByPrefix = new TreeMap<String, TopicCap>();
    for (ClusterSetting setting : settings) {
      if (setting.getValue().isEmpty()) {
        continue;
      }
      switch (setting.getKind()) {
        case TOPIC_DEFAULT ->
            topicDefaults.add(
                ConfigEntry.newBuilder()
                    .setKey(setting.getName())
                    .setValue(setting.getValue())
                    .build());
        case STORAGE_QUOTA ->
            quotaBytesByPrefix.put(setting.getName(), Long.parseLong(setting.getValue()));
        case TOPIC_CAP ->
            capsByPrefix.merge(
                setting.getName(),
                new TopicCap(Long.parseLong(setting.getValue()), Long.MAX_VALUE),
                TopicCap::lowerTo);
        case RANGE_CAP ->
            capsByPrefix.merge(
                setting.getName(),
                new TopicCap(Long.MAX_VALUE, Long.parseLong(setting.getValue())),
                TopicCap::lowerTo);
        case FEATURE, UNRECOGNIZED -> {}
      }
    }
    List<String> changedDefaultKeys =
        settings.stream()
            .filter(setting -> setting.getKind() == ClusterSetting.Kind.TOPIC_DEFAULT)
            .map(ClusterSetting::getName)
            .toList();
    return new ClusterSettings(
        List.copyOf(topicDefaults),
        changedDefaultKeys,
        Collections.unmodifiableNavigableMap(quotaBytesByPrefix),
        Collections.unmodifiableNavigableMap(capsByPrefix));
  }
}
