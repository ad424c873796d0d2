package io.seglog.server.activity;

import io.seglog.protocol.SegmentId;
import io.seglog.protocol.message.Activity;
import io.seglog.protocol.message.CommitOffsetsResponse;
import io.seglog.server.Broker;
import io.seglog.server.DataLoop;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;

/** Assembles the package, and reports one broker's part of the cluster's activity. */
public final class LocalActivity {
  private final int brokerId;
  private final ActivityHistory history;
  private final LagMonitor lags;

  public LocalActivity(Broker broker) {
    brokerId = broker.context().identity().getBrokerId();
    history = new ActivityHistory(broker.controlLoop().environment());
    lags = new LagMonitor(broker.controlLoop());
    Executor worker = broker.context().host().createWorker("inspector");
    var searchPermits = new Semaphore(RangeInspector.MAX_SEARCH_COUNT);
    for (DataLoop loop : broker.dataLoops()) {
      var inspector = new RangeInspector(loop, worker, searchPermits);
      loop.getEventLoop()
          .execute(() -> {
            serveCommitOffsets(loop);
            loop.context()
                .rpc()
                .registerMethod(RangeInspector.INSPECT_RANGE, inspector::handleInspection);
          });
    }
  }

  public void reportActivity(Consumer<Activity> callback) {
    lags.awaitResult(() -> {
      Activity.Builder activity = history.describeHistory(brokerId);
      lags.addLags(activity);
      callback.accept(activity.build());
    });
  }

  /** Reads only memory, so a query loads no range and sends nothing to its followers. */
  private static void serveCommitOffsets(DataLoop loop) {
    loop.context()
        .rpc()
        .registerMethod(
            LagPass.LIST_COMMIT_OFFSETS,
            call -> {
              var response = CommitOffsetsResponse.newBuilder();
              call.getRequest()
                  .getSegmentsList()
                  .forEach(key ->
                      response.addOffsets(
                          loop.replication().getCommitOffset(SegmentId.fromKey(key))));
              call.sendResponse(response.build());
            });
  }
}
