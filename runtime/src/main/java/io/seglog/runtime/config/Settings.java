package io.seglog.runtime.config;

import java.util.HashMap;
import java.util.Map;

/** Configured values by key. Each read parses the value, so read a setting once, at startup. */
public record Settings(Map<String, String> valuesByKey) {
  public static final Settings DEFAULTS = new Settings(Map.of());

  public Settings {
    valuesByKey = Map.copyOf(valuesByKey);
  }

  public <T> T getValue(Setting<T> setting) {
    return setting.parseValue(valuesByKey.getOrDefault(setting.key(), setting.defaultValue()));
  }

  public Settings withValue(Setting<?> setting, Object value) {
    var updatedValues = new HashMap<>(valuesByKey);
    updatedValues.put(setting.key(), value.toString());
    return new Settings(updatedValues);
  }
}
