package io.seglog.server;

import io.seglog.groups.coordinator.GroupSettings;
import io.seglog.kafka.connection.KafkaSettings;
import io.seglog.membership.MembershipSettings;
import io.seglog.membership.gossip.transport.GossipCodec;
import io.seglog.metadata.MetadataSettings;
import io.seglog.metadata.hosting.HostingSettings;
import io.seglog.protocol.message.BrokerInfo;
import io.seglog.replication.ReplicationSettings;
import io.seglog.replication.compaction.CompactionSettings;
import io.seglog.replication.maintenance.MaintenanceSettings;
import io.seglog.runtime.Address;
import io.seglog.runtime.config.Setting;
import io.seglog.runtime.config.Settings;
import io.seglog.security.SecuritySettings;
import io.seglog.security.oauth.OAuthSettings;
import io.seglog.storage.StorageSettings;
import io.seglog.transactions.TransactionSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Loads and validates a broker's settings, and derives the values that depend on several. */
public final class BrokerConfig {
  /** Every broker setting. */
  public static final List<Setting<?>> ALL_SETTINGS =
      Stream.of(
              BrokerSettings.ALL,
              SecuritySettings.ALL,
              StorageSettings.ALL,
              ReplicationSettings.ALL,
              MaintenanceSettings.ALL,
              CompactionSettings.ALL,
              MetadataSettings.ALL,
              GroupSettings.ALL,
              TransactionSettings.ALL,
              KafkaSettings.ALL,
              HostingSettings.ALL,
              MembershipSettings.ALL)
          .flatMap(List::stream)
          .toList();

  private static final Pattern WILDCARD_HOST = Pattern.compile("[0.:]*");

  /** Each loop has its own links and group commit, so more loops make every record dearer. */
  private static final int CORES_PER_DATA_LOOP = 4;

  private static final int MAX_DEFAULT_DATA_LOOP_COUNT = 16;

  /** The serial collector reports a heap of 512 MiB without one of its survivor spaces. */
  static final long MIN_WARM_UP_HEAP_BYTES = 480L << 20;

  private BrokerConfig() {}

  /** Reads a configuration file. Throws {@link IllegalArgumentException} if it is invalid. */
  public static Settings loadSettings(Path file) throws IOException {
    return loadSettings(SettingSources.ofFile(file));
  }

  /** Merges {@code sources}. Throws {@link IllegalArgumentException} if the result is invalid. */
  public static Settings loadSettings(SettingSources sources) throws IOException {
    Map<String, String> valuesByKey = sources.readValues();
    Settings settings = validateSettings(valuesByKey);
    for (Setting<?> setting : BrokerSettings.REQUIRED) {
      if (valuesByKey.getOrDefault(setting.key(), "").isEmpty()) {
        throw new IllegalArgumentException(
            "--set, %s or %s must set %s"
                .formatted(
                    SettingSources.formatVariableName(setting),
                    sources.file() == null ? "a --config file" : sources.file(),
                    setting.key()));
      }
    }
    OAuthSettings.requireCompleteSettings(settings, SecuritySettings.DIRECTORY);
    SecuritySettings.requireSafeListener(
        settings, BrokerSettings.LISTEN_HOST.key(), settings.getValue(BrokerSettings.LISTEN_HOST));
    for (NamedListener listener : settings.getValue(BrokerSettings.KAFKA_LISTENERS)) {
      SecuritySettings.requireSafeListener(
          settings, "kafka.listeners: " + listener.name(), listener.bindAddress().host());
    }
    return settings;
  }

  /** Throws {@link IllegalArgumentException} for an unknown key or an invalid value. */
  public static Settings validateSettings(Map<String, String> valuesByKey) {
    var settings = new Settings(valuesByKey);
    settings.validateValues(ALL_SETTINGS);
    String host = getAdvertisedHost(settings);
    if (isWildcardHost(host)) {
      throw new IllegalArgumentException(
          "clients cannot connect to the wildcard address \"%s\"; set advertised.host"
              .formatted(host));
    }
    requireDistinctAddresses(settings);
    int sizeBytes = createBrokerInfo(settings, /* dataLoopCount= */ 1).getSerializedSize();
    if (sizeBytes > GossipCodec.MAX_BROKER_INFO_BYTES) {
      throw new IllegalArgumentException(
          "advertised.host, datacenter, rack and kafka.listeners take %d bytes, above the limit of %d"
              .formatted(sizeBytes, GossipCodec.MAX_BROKER_INFO_BYTES));
    }
    return settings;
  }

