package io.seglog.systemtests;

import static io.seglog.systemtests.SecurityFiles.PASSWORD;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seglog.client.common.TopicRange;
import io.seglog.protocol.ClientMethods;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.CreatePartitionsOptions;
import org.apache.kafka.clients.admin.CreateTopicsOptions;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.Metric;
import org.apache.kafka.common.MetricName;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.ClusterAuthorizationException;
import org.apache.kafka.common.errors.GroupAuthorizationException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.apache.kafka.common.errors.SaslAuthenticationException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.errors.TransactionalIdAuthorizationException;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The Kafka listener of a secured cluster, with the Java client and librdkafka. */
class KafkaSecurityTest extends SecuredClusterTest {
  private static final TopicPartition VISIBLE = new TopicPartition("visible", 0);

  @ParameterizedTest
  @CsvSource({"SCRAM-SHA-256, classic", "SCRAM-SHA-512, consumer"})
  void javaClientAndKcatWorkOverSaslSsl(String mechanism, String groupProtocol) throws Exception {
    String topic = "alice." + groupProtocol;
    Map<String, Object> config = createSaslConfig("alice", PASSWORD);
    config.putAll(
        Map.of(
            "sasl.mechanism",
            mechanism,
            "group.protocol",
            groupProtocol,
            "group.id",
            "alice-" + groupProtocol));
    try (var admin = Admin.create(config);
        var observer = Admin.create(createSaslConfig("observer", PASSWORD));
        var producer = createProducer(config);
        var consumer = createConsumer(config)) {
      admin.createTopics(List.of(new NewTopic(topic, 1, (short) 3))).all().get();
      producer.send(new ProducerRecord<>(topic, "java")).get();
      consumer.subscribe(List.of(topic));
      assertThat(consumer.poll(TestCluster.TIMEOUT))
          .extracting(record -> record.value())
          .containsExactly("java");
      consumer.commitSync();
      assertThat(admin.listTopics().names().get())
          .contains(topic, "visible")
          .doesNotContain("hidden");
      assertThat(admin.listGroups().all().get()).isNotEmpty();
      List<String> group = List.of("alice-" + groupProtocol);
      assertThat(admin.describeConsumerGroups(group).all().get().toString()).contains(topic);
      assertThat(observer.describeConsumerGroups(group).all().get().toString())
          .doesNotContain(topic);
    }
    try (var admin = Admin.create(createSaslConfig("limited", PASSWORD))) {
      assertThat(admin.listGroups().all().get()).isEmpty();
    }
    runKcat(mechanism, PASSWORD, "-P -t " + topic).requireSuccess();
    assertThat(runKcat(mechanism, PASSWORD, "-C -e -t " + topic).requireSuccess())
        .isEqualTo("java\nkcat\n");
  }

  @Test
  void confinesTransactionsToPrincipalsOfTheirIds() throws Exception {
    cluster.getAdmin().createTopic("alice.transfers", 1, Map.of()).join();
    Map<String, Object> ownerConfig = createSaslConfig("alice", PASSWORD);
    Map<String, Object> otherConfig = createSaslConfig("limited", PASSWORD);
    ownerConfig.put("transactional.id", "alice-1");
    otherConfig.put("transactional.id", "alice-1");
    try (var owner = createProducer(ownerConfig);
        var ownerAdmin = Admin.create(ownerConfig);
        var other = createProducer(otherConfig);
        var otherAdmin = Admin.create(otherConfig)) {
      owner.initTransactions();
      owner.beginTransaction();
      owner.send(new ProducerRecord<>("alice.transfers", "open")).get();

      assertThatThrownBy(other::initTransactions)
          .isInstanceOf(TransactionalIdAuthorizationException.class);
      assertThatThrownBy(() -> otherAdmin.fenceProducers(List.of("alice-1")).all().get())
          .hasCauseInstanceOf(TransactionalIdAuthorizationException.class);
      assertThatThrownBy(() -> otherAdmin.describeTransactions(List.of("alice-1")).all().get())
          .hasCauseInstanceOf(TransactionalIdAuthorizationException.class);
      assertThatThrownBy(() ->
              otherAdmin
                  .describeProducers(List.of(new TopicPartition("alice.transfers", 0)))
                  .all()
                  .get())
          .hasCauseInstanceOf(TopicAuthorizationException.class);
      assertThat(otherAdmin.listTransactions().all().get()).isEmpty();
      assertThat(ownerAdmin.listTransactions().all().get()).hasSize(1);
      assertThat(cluster.runCommand("transaction describe alice-1").requireSuccess())
          .as("the answer for the admin of seglog-certificates")
          .contains("Ongoing");

      owner.commitTransaction();
    }
  }

