package io.seglog.metadata.leader;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.seglog.metadata.MetadataCluster;
import io.seglog.metadata.TestOperations;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.message.BrokerLoad;
import io.seglog.protocol.message.RangeState;
import io.seglog.protocol.message.Seal;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class VoterMemoryTest {
  @Test
  void limitsProducersOnlyWhileFollowerLacksMemory() {
    var cluster = new MetadataCluster(3, 1);
    RangeId rangeId = cluster.createTopic("t", 10).getRangeId(0);
    RangeState opened = cluster.rollRange(rangeId, 0, null, cluster.brokers).getValue();
    Seal seal =
        TestOperations.buildSeal(1).toBuilder()
            .setProducerState(ByteString.copyFrom(new byte[480_000]))
            .setProducerStateLifetimeMillis(TimeUnit.DAYS.toMillis(1))
            .build();
    cluster.rollRange(rangeId, opened.getEpoch(), seal, cluster.brokers);

    for (boolean isAtLimit : List.of(true, false)) {
      cluster
          .listNonLeaders()
          .getFirst()
          .membership
          .setLocalLoad(BrokerLoad.newBuilder().setAtShardStateLimit(isAtLimit).build());
      cluster.runForSeconds(3);

      RangeState state =
          cluster.executeOperation(TestOperations.buildGetRange(rangeId)).getValue().getRange();
      assertThat(state.getMaxProducerCount()).isEqualTo(isAtLimit ? 1000 : 0);
    }
  }
}
