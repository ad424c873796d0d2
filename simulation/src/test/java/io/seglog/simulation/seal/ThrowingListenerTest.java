package io.seglog.simulation.seal;

import static io.seglog.simulation.fixture.ClusterFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.BatchView;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.protocol.record.BatchBuilder;
import io.seglog.replication.AppendListener;
import io.seglog.replication.AppendOptions;
import io.seglog.replication.LeaderRange;
import io.seglog.replication.RangeLeaders;
import io.seglog.replication.ReadableRange;
import io.seglog.server.BrokerSettings;
import io.seglog.server.DataLoop;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A listener runs inside a commit or a seal that other requests share, and throws there. */
final class ThrowingListenerTest {
  /** The appends fill several segments, so most wait for a roll. */
  private static final int APPEND_COUNT = 20;

  private final ClusterFixture fixture =
      new ClusterFixture(3, settings -> settings.withValue(BrokerSettings.DATA_LOOP_COUNT, 1));
  private final List<Integer> committedTags = new ArrayList<>();
  private final List<Integer> failedTags = new ArrayList<>();
  private final RangeId rangeId;
  private final List<SimulatedBroker> replicas;

  ThrowingListenerTest() {
    fixture.appendRecords(1);
    TopicInfo topic = fixture.requireSuccess(done -> fixture.admin.lookupTopic(TOPIC, done));
    rangeId = TopicId.fromKey(topic.getTopicId()).getRangeId(0);
    replicas = fixture.listActiveReplicas();
  }

  @Test
  void commitsAndRollsAlthoughAppendListenersThrow() {
    appendBatches();

    assertThat(committedTags).isEqualTo(IntStream.range(0, APPEND_COUNT).boxed().toList());
    fixture.appendRecords(1);
  }

  @Test
  void failsEveryAppendAlthoughAppendListenersThrow() {
    replicas.subList(1, 3).forEach(broker -> broker.getMachine().cutPower());

    appendBatches();

    assertThat(failedTags).hasSize(APPEND_COUNT).doesNotHaveDuplicates();
  }

  @Test
  void commitsAlthoughReadListenerThrows() {
    runOnLeader(leaders ->
        leaders.loadRange(rangeId, range -> range.getValue().addListener(new ThrowingListener())));

    fixture.appendRecords(40);

    fixture.verifyRecords(TOPIC);
  }

  private void appendBatches() {
    runOnLeader(leaders -> {
      for (int tag = 0; tag < APPEND_COUNT; tag++) {
        var builder = new BatchBuilder(16 << 10);
        builder.appendRecord(0, null, new byte[16 << 10], List.of());
        var batch = new BatchView();
        batch.wrapBuffer(builder.buildBatch(BatchView.NO_PRODUCER_ID, (short) -1, -1), 0);
        leaders.appendBatch(
            rangeId, batch, AppendOptions.ofWriter(1, true), new ThrowingListener(), tag);
      }
    });
    fixture.runSeconds(15);
  }

  private void runOnLeader(Consumer<RangeLeaders> task) {
    DataLoop loop = replicas.getFirst().findInstance().orElseThrow().dataLoops().getFirst();
    loop.getEventLoop().execute(() -> task.accept(loop.replication().getRangeLeaders()));
  }

  private final class ThrowingListener implements AppendListener, ReadableRange.Listener {
    @Override
    public void onAppendCommitted(int tag, long baseOffset, LeaderRange range) {
      committedTags.add(tag);
      throw new IllegalStateException("injected at tag=" + tag);
    }

    @Override
    public void onAppendFailed(int tag, Failure failure) {
      failedTags.add(tag);
      throw new IllegalStateException("injected at tag=" + tag);
    }

    @Override
    public void onCommit() {
      throw new IllegalStateException("injected at a commit");
    }

    @Override
    public void onRangeEnd(Failure cause) {
      throw new IllegalStateException("injected at the end of the range");
    }
  }
}
