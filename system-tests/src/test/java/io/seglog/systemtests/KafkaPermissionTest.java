package io.seglog.systemtests;

import static io.seglog.systemtests.SecurityFiles.PASSWORD;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seglog.runtime.Address;
import io.seglog.security.policy.Permission;
import io.seglog.security.policy.ResourceKind;
import io.seglog.systemtests.kafka.WireClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import javax.net.SocketFactory;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsSpec;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.message.AddOffsetsToTxnRequestData;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData;
import org.apache.kafka.common.message.AlterClientQuotasRequestData;
import org.apache.kafka.common.message.AlterConfigsRequestData;
import org.apache.kafka.common.message.AlterPartitionReassignmentsRequestData;
import org.apache.kafka.common.message.AlterUserScramCredentialsRequestData;
import org.apache.kafka.common.message.ConsumerGroupDescribeRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.CreateAclsRequestData;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.DeleteAclsRequestData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DescribeAclsRequestData;
import org.apache.kafka.common.message.DescribeClientQuotasRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeLogDirsRequestData;
import org.apache.kafka.common.message.DescribeProducersRequestData;
import org.apache.kafka.common.message.DescribeTopicPartitionsRequestData;
import org.apache.kafka.common.message.DescribeTransactionsRequestData;
import org.apache.kafka.common.message.DescribeUserScramCredentialsRequestData;
import org.apache.kafka.common.message.ElectLeadersRequestData;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.ListConfigResourcesRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListPartitionReassignmentsRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.OffsetFetchRequest;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Each request needs the stored rules that Kafka 4.4 requires in {@code KafkaApis}, {@code
 * ControllerApis} and {@code ConfigHelper}. The exceptions are in access-administration.md.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class KafkaPermissionTest {
  private static final String NAME = "shared";
  private static final String DELETED_TOPIC = "deleted";
  private static final byte TOPIC_TYPE = ConfigResource.Type.TOPIC.id();

  /** Each of {@code rules} is a permission and a resource kind. */
  record Row(ApiMessage request, int version, List<String> rules) {
    Row(ApiMessage request, int version, String... rules) {
      this(request, version, List.of(rules));
    }

    @Override
    public String toString() {
      return ApiKeys.forId(request.apiKey()) + " needs " + rules;
    }
  }

  private final Map<List<String>, String> usersByRules = new LinkedHashMap<>();
  private int userCount;
  private SecurityFiles files;
  private TestCluster cluster;
  private SocketFactory sockets;

  @BeforeAll
  void startCluster(@TempDir Path directory) throws IOException {
    files = new SecurityFiles(directory).createDirectory();
    try (var provider = new IdentityProvider(files)) {
      sockets = provider.tlsContext.getSocketFactory();
    }
    cluster = new TestCluster(3, files.getBrokerSettings());
    cluster.startCluster();
    cluster.getAdmin().createTopic(NAME, 1, Map.of()).join();
    cluster.getAdmin().createTopic(DELETED_TOPIC, 1, Map.of()).join();
  }

  @AfterAll
  void stopCluster() {
    try (TestCluster _ = cluster) {
      cluster.requireNoUnexpectedExit();
    }
  }

  @ParameterizedTest
  @MethodSource("listRows")
  void requiresTheRulesOfKafka(Row row) {
    for (String omittedRule : row.rules()) {
      assertThat(isRefused(row, listRulesWithout(omittedRule)))
          .as("without " + omittedRule)
          .isTrue();
    }
    assertThat(isRefused(row, row.rules().stream().map(rule -> "allow " + rule).toList()))
        .isFalse();
  }

  @Test
  void deniesOnlyTheDescriptionOfConfigs() {
    List<String> rules = List.of("allow all topic", "deny describe-configs topic");
    var description = new DescribeConfigsRequestData.DescribeConfigsResource();
    description.setResourceType(TOPIC_TYPE).setResourceName(NAME).setConfigurationKeys(null);

    assertThat(isRefused(new Row(createProduce(), 9), rules)).isFalse();
    assertThat(
            isRefused(
                new Row(new DescribeConfigsRequestData().setResources(List.of(description)), 4),
                rules))
        .isTrue();
  }

  @Test
  void refusesOnlyTheDeniedTopicsOfOffsetRequests() throws Exception {
    var permitted = new TopicPartition(NAME, 0);
    var denied = new TopicPartition("denied", 0);
    cluster.getAdmin().createTopic(denied.topic(), 1, Map.of()).join();
    String user = createUser(List.of("allow all group", "allow read topic"));
    try (Admin admin = Admin.create(files.createKafkaConfig(cluster, user))) {
      var offsets = Map.of(denied, new OffsetAndMetadata(1), permitted, new OffsetAndMetadata(1));
      admin.alterConsumerGroupOffsets("mixed", offsets).all().get();
      cluster.runCommand("access add deny " + user + " all topic denied").requireSuccess();
      files.waitForPolicyCopies(cluster);

      var commit =
          admin.alterConsumerGroupOffsets(
              "mixed",
              Map.of(denied, new OffsetAndMetadata(2), permitted, new OffsetAndMetadata(2)));
      commit.partitionResult(permitted).get();
      assertThatThrownBy(commit.partitionResult(denied)::get)
          .hasCauseInstanceOf(TopicAuthorizationException.class);
      var selection = new ListConsumerGroupOffsetsSpec().topicPartitions(offsets.keySet());
      assertThat(
              admin.listConsumerGroupOffsets(Map.of("mixed", selection)).all().get().get("mixed"))
          .containsOnly(Map.entry(permitted, new OffsetAndMetadata(2)));
      for (int version : List.of(1, 7, 9)) {
        assertThat(fetchErrorCounts(user, "mixed", List.of(NAME, denied.topic()), version))
            .containsEntry(Errors.TOPIC_AUTHORIZATION_FAILED, 1);
      }
      var deletion = admin.deleteConsumerGroupOffsets("mixed", offsets.keySet());
      deletion.partitionResult(permitted).get();
      assertThatThrownBy(deletion.partitionResult(denied)::get)
          .hasCauseInstanceOf(TopicAuthorizationException.class);
      assertThat(admin.listConsumerGroupOffsets("mixed").partitionsToOffsetAndMetadata().get())
          .isEmpty();

      cluster.runCommand("access remove deny " + user + " all topic denied").requireSuccess();
      files.waitForPolicyCopies(cluster);
      assertThat(admin.listConsumerGroupOffsets("mixed").partitionsToOffsetAndMetadata().get())
          .containsOnly(Map.entry(denied, new OffsetAndMetadata(1)));
    }
  }

  static Stream<Row> listRows() {
    return Stream.of(listTopicRows(), listGroupRows(), listClusterRows()).flatMap(List::stream);
  }

  private static List<Row> listTopicRows() {
    var fetch =
        new FetchRequestData.FetchTopic()
            .setTopic(NAME)
            .setPartitions(List.of(new FetchRequestData.FetchPartition()));
    var offsets =
        new ListOffsetsRequestData.ListOffsetsTopic()
            .setName(NAME)
            .setPartitions(
                List.of(new ListOffsetsRequestData.ListOffsetsPartition().setTimestamp(-1)));
    var epochs = new OffsetForLeaderEpochRequestData();
    epochs
        .topics()
        .add(
            new OffsetForLeaderEpochRequestData.OffsetForLeaderTopic()
                .setTopic(NAME)
                .setPartitions(
                    List.of(new OffsetForLeaderEpochRequestData.OffsetForLeaderPartition())));
    var creation = new CreateTopicsRequestData();
    creation
        .topics()
        .add(
            new CreateTopicsRequestData.CreatableTopic()
                .setName(NAME)
                .setNumPartitions(1)
                .setReplicationFactor((short) 3));
    var expansion = new CreatePartitionsRequestData();
    expansion
        .topics()
        .add(
            new CreatePartitionsRequestData.CreatePartitionsTopic()
                .setName(NAME)
                .setCount(2)
                .setAssignments(null));
    var trim =
        new DeleteRecordsRequestData.DeleteRecordsTopic()
            .setName(NAME)
            .setPartitions(List.of(new DeleteRecordsRequestData.DeleteRecordsPartition()));
    var replacement = new AlterConfigsRequestData();
    var replaced =
        new AlterConfigsRequestData.AlterConfigsResource()
            .setResourceType(TOPIC_TYPE)
            .setResourceName(NAME);
    replaced
        .configs()
        .add(
            new AlterConfigsRequestData.AlterableConfig().setName("segment.ms").setValue("100000"));
    replacement.resources().add(replaced);
    var update = new IncrementalAlterConfigsRequestData();
    var updated =
        new IncrementalAlterConfigsRequestData.AlterConfigsResource()
            .setResourceType(TOPIC_TYPE)
            .setResourceName(NAME);
    updated
        .configs()
        .add(
            new IncrementalAlterConfigsRequestData.AlterableConfig()
                .setName("segment.ms")
                .setValue("200000"));
    update.resources().add(updated);
    var producers =
        new DescribeProducersRequestData.TopicRequest()
            .setName(NAME)
            .setPartitionIndexes(List.of(0));
    return List.of(
        new Row(createProduce(), 9, "write topic"),
        new Row(new FetchRequestData().setTopics(List.of(fetch)), 12, "read topic"),
        new Row(
            new ListOffsetsRequestData().setReplicaId(-1).setTopics(List.of(offsets)),
            7,
            "describe topic"),
        new Row(epochs, 4, "describe topic"),
        new Row(
            new MetadataRequestData()
                .setTopics(List.of(new MetadataRequestData.MetadataRequestTopic().setName(NAME))),
            12,
            "describe topic"),
        new Row(
            new DescribeTopicPartitionsRequestData()
                .setTopics(
                    List.of(new DescribeTopicPartitionsRequestData.TopicRequest().setName(NAME))),
            0,
            "describe topic"),
        new Row(creation, 7, "create topic"),
        new Row(expansion, 3, "alter topic"),
        new Row(
            new DeleteTopicsRequestData().setTopicNames(List.of(DELETED_TOPIC)), 5, "delete topic"),
        new Row(new DeleteRecordsRequestData().setTopics(List.of(trim)), 2, "delete topic"),
        new Row(replacement, 2, "alter-configs topic"),
        new Row(update, 1, "alter-configs topic"),
        new Row(
            new DescribeProducersRequestData()
                .setTopics(
                    new DescribeProducersRequestData.TopicRequestCollection(
                        List.of(producers).iterator())),
            0,
            "read topic"));
  }

  private static List<Row> listGroupRows() {
    var commit =
        new OffsetCommitRequestData.OffsetCommitRequestTopic()
            .setName(NAME)
            .setPartitions(List.of(new OffsetCommitRequestData.OffsetCommitRequestPartition()));
    var fetch =
        new OffsetFetchRequestData.OffsetFetchRequestTopic()
            .setName(NAME)
            .setPartitionIndexes(List.of(0));
    var deletion = new OffsetDeleteRequestData().setGroupId(NAME);
    deletion
        .topics()
        .add(
            new OffsetDeleteRequestData.OffsetDeleteRequestTopic()
                .setName(NAME)
                .setPartitions(
                    List.of(new OffsetDeleteRequestData.OffsetDeleteRequestPartition())));
    var addition = new AddPartitionsToTxnRequestData().setV3AndBelowTransactionalId(NAME);
    addition
        .v3AndBelowTopics()
        .add(
            new AddPartitionsToTxnRequestData.AddPartitionsToTxnTopic()
                .setName(NAME)
                .setPartitions(List.of(0)));
    var pending =
        new TxnOffsetCommitRequestData.TxnOffsetCommitRequestTopic()
            .setName(NAME)
            .setPartitions(
                List.of(new TxnOffsetCommitRequestData.TxnOffsetCommitRequestPartition()));
    return List.of(
        new Row(new JoinGroupRequestData().setGroupId(NAME), 5, "read group"),
        new Row(new SyncGroupRequestData().setGroupId(NAME), 3, "read group"),
        new Row(new HeartbeatRequestData().setGroupId(NAME), 3, "read group"),
        new Row(new LeaveGroupRequestData().setGroupId(NAME), 2, "read group"),
        new Row(
            new ConsumerGroupHeartbeatRequestData().setGroupId(NAME).setMemberEpoch(5),
            1,
            "read group"),
        new Row(
            new ConsumerGroupHeartbeatRequestData()
                .setGroupId(NAME)
                .setMemberEpoch(5)
                .setSubscribedTopicNames(List.of(NAME)),
            1,
            "read group",
            "describe topic"),
        new Row(
            new OffsetCommitRequestData().setGroupId(NAME).setTopics(List.of(commit)),
            8,
            "read group",
            "read topic"),
        new Row(
            new OffsetFetchRequestData().setGroupId(NAME).setTopics(List.of(fetch)),
            7,
            "describe group",
            "describe topic"),
        new Row(deletion, 0, "delete group", "read topic"),
        new Row(new DescribeGroupsRequestData().setGroups(List.of(NAME)), 5, "describe group"),
        new Row(
            new ConsumerGroupDescribeRequestData().setGroupIds(List.of(NAME)), 1, "describe group"),
        new Row(new DeleteGroupsRequestData().setGroupsNames(List.of(NAME)), 2, "delete group"),
        new Row(
            new InitProducerIdRequestData().setTransactionalId(NAME).setTransactionTimeoutMs(1000),
            4,
            "write transactional-id"),
        new Row(addition, 3, "write transactional-id", "write topic"),
        new Row(
            new AddOffsetsToTxnRequestData().setTransactionalId(NAME).setGroupId(NAME),
            3,
            "write transactional-id",
            "read group"),
        new Row(
            new TxnOffsetCommitRequestData()
                .setTransactionalId(NAME)
                .setGroupId(NAME)
                .setTopics(List.of(pending)),
            3,
            "write transactional-id",
            "read group",
            "read topic"),
        new Row(new EndTxnRequestData().setTransactionalId(NAME), 3, "write transactional-id"),
        new Row(
            new DescribeTransactionsRequestData().setTransactionalIds(List.of(NAME)),
            0,
            "describe transactional-id"));
  }

  private static List<Row> listClusterRows() {
    byte anyCode = 1;
    var rule =
        new CreateAclsRequestData.AclCreation()
            .setResourceType((byte) 2)
            .setResourceName(NAME)
            .setResourcePatternType((byte) 3)
            .setPrincipal("User:nobody")
            .setHost("*")
            .setOperation((byte) 3)
            .setPermissionType((byte) 3);
    var filter =
        new DeleteAclsRequestData.DeleteAclsFilter()
            .setResourceTypeFilter(anyCode)
            .setPatternTypeFilter(anyCode)
            .setPrincipalFilter("User:nobody")
            .setOperation(anyCode)
            .setPermissionType(anyCode);
    var credential =
        new AlterUserScramCredentialsRequestData.ScramCredentialDeletion()
            .setName("nobody")
            .setMechanism(anyCode);
    var quota =
        new AlterClientQuotasRequestData.EntryData()
            .setEntity(
                List.of(
                    new AlterClientQuotasRequestData.EntityData()
                        .setEntityType("user")
                        .setEntityName("nobody")));
    var loggers =
        new DescribeConfigsRequestData.DescribeConfigsResource()
            .setResourceType(ConfigResource.Type.BROKER_LOGGER.id())
            .setResourceName("0");
    return List.of(
        new Row(
            new DescribeAclsRequestData()
                .setResourceTypeFilter(anyCode)
                .setPatternTypeFilter(anyCode)
                .setOperation(anyCode)
                .setPermissionType(anyCode),
            3,
            "describe cluster"),
        new Row(new CreateAclsRequestData().setCreations(List.of(rule)), 3, "alter cluster"),
        new Row(new DeleteAclsRequestData().setFilters(List.of(filter)), 3, "alter cluster"),
        new Row(
            new DescribeUserScramCredentialsRequestData()
                .setUsers(
                    List.of(
                        new DescribeUserScramCredentialsRequestData.UserName().setName("nobody"))),
            0,
            "describe cluster"),
        new Row(
            new AlterUserScramCredentialsRequestData().setDeletions(List.of(credential)),
            0,
            "alter cluster"),
        new Row(new DescribeClientQuotasRequestData(), 1, "describe-configs cluster"),
        new Row(
            new AlterClientQuotasRequestData().setEntries(List.of(quota)),
            1,
            "alter-configs cluster"),
        new Row(
            new DescribeConfigsRequestData().setResources(List.of(loggers)),
            4,
            "describe-configs cluster"),
        new Row(new ListConfigResourcesRequestData(), 1, "describe-configs cluster"),
        new Row(new DescribeLogDirsRequestData(), 4, "describe cluster"),
        new Row(new ListPartitionReassignmentsRequestData(), 0, "describe cluster"),
        new Row(new AlterPartitionReassignmentsRequestData(), 0, "alter cluster"),
        new Row(new ElectLeadersRequestData(), 2, "alter cluster"));
  }

  private static ProduceRequestData createProduce() {
    var partition =
        new ProduceRequestData.PartitionProduceData()
            .setRecords(MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[1])));
    var request = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(10_000);
    request
        .topicData()
        .add(
            new ProduceRequestData.TopicProduceData()
                .setName(NAME)
                .setPartitionData(List.of(partition)));
    return request;
  }

  /** Allows every permission that does not imply {@code omittedRule} on Kafka. */
  private static List<String> listRulesWithout(String omittedRule) {
    String implyingPattern =
        switch (omittedRule) {
          case "describe topic" -> ".* topic";
          case "create topic" -> "create .*";
          case "describe-configs cluster" -> ".*-configs cluster";
          default -> omittedRule.replaceFirst("^describe ", "(describe|read|write|alter|delete) ");
        };
    var rules = new ArrayList<String>();
    for (ResourceKind kind : ResourceKind.values()) {
      kind.listPermissions().stream()
          .filter(permission -> permission != Permission.ALL)
          .map(permission -> permission + " " + kind)
          .filter(rule -> !rule.matches(implyingPattern))
          .forEach(rule -> rules.add("allow " + rule));
    }
    return rules;
  }

  private boolean isRefused(Row row, List<String> rules) {
    String user = usersByRules.computeIfAbsent(rules, this::createUser);
    return countErrors(user, row.request(), row.version()).keySet().stream()
        .anyMatch(error -> error.name().endsWith("AUTHORIZATION_FAILED"));
  }

  private Map<Errors, Integer> fetchErrorCounts(
      String user, String group, List<String> topics, int version) {
    var entry = new OffsetFetchRequestData.OffsetFetchRequestGroup().setGroupId(group);
    for (String topic : topics) {
      entry
          .topics()
          .add(
              new OffsetFetchRequestData.OffsetFetchRequestTopics()
                  .setName(topic)
                  .setPartitionIndexes(List.of(0)));
    }
    var request = new OffsetFetchRequestData().setGroups(List.of(entry));
    return countErrors(
        user,
        OffsetFetchRequest.Builder.forTopicNames(request, false).build((short) version).data(),
        version);
  }

  private Map<Errors, Integer> countErrors(String user, ApiMessage request, int version) {
    Address address = Address.parse(cluster.readState().getBroker(0).kafkaAddress());
    try (var client = new WireClient(address, TestCluster.TIMEOUT, sockets)) {
      client.callApi(WireClient.createHandshake(), 3);
      client.callApi(new SaslHandshakeRequestData().setMechanism("PLAIN"), 1);
      client.callApi(
          new SaslAuthenticateRequestData()
              .setAuthBytes(("\0" + user + "\0" + PASSWORD).getBytes(UTF_8)),
          2);
      client.sendRequest(request, version);
      return client.readResponse().errorCounts();
    }
  }

  private String createUser(List<String> rules) {
    String user = "user" + userCount++;
    cluster.runCommand("user set " + user, PASSWORD).requireSuccess();
    for (String rule : rules) {
      String line =
          rule.replaceFirst(" ", " " + user + " ") + (rule.endsWith("cluster") ? "" : " *");
      cluster.runCommand("access add " + line).requireSuccess();
    }
    files.waitForPolicyCopies(cluster);
    return user;
  }
}
