package io.seglog.simulation.produce;

import static io.seglog.simulation.fixture.ClusterFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.common.TopicRange;
import io.seglog.protocol.message.Empty;
import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import io.seglog.simulation.fixture.KafkaTopicProbe;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A sequence error for the batch after its last acknowledged one is fatal to librdkafka. */
class KafkaUncleanSealTest {
  private static final int PRODUCE_VERSION = 9;

  private final ClusterFixture fixture = ClusterFixture.createWithFewVotingReplicas(1);
  private final KafkaTopicProbe topic = new KafkaTopicProbe(fixture, TOPIC);
  private SimulatedKafkaClient connection = topic.connectTo(topic.findLeader(), "librdkafka");
  private short producerEpoch;

  /** A delivery timeout on any partition raises the epoch. */
  @ParameterizedTest
  @ValueSource(shorts = {0, 1})
  void skipsOnlySequencesThatSealHasLost(short epoch) {
    producerEpoch = epoch;
    assertThat(produceSequence(0)).isEqualTo(Errors.NONE);
    fixture.runSeconds(1);
    List<SimulatedBroker> replicas = fixture.listActiveReplicas();
    fixture.blockLink(replicas.getFirst(), replicas.getLast());
    assertThat(produceSequence(1)).isEqualTo(Errors.NONE);
    replicas.subList(0, 2).forEach(SimulatedBroker::wipeDisk);
    replicas.getLast().restartProcess();
    fixture.simulator.getNetwork().healPartitions();
    replicas.forEach(SimulatedBroker::startIfStopped);
    fixture.runSeconds(25);
    fixture.<Empty>requireSuccess(
        callback -> fixture.admin.sealUncleanly(new TopicRange(TOPIC, 0), callback));
    fixture.appendRecords(1);

    connection = topic.connectTo(topic.findLeader(), "librdkafka");
    assertThat(produceWithResend(2)).isEqualTo(Errors.NONE);
    assertThat(produceSequence(3)).isEqualTo(Errors.NONE);
    assertThat(produceWithResend(5)).isEqualTo(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
  }

  private Errors produceWithResend(int sequence) {
    assertThat(produceSequence(sequence).exception()).isInstanceOf(RetriableException.class);
    return produceSequence(sequence);
  }

  private Errors produceSequence(int sequence) {
    MemoryRecords batch =
        MemoryRecords.withIdempotentRecords(
            Compression.NONE, 1, producerEpoch, sequence, new SimpleRecord(1, new byte[1]));
    connection.sendRequest(topic.createRequest(-1, batch), PRODUCE_VERSION);
    return Errors.forCode(KafkaTopicProbe.awaitResult(connection).errorCode());
  }
}
