package io.seglog.simulation.coordinator;

import static io.seglog.protocol.message.TransactionOutcome.TRANSACTION_ABORTED;
import static io.seglog.protocol.message.TransactionOutcome.TRANSACTION_COMMITTED;
import static io.seglog.protocol.message.TransactionOutcome.TRANSACTION_UNKNOWN;
import static io.seglog.simulation.coordinator.WireProducer.startProducer;
import static org.apache.kafka.common.protocol.Errors.INVALID_PRODUCER_ID_MAPPING;
import static org.apache.kafka.common.protocol.Errors.INVALID_TXN_STATE;
import static org.apache.kafka.common.protocol.Errors.NONE;
import static org.apache.kafka.common.protocol.Errors.PRODUCER_FENCED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.MessageLite;
import io.seglog.protocol.GroupMethods;
import io.seglog.protocol.Result;
import io.seglog.protocol.RpcMethod;
import io.seglog.protocol.TransactionMethods;
import io.seglog.protocol.TransactionNumbers;
import io.seglog.protocol.message.AbortTransactionRequest;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.GroupCommitRequest;
import io.seglog.protocol.message.ListTransactionsRequest;
import io.seglog.protocol.message.OpenTransaction;
import io.seglog.protocol.message.TransactionKey;
import io.seglog.protocol.message.TransactionOutcome;
import io.seglog.protocol.message.TransactionalIdRecord;
import io.seglog.runtime.config.Settings;
import io.seglog.simulation.coordinator.WireProducer.Protocol;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** The coordinator's answers to single Kafka requests, on whole brokers. */
class TransactionProtocolTest {
  private static final String TOPIC = "output";

  private final TransactionCluster cluster = new TransactionCluster(1, 3, Settings.DEFAULTS, TOPIC);

  @ParameterizedTest
  @EnumSource
  void commitsOffsetsOnlyWithTheirRecords(Protocol protocol) {
    WireProducer producer = startProducer(cluster, "id", protocol);
    for (int index = 1; index <= 4; index++) {
      // Each request then meets a connection without a number.
      producer.closeConnections();
      assertThat(producer.sendValue(TOPIC, "v" + index)).isEqualTo(NONE);
      assertThat(producer.sendOffset(TOPIC, index)).isEqualTo(NONE);
      assertThat(cluster.fetchOffset(TOPIC, true)).isEmpty();
      assertThat(cluster.fetchOffset(TOPIC, false))
          .contains(index == 1 ? -1L : index < 4 ? 1L : 3L);
      producer.closeConnections();
      assertThat(producer.endTransaction(index % 2 == 1)).isEqualTo(NONE);
      assertThat(cluster.fetchOffset(TOPIC, true)).contains(index < 3 ? 1L : 3L);
    }
    assertThat(cluster.readCommittedValues(TOPIC)).containsExactly("v1", "v3");
  }

  @ParameterizedTest
  @EnumSource(names = {"VERSION_1", "VERSION_2"})
  void endsOnlyCommittedPredecessorsWithNextOffsets(Protocol protocol) {
    WireProducer producer = startProducer(cluster, "id", protocol);
    // No fetch and no tick resolves these transactions meanwhile.
    for (int index = 1; index <= 6; index++) {
      assertThat(producer.sendOffset(TOPIC, index)).isEqualTo(NONE);
      assertThat(producer.endTransaction(index < 5 && index != 2)).isEqualTo(NONE);
    }
    assertThat(producer.sendOffset(TOPIC, 7)).isEqualTo(NONE);

    assertThat(cluster.fetchOffset(TOPIC, false)).contains(4L);
  }

  @Test
  void ordersPlainAndPendingOffsetsByTheirWrites() {
    WireProducer first = startProducer(cluster, "first", Protocol.VERSION_2);
    WireProducer second = startProducer(cluster, "second", Protocol.VERSION_2);
    commitPlainOffset(5);
    assertThat(first.sendOffset(TOPIC, 7)).isEqualTo(NONE);
    // The value is unchanged, but it supersedes the pending one.
    commitPlainOffset(5);
    assertThat(first.endTransaction(true)).isEqualTo(NONE);
    assertThat(cluster.fetchOffset(TOPIC, true)).contains(5L);

    assertThat(first.sendOffset(TOPIC, 8)).isEqualTo(NONE);
    assertThat(second.sendOffset(TOPIC, 9)).isEqualTo(NONE);
    assertThat(second.endTransaction(true)).isEqualTo(NONE);
    cluster.restartBrokers();
    assertThat(first.endTransaction(true)).isEqualTo(NONE);
    assertThat(cluster.fetchOffset(TOPIC, true)).contains(9L);
    commitPlainOffset(5);
    assertThat(cluster.fetchOffset(TOPIC, true)).contains(5L);
  }