  static boolean isWildcardHost(String host) {
    return WILDCARD_HOST.matcher(host).matches();
  }

  /** The bind reports the conflicts that only name resolution reveals. */
  private static void requireDistinctAddresses(Settings settings) {
    var listeners = new ArrayList<NamedListener>();
    for (Setting<Integer> port :
        List.of(BrokerSettings.PORT, BrokerSettings.KAFKA_PORT, BrokerSettings.HTTP_PORT)) {
      var advertised = new Address(getAdvertisedHost(settings), settings.getValue(port));
      listeners.add(new NamedListener(port.key(), getListenAddress(settings, port), advertised));
    }
    for (NamedListener listener : settings.getValue(BrokerSettings.KAFKA_LISTENERS)) {
      for (NamedListener other : listeners) {
        listener.requireNoConflict(other);
      }
      listeners.add(listener);
    }
  }

  public static Address getListenAddress(Settings settings, Setting<Integer> port) {
    return new Address(settings.getValue(BrokerSettings.LISTEN_HOST), settings.getValue(port));
  }

  static int getCoreCount(Settings settings) {
    int coreCount = settings.getValue(BrokerSettings.CORE_COUNT);
    return coreCount > 0 ? coreCount : Runtime.getRuntime().availableProcessors();
  }

  static boolean isWarmUpEnabled(Settings settings, long maxHeapBytes) {
    if (settings.valuesByKey().containsKey(BrokerSettings.WARM_UP.key())) {
      return settings.getValue(BrokerSettings.WARM_UP);
    }
    return maxHeapBytes >= MIN_WARM_UP_HEAP_BYTES;
  }

  /** A frame costs the same on any broker, so one with a single core can afford fewer. */
  static Settings applyFrameInterval(Settings settings) {
    return getCoreCount(settings) > 1
            || settings.valuesByKey().containsKey(ReplicationSettings.FRAME_INTERVAL.key())
        ? settings
        : settings.withValue(ReplicationSettings.FRAME_INTERVAL, "2ms");
  }

  /** Returns the data loop count with which to format a new data directory. */
  static int getDataLoopCount(Settings settings) {
    int loopCount = settings.getValue(BrokerSettings.DATA_LOOP_COUNT);
    return loopCount > 0
        ? loopCount
        : Math.clamp(getCoreCount(settings) / CORES_PER_DATA_LOOP, 1, MAX_DEFAULT_DATA_LOOP_COUNT);
  }

  static BrokerInfo createBrokerInfo(Settings settings, int dataLoopCount) {
    return BrokerInfo.newBuilder()
        .setBrokerId(settings.getValue(BrokerSettings.BROKER_ID))
        .setHost(getAdvertisedHost(settings))
        .setPort(settings.getValue(BrokerSettings.PORT))
        .setKafkaPort(settings.getValue(BrokerSettings.KAFKA_PORT))
        .addAllKafkaEndpoints(
            settings.getValue(BrokerSettings.KAFKA_LISTENERS).stream()
                .map(NamedListener::toEndpoint)
                .toList())
        .setHttpPort(settings.getValue(BrokerSettings.HTTP_PORT))
        .setDatacenter(settings.getValue(BrokerSettings.DATACENTER))
        .setRack(settings.getValue(BrokerSettings.RACK))
        .setDataLoopCount(dataLoopCount)
        .build();
  }

  static String getAdvertisedHost(Settings settings) {
    String host = settings.getValue(BrokerSettings.ADVERTISED_HOST);
    return host.isEmpty() ? settings.getValue(BrokerSettings.LISTEN_HOST) : host;
  }
}
