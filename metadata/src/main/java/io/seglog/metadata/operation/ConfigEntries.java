package io.seglog.metadata.operation;

import io.seglog.protocol.Failures;
import io.seglog.protocol.message.ConfigEntry;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.runtime.config.Setting;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Validates, normalizes and merges lists of {@linkplain TopicConfigs topic config} entries. */
public final class ConfigEntries {
  private ConfigEntries() {}

  /** Returns why {@code entries} are invalid, or null if they are valid. */
  public static @Nullable Failure validateEntries(List<ConfigEntry> entries) {
    try {
      normalizeEntries(entries);
      return null;
    } catch (IllegalArgumentException e) {
      return Failures.create(ErrorCode.INVALID_CONFIG, "topic config " + e.getMessage());
    }
  }

  /** Returns {@code entries} in key order, with the canonical spelling of each key and value. */
  public static List<ConfigEntry> normalizeEntries(List<ConfigEntry> entries) {
    var entriesByKey = new TreeMap<String, ConfigEntry>();
    for (ConfigEntry entry : entries) {
      Setting<?> setting = TopicConfigs.getSetting(entry.getKey());
      var normalized = ConfigEntry.newBuilder().setKey(setting.key());
      if (entry.hasValue()) {
        normalized.setValue(setting.parseValue(entry.getValue()).toString());
      }
      if (entriesByKey.put(setting.key(), normalized.build()) != null) {
        throw new IllegalArgumentException("key " + setting.key() + " occurs twice");
      }
    }
    return List.copyOf(entriesByKey.values());
  }

  /** Returns the entry of {@code key} in {@code entries}, or else one without a value. */
  public static ConfigEntry getEntry(List<ConfigEntry> entries, String key) {
    return entries.stream()
        .filter(entry -> entry.getKey().equals(key))
        .findFirst()
        .orElseGet(() -> ConfigEntry.newBuilder().setKey(key).build());
  }

  /** Applies normalized {@code changes} to {@code overrides}. An absent value removes its key. */
  public static List<ConfigEntry> mergeEntries(
      List<ConfigEntry> overrides, List<ConfigEntry> changes) {
    var entriesByKey = new TreeMap<String, ConfigEntry>();
    overrides.forEach(entry -> entriesByKey.put(entry.getKey(), entry));
    changes.forEach(entry -> entriesByKey.put(entry.getKey(), entry));
    entriesByKey.values().removeIf(entry -> !entry.hasValue());
    return List.copyOf(entriesByKey.values());
  }

  /** Returns the config of a new topic: {@code overrides}, and {@code defaults} for other keys. */
  public static List<ConfigEntry> addDefaults(
      List<ConfigEntry> overrides, List<ConfigEntry> defaults) {
    return mergeEntries(List.of(), resolveResets(addResets(overrides, defaults), defaults));
  }

  /** Returns the normalized {@code entries}, and a reset for each other key of {@code others}. */
  public static List<ConfigEntry> addResets(List<ConfigEntry> entries, List<ConfigEntry> others) {
    var entriesByKey = new TreeMap<String, ConfigEntry>();
    others.forEach(
        entry -> entriesByKey.put(entry.getKey(), entry.toBuilder().clearValue().build()));
    normalizeEntries(entries).forEach(entry -> entriesByKey.put(entry.getKey(), entry));
    return List.copyOf(entriesByKey.values());
  }

  /**
   * Gives each of the normalized {@code changes} that has no value its entry in {@code defaults}.
   */
  public static List<ConfigEntry> resolveResets(
      List<ConfigEntry> changes, List<ConfigEntry> defaults) {
    return changes.stream()
        .map(change ->
            defaults.stream()
                .filter(entry -> !change.hasValue() && entry.getKey().equals(change.getKey()))
                .findFirst()
                .orElse(change))
        .toList();
  }
}
