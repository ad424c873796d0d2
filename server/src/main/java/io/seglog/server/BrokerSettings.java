package io.seglog.server;

import io.seglog.runtime.Address;
import io.seglog.runtime.config.Setting;
import java.util.List;
import java.util.regex.Pattern;

/** The settings that identify a broker and place it in a cluster. */
public final class BrokerSettings {
  private static final Pattern LABEL = Pattern.compile("[A-Za-z0-9._-]{1,64}");
  private static final Pattern HOST = Pattern.compile("[\\w.-]*|(\\p{XDigit}*:){2}[\\w:.%]*");
  private static final int MAX_PORT = 65535;

  public static final Setting<Integer> BROKER_ID =
      Setting.ofInteger(
          "broker.id", 0, 0, Integer.MAX_VALUE, "Unique id of this broker. Required.");
  public static final Setting<String> CLUSTER_ID =
      createLabel("cluster.id", "seglog", "Name shared by all brokers of the cluster. Required.");
  public static final Setting<String> DATA_DIRECTORY =
      Setting.ofPath(
          "data.dir",
          "Directory of all stored data, relative to the configuration file. Required.");
  public static final Setting<String> LISTEN_HOST =
      createHost(
          "listen.host", "127.0.0.1", "Address to which port, kafka.port and http.port bind.");
  public static final Setting<String> ADVERTISED_HOST =
      createHost(
          "advertised.host",
          "",
          "Address that clients and brokers connect to. Empty selects listen.host.");
  public static final Setting<Integer> PORT =
      Setting.ofInteger(
          "port", 9093, 1, MAX_PORT, "TCP port of the native protocol, and UDP port of gossip.");
  public static final Setting<Integer> KAFKA_PORT =
      Setting.ofInteger("kafka.port", 9092, 1, MAX_PORT, "TCP port of the Kafka protocol.");
  public static final Setting<List<NamedListener>> KAFKA_LISTENERS =
      new Setting<>(
          "kafka.listeners",
          "",
          "Further Kafka listeners, as NAME=HOST:PORT or NAME=HOST:PORT/ADVERTISED_HOST:PORT,"
              + " separated by commas.",
          NamedListener::parseList);
  public static final Setting<Integer> HTTP_PORT =
      Setting.ofInteger(
          "http.port", 9094, 1, MAX_PORT, "TCP port of the health checks, metrics and console.");
  public static final Setting<String> DATACENTER =
      createLabel("datacenter", "dc0", "Data center of this broker.");
  public static final Setting<String> RACK =
      createLabel("rack", "r0", "Rack of this broker within its data center.");
  public static final Setting<List<Address>> SEEDS =
      new Setting<>(
          "seeds",
          "",
          "Native addresses of a few brokers, as HOST:PORT,HOST:PORT.",
          Address::parseList);
  public static final Setting<Integer> CORE_COUNT =
      Setting.ofInteger(
          "cores",
          0,
          0,
          1024,
          "Cores that the broker may use; 0 asks the JVM. With 1, metadata shares the first data"
              + " loop's thread.");
  public static final Setting<Integer> DATA_LOOP_COUNT =
      Setting.ofInteger(
          "data.loops",
          0,
          0,
          64,
          "Event loops for appends and reads; 0 means one per 4 cores, from 1 to 16. Fixed when the"
              + " data directory is formatted.");

  public static final Setting<Long> MIN_GROUP_RATE =
      Setting.ofBytes(
          "affinity.min.rate",
          "16KiB",
          "0",
          "Bytes per second above which ranges with the same writers are gathered on few leaders.");

  public static final Setting<Long> STATE_BYTES =
      Setting.ofBytes(
          "state.bytes",
          "64GiB",
          "1KiB",
          "Estimated heap of all topics, segments, ranges, producers, groups and connections, above"
              + " which new ones are refused. The default is lowered to two thirds of the heap.");
  public static final Setting<Integer> MAX_CONNECTIONS =
      Setting.ofInteger(
          "connections.max",
          1_000_000,
          1,
          Integer.MAX_VALUE,
          "Client connections of both protocols. The default is lowered to fit the heap and three"
              + " quarters of the file descriptor limit, and to leave the broker 640 descriptors.");
  public static final Setting<Long> REQUEST_MEMORY_BYTES =
      Setting.ofBytes(
          "request.memory.bytes",
          "1GiB",
          "1MiB",
          "Memory for the unanswered client requests of both protocols, and for what their"
              + " responses are built from. The default is lowered to a quarter of the heap.");
  public static final Setting<Integer> MAX_SUBSCRIPTIONS =
      Setting.ofInteger(
          "subscriptions.max",
          10_000_000,
          1,
          Integer.MAX_VALUE,
          "Subscriptions of native consumers, one per consumer and range, divided among the data"
              + " loops. The default is lowered to fit the heap.");

  public static final Setting<Boolean> WARM_UP =
      Setting.ofBoolean(
          "warmup",
          true,
          "Whether the start includes a failover of a temporary cluster on the loopback interface,"
              + " which shortens the first real one and the first load. Unless set, it is off with"
              + " a heap below 480 MiB.");

  public static final List<Setting<?>> REQUIRED = List.of(BROKER_ID, CLUSTER_ID, DATA_DIRECTORY);
  public static final List<Setting<?>> ALL =
      List.of(
          BROKER_ID,
          CLUSTER_ID,
          DATA_DIRECTORY,
          LISTEN_HOST,
          ADVERTISED_HOST,
          PORT,
          KAFKA_PORT,
          KAFKA_LISTENERS,
          HTTP_PORT,
          DATACENTER,
          RACK,
          SEEDS,
          CORE_COUNT,
          DATA_LOOP_COUNT,
          MIN_GROUP_RATE,
          STATE_BYTES,
          MAX_CONNECTIONS,
          REQUEST_MEMORY_BYTES,
          MAX_SUBSCRIPTIONS,
          WARM_UP);

  private BrokerSettings() {}

  private static Setting<String> createLabel(String key, String defaultValue, String description) {
    return Setting.ofPattern(
        key, defaultValue, LABEL, "1 to 64 characters from [A-Za-z0-9._-]", description);
  }

  private static Setting<String> createHost(String key, String defaultValue, String description) {
    return Setting.ofPattern(
        key,
        defaultValue,
        HOST,
        "a host name or IP address, without a port or brackets",
        description);
  }
}
