package io.seglog.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.runtime.Address;
import io.seglog.systemtests.kafka.WireClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.AddOffsetsToTxnRequestData;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData.AddPartitionsToTxnTopic;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestPartition;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestTopic;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.security.ssl.DefaultSslEngineFactory;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Two tenants may write the same topics, and one knows the other's producer id and epoch. The
 * connections have no software name, so one broker serves all their requests.
 */
class ForgedTransactionTest extends SecuredClusterTest {
  private static final String GROUP = "shared-group";

  private record Identity(String id, long producerId, short epoch) {}

  private record Request(ApiMessage data, int version) {}

  @AutoClose private WireClient owner;
  @AutoClose private WireClient other;

  @BeforeAll
  void connectTenants() throws IOException {
    for (String name : List.of("owner", "other")) {
      files.appendLines("users.conf", name + " certificate");
      files.appendLines(
          "access.conf",
          "allow %s all topic shared.*".formatted(name),
          "allow %s read group %s".formatted(name, GROUP),
          "allow %s write,describe transactional-id %s-*".formatted(name, name));
    }
    owner = connectTenant("owner");
    other = connectTenant("other");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesEveryRequestWithAnotherTenantsProducerId(boolean isVersion2) {
    String topic = createTopic("shared.open-" + isVersion2);
    Identity victim = initializeProducer(owner, "owner-" + isVersion2);
    Identity own = initializeProducer(other, "other-" + isVersion2);
    if (!isVersion2) {
      assertThat(sendRequest(owner, createAddition(victim, topic))).containsOnly(Errors.NONE);
    }
    assertThat(sendRequest(owner, createProduce(victim, topic, 0, "first", isVersion2)))
        .containsOnly(Errors.NONE);

    for (String id : List.of(victim.id(), own.id())) {
      for (int epochIncrement = 0; epochIncrement < 2; epochIncrement++) {
        var forged =
            new Identity(id, victim.producerId(), (short) (victim.epoch() + epochIncrement));
        for (Request request : listRequests(forged, topic, /* sequence= */ 1 - epochIncrement)) {
          assertThat(sendRequest(other, request)).as("%s", request).doesNotContain(Errors.NONE);
        }
      }
    }
    // With its own id, this may succeed, but only with its own producer id.
    var _ = sendRequest(other, createInitialization(own.id(), victim.producerId(), victim.epoch()));
    assertThat(sendRequest(other, createInitialization(victim.id(), -1, (short) -1)))
        .containsOnly(Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED);

    assertThat(readTopic(topic)).as("the transaction is open").isEmpty();
    assertThat(sendRequest(owner, createProduce(victim, topic, 1, "second", isVersion2)))
        .containsOnly(Errors.NONE);
    assertThat(sendRequest(owner, createEnd(victim, /* commits= */ true, isVersion2)))
        .containsOnly(Errors.NONE);
    assertThat(readTopic(topic)).isEqualTo("first\nsecond\n");
  }

  /** A range cannot refuse a plain batch whose producer id it has never seen in a transaction. */
  @Test
  void takesNoTransactionalBatchForRetryOfPlainOne() {
    String topic = createTopic("shared.unwritten");
    Identity victim = initializeProducer(owner, "owner-unwritten");
    assertThat(sendRequest(other, createPlainProduce(victim, topic, 0))).containsOnly(Errors.NONE);

    assertThat(sendRequest(owner, createProduce(victim, topic, 0, "real", /* isVersion2= */ true)))
        .containsOnly(Errors.NONE);

    assertThat(sendRequest(owner, createEnd(victim, /* commits= */ true, /* isVersion2= */ true)))
        .containsOnly(Errors.NONE);
    assertThat(readTopic(topic)).endsWith("\nreal\n");
  }

  private static List<Request> listRequests(Identity forged, String topic, int sequence) {
    var requests = new ArrayList<Request>();
    requests.add(createAddition(forged, topic));
    requests.add(
        new Request(
            new AddOffsetsToTxnRequestData()
                .setTransactionalId(forged.id())
                .setProducerId(forged.producerId())
                .setProducerEpoch(forged.epoch())
                .setGroupId(GROUP),
            3));
    requests.add(createPlainProduce(forged, topic, sequence));
    for (boolean isVersion2 : List.of(false, true)) {
      requests.add(createProduce(forged, topic, sequence, "forged", isVersion2));
      requests.add(createOffsetCommit(forged, topic, isVersion2));
      for (boolean commits : List.of(false, true)) {
        requests.add(createEnd(forged, commits, isVersion2));
        var type = commits ? ControlRecordType.COMMIT : ControlRecordType.ABORT;
        MemoryRecords marker =
            MemoryRecords.withEndTransactionMarker(
                forged.producerId(), forged.epoch(), new EndTransactionMarker(type, 0));
        requests.add(
            new Request(
                wrapRecords(topic, marker).setTransactionalId(forged.id()), isVersion2 ? 12 : 11));
      }
    }
    return requests;
  }

  private static Request createInitialization(String id, long producerId, short epoch) {
    return new Request(
        new InitProducerIdRequestData()
            .setTransactionalId(id)
            .setTransactionTimeoutMs(600_000)
            .setProducerId(producerId)
            .setProducerEpoch(epoch),
        4);
  }

  private static Request createAddition(Identity producer, String topic) {
    var request =
        new AddPartitionsToTxnRequestData()
            .setV3AndBelowTransactionalId(producer.id())
            .setV3AndBelowProducerId(producer.producerId())
            .setV3AndBelowProducerEpoch(producer.epoch());
    request
        .v3AndBelowTopics()
        .add(new AddPartitionsToTxnTopic().setName(topic).setPartitions(List.of(0)));
    return new Request(request, 3);
  }

  private static Request createProduce(
      Identity producer, String topic, int sequence, String value, boolean isVersion2) {
    MemoryRecords records =
        MemoryRecords.withTransactionalRecords(
            Compression.NONE,
            producer.producerId(),
            producer.epoch(),
            sequence,
            createRecord(value));
    return new Request(
        wrapRecords(topic, records).setTransactionalId(producer.id()), isVersion2 ? 12 : 11);
  }

  private static Request createPlainProduce(Identity producer, String topic, int sequence) {
    MemoryRecords records =
        MemoryRecords.withIdempotentRecords(
            Compression.NONE,
            producer.producerId(),
            producer.epoch(),
            sequence,
            createRecord("plain"));
    return new Request(wrapRecords(topic, records), 12);
  }

  private static SimpleRecord createRecord(String value) {
    return new SimpleRecord(System.currentTimeMillis(), value.getBytes(UTF_8));
  }

  private static ProduceRequestData wrapRecords(String topic, MemoryRecords records) {
    var request = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(60_000);
    request
        .topicData()
        .add(
            new TopicProduceData()
                .setName(topic)
                .setPartitionData(List.of(new PartitionProduceData().setRecords(records))));
    return request;
  }

  private static Request createOffsetCommit(Identity producer, String topic, boolean isVersion2) {
    return new Request(
        new TxnOffsetCommitRequestData()
            .setTransactionalId(producer.id())
            .setProducerId(producer.producerId())
            .setProducerEpoch(producer.epoch())
            .setGroupId(GROUP)
            .setTopics(
                List.of(
                    new TxnOffsetCommitRequestTopic()
                        .setName(topic)
                        .setPartitions(List.of(new TxnOffsetCommitRequestPartition())))),
        isVersion2 ? 5 : 3);
  }

  private static Request createEnd(Identity producer, boolean commits, boolean isVersion2) {
    return new Request(
        new EndTxnRequestData()
            .setTransactionalId(producer.id())
            .setProducerId(producer.producerId())
            .setProducerEpoch(producer.epoch())
            .setCommitted(commits),
        isVersion2 ? 5 : 3);
  }

  private static Identity initializeProducer(WireClient client, String id) {
    var response =
        (InitProducerIdResponseData)
            awaitFinalResponse(client, createInitialization(id, -1, (short) -1)).data();
    assertThat(response.errorCode()).isZero();
    return new Identity(id, response.producerId(), response.producerEpoch());
  }

  private static Set<Errors> sendRequest(WireClient client, Request request) {
    return awaitFinalResponse(client, request).errorCounts().keySet();
  }

  /** A retriable error is no refusal. */
  private static AbstractResponse awaitFinalResponse(WireClient client, Request request) {
    var responses = new ArrayList<AbstractResponse>();
    TestCluster.waitUntil(
        request + " has a final response",
        () -> {
          client.sendRequest(request.data(), request.version());
          responses.add(client.readResponse());
          return responses.getLast().errorCounts().keySet().stream()
              .noneMatch(error -> error.exception() instanceof RetriableException);
        });
    return responses.getLast();
  }

  private String createTopic(String topic) {
    cluster.getAdmin().createTopic(topic, 1, Map.of()).join();
    return topic;
  }

  private String readTopic(String topic) {
    return cluster
        .runCommand("consume " + topic + " --from-beginning --until-end")
        .requireSuccess();
  }

  private WireClient connectTenant(String name) throws IOException {
    Path certificate = files.issueCertificate("client", name);
    TestCluster.waitUntil(
        name + " may log in",
        () ->
            files
                .requestPage(cluster.readState().getBroker(0), "/metrics", "--cert", certificate)
                .output()
                .endsWith("403"));
    Map<String, Object> config =
        Map.of(
            "bootstrap.servers", cluster.readState().kafkaBootstrap(),
            "ssl.truststore.type", "PEM",
            "ssl.truststore.location", files.getFile("ca.pem").toString(),
            "ssl.keystore.type", "PEM",
            "ssl.keystore.location", certificate.toString());
    try (var engines = new DefaultSslEngineFactory()) {
      engines.configure(new AdminClientConfig(config).values());
      return new WireClient(
          Address.parse(cluster.readState().getBroker(0).kafkaAddress()),
          TestCluster.TIMEOUT,
          engines.sslContext().getSocketFactory());
    }
  }
}
