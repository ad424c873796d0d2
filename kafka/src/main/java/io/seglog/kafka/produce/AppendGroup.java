package io.seglog.kafka.produce;

import static java.util.Objects.requireNonNull;

import io.seglog.kafka.cluster.AdapterContext;
import io.seglog.kafka.cluster.RangeServices;
import io.seglog.kafka.connection.KafkaConnection;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.message.Failure;
import io.seglog.replication.AppendListener;
import io.seglog.replication.LeaderRange;
import io.seglog.replication.RangeLeaders;
import java.util.ArrayList;
import java.util.List;

/** The appends of one request that one loop owns. They reach that loop in one task. */
final class AppendGroup implements AppendListener {
  private final AdapterContext context;
  private final RangeServices owner;
  private final KafkaConnection connection;
  private final List<PartitionAppend> appends = new ArrayList<>();

  AppendGroup(AdapterContext context, RangeServices owner, KafkaConnection connection) {
    this.context = context;
    this.owner = owner;
    this.connection = connection;
  }

  void addAppend(PartitionAppend append) {
    appends.add(append);
  }

  void submitAppends() {
    context.runOnLoop(owner, this::appendBatches);
  }

  @Override
  public void onAppendCommitted(int tag, long baseOffset, LeaderRange range) {
    long startOffset = range.getStartOffset();
    context.returnFromLoop(owner, () -> appends.get(tag).reportCommit(baseOffset, startOffset));
  }

  @Override
  public void onAppendFailed(int tag, Failure failure) {
    context.returnFromLoop(owner, () -> appends.get(tag).reportFailure(failure));
  }

  private void appendBatches() {
    RangeLeaders leaders = owner.leaders();
    var view = new BatchView();
    for (int tag = 0; tag < appends.size(); tag++) {
      PartitionAppend append = appends.get(tag);
      view.wrapBuffer(append.getBatch(), 0);
      leaders.appendBatch(requireNonNull(append.getRangeId()), view, this, tag);
      append.releaseBatch();
    }
    if (leaders.isBacklogged()) {
      context.returnFromLoop(owner, connection::pauseReading);
      leaders.awaitCapacity(() -> context.returnFromLoop(owner, connection::resumeReading));
    }
  }
}
