package io.seglog.server;

import io.seglog.protocol.Failures;
import io.seglog.runtime.config.Setting;
import io.seglog.runtime.config.Settings;
import io.seglog.runtime.config.SettingsFile;
import io.seglog.security.SecuritySettings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The sources of a broker's settings, in ascending precedence.
 *
 * @param assignments the arguments of {@code --set}, as KEY=VALUE
 */
public record SettingSources(
    @Nullable Path file, Map<String, String> environment, List<String> assignments) {
  private static final Logger LOG = LoggerFactory.getLogger(SettingSources.class);
  private static final String VARIABLE_PREFIX = "SEGLOG_";
  private static final Map<String, String> KEYS_BY_VARIABLE =
      BrokerConfig.ALL_SETTINGS.stream()
          .collect(Collectors.toMap(SettingSources::formatVariableName, Setting::key));
  private static final Set<String> DIRECTORY_KEYS =
      Set.of(BrokerSettings.DATA_DIRECTORY.key(), SecuritySettings.DIRECTORY.key());

  /** Kubernetes sets SEGLOG_PORT=tcp://HOST:PORT for a service named seglog. */
  private static final Pattern SERVICE_LINK = Pattern.compile("(tcp|udp|sctp)://\\S+:\\d+");

  /** The variables of the scripts and the client commands, and the other service variables. */
  private static final Pattern FOREIGN_VARIABLE =
      Pattern.compile(
          "SEGLOG_(HOME|JAVA_OPTIONS|SKIP_BUILD|BOOTSTRAP|CLIENT_CONFIG|CLUSTER_DIR|KAFKA_CLIENT"
              + "|(.*_)?(SERVICE_HOST|SERVICE_PORT.*|PORT_\\d+_.*))");

  public static SettingSources ofFile(Path file) {
    return new SettingSources(file, Map.of(), List.of());
  }

  static String formatVariableName(Setting<?> setting) {
    return VARIABLE_PREFIX + setting.key().replace('.', '_').toUpperCase(Locale.ROOT);
  }

  /**
   * Merges the sources, and makes the directories absolute.
   *
   * @throws IllegalArgumentException with the key and its source, if any source has an invalid
   *     value, also an overridden one
   */
  Map<String, String> readValues() throws IOException {
    var valuesByKey = new HashMap<String, String>();
    Path workingDirectory = Path.of("").toAbsolutePath();
    if (file != null) {
      Path directory = file.toAbsolutePath().resolveSibling("");
      SettingsFile.readValues(file)
          .forEach((key, text) ->
              valuesByKey.put(key, resolveValue(key, text, file.toString(), directory)));
    }
    new TreeMap<>(environment)
        .forEach((name, text) -> {
          if (!name.startsWith(VARIABLE_PREFIX) || SERVICE_LINK.matcher(text).matches()) {
            return;
          }
          String key = KEYS_BY_VARIABLE.get(name);
          if (key == null && !FOREIGN_VARIABLE.matcher(name).matches()) {
            LOG.warn("ignoring {}: the variable names no setting", Failures.quoteText(name));
          } else if (key != null && !text.isBlank()) {
            // A template's undefined value must not clear a key such as security.dir.
            valuesByKey.put(
                key, resolveValue(key, text, "environment variable " + name, workingDirectory));
          }
        });
    parseAssignments()
        .forEach((key, text) -> {
          if (text.isEmpty() && KEYS_BY_VARIABLE.containsValue(key)) {
            valuesByKey.remove(key);
          } else {
            valuesByKey.put(key, resolveValue(key, text, "--set", workingDirectory));
          }
        });
    return valuesByKey;
  }

  private Map<String, String> parseAssignments() {
    var valuesByKey = new TreeMap<String, String>();
    for (String assignment : assignments) {
      String[] parts = assignment.split("=", 2);
      if (parts.length < 2) {
        throw new IllegalArgumentException("each --set must have the form KEY=VALUE");
      }
      String key = parts[0].strip().toLowerCase(Locale.ROOT);
      String text = parts[1].strip();
      String previousText = valuesByKey.put(key, text);
      if (previousText != null && !previousText.equals(text)) {
        throw new IllegalArgumentException(
            "key " + Failures.quoteText(key) + " is set twice by --set");
      }
    }
    return valuesByKey;
  }

  private static String resolveValue(String key, String text, String source, Path directory) {
    try {
      new Settings(Map.of(key, text)).validateValues(BrokerConfig.ALL_SETTINGS);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(e.getMessage() + " (from " + source + ")", e);
    }
    String value = text.strip();
    return DIRECTORY_KEYS.contains(key) && !value.isEmpty()
        ? directory.resolve(value).toString()
        : value;
  }
}