  @ParameterizedTest
  @EnumSource
  void fencesEarlierProducerOfSameId(Protocol protocol) {
    WireProducer earlier = startProducer(cluster, "id", protocol);
    assertThat(earlier.epoch).isZero();
    assertThat(earlier.sendValue(TOPIC, "fenced")).isEqualTo(NONE);
    assertThat(earlier.sendOffset(TOPIC, 9)).isEqualTo(NONE);
    WireProducer later = startProducer(cluster, "id", protocol);

    assertThat(cluster.readCommittedValues(TOPIC)).isEmpty();
    assertThat(earlier.produceValue(TOPIC, "zombie")).isEqualTo(Errors.INVALID_PRODUCER_EPOCH);
    // The request version of KafkaJS precedes PRODUCER_FENCED.
    Errors fenced = protocol == Protocol.KAFKAJS ? Errors.INVALID_PRODUCER_EPOCH : PRODUCER_FENCED;
    assertThat(earlier.endTransaction(true)).isEqualTo(fenced);
    assertThat(earlier.endTransaction(false)).isEqualTo(fenced);
    assertThat(earlier.commitOffset(TOPIC, 9)).isEqualTo(Errors.INVALID_PRODUCER_EPOCH);
    assertThat(earlier.initialize(60_000)).isEqualTo(PRODUCER_FENCED);
    assertThat(later.sendValue(TOPIC, "later")).isEqualTo(NONE);
    assertThat(later.endTransaction(true)).isEqualTo(NONE);
    assertThat(cluster.readCommittedValues(TOPIC)).containsExactly("later");
    assertThat(cluster.fetchOffset(TOPIC, true)).contains(-1L);
  }

  @ParameterizedTest
  @CsvSource({"VERSION_1, true", "VERSION_1, false", "VERSION_2, true", "VERSION_2, false"})
  void abortsAfterTimeoutAndLetsProducerContinue(Protocol protocol, boolean hasOnlyOffsets) {
    var producer = new WireProducer(cluster, "id", protocol);
    assertThat(producer.initialize(5_000)).isEqualTo(NONE);
    assertThat(hasOnlyOffsets ? producer.sendOffset(TOPIC, 3) : producer.sendValue(TOPIC, "late"))
        .isEqualTo(NONE);
    TransactionKey transaction = producer.getFirstTransaction();
    cluster.shards.runSeconds(4);
    assertThat(cluster.resolveOutcome(transaction)).isEqualTo(TransactionOutcome.TRANSACTION_OPEN);
    cluster.shards.runSeconds(12);

    assertThat(cluster.resolveOutcome(transaction)).isEqualTo(TRANSACTION_ABORTED);
    assertThat(producer.endTransaction(true)).isEqualTo(PRODUCER_FENCED);
    assertThat(
            protocol == Protocol.VERSION_2
                ? producer.endTransaction(false)
                : producer.initialize(5_000))
        .isEqualTo(NONE);
    assertThat(producer.sendValue(TOPIC, "next")).isEqualTo(NONE);
    assertThat(producer.endTransaction(true)).isEqualTo(NONE);
    assertThat(cluster.readCommittedValues(TOPIC)).containsExactly("next");
    assertThat(cluster.fetchOffset(TOPIC, true)).contains(-1L);
  }

  @ParameterizedTest
  @EnumSource(names = {"VERSION_1", "VERSION_2"})
  void resumesSavedTransactionWithVersion1Request(Protocol protocol) {
    WireProducer producer = startProducer(cluster, "id", protocol);
    assertThat(producer.endTransaction(false)).isEqualTo(NONE);
    assertThat(producer.sendValue(TOPIC, "precommitted")).isEqualTo(NONE);
    cluster.restartBrokers();

    assertThat(producer.copyIdentity("id", Protocol.VERSION_1).endTransaction(true))
        .isEqualTo(NONE);
    assertThat(producer.copyIdentity("id", Protocol.VERSION_1).endTransaction(true))
        .isEqualTo(NONE);
    assertThat(producer.copyIdentity("id", Protocol.VERSION_1).endTransaction(false))
        .isEqualTo(INVALID_TXN_STATE);
    assertThat(cluster.readCommittedValues(TOPIC)).containsExactly("precommitted");
  }