  @Test
  void confinesTransactionCommandsToPrincipalsOfTheirIds() throws Exception {
    cluster.getAdmin().createTopic("alice.orders", 1, Map.of()).join();
    Path owner = files.writePasswordFile("alice", PASSWORD);
    Path observer = files.writePasswordFile("observer", PASSWORD);
    Path other = files.writePasswordFile("limited", PASSWORD);
    Map<String, Object> config = createSaslConfig("alice", PASSWORD);
    config.put("transactional.id", "alice-2");
    try (var producer = createProducer(config)) {
      producer.initTransactions();
      producer.beginTransaction();
      producer.send(new ProducerRecord<>("alice.orders", "open")).get();

      for (String command : List.of("transaction list", "transaction describe alice-2")) {
        assertThat(runCommand(owner, command, "").requireSuccess()).contains("alice.orders");
        assertThat(runCommand(observer, command, "").requireSuccess())
            .doesNotContain("alice.orders");
      }
      assertThat(runCommand(other, "transaction list", "").requireSuccess())
          .doesNotContain("alice");
      runCommand(other, "transaction describe alice-2", "").requireFailure(1, "NOT_AUTHORIZED");
      for (Path client : List.of(other, observer)) {
        runCommand(client, "transaction abort alice-2", "").requireFailure(1, "NOT_AUTHORIZED");
      }
      runCommand(owner, "transaction abort --producer-id 1", "")
          .requireFailure(1, "NOT_AUTHORIZED");
      producer.commitTransaction();

      producer.beginTransaction();
      producer.send(new ProducerRecord<>("alice.orders", "aborted")).get();
      runCommand(owner, "transaction abort alice-2", "").requireSuccess();
      assertThatThrownBy(producer::commitTransaction).isInstanceOf(ProducerFencedException.class);
    }
  }

