package io.seglog.client.common;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.message.LookupTopic;
import io.seglog.protocol.message.Operation;
import io.seglog.runtime.simulated.Simulator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AttemptWindowTest {
  @Test
  void hasOneBucketPerShardOfLargestCluster() {
    var window = new AttemptWindow(new Simulator(1).createEnvironment("client").eventLoop());

    long bucketCount =
        IntStream.range(0, 50_000)
            .mapToObj(index -> LookupTopic.newBuilder().setName("topic-" + index))
            .map(lookup -> window.getBucket(Operation.newBuilder().setLookupTopic(lookup).build()))
            .distinct()
            .count();

    assertThat(bucketCount).isEqualTo(1024);
  }
}
