package io.seglog.runtime.config;

import io.seglog.protocol.Failures;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;

/** Configured values by key. Each read parses the value, so read a setting once, at startup. */
public record Settings(Map<String, String> valuesByKey) {
  public static final Settings DEFAULTS = new Settings(Map.of());

  public Settings {
    valuesByKey = Map.copyOf(valuesByKey);
  }

  public <T> T getValue(Setting<T> setting) {
    return setting.parseValue(valuesByKey.getOrDefault(setting.key(), setting.defaultValue()));
  }

  /** Throws an {@link IllegalArgumentException} for an invalid value or an unknown key. */
  public void validateValues(List<Setting<?>> knownSettings) {
    var unknownKeys = new TreeSet<>(valuesByKey.keySet());
    for (Setting<?> setting : knownSettings) {
      if (unknownKeys.remove(setting.key())) {
        var _ = getValue(setting);
      }
    }
    if (!unknownKeys.isEmpty()) {
      String unknownKey = unknownKeys.first();
      String prefix = unknownKey.substring(0, Math.min(3, unknownKey.length()));
      List<String> similarKeys =
          knownSettings.stream().map(Setting::key).filter(key -> key.startsWith(prefix)).toList();
      throw new IllegalArgumentException(
          "unknown configuration key "
              + Failures.quoteText(unknownKey)
              + (similarKeys.isEmpty() ? "" : "; similar keys: " + String.join(", ", similarKeys)));
    }
  }

  public Settings withValue(Setting<?> setting, Object value) {
    var updatedValues = new HashMap<>(valuesByKey);
    updatedValues.put(setting.key(), value.toString());
    return new Settings(updatedValues);
  }
}
