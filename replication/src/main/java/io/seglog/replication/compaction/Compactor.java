package io.seglog.replication.compaction;

import static java.util.Objects.requireNonNull;

import io.seglog.protocol.RangeId;
import io.seglog.protocol.ReplicaMethods;
import io.seglog.protocol.Result;
import io.seglog.protocol.Searches;
import io.seglog.protocol.Segments;
import io.seglog.protocol.message.CompactionOrder;
import io.seglog.protocol.message.CompactionPass;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.GetRange;
import io.seglog.protocol.message.ListSegments;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.RangeState;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.protocol.message.StartCompaction;
import io.seglog.replication.DataLoopContext;
import io.seglog.replication.maintenance.ReplicaMaintenance;
import io.seglog.replication.producer.ProducerSnapshots;
import io.seglog.replication.producer.ProducerTable;
import io.seglog.replication.read.SegmentReader;
import io.seglog.runtime.metrics.Metrics;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts a pass for each order of a shard, and stores the outputs of other brokers. */
public final class Compactor {
  private static final Logger LOG = LoggerFactory.getLogger(Compactor.class);

  /** Further orders are dropped, and the shards repeat them. */
  private static final int MAX_QUEUED_COUNT = 4096;

  private final CompactionContext context;
  private final long producerDelaySeconds;
  private final LongAdder passCount;
  private final LongAdder failureCount;

  /** The newest order for each range whose pass is queued or running. */
  private final Map<RangeId, CompactionOrder> ordersByRange = new HashMap<>();

  public Compactor(
      DataLoopContext loop,
      SegmentReader reader,
      ReplicaMaintenance maintenance,
      CompactionResources resources) {
    Metrics metrics = loop.environment().metrics();
    context = new CompactionContext(loop, reader, resources, metrics);
    producerDelaySeconds =
        TimeUnit.NANOSECONDS.toSeconds(loop.settings().getValue(CompactionSettings.PRODUCER_DELAY));
    passCount =
        metrics.registerCounter(
            "compaction_passes", "Passes of compaction that this broker started.");
    failureCount =
        metrics.registerCounter(
            "compaction_failures",
            "Attempts at compaction that ended early, and that the shard orders again.");
    metrics.registerGauge(
        "compaction_pending_ranges",
        "Ranges whose compaction is queued or running on this broker.",
        ordersByRange::size);
    loop.rpc()
        .registerNotice(
            ReplicaMethods.COMPACT, request -> request.getOrdersList().forEach(this::addOrder));
    loop.rpc()
        .registerMethod(
            ReplicaMethods.WRITE_COMPACTED, new OutputReceiver(loop, maintenance)::handleWrite);
  }

  private void addOrder(CompactionOrder order) {
    RangeId rangeId = RangeId.fromKey(order.getRange());
    if (ordersByRange.size() < MAX_QUEUED_COUNT && ordersByRange.put(rangeId, order) == null) {
      context
          .resources()
          .<Result<Empty>>submitPass(
              context.getEventLoop(),
              done -> executeOrder(rangeId, done),
              result -> {
                ordersByRange.remove(rangeId);
                if (result.isFailure()) {
                  failureCount.increment();
                  LOG.info("compaction of range={} is postponed: {}", rangeId, result);
                }
              });
    }
  }

  private void executeOrder(RangeId rangeId, Consumer<Result<Empty>> callback) {
    // Without this check, each order would read all dirty records before it fails.
    context.selectReplicas(replicas -> {
      if (replicas.isSuccess()) {
        readRange(rangeId, callback, state -> startPass(rangeId, state, callback));
      } else if (getOrder(rangeId).getHasPendingOutput()) {
        // This ends the earlier pass, whose output may be what fills the disks.
        context.callShard(
            Operation.newBuilder()
                .setStartCompaction(StartCompaction.newBuilder().setRange(rangeId.toKey())),
            _ -> callback.accept(Result.ofFailure(replicas.getFailure())));
      } else {
        callback.accept(Result.ofFailure(replicas.getFailure()));
      }
    });
  }

  private CompactionOrder getOrder(RangeId rangeId) {
    return requireNonNull(ordersByRange.get(rangeId));
  }

  private void readRange(
      RangeId rangeId, Consumer<Result<Empty>> onFailure, Consumer<RangeState> onRead) {
    context.callShard(
        Operation.newBuilder().setGetRange(GetRange.newBuilder().setRange(rangeId.toKey())),
        Result.forwardFailure(onFailure, result -> onRead.accept(result.getRange())));
  }