  @Test
  void refusesVersion1RequestsOutsideTransaction() {
    WireProducer producer = startProducer(cluster, "id", Protocol.VERSION_1);
    assertThat(producer.produceValue(TOPIC, "unregistered")).isEqualTo(INVALID_TXN_STATE);
    assertThat(producer.addPartition(TOPIC)).isEqualTo(NONE);
    assertThat(producer.commitOffset(TOPIC, 1)).isEqualTo(INVALID_TXN_STATE);
  }

  @ParameterizedTest
  @EnumSource
  void refusesProducerIdOfAnotherIdWithSameHash(Protocol protocol) {
    List<String> ids = TransactionCluster.findCollidingIds();
    WireProducer owner = startProducer(cluster, ids.getFirst(), protocol);
    WireProducer other = startProducer(cluster, ids.getLast(), protocol);
    assertThat(owner.sendValue(TOPIC, "owner")).isEqualTo(NONE);
    assertThat(other.sendValue(TOPIC, "other")).isEqualTo(NONE);
    other.producerId = owner.producerId;

    assertThat(other.addPartition(TOPIC)).isEqualTo(INVALID_PRODUCER_ID_MAPPING);
    assertThat(other.produceValue(TOPIC, "forged")).isEqualTo(INVALID_PRODUCER_ID_MAPPING);
    assertThat(other.addGroup()).isEqualTo(INVALID_PRODUCER_ID_MAPPING);
    assertThat(other.commitOffset(TOPIC, 9)).isEqualTo(INVALID_PRODUCER_ID_MAPPING);
    assertThat(other.endTransaction(false)).isEqualTo(INVALID_PRODUCER_ID_MAPPING);
    assertThat(other.initialize(60_000)).isEqualTo(PRODUCER_FENCED);
    startProducer(cluster, ids.getLast(), protocol);
    cluster.restartBrokers();

    assertThat(owner.endTransaction(true)).isEqualTo(NONE);
    assertThat(cluster.readCommittedValues(TOPIC)).containsExactly("owner");
  }

  @ParameterizedTest
  @EnumSource(names = {"VERSION_1", "VERSION_2"})
  void continuesAcrossLastEpochOfProducerId(Protocol protocol) {
    long firstProducerId = startProducer(cluster, "id", protocol).producerId;
    cluster.changeRecord(
        "id",
        record ->
            record.setCurrentNumber(record.getFirstNumber() + TransactionNumbers.EPOCH_COUNT - 4));
    WireProducer producer = startProducer(cluster, "id", protocol);
    for (int index = 0; index < 6; index++) {
      assertThat(producer.sendValue(TOPIC, "v" + index)).isEqualTo(NONE);
      assertThat(producer.sendOffset(TOPIC, index)).isEqualTo(NONE);
      assertThat(producer.endTransaction(index % 2 == 0)).isEqualTo(NONE);
    }

    assertThat(startProducer(cluster, "id", protocol).producerId).isEqualTo(firstProducerId + 1);
    assertThat(cluster.readCommittedValues(TOPIC)).containsExactly("v0", "v2", "v4");
    assertThat(cluster.fetchOffset(TOPIC, true)).contains(4L);
  }

  @Test
  void findsOldOutcomesInPages() {
    WireProducer producer = startProducer(cluster, "id", Protocol.VERSION_2);
    producer.coordinatorSelector = cluster::drawBroker;
    var transactions = new ArrayList<TransactionKey>();
    for (int index = 0; index < 360; index++) {
      if (index % 120 == 119) {
        cluster.changeRecord("id", record -> record.setPageAbortCount(1024));
      }
      if (index % 7 == 0) {
        producer.closeConnections();
      }
      transactions.add(producer.getFirstTransaction());
      assertThat(producer.endTransaction(index % 3 == 0)).isEqualTo(NONE);
    }
    cluster.restartBrokers();

    TransactionalIdRecord record = cluster.readRecord("id").orElseThrow();
    assertThat(record.getAbortsCount()).isLessThanOrEqualTo(33);
    assertThat(record.getPageNumber()).isGreaterThan(record.getFirstNumber());
    for (int index = 0; index < transactions.size(); index++) {
      assertThat(cluster.resolveOutcome(transactions.get(index)))
          .as("index=%d", index)
          .isEqualTo(index % 3 == 0 ? TRANSACTION_COMMITTED : TRANSACTION_ABORTED);
    }
    cluster.changeRecord("id", lost -> lost.setPageNumber(lost.getPageNumber() + 1));
    assertThat(cluster.resolveOutcome(transactions.getFirst())).isEqualTo(TRANSACTION_UNKNOWN);
  }

