package io.seglog.simulation.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.simulation.SimulatedKafkaClient;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.common.requests.FetchResponse;
import org.junit.jupiter.api.Test;

/** librdkafka orders positions by leader epoch first, and commits only one that has advanced. */
class CompactedEpochTest extends CompactedTopicScenario {
  @Test
  void keepsLeaderEpochOfEachRecordInMergedSegment() {
    startCluster("0s", "cleanup.policy=delete");
    for (String record : new String[] {"a=1", "b=1", "a=2", "c=1"}) {
      appendRecords(record);
      fixture.runSeconds(3);
    }
    Map<Long, Integer> expectedEpochs = fetchEpochsByOffset();
    assertThat(expectedEpochs.values()).hasSize(4).doesNotHaveDuplicates();
    expectedEpochs.remove(0L);

    alterTopic("cleanup.policy", "compact");
    awaitRecords("1:b=1", "2:a=2", "3:c=1");
    fixture.runSeconds(MARGIN_SECONDS);

    assertThat(describeRange().segments()).hasSize(1);
    assertThat(fetchEpochsByOffset()).isEqualTo(expectedEpochs);
  }

  private Map<Long, Integer> fetchEpochsByOffset() {
    int leaderId = describeRange().route().getLeaderId();
    var reader =
        new SimulatedKafkaClient(
            fixture.cluster,
            fixture.client.getEnvironment(),
            fixture.cluster.getBrokers().stream()
                .filter(broker -> broker.getId() == leaderId)
                .findFirst()
                .orElseThrow(),
            "librdkafka");
    var epochsByOffset = new TreeMap<Long, Integer>();
    for (long offset = 0; offset < nextOffset; offset++) {
      for (var batch :
          FetchResponse.recordsOrFail(reader.fetchPartition(TOPIC, "", offset)).batches()) {
        batch.forEach(record -> epochsByOffset.put(record.offset(), batch.partitionLeaderEpoch()));
      }
    }
    return epochsByOffset;
  }
}
