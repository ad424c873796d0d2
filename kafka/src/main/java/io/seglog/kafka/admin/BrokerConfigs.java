package io.seglog.kafka.admin;

import io.seglog.kafka.cluster.AdapterContext;
import io.seglog.kafka.connection.KafkaSettings;
import io.seglog.metadata.operation.TopicConfigs;
import io.seglog.protocol.message.ConfigEntry;
import io.seglog.runtime.config.Setting;
import io.seglog.runtime.config.Settings;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResourceResult;
import org.apache.kafka.common.requests.DescribeConfigsResponse.ConfigSource;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Describes the local broker's configuration, all of which is read-only for Kafka clients. */
record BrokerConfigs(AdapterContext context) {

  /** Kafka's broker keys for the defaults of topic configs. */
  private static final Map<String, String> BROKER_KEYS_BY_TOPIC_KEY =
      Map.of(
          "cleanup.policy", "log.cleanup.policy",
          "max.message.bytes", "message.max.bytes",
          "message.timestamp.type", "log.message.timestamp.type",
          "min.insync.replicas", "min.insync.replicas",
          "retention.bytes", "log.retention.bytes",
          "retention.ms", "log.retention.ms",
          "segment.bytes", "log.segment.bytes",
          "segment.ms", "log.roll.ms");

  /** Returns the keys of Kafka that tools consult before they create topics. */
  List<DescribeConfigsResourceResult> describeKafkaKeys() {
    Settings settings = context.getSettings();
    var entries =
        new ArrayList<>(
            List.of(
                createEntry(
                    "auto.create.topics.enable",
                    settings.getValue(KafkaSettings.AUTO_CREATE_TOPICS)),
                createEntry(
                    "num.partitions", settings.getValue(KafkaSettings.DEFAULT_PARTITION_COUNT)),
                createEntry("default.replication.factor", TopicCreator.REPLICA_COUNT),
                createEntry("delete.topic.enable", true)));
    List<ConfigEntry> defaults = context.getMembership().getClusterSettings().topicDefaults();
    for (DescribeConfigsResourceResult config : ConfigHandler.describeTopicConfig(defaults)) {
      String key = BROKER_KEYS_BY_TOPIC_KEY.get(config.name());
      if (key != null) {
        entries.add(createEntry(key, config.value()));
      }
    }
    long retentionMillis = TopicConfigs.resolveConfig(defaults).getRetentionMillis();
    // As on Kafka, log.retention.ms is the exact value, and takes precedence.
    entries.add(
        createEntry(
            "log.retention.hours",
            retentionMillis < 0 ? -1 : Math.ceilDiv(retentionMillis, TimeUnit.HOURS.toMillis(1))));
    return entries;
  }

  /** Returns the effective value of each broker setting. */
  List<DescribeConfigsResourceResult> describeSettings() {
    Map<String, String> valuesByKey = context.getSettings().valuesByKey();
    var entries = new ArrayList<DescribeConfigsResourceResult>();
    for (Setting<?> setting : context.broker().knownSettings()) {
      String value = valuesByKey.getOrDefault(setting.key(), setting.defaultValue());
      ConfigSource source =
          value.equals(setting.defaultValue())
              ? ConfigSource.DEFAULT_CONFIG
              : ConfigSource.STATIC_BROKER_CONFIG;
      entries.add(
          createEntry(setting.key(), value)
              .setConfigSource(source.id())
              .setDocumentation(setting.description()));
    }
    return entries;
  }

  static List<DescribeConfigsResourceResult> describeLoggers() {
    Logger root = LoggerFactory.getLogger(Logger.ROOT_LOGGER_NAME);
    String level =
        Arrays.asList(Level.values()).reversed().stream()
            .filter(root::isEnabledForLevel)
            .map(Level::name)
            .findFirst()
            .orElse("OFF");
    return List.of(createEntry("root", level));
  }

  private static DescribeConfigsResourceResult createEntry(String key, Object value) {
    return new DescribeConfigsResourceResult()
        .setName(key)
        .setValue(value.toString())
        .setReadOnly(true)
        .setConfigSource(ConfigSource.STATIC_BROKER_CONFIG.id());
  }
}
