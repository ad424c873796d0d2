package io.seglog.cli.launcher;

import io.seglog.runtime.Address;
import io.seglog.server.BrokerConfig;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Properties;

/** Generates the configuration files of local brokers. */
final class BrokerConfigFiles {
  private BrokerConfigFiles() {}

  static void writeConfig(ClusterState state, LocalBroker broker) throws IOException {
    var properties = new Properties();
    createSettings(state, broker).forEach(properties::setProperty);
    try (Writer writer = Files.newBufferedWriter(Path.of(broker.configFile()))) {
      properties.store(
          writer, " Generated at each start. Change it with: seglog cluster start --set KEY=VALUE");
    }
  }

  /**
   * Returns the broker's settings, or throws {@link IllegalArgumentException} for an invalid one.
   */
  static Map<String, String> createSettings(ClusterState state, LocalBroker broker) {
    var settings = new LinkedHashMap<String, String>();
    settings.put("broker.id", String.valueOf(broker.id()));
    settings.put("cluster.id", state.clusterId());
    settings.put("data.dir", broker.dataDir());
    settings.put("port", formatPort(broker.address()));
    settings.put("kafka.port", formatPort(broker.kafkaAddress()));
    settings.put("http.port", formatPort(broker.httpAddress()));
    settings.put("datacenter", broker.datacenter());
    settings.put("rack", broker.rack());
    HostShare share = state.options().hostShare();

    for (Map.Entry<String, String> entry : state.options().settings().entrySet()) {
      if (settings.put(entry.getKey(), entry.getValue()) != null) {
        throw new IllegalArgumentException(
            "the launcher assigns " + entry.getKey() + "; it cannot be changed with --set");
      }
    }
    if (state.brokers().size() > 1 && !settings.getOrDefault("kafka.listeners", "").isBlank()) {
      throw new IllegalArgumentException(
          "%d local brokers cannot share the ports of kafka.listeners; start each with seglog server"
              .formatted(state.brokers().size()));
    }
    settings.putIfAbsent("seeds", share == null ? state.bootstrap() : share.seeds());
    if (share != null) {
      settings.putIfAbsent("listen.host", share.host());
      settings.putIfAbsent("advertised.host", share.host());
    }
    JvmSizing sizing = JvmSizing.detectHost();
    if (sizing.isSmallNode(state.options(), state.brokers().size())) {
      sizing.createSmallNodeSettings(state.brokers().size()).forEach(settings::putIfAbsent);
    }
    BrokerConfig.validateSettings(settings);
    return settings;
  }

  private static String formatPort(String address) {
    return String.valueOf(Address.parse(address).port());
  }
}
