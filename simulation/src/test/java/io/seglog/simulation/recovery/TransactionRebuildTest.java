package io.seglog.simulation.recovery;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.common.TopicRange;
import io.seglog.client.consumer.ConsumerConfig;
import io.seglog.client.consumer.ConsumerCore;
import io.seglog.client.consumer.RecordHandler;
import io.seglog.client.consumer.StartPosition;
import io.seglog.protocol.AbortedIntervals;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.ParticipantMethods;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.TransactionNumbers;
import io.seglog.protocol.message.ApplyOutcomesRequest;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.protocol.message.TransactionOutcome;
import io.seglog.protocol.record.RecordCursor;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.server.Broker;
import io.seglog.server.DataLoop;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.Version2Appends;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A recovered shard rebuilds the transactions of the seals that it has lost. */
final class TransactionRebuildTest {
  private static final String TOPIC = "events";

  private final RecoveryFixture fixture =
      new RecoveryFixture(Long.getLong("simulation.seed", 1), 7);

  /** Each batch gets a segment of its own. */
  private final RangeId rangeId =
      TopicId.fromKey(fixture.createTopic(TOPIC, 1, Map.of("segment.bytes", "1")).getTopicId())
          .getRangeId(0);

  private final List<String> values = new ArrayList<>();

  @Test
  void rebuildsAbortsAndOpenTransactionsByScan() {
    // No register has issued these producer ids, so only this test ends their transactions.
    appendValue(1, 0, "aborted before the loss");
    applyOutcome(1, TransactionOutcome.TRANSACTION_ABORTED);
    appendValue(2, 0, "aborted across the loss");
    appendValue(3, 0, "committed");
    List<SimulatedBroker> majority = fixture.listMajority();
    fixture.isolateMinority();
    appendValue(2, 1, "aborted across the loss");
    applyOutcome(2, TransactionOutcome.TRANSACTION_ABORTED);
    applyOutcome(3, TransactionOutcome.TRANSACTION_COMMITTED);
    appendValue(4, 0, "aborted in the lost log");
    applyOutcome(4, TransactionOutcome.TRANSACTION_ABORTED);
    appendValue(5, 0, "open");
    appendValue(6, 0, "after the open one");
    applyOutcome(6, TransactionOutcome.TRANSACTION_COMMITTED);

    fixture.destroyRaftFiles(majority);
    fixture.simulator.getNetwork().healPartitions();
    fixture.runSeconds(15);
    assertThat(fixture.recoverShard().getReport().getAddedSegmentCount()).isPositive();

    try (var _ = startConsumer()) {
      assertThat(values).containsExactly("committed");

      applyOutcome(5, TransactionOutcome.TRANSACTION_COMMITTED);
      fixture.runSeconds(5);
      assertThat(values).containsExactly("committed", "open", "after the open one");
    }
  }

  @Test
  void skipsMarkerAtEndOfCompactedSegmentWhoseSealsAreLost() {
    List<SimulatedBroker> majority = fixture.listMajority();
    fixture.alterTopic(TOPIC, 0, Map.of("cleanup.policy", "compact", "segment.ms", "1000"));
    fixture.isolateMinority();
    appendValue(1, 0, "committed");
    applyOutcome(1, TransactionOutcome.TRANSACTION_COMMITTED);
    fixture.runSeconds(40);
    assertThat(fixture.describeTopic(TOPIC).ranges().getFirst().segments())
        .allMatch(segment -> segment.getEpoch() < 0);

    fixture.destroyRaftFiles(majority);
    fixture.simulator.getNetwork().healPartitions();
    fixture.runSeconds(15);
    assertThat(fixture.recoverShard().getReport().getAddedSegmentCount()).isPositive();
    appendPlainValue("plain");

    try (var _ = startConsumer()) {
      assertThat(values).containsExactly("committed", "plain");
    }
  }

