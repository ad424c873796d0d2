package io.seglog.systemtests;

import static io.seglog.systemtests.SecurityFiles.PASSWORD;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.kafka.common.acl.AclPermissionType.ALLOW;
import static org.apache.kafka.common.acl.AclPermissionType.DENY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seglog.client.SeglogClient;
import io.seglog.client.common.ClientSecurity;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.ScramCredentialInfo;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.clients.admin.UserScramCredentialDeletion;
import org.apache.kafka.clients.admin.UserScramCredentialUpsertion;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicCollection;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.ClusterAuthorizationException;
import org.apache.kafka.common.errors.ResourceNotFoundException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.apache.kafka.common.quota.ClientQuotaFilter;
import org.apache.kafka.common.quota.ClientQuotaFilterComponent;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Stored users, rules and quotas, through Kafka's admin client and the command line. The
 * simulator's {@code StoredPolicyTest} and {@link SecurityReloadTest} check the time that a change
 * takes to reach all brokers.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class TenantOnboardingTest {
  private SecurityFiles files;
  private TestCluster cluster;
  private Admin admin;

  @BeforeAll
  void startCluster(@TempDir Path directory) throws Exception {
    files = new SecurityFiles(directory).createDirectory();
    files.addUser("operator", "allow operator all cluster", "allow operator all topic *");
    cluster = new TestCluster(3, files.getBrokerSettings());
    cluster.startCluster();
    admin = Admin.create(createConfig("operator"));
    admin
        .createTopics(
            List.of("team.a", "team.secret", "other").stream()
                .map(name -> new NewTopic(name, 1, (short) 3))
                .toList())
        .all()
        .get();
  }

  @AfterAll
  void checkLogsAndStopCluster() {
    try (TestCluster _ = cluster;
        Admin _ = admin) {
      cluster.requireNoUnexpectedExit();
      assertThat(readLogs()).doesNotContain("horse", "$4096:");
    }
  }

  @Test
  void enforcesStoredUserAndRulesAlsoAfterARestartOfAllBrokers() throws Exception {
    createUser("alice");
    AclBinding denial = createBinding("alice", "team.secret", AclOperation.ALL, DENY);
    admin
        .createAcls(List.of(createBinding("alice", "team.", AclOperation.WRITE, ALLOW), denial))
        .all()
        .get();
    assertThat(admin.describeAcls(denial.toFilter()).values().get()).containsExactly(denial);

    cluster.killBrokers(cluster.getBrokerIds());
    cluster.restartBrokers(cluster.getBrokerIds());
    cluster.waitUntilHealthy();
    assertThat(sendRecord("alice", "team.a")).isEqualTo("stored");
    assertThat(sendRecord("alice", "team.secret")).isEqualTo("unauthorized");
    assertThat(sendRecord("alice", "other")).isEqualTo("unauthorized");
    try (Admin alice = Admin.create(createConfig("alice"))) {
      assertThat(alice.listTopics().names().get()).containsExactly("team.a");
      var options = new DescribeTopicsOptions().includeAuthorizedOperations(true);
      var topic =
          alice.describeTopics(List.of("team.a"), options).topicNameValues().get("team.a").get();
      var topicById =
          alice
              .describeTopics(TopicCollection.ofTopicIds(List.of(topic.topicId())), options)
              .allTopicIds()
              .get();
      assertThat(topic.authorizedOperations())
          .containsExactlyInAnyOrder(
              AclOperation.WRITE, AclOperation.DESCRIBE, AclOperation.DESCRIBE_CONFIGS)
          .isEqualTo(topicById.values().iterator().next().authorizedOperations());
      assertThat(
              alice
                  .describeCluster(new DescribeClusterOptions().includeAuthorizedOperations(true))
                  .authorizedOperations()
                  .get())
          .isEmpty();
      assertThatThrownBy(() -> alice.deleteAcls(List.of(denial.toFilter())).all().get())
          .hasCauseInstanceOf(ClusterAuthorizationException.class);
    }

    var deletion = new UserScramCredentialDeletion("alice", ScramMechanism.SCRAM_SHA_512);
    admin.alterUserScramCredentials(List.of(deletion)).all().get();
    // A producer that logs in just before the change arrives retries its batch for two minutes.
    files.waitForPolicyCopies(cluster);
    assertThat(sendRecord("alice", "team.a")).isEqualTo("unauthenticated");
    assertThatThrownBy(() -> admin.alterUserScramCredentials(List.of(deletion)).all().get())
        .hasCauseInstanceOf(ResourceNotFoundException.class);
    assertThat(readLogs())
        .containsPattern(
            "principal=\"operator\" .* resource=\"alice\" details=\"add deny alice all topic"
                + " team.secret\\*\" outcome=OK")
        .containsPattern("principal=\"alice\" .* outcome=CLUSTER_AUTHORIZATION_FAILED")
        .containsPattern("protocol=kafka action=create-topic resource=\"other\" .* outcome=OK");
  }

  @Test
  void endsAWaitingFetchWhenADenyRuleArrives() throws Exception {
    cluster.runCommand("user set bob", PASSWORD).requireSuccess();
    cluster.runCommand("access add allow bob read,write topic other").requireSuccess();
    assertThat(cluster.runCommand("user list").requireSuccess()).contains("bob", "operator");
    files.waitForPolicyCopies(cluster);
    assertThat(sendRecord("bob", "other")).isEqualTo("stored");
    var config = createConfig("bob");
    config.put("fetch.max.wait.ms", 25_000);
    config.put("auto.offset.reset", "earliest");
    try (var consumer =
        new KafkaConsumer<>(config, new StringDeserializer(), new StringDeserializer())) {
      consumer.assign(List.of(new TopicPartition("other", 0)));
      assertThat(consumer.poll(Duration.ofSeconds(20))).isNotEmpty();
      assertThat(consumer.poll(Duration.ofMillis(200))).isEmpty();
      cluster.runCommand("access add deny bob read topic other").requireSuccess();
      assertThatThrownBy(() -> consumer.poll(Duration.ofSeconds(15)))
          .isInstanceOf(TopicAuthorizationException.class);
    }
    assertThat(cluster.runCommand("access list --principal bob").requireSuccess())
        .contains("deny bob read topic other");
    cluster.runCommand("user delete bob").requireSuccess();
    cluster.runCommand("topic create audited").requireSuccess();
    cluster.runCommand("topic delete audited").requireSuccess();
    assertThat(readLogs())
        .containsPattern(
            "principal=\"admin\" .* protocol=native action=delete-topic resource=\"audited\"");
  }

  @Test
  void letsOnlyAdminChangeCapsAndAuditsIt() throws Exception {
    addFileUser("capped", "allow capped all topic capped.*");
    String option = " --client-config " + files.writePasswordFile("capped", PASSWORD);
    for (String command : List.of("cap capped. --topics 9", "caps", "uncap capped.")) {
      cluster.runCommand("quota " + command + option).requireFailure(1, "NOT_AUTHORIZED");
    }
    cluster.runCommand("quota cap capped. --topics 9 --ranges -1").requireFailure(1, "range cap");
    cluster.runCommand("quota cap capped* --topics 9").requireFailure(1, "no wildcard");
    cluster.runCommand("quota cap capped.").requireFailure(2, "--topics");
    assertThat(cluster.runCommand("quota caps").requireSuccess()).doesNotContain("capped");

    assertThat(cluster.runCommand("quota cap capped. --topics 5 --ranges 60").requireSuccess())
        .containsPattern("capped. +5 +60");
    assertThat(cluster.runCommand("quota cap capped. --topics 6").requireSuccess())
        .containsPattern("capped. +6 +60");
    cluster.runCommand("quota uncap capped.").requireSuccess();

    assertThat(cluster.runCommand("quota caps").requireSuccess()).doesNotContain("capped");
    assertThat(readLogs())
        .containsPattern(
            "principal=\"admin\" .* action=change-settings .*TOPIC_CAP capped.=5; RANGE_CAP"
                + " capped.=60");
  }

  @Test
  void letsAPrincipalWithCreateOnTheClusterCreateAnyTopic() throws Exception {
    createUser("creator");
    cluster.runCommand("access add allow creator create cluster").requireSuccess();
    cluster.runCommand("access add deny creator create topic reserved").requireSuccess();
    files.waitForPolicyCopies(cluster);
    try (Admin creator = Admin.create(createConfig("creator"))) {
      creator.createTopics(List.of(new NewTopic("created", 1, (short) 3))).all().get();
      assertThatThrownBy(() ->
              creator.createTopics(List.of(new NewTopic("reserved", 1, (short) 3))).all().get())
          .hasCauseInstanceOf(TopicAuthorizationException.class);
    }
  }

  @Test
  void letsNoOperatorOfTheFileGrantItselfTopics(@TempDir Path directory) throws Exception {
    addFileUser("maintainer", "allow maintainer all cluster");
    String option = " --client-config " + files.writePasswordFile("maintainer", PASSWORD);
    for (String command :
        List.of(
            "access add allow maintainer read topic *",
            "user set intruder",
            "user list",
            "shard backup " + directory)) {
      assertThat(cluster.runCommand(command + option, PASSWORD).error()).contains("NOT_AUTHORIZED");
    }
    AclBinding binding = createBinding("maintainer", "team.", AclOperation.READ, ALLOW);
    try (Admin maintainer = Admin.create(createConfig("maintainer"))) {
      assertThatThrownBy(() -> maintainer.createAcls(List.of(binding)).all().get())
          .hasCauseInstanceOf(ClusterAuthorizationException.class);

      cluster.runCommand("access add allow maintainer alter cluster").requireSuccess();
      files.waitForPolicyCopies(cluster);
      maintainer.createAcls(List.of(binding)).all().get();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"inner space", "x\u00b2", "\ud83d\udd11"})
  void acceptsOnlyTheNewPasswordAfterKafkaReplacesOneVerifier(String password) throws Exception {
    String name = "rotated" + password.length() + password.codePointAt(0);
    cluster.runCommand("user set " + name, PASSWORD).requireSuccess();
    cluster.runCommand("access add allow " + name + " describe cluster").requireSuccess();
    createUser(name, password);
    files.waitForPolicyCopies(cluster);

    assertThat(listTopicsNatively(name, password).isCompletedExceptionally()).isFalse();
    assertThat(listTopicsNatively(name, PASSWORD).exceptionNow())
        .hasMessageContaining("the user name or password is wrong");
    assertThat(requestMetrics(name, password)).endsWith("status=200");
    assertThat(requestMetrics(name, PASSWORD)).endsWith("status=401");
  }

  @Test
  void acceptsStoredPasswordWithTrailingSpace() throws Exception {
    createUser("spaced", "word ");
    cluster.runCommand("access add allow spaced describe cluster").requireSuccess();
    files.waitForPolicyCopies(cluster);

    assertThat(requestMetrics("spaced", "word ")).endsWith("status=200");
    assertThat(requestMetrics("spaced", "word")).endsWith("status=401");
  }

  @Test
  void describesStoredQuotas() throws Exception {
    var entity = new ClientQuotaEntity(Map.of("user", "carol", "client-id", "loader"));
    alterQuota(entity, "producer_byte_rate");
    assertThat(admin.describeClientQuotas(ClientQuotaFilter.all()).entities().get())
        .containsEntry(entity, Map.of("producer_byte_rate", 1e6));
    cluster
        .runCommand("access remove-quota --principal carol --client-id loader write.rate")
        .requireSuccess();
    assertThat(admin.describeClientQuotas(ClientQuotaFilter.all()).entities().get()).isEmpty();
  }

  @Test
  void refusesChangesWithoutEffect() {
    var pattern = new ResourcePattern(ResourceType.TOPIC, "*", PatternType.LITERAL);
    assertRefused(
        new AclBinding(
            pattern, new AccessControlEntry("User:x", "10.0.0.1", AclOperation.READ, ALLOW)),
        "host must be *");
    assertRefused(createBinding("x", "a", AclOperation.CLUSTER_ACTION, ALLOW), "no effect");
    assertRefused(createBinding("operator", "a", AclOperation.READ, DENY), "no effect");
    assertRefused(createBinding("x\ny", "a", AclOperation.READ, ALLOW), "1 to 64 characters");
    assertThat(readLogs()).contains("resource=\"x\\ny\"");
    var fileRule =
        new AclBinding(
            pattern, new AccessControlEntry("User:operator", "*", AclOperation.ALL, ALLOW));
    assertThatThrownBy(() -> admin.deleteAcls(List.of(fileRule.toFilter())).all().get())
        .hasMessageContaining("access.conf");
    assertThatThrownBy(() -> createUser("operator")).hasMessageContaining("users.conf");
    assertThatThrownBy(
            () -> alterQuota(new ClientQuotaEntity(Map.of("user", "x")), "request_percentage"))
        .hasMessageContaining("no effect");
  }

  /** Strimzi's user operator names all four of Kafka's keys in each change. */
  @Test
  void ignoresRemovalOfUnsupportedQuota() throws Exception {
    var entity = new ClientQuotaEntity(Map.of("user", "managed"));
    var removals =
        List.of(
            new ClientQuotaAlteration.Op("request_percentage", null),
            new ClientQuotaAlteration.Op("controller_mutation_rate", null));
    var operations = new ArrayList<>(removals);
    operations.add(new ClientQuotaAlteration.Op("producer_byte_rate", 1e6));

    admin.alterClientQuotas(List.of(new ClientQuotaAlteration(entity, operations))).all().get();
    admin.alterClientQuotas(List.of(new ClientQuotaAlteration(entity, removals))).all().get();

    var filter =
        ClientQuotaFilter.contains(List.of(ClientQuotaFilterComponent.ofEntity("user", "managed")));
    assertThat(admin.describeClientQuotas(filter).entities().get())
        .containsOnly(Map.entry(entity, Map.of("producer_byte_rate", 1e6)));
  }

  private void addFileUser(String name, String accessLine) throws IOException {
    long userReloadCount = countReloads("users.conf");
    long ruleReloadCount = countReloads("access.conf");
    files.addUser(name, accessLine);
    int brokerCount = cluster.getBrokerIds().size();
    TestCluster.waitUntil(
        "all brokers have reloaded users.conf and access.conf",
        () ->
            countReloads("users.conf") >= userReloadCount + brokerCount
                && countReloads("access.conf") >= ruleReloadCount + brokerCount);
  }

  private long countReloads(String fileName) {
    return readLogs()
        .lines()
        .filter(line -> line.contains("reloaded") && line.contains(fileName))
        .count();
  }

  private void assertRefused(AclBinding binding, String message) {
    assertThatThrownBy(() -> admin.createAcls(List.of(binding)).all().get())
        .hasMessageContaining(message);
  }

  private void alterQuota(ClientQuotaEntity entity, String key) throws Exception {
    admin
        .alterClientQuotas(
            List.of(
                new ClientQuotaAlteration(entity, List.of(new ClientQuotaAlteration.Op(key, 1e6)))))
        .all()
        .get();
  }

  /** Returns the completed call. */
  private CompletableFuture<?> listTopicsNatively(String name, String password) throws IOException {
    var security =
        ClientSecurity.fromValues(
            Map.of(
                "tls.ca",
                files.getFile("ca.pem").toString(),
                "username",
                name,
                "password",
                password));
    try (var client = SeglogClient.connect(cluster.createClientConfig().withSecurity(security))) {
      CompletableFuture<?> listing = client.getAdmin().listTopics("");
      listing.handle((_, _) -> name).join();
      return listing;
    }
  }

  private String requestMetrics(String name, String password) {
    String credential = Base64.getEncoder().encodeToString((name + ":" + password).getBytes(UTF_8));
    return files
        .requestPage(
            cluster.readState().getBroker(0),
            "/metrics",
            "-H",
            "Authorization: Basic " + credential)
        .output();
  }

  private void createUser(String name) throws Exception {
    createUser(name, PASSWORD);
  }

  private void createUser(String name, String password) throws Exception {
    var credential = new ScramCredentialInfo(ScramMechanism.SCRAM_SHA_512, 4096);
    admin
        .alterUserScramCredentials(
            List.of(new UserScramCredentialUpsertion(name, credential, password)))
        .all()
        .get();
  }

  private static AclBinding createBinding(
      String user, String prefix, AclOperation operation, AclPermissionType type) {
    return new AclBinding(
        new ResourcePattern(ResourceType.TOPIC, prefix, PatternType.PREFIXED),
        new AccessControlEntry("User:" + user, "*", operation, type));
  }

  private String sendRecord(String user, String topic) {
    try (var producer =
        new KafkaProducer<>(createConfig(user), new StringSerializer(), new StringSerializer())) {
      producer.send(new ProducerRecord<>(topic, "value")).get();
      return "stored";
    } catch (ExecutionException | InterruptedException | RuntimeException e) {
      for (Throwable cause = e; cause != null; cause = cause.getCause()) {
        if (cause instanceof AuthenticationException) {
          return "unauthenticated";
        } else if (cause instanceof AuthorizationException) {
          return "unauthorized";
        }
      }
      throw new AssertionError(e);
    }
  }

  private Map<String, Object> createConfig(String user) {
    return files.createKafkaConfig(cluster, user);
  }

  private String readLogs() {
    return cluster.readState().brokers().stream()
        .map(broker -> {
          try {
            return Files.readString(Path.of(broker.logFile()));
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        })
        .collect(Collectors.joining());
  }
}
