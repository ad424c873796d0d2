package io.seglog.ecosystemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import io.seglog.cli.launcher.Ports;
import io.seglog.systemtests.Programs;
import io.seglog.systemtests.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Distributed Kafka Connect, in which Debezium copies a PostgreSQL table to a topic. */
class ConnectAcceptance {
  private static final String TOPIC = "shop.public.accounts";

  @AutoClose private final AcceptanceCluster cluster = new AcceptanceCluster();
  @AutoClose private final ExternalPrograms programs = new ExternalPrograms();

  private final int databasePort = Ports.findFreeBasePort(1);
  private final int workerPort = databasePort + 1;
  private int nextId;

  @TempDir Path databaseDirectory;

  @Test
  void mirrorsTableAcrossBrokerKillAndWorkerKill() throws IOException {
    var database = new PostgresServer(programs, databaseDirectory, databasePort);
    database.executeSql("CREATE TABLE accounts (id int PRIMARY KEY, balance int NOT NULL)");
    changeRows(database);
    Process worker = startWorker("connect-first", /* isExactlyOnce= */ false);
    createConnector(/* isExactlyOnce= */ false);
    verifyTopic(database);

    changeRows(database);
    cluster.killLeader(TOPIC, _ -> true);
    for (int round = 0; round < 3; round++) {
      changeRows(database);
      verifyTopic(database);
    }
    for (String topic : List.of(TOPIC, "connect-offsets")) {
      cluster.waitForCompaction(topic);
    }

    // The next worker finds the connector and its position only in the compacted topics.
    worker.destroyForcibly().onExit().join();
    changeRows(database);
    startWorker("connect-second", /* isExactlyOnce= */ false);
    verifyTopic(database);
    assertThat(Files.readString(ExternalPrograms.getLogFile("connect-second")))
        .contains("Found previous")
        .doesNotContain("Exporting data from table");
  }

  @Test
  void storesEachInsertOnceAcrossBrokerKillAndWorkerKill() throws IOException {
    var database = new PostgresServer(programs, databaseDirectory, databasePort);
    database.executeSql("CREATE TABLE accounts (id int PRIMARY KEY, balance int NOT NULL)");
    insertRows(database);
    Process worker = startWorker("connect-exactly-once-first", /* isExactlyOnce= */ true);
    createConnector(/* isExactlyOnce= */ true);
    verifyInserts(database);

    insertRows(database);
    cluster.killLeader(TOPIC, _ -> true);
    insertRows(database);
    verifyInserts(database);

    TestCluster.waitUntil(
        "the task has an open transaction",
        () -> {
          insertRows(database);
          return cluster.getAdmin().listTransactions().join().getTransactionsCount() > 0;
        });
    worker.destroyForcibly().onExit().join();
    insertRows(database);
    startWorker("connect-exactly-once-second", /* isExactlyOnce= */ true);
    verifyInserts(database);
  }

  private void insertRows(PostgresServer database) {
    database.executeSql(
        "INSERT INTO accounts SELECT id, 0 FROM generate_series(%d, %d) AS id"
            .formatted(nextId, nextId + 499));
    nextId += 500;
  }

  private void verifyInserts(PostgresServer database) {
    verifyEvents(
        database,
        () -> cluster.readRecords(TOPIC).stream().map(record -> record.get("value").getAsString()));
  }

  private void changeRows(PostgresServer database) {
    database.executeSql(
        """
        INSERT INTO accounts SELECT id, 0 FROM generate_series(%d, %d) AS id;
        UPDATE accounts SET balance = balance + id WHERE random() < 0.5;
        DELETE FROM accounts WHERE random() < 0.1;
        """
            .formatted(nextId, nextId + 1999));
    nextId += 2000;
  }

  private void verifyTopic(PostgresServer database) {
    verifyEvents(database, () -> cluster.readLatestValues(TOPIC).values().stream());
  }

  private static void verifyEvents(PostgresServer database, Supplier<Stream<String>> reader) {
    AcceptanceCluster.waitForValue(
        () -> reader.get().map(ConnectAcceptance::formatRow).sorted().toList(),
        database.executeSql("SELECT id, balance FROM accounts").lines().sorted().toList());
  }

  /** A delete event is returned whole, because its tombstone must follow. */
  private static String formatRow(String event) {
    return JsonParser.parseString(event).getAsJsonObject().getAsJsonObject("payload").get("after")
            instanceof JsonObject row
        ? row.get("id") + "|" + row.get("balance")
        : event;
  }

  private Process startWorker(String name, boolean isExactlyOnce) throws IOException {
    Path pluginDirectory = ExternalPrograms.DIRECTORY.resolve("debezium/target");
    Path config =
        Files.writeString(
            cluster.getDirectory().resolve("worker.properties"),
            """
            bootstrap.servers=%s
            listeners=http://127.0.0.1:%d
            plugin.path=%s
            plugin.discovery=service_load
            group.id=connect
            key.converter=org.apache.kafka.connect.json.JsonConverter
            value.converter=org.apache.kafka.connect.json.JsonConverter
            config.storage.topic=connect-configs
            offset.storage.topic=connect-offsets
            status.storage.topic=connect-status
            config.storage.max.compaction.lag.ms=1000
            offset.storage.max.compaction.lag.ms=1000
            status.storage.max.compaction.lag.ms=1000
            offset.flush.interval.ms=500
            scheduled.rebalance.max.delay.ms=0
            exactly.once.source.support=%s
            """
                .formatted(
                    cluster.getKafkaBootstrap(),
                    workerPort,
                    pluginDirectory,
                    isExactlyOnce ? "enabled" : "disabled"));
    return programs.startJava(name, "org.apache.kafka.connect.cli.ConnectDistributed", config);
  }

  /** Compaction would hide the duplicates of an exactly-once source. */
  private void createConnector(boolean isExactlyOnce) {
    String config =
        """
        {
          "connector.class": "io.debezium.connector.postgresql.PostgresConnector",
          "plugin.name": "pgoutput",
          "database.hostname": "127.0.0.1",
          "database.port": "%d",
          "database.user": "postgres",
          "database.dbname": "postgres",
          "topic.prefix": "shop",
          "exactly.once.support": "%s",
          "topic.creation.default.partitions": "3",
          "topic.creation.default.replication.factor": "3",
          "topic.creation.default.cleanup.policy": "%s",
          "topic.creation.default.compression.type": "lz4",
          "topic.creation.default.max.compaction.lag.ms": "1000"
        }
        """
            .formatted(
                databasePort,
                isExactlyOnce ? "required" : "requested",
                isExactlyOnce ? "delete" : "compact");
    var request =
        new ProcessBuilder(
            "curl",
            "--silent",
            "--fail",
            "--request",
            "PUT",
            "--json",
            "@-",
            "http://127.0.0.1:" + workerPort + "/connectors/accounts/config");
    TestCluster.waitUntil(
        "the worker accepts the connector",
        () -> Programs.runProgram(request, config).exitStatus() == 0);
  }
}