  /** A segment with many aborts has an unlisted interval, which the trim divides. */
  @ParameterizedTest
  @ValueSource(ints = {1, AbortedIntervals.MAX_LISTED_COUNT})
  void keepsTrimmedAbortsOutOfCompactionWhenRecoveryRevertsTrim(int abortCount) {
    fixture.alterTopic(TOPIC, 0, Map.of("segment.bytes", "1000000", "segment.ms", "100000"));
    appendValue(1, 0, "trimmed");
    applyOutcome(1, TransactionOutcome.TRANSACTION_COMMITTED);
    appendValue(2, 0, "aborted across the trim");
    for (int producerId = 10; producerId < 10 + abortCount; producerId++) {
      appendValue(producerId, 0, "aborted");
      applyOutcome(producerId, TransactionOutcome.TRANSACTION_ABORTED);
    }
    appendPlainValue("retained");
    applyOutcome(2, TransactionOutcome.TRANSACTION_ABORTED);
    fixture.runSeconds(110);
    ShardBackup backup = ShardBackup.readBackup(fixture.simulator, fixture.admin, 0);
    fixture.<Long>requireSuccess(
        done -> fixture.admin.trimRange(new TopicRange(TOPIC, 0), 3 + 2L * abortCount, done));
    fixture.alterTopic(TOPIC, 0, Map.of("cleanup.policy", "compact"));
    fixture.runSeconds(40);
    assertThat(fixture.describeTopic(TOPIC).ranges().getFirst().segments())
        .singleElement()
        .matches(segment -> segment.getEpoch() < 0);

    ShardInfo shard = fixture.getShard();
    fixture.destroyRaftFiles(fixture.listVoters());
    backup.recoverShard(shard);

    try (var _ = startConsumer()) {
      assertThat(values).containsExactly("trimmed", "retained");
    }
  }

  /** Adds the records and failures of 30 s, and all later ones, to {@code values}. */
  private ConsumerCore startConsumer() {
    var handler =
        new RecordHandler() {
          @Override
          public void onRecord(TopicRange range, RecordCursor record) {
            values.add(new String(requireNonNull(record.copyValue()), StandardCharsets.UTF_8));
          }

          @Override
          public void onFailure(TopicRange range, Failure failure) {
            values.add(failure.toString());
          }
        };
    var consumer = new ConsumerCore(fixture.client, ConsumerConfig.DEFAULT, handler);
    consumer.assign(new TopicRange(TOPIC, 0), StartPosition.EARLIEST);
    fixture.runSeconds(30);
    return consumer;
  }

  private void appendPlainValue(String value) {
    appendValue(BatchView.NO_PRODUCER_ID, -1, value);
  }

  private void appendValue(long producerId, int sequence, String value) {
    callLeader((broker, loop, done) ->
        Version2Appends.appendValue(loop, rangeId, producerId, sequence, value, done));
  }

  private void applyOutcome(long producerId, TransactionOutcome outcome) {
    var request = ApplyOutcomesRequest.newBuilder();
    request
        .addOutcomesBuilder()
        .setOutcome(outcome)
        .getParticipantBuilder()
        .setRange(rangeId.toKey())
        .getTransactionBuilder()
        .setProducerId(producerId)
        .setNumber(TransactionNumbers.computeNumber(producerId, 0));
    callLeader((broker, loop, done) ->
        loop.replication()
            .getRangeLeaders()
            .loadRange(
                rangeId,
                Result.forwardFailure(
                    done,
                    _ ->
                        loop.context()
                            .rpc()
                            .call(
                                Endpoint.ofRange(broker.context().info(), rangeId),
                                ParticipantMethods.APPLY_OUTCOMES,
                                request.build(),
                                Duration.ofSeconds(5).toNanos(),
                                done))));
    fixture.runSeconds(1);
  }

  private interface LoopCall {
    void startCall(Broker broker, DataLoop loop, Consumer<Result<Empty>> callback);
  }

  /** Tries the brokers in turn until {@code call} succeeds. */
  private void callLeader(LoopCall call) {
    List<SimulatedBroker> brokers = fixture.cluster.getBrokers();
    Result<Empty> result;
    int attempt = 0;
    do {
      assertThat(attempt).isLessThan(10 * brokers.size());
      Broker broker = brokers.get(attempt++ % brokers.size()).findInstance().orElseThrow();
      DataLoop loop = broker.dataLoops().get(rangeId.getLoopIndex(broker.dataLoops().size()));
      result =
          fixture.simulator.awaitResult(
              done -> loop.getEventLoop().execute(() -> call.startCall(broker, loop, done)));
    } while (result.isFailure());
  }
}