  @Test
  void refusesTeamAtStorageQuotaUntilItDeletesRecords() throws Exception {
    String topic = "alice.full";
    cluster.getAdmin().createTopic(topic, 1, Map.of()).join();
    cluster.getAdmin().createTopic("alice.spare", 1, Map.of()).join();
    Map<String, Object> config = createSaslConfig("alice", PASSWORD);
    try (var admin = Admin.create(config);
        var producer = createProducer(config)) {
      var record = new ProducerRecord<String, String>(topic, "x".repeat(1000));
      var storedCount = new AtomicInteger();
      var refusal = new AtomicReference<@Nullable Exception>();
      BooleanSupplier appendsBatches =
          () -> {
            refusal.set(null);
            for (int index = 0; index < 50; index++) {
              var _ =
                  producer.send(
                      record,
                      (_, failure) -> {
                        storedCount.addAndGet(failure == null ? 1 : 0);
                        refusal.compareAndSet(null, failure);
                      });
            }
            producer.flush();
            return refusal.get() == null;
          };
      assertThat(appendsBatches.getAsBoolean()).isTrue();
      cluster.getAdmin().setStorageQuota(topic, 50_000).join();
      TestCluster.waitUntil("a batch is refused", () -> !appendsBatches.getAsBoolean());

      assertThat(refusal.get())
          .isInstanceOf(PolicyViolationException.class)
          .hasMessageContaining("storage quota is 50000 bytes");
      runKcat("SCRAM-SHA-256", PASSWORD, "-P -t " + topic).requireFailure(1, "Policy violation");
      producer.send(new ProducerRecord<>("alice.spare", "accepted")).get();

      admin
          .deleteRecords(Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(-1)))
          .all()
          .get();
      TestCluster.waitUntil("all batches are accepted", appendsBatches);
      assertThat(
              cluster
                  .getAdmin()
                  .findOffset(new TopicRange(topic, 0), ClientMethods.LATEST_TIMESTAMP)
                  .join()
                  .getOffset())
          .isEqualTo(storedCount.get());
    }
  }

  @Test
  void validatesChangeOnlyWithItsPermission() throws Exception {
    try (var admin = Admin.create(createSaslConfig("alice", PASSWORD))) {
      var options = new CreateTopicsOptions().validateOnly(true);
      admin.createTopics(List.of(new NewTopic("alice.valid", 1, (short) 3)), options).all().get();
      assertThatThrownBy(
              admin.createTopics(List.of(new NewTopic("visible", 1, (short) 3)), options).all()
                  ::get)
          .hasCauseInstanceOf(TopicAuthorizationException.class);
      assertThatThrownBy(
              admin
                      .createPartitions(
                          Map.of("visible", NewPartitions.increaseTo(2)),
                          new CreatePartitionsOptions().validateOnly(true))
                      .all()
                  ::get)
          .hasCauseInstanceOf(TopicAuthorizationException.class);
    }
  }

  @Test
  void describesLogDirectoriesOnlyWithClusterPermission() throws Exception {
    try (var admin = Admin.create(createCertificateConfig(files.getFile("admin.pem")));
        var alice = Admin.create(createSaslConfig("alice", PASSWORD))) {
      long storedBytes =
          cluster.getAdmin().getUsage("visible", 1).join().getTotal().getStoredBytes();
      assertThat(admin.describeLogDirs(cluster.getBrokerIds()).allDescriptions().get().values())
          .hasSize(3)
          .map(directories -> requireNonNull(directories.get("data")))
          .allSatisfy(directory -> {
            assertThat(directory.error()).isNull();
            assertThat(directory.usableBytes().orElseThrow()).isPositive();
            assertThat(requireNonNull(directory.replicaInfos().get(VISIBLE)).size())
                .isEqualTo(storedBytes);
          });
      assertThatThrownBy(alice.describeLogDirs(List.of(0)).allDescriptions()::get)
          .hasCauseInstanceOf(ClusterAuthorizationException.class);
    }
  }

  @Test
  void refusesWrongPassword() throws IOException {
    try (var admin = Admin.create(createSaslConfig("alice", "wrong horse"))) {
      assertThatThrownBy(admin.listTopics().names()::get)
          .hasCauseInstanceOf(SaslAuthenticationException.class);
    }
    runKcat("SCRAM-SHA-512", "wrong horse", "-L -m 2")
        .requireFailure(1, "name or password is wrong");
  }

  /** kafka-python 2.0 uses version 0 of SaslHandshake, whose tokens have no request header. */
  @Test
  void authenticatesKafkaPythonOnlyWithRightPassword() {
    assertThat(listTopicsWithKafkaPython(PASSWORD).requireSuccess())
        .contains("visible")
        .doesNotContain("hidden");
    listTopicsWithKafkaPython("wrong horse").requireFailure(1, "NoBrokersAvailable");
  }

  @Test
  void authenticatesOnlyTrustedCertificates() throws Exception {
    try (var admin = Admin.create(createCertificateConfig(files.getFile("admin.pem")))) {
      assertThat(admin.listTopics().names().get()).contains("hidden");
    }
    for (String name : List.of("admin.pem", "broker.pem")) {
      long failureCount = sumMetric("security_authentication_failures_total");
      var admin = Admin.create(createCertificateConfig(foreignFiles.getFile(name)));
      var names = admin.listTopics().names();
      TestCluster.waitUntil(
          "the certificate is refused",
          () -> sumMetric("security_authentication_failures_total") > failureCount);
      admin.close(Duration.ZERO);
      assertThatThrownBy(names::get).isInstanceOf(ExecutionException.class);
    }
  }

  @Test
  void acceptsLargeFirstRequestOfClientWithCertificate() throws Exception {
    cluster.getAdmin().createTopic("large", 12, Map.of()).join();
    try (var producer = createProducer(createCertificateConfig(files.getFile("admin.pem")))) {
      for (int partition = 0; partition < 12; partition++) {
        var record = new ProducerRecord<>("large", partition, "key", "x".repeat(100_000));
        assertThat(producer.send(record).get().offset()).isZero();
      }
    }
  }

  @Test
  void refusesRequestsWithoutRule() throws IOException {
    Map<String, Object> config = createSaslConfig("alice", PASSWORD);
    try (var admin = Admin.create(config);
        var producer = createProducer(config);
        var consumer = createConsumer(config)) {
      List<Future<?>> results =
          List.of(
              producer.send(new ProducerRecord<>("visible", "value")),
              admin.createTopics(List.of(new NewTopic("other", 1, (short) 3))).all(),
              admin.deleteTopics(List.of("visible")).all(),
              admin.createPartitions(Map.of("visible", NewPartitions.increaseTo(2))).all(),
              admin.deleteRecords(Map.of(VISIBLE, RecordsToDelete.beforeOffset(1))).all(),
              admin.describeTopics(List.of("hidden")).allTopicNames(),
              admin.listOffsets(Map.of(new TopicPartition("hidden", 0), OffsetSpec.latest())).all(),
              admin
                  .describeConfigs(List.of(new ConfigResource(ConfigResource.Type.TOPIC, "hidden")))
                  .all());
      assertThat(results)
          .allSatisfy(result ->
              assertThatThrownBy(result::get)
                  .hasCauseInstanceOf(TopicAuthorizationException.class));
      consumer.assign(List.of(VISIBLE));
      assertThatThrownBy(() -> consumer.poll(TestCluster.TIMEOUT))
          .isInstanceOf(TopicAuthorizationException.class);
      assertThatThrownBy(admin.listConsumerGroupOffsets("other").all()::get)
          .hasCauseInstanceOf(GroupAuthorizationException.class);
    }
    config.put("group.id", "alice-1");
    try (var consumer = createConsumer(config)) {
      assertThatThrownBy(() -> consumer.committed(Set.of(new TopicPartition("hidden", 0))))
          .isInstanceOf(TopicAuthorizationException.class);
    }
    assertThat(runKcat("SCRAM-SHA-256", PASSWORD, "-P -t visible").error())
        .contains("Topic authorization failed");
    assertThat(runKcat("SCRAM-SHA-256", PASSWORD, "-C -e -t visible").error())
        .contains("Topic authorization failed");
  }

  @ParameterizedTest
  @ValueSource(strings = {"classic", "consumer"})
  void refusesGroupWithoutRule(String groupProtocol) {
    Map<String, Object> config = createSaslConfig("alice", PASSWORD);
    config.putAll(Map.of("group.protocol", groupProtocol, "group.id", "other"));
    try (var consumer = createConsumer(config)) {
      consumer.subscribe(List.of("visible"));
      assertThatThrownBy(() -> consumer.poll(TestCluster.TIMEOUT))
          .isInstanceOf(GroupAuthorizationException.class);
    }
  }

  /** With the topic's metadata, a KIP-848 consumer commits by topic id. */
  @ParameterizedTest
  @ValueSource(strings = {"classic", "consumer"})
  void refusesCommitWithoutReadRuleForTopic(String groupProtocol) {
    Map<String, Object> config = createSaslConfig("alice", PASSWORD);
    config.putAll(
        Map.of(
            "group.protocol",
            groupProtocol,
            "group.id",
            "alice-commit",
            "enable.auto.commit",
            false));
    try (var consumer = createConsumer(config)) {
      consumer.assign(List.of(VISIBLE));
      consumer.endOffsets(List.of(VISIBLE));
      assertThatThrownBy(() -> consumer.commitSync(Map.of(VISIBLE, new OffsetAndMetadata(0))))
          .isInstanceOf(TopicAuthorizationException.class);
    }
  }

  @Test
  void appliesRevocationToOpenFetchSession() throws IOException {
    try (var consumer = createConsumer(createSaslConfig("revoked", PASSWORD))) {
      consumer.assign(List.of(new TopicPartition("revoked", 0)));
      assertThat(consumer.poll(TestCluster.TIMEOUT)).hasSize(1);
      files.removeLines("access.conf", "allow revoked");
      assertThatThrownBy(() -> consumer.poll(TestCluster.TIMEOUT))
          .isInstanceOf(TopicAuthorizationException.class);
      // A close that waits for the broker can receive and throw the same refusal again.
      consumer.close(CloseOptions.timeout(Duration.ZERO));
    }
  }

  @Test
  void delaysProducerOverQuota() throws Exception {
    cluster.getAdmin().createTopic("limited.kafka", 1, Map.of()).join();
    try (var producer = createProducer(createSaslConfig("limited", PASSWORD))) {
      producer.send(new ProducerRecord<>("limited.kafka", "first")).get();
      long startNanos = System.nanoTime();
      for (int offset = 1; offset <= 3; offset++) {
        assertThat(
                producer
                    .send(new ProducerRecord<>("limited.kafka", "x".repeat(64 << 10)))
                    .get()
                    .offset())
            .isEqualTo(offset);
      }
      // The last record waits for the quota of two others. A slow host cannot fail a lower bound.
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .isGreaterThan(Duration.ofMillis(1800));
      assertThat(getClientMetric(producer.metrics(), "produce-throttle-time-max")).isPositive();
    }
    assertThat(sumMetric("security_quota_delays_total")).isPositive();
  }

  @Test
  void slowsGroupMemberOverReadQuotaInShortSteps() {
    int recordCount = 200;
    cluster.getAdmin().createTopic("limited.backlog", 1, Map.of()).join();
    try (var producer = cluster.getClient().createProducer()) {
      for (int i = 0; i < recordCount; i++) {
        producer
            .send(io.seglog.client.producer.ProducerRecord.of("limited.backlog", new byte[1000]))
            .join();
      }
    }
    var config = new HashMap<>(createSaslConfig("limited", PASSWORD));
    config.put("group.id", "limited-readers");
    try (var consumer = createConsumer(config)) {
      consumer.subscribe(List.of("limited.backlog"));
      var offsets = new ArrayList<Long>();
      TestCluster.waitUntil(
          "the backlog is read",
          () -> {
            consumer.poll(Duration.ofMillis(100)).forEach(record -> offsets.add(record.offset()));
            consumer.commitSync();
            return offsets.size() >= recordCount;
          });

      assertThat(offsets).hasSize(recordCount).doesNotHaveDuplicates();
      assertThat(getClientMetric(consumer.metrics(), "fetch-throttle-time-max"))
          .isBetween(1.0, 500.0);
      assertThat(getClientMetric(consumer.metrics(), "rebalance-total")).isOne();
    }
    cluster.runCommand("group delete limited-readers").requireSuccess();
  }

  /** Other brokers lead some of the six partitions, and trust the gateway's requests. */
  @Test
  void appliesRulesAndReadQuotaAtGateway() {
    cluster.getAdmin().createTopic("limited.gateway", 6, Map.of()).join();
    try (var producer = cluster.getClient().createProducer()) {
      for (int index = 0; index < 300; index++) {
        producer
            .send(
                io.seglog.client.producer.ProducerRecord.of(
                    "limited.gateway", ("key-" + index).getBytes(UTF_8), new byte[1000]))
            .join();
      }
    }
    String script =
        """
        import sys, time, kafka
        password = input()
        def create_consumer(name, topic, client_id):
            return kafka.KafkaConsumer(
                topic, bootstrap_servers=sys.argv[1], security_protocol="SASL_SSL",
                ssl_cafile=sys.argv[2], sasl_mechanism="SCRAM-SHA-256", sasl_plain_username=name,
                sasl_plain_password=password, client_id=client_id, auto_offset_reset="earliest")
        records = create_consumer("limited", "limited.gateway", "reader")
        next(records)
        start_time = time.monotonic()
        for _ in range(299):
            next(records)
        print("delayed:", time.monotonic() - start_time > 2)
        for index in range(6):
            try:
                print(next(create_consumer("alice", "visible", f"client-{index}")))
            except kafka.errors.TopicAuthorizationFailedError:
                print("refused")
        """;

    assertThat(startPythonClient(script).join().requireSuccess())
        .isEqualTo("delayed: True\n" + "refused\n".repeat(6));
  }

  private static double getClientMetric(Map<MetricName, ? extends Metric> metrics, String name) {
    return metrics.values().stream()
        .filter(metric -> metric.metricName().name().equals(name))
        .mapToDouble(metric -> (Double) metric.metricValue())
        .findFirst()
        .orElseThrow();
  }

  private Map<String, Object> createTlsConfig(Map<String, Object> additions) {
    var config = new HashMap<>(additions);
    config.putAll(
        Map.of(
            "bootstrap.servers",
            cluster.readState().kafkaBootstrap(),
            "auto.offset.reset",
            "earliest",
            "ssl.truststore.type",
            "PEM",
            "ssl.truststore.location",
            files.getFile("ca.pem").toString()));
    return config;
  }

  private Map<String, Object> createSaslConfig(String name, String password) {
    return createTlsConfig(
        Map.of(
            "security.protocol",
            "SASL_SSL",
            "sasl.mechanism",
            "SCRAM-SHA-256",
            "sasl.jaas.config",
            "org.apache.kafka.common.security.scram.ScramLoginModule required username=\"%s\" password=\"%s\";"
                .formatted(name, password)));
  }

  private Map<String, Object> createCertificateConfig(Path identityFile) {
    return createTlsConfig(
        Map.of(
            "security.protocol",
            "SSL",
            "ssl.keystore.type",
            "PEM",
            "ssl.keystore.location",
            identityFile.toString()));
  }

  private static KafkaProducer<String, String> createProducer(Map<String, Object> config) {
    return new KafkaProducer<>(config, new StringSerializer(), new StringSerializer());
  }

  private static KafkaConsumer<String, String> createConsumer(Map<String, Object> config) {
    return new KafkaConsumer<>(config, new StringDeserializer(), new StringDeserializer());
  }

  private CommandResult listTopicsWithKafkaPython(String password) {
    String script =
        """
        import sys, kafka
        print(kafka.KafkaConsumer(
            bootstrap_servers=sys.argv[1], security_protocol="SASL_SSL", ssl_cafile=sys.argv[2],
            sasl_mechanism="SCRAM-SHA-256", sasl_plain_username="alice",
            sasl_plain_password=input()).topics())
        """;
    return Programs.runProgram(
        new ProcessBuilder(
            "/usr/bin/python3",
            "-c",
            script,
            cluster.readState().kafkaBootstrap(),
            files.getFile("ca.pem").toString()),
        password);
  }

  private CommandResult runKcat(String mechanism, String password, String arguments)
      throws IOException {
    Path config =
        Files.write(
            files.root().resolve("kcat.conf"),
            List.of(
                "security.protocol=SASL_SSL",
                "ssl.ca.location=" + files.getFile("ca.pem"),
                "sasl.mechanism=" + mechanism,
                "sasl.username=alice",
                "sasl.password=" + password));
    var builder =
        new ProcessBuilder(
            "kcat", "-F", config.toString(), "-b", cluster.readState().kafkaBootstrap());
    builder.command().addAll(List.of(arguments.split(" ")));
    return Programs.runProgram(builder, "kcat\n");
  }
}