  @Test
  void expiresIdleIdAndDeletesItOneDayLater() {
    WireProducer producer = startProducer(cluster, "idle", Protocol.VERSION_2);
    startProducer(cluster, "revived", Protocol.VERSION_2);
    startProducer(cluster, "recent", Protocol.VERSION_2);
    List.of("idle", "revived").forEach(id -> ageRecord(id, Duration.ofHours(7 * 24 + 1)));
    ageRecord("recent", Duration.ofDays(6));
    cluster.shards.runSeconds(70);

    assertThat(producer.endTransaction(true)).isEqualTo(INVALID_PRODUCER_ID_MAPPING);
    assertThat(producer.produceValue(TOPIC, "expired")).isEqualTo(INVALID_PRODUCER_ID_MAPPING);
    assertThat(cluster.resolveOutcome(producer.getFirstTransaction()))
        .isEqualTo(TRANSACTION_ABORTED);
    assertThat(cluster.readRecord("recent").orElseThrow().getIsExpired()).isFalse();
    assertThat(startProducer(cluster, "revived", Protocol.VERSION_2).epoch).isPositive();
    List.of("idle", "revived").forEach(id -> ageRecord(id, Duration.ofHours(25)));
    cluster.shards.runSeconds(70);

    assertThat(cluster.readRecord("idle")).isEmpty();
    assertThat(cluster.readRecord("revived")).isPresent();
    assertThat(producer.initialize(60_000)).isEqualTo(NONE);
  }

  @Test
  void holdsUnknownOutcomeUntilOperatorAbortsIt() {
    WireProducer producer = startProducer(cluster, "id", Protocol.VERSION_2);
    assertThat(producer.sendValue(TOPIC, "lost")).isEqualTo(NONE);
    var abort = AbortTransactionRequest.newBuilder().setProducerId(producer.producerId).build();
    assertThat(
            callAdmin(TransactionMethods.ABORT_TRANSACTION, abort)
                .hasErrorCode(ErrorCode.INVALID_TRANSACTION_STATE))
        .isTrue();
    cluster.changeRecord("id", _ -> null);
    cluster.shards.runSeconds(80);

    assertThat(cluster.fetchCommitted(TOPIC, 0).lastStableOffset()).isZero();
    assertThat(
            callAdmin(
                    TransactionMethods.LIST_TRANSACTIONS,
                    ListTransactionsRequest.getDefaultInstance())
                .getValue()
                .getTransactionsList())
        .extracting(OpenTransaction::getOutcome)
        .containsExactly(TRANSACTION_UNKNOWN);
    assertThat(callAdmin(TransactionMethods.ABORT_TRANSACTION, abort).isSuccess()).isTrue();
    assertThat(cluster.readCommittedValues(TOPIC)).isEmpty();
  }

  @Test
  void refusesInvalidIdsAndTimeouts() {
    assertThat(new WireProducer(cluster, "", Protocol.VERSION_2).initialize(1))
        .isEqualTo(Errors.INVALID_REQUEST);
    assertThat(new WireProducer(cluster, "x".repeat(1025), Protocol.VERSION_2).initialize(1))
        .isEqualTo(Errors.INVALID_REQUEST);
    var producer = new WireProducer(cluster, "x".repeat(1024), Protocol.VERSION_2);
    assertThat(producer.initialize(0)).isEqualTo(Errors.INVALID_TRANSACTION_TIMEOUT);
    assertThat(producer.initialize(3_600_001)).isEqualTo(Errors.INVALID_TRANSACTION_TIMEOUT);
    assertThat(producer.initialize(3_600_000)).isEqualTo(NONE);
  }

  private void ageRecord(String id, Duration age) {
    cluster.changeRecord(
        id, record -> record.setWriteTimeMillis(record.getWriteTimeMillis() - age.toMillis()));
  }

  private void commitPlainOffset(long offset) {
    var request = GroupCommitRequest.newBuilder().setGroup(TransactionCluster.GROUP);
    request.addTopicsBuilder().setTopic(TOPIC).addOffsetsBuilder().setOffset(offset);
    assertThat(
            callAdmin(GroupMethods.COMMIT_OFFSETS, request.build())
                .getValue()
                .getTopics(0)
                .hasFailure())
        .isFalse();
  }

  private <Q extends MessageLite, R extends MessageLite> Result<R> callAdmin(
      RpcMethod<Q, R> method, Q request) {
    return cluster.simulator.awaitResult(
        done -> cluster.shards.admin.callMethod(method, request, done));
  }
}