  private void startPass(RangeId rangeId, RangeState state, Consumer<Result<Empty>> callback) {
    BiConsumer<RangePass, Result<Empty>> onEnd =
        (rangePass, result) -> {
          if (result.isSuccess()) {
            callback.accept(result);
          } else {
            resumeIfOvertaken(rangeId, rangePass, result, callback);
          }
        };
    requestPass(
        rangeId,
        state,
        callback,
        (pass, segments) ->
            new RangePass(context, rangeId, state.getConfig(), pass, segments, onEnd).startPass());
  }

  private void resumeIfOvertaken(
      RangeId rangeId,
      RangePass rangePass,
      Result<Empty> failure,
      Consumer<Result<Empty>> callback) {
    readRange(
        rangeId,
        _ -> callback.accept(failure),
        state -> {
          if (!rangePass.isOvertaken(state.getStartOffset())) {
            callback.accept(failure);
            return;
          }
          requestPass(
              rangeId,
              state,
              callback,
              (pass, segments) -> {
                if (!rangePass.tryResumePass(state.getConfig(), pass, segments)) {
                  callback.accept(failure);
                }
              });
        });
  }

  /** Runs {@code onStarted} with the pass and its inputs or, if none starts, {@code callback}. */
  private void requestPass(
      RangeId rangeId,
      RangeState state,
      Consumer<Result<Empty>> callback,
      BiConsumer<CompactionPass, List<SegmentInfo>> onStarted) {
    var request =
        StartCompaction.newBuilder()
            .setRange(rangeId.toKey())
            .setCompactor(context.loop().identity())
            .setMaxEndOffset(findMaxEndOffset(getOrder(rangeId), state));
    context.callShard(
        Operation.newBuilder().setStartCompaction(request),
        Result.forwardFailure(
            callback,
            result -> {
              if (result.hasCompactionPass()) {
                CompactionPass pass = result.getCompactionPass();
                passCount.increment();
                listSegments(
                    rangeId,
                    pass.getEndOffset(),
                    new ArrayList<>(),
                    Result.forwardFailure(callback, segments -> onStarted.accept(pass, segments)));
              } else {
                callback.accept(Result.DONE);
              }
            }));
  }

  /** Spares the batches with which a resent batch of a recent producer may be compared. */
  private long findMaxEndOffset(CompactionOrder order, RangeState state) {
    // The table's time is 0 at the seal that stored it.
    ProducerTable producers = ProducerSnapshots.restoreTable(state, 0);
    long tableAgeSeconds =
        order.getSealedEndOffset() == state.getSealedEndOffset()
            ? TimeUnit.MILLISECONDS.toSeconds(order.getSealAgeMillis())
            : 0;
    if (!order.hasSealedEpoch() || order.getSealedEpoch() != state.getEpoch() - 1) {
      // The seal of an empty segment may have stored the table later, by at most the idle time of
      // its most recent producer.
      tableAgeSeconds = Math.max(0, tableAgeSeconds - findMinIdleSeconds(producers));
    }
    return producers
        .findOldestRetainedOffset(
            Math.clamp(
                tableAgeSeconds - producerDelaySeconds + 1, Integer.MIN_VALUE, Integer.MAX_VALUE))
        .orElse(state.getSealedEndOffset());
  }

  private static int findMinIdleSeconds(ProducerTable producers) {
    return Searches.findFirstIndex(
        Integer.MAX_VALUE, seconds -> producers.findOldestRetainedOffset(-seconds).isPresent());
  }

  /** Adds the segments that start below {@code endOffset} to {@code segments}. */
  private void listSegments(
      RangeId rangeId,
      long endOffset,
      List<SegmentInfo> segments,
      Consumer<Result<List<SegmentInfo>>> callback) {
    // Pages overlap, because a page that started at a segment's end would omit an empty successor.
    long fromOffset = segments.isEmpty() ? 0 : segments.getLast().getEndOffset() - 1;
    int lastEpoch = segments.isEmpty() ? -1 : Segments.getFirstEpoch(segments.getLast());
    context.callShard(
        Operation.newBuilder()
            .setListSegments(
                ListSegments.newBuilder()
                    .setRange(rangeId.toKey())
                    .setFromOffset(fromOffset)
                    .setIncludesAborts(true)),
        Result.forwardFailure(
            callback,
            result -> {
              boolean hasGrown =
                  segments.addAll(
                      result.getSegmentPage().getSegmentsList().stream()
                          .filter(segment ->
                              Segments.getFirstEpoch(segment) > lastEpoch
                                  && segment.getBaseOffset() < endOffset)
                          .toList());
              if (!hasGrown) {
                callback.accept(
                    Result.ofFailure(
                        ErrorCode.STALE_EPOCH,
                        "the inputs below endOffset=" + endOffset + " are deleted"));
              } else if (segments.getLast().getEndOffset() < endOffset) {
                listSegments(rangeId, endOffset, segments, callback);
              } else {
                callback.accept(Result.ofValue(segments));
              }
            }));
  }
}
