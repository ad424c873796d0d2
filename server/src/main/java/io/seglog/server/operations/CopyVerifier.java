package io.seglog.server.operations;

import io.seglog.metadata.health.ShardReplicaSets.ListedCopies;
import io.seglog.protocol.MessageType;
import io.seglog.protocol.Result;
import io.seglog.protocol.RpcMethod;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.SegmentEnds;
import io.seglog.replication.DataLoopContext;
import io.seglog.runtime.loop.FanOut;
import io.seglog.server.Broker;
import io.seglog.server.DataLoop;
import io.seglog.storage.StoredSegment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Asks the stores for the copies that a shard's log lists. A broker cannot report a missing or
 * damaged replica to a shard without a quorum, so that log alone is no evidence of a copy.
 */
record CopyVerifier(Broker broker, BrokerCaller caller) {
  static final RpcMethod<SegmentEnds, SegmentEnds> FIND_MISSING_REPLICAS =
      new RpcMethod<>(
          MessageType.FIND_MISSING_REPLICAS, SegmentEnds.parser(), SegmentEnds.parser());

  private static final int PAGE_SEGMENT_COUNT = 2048;

  /**
   * Reports the processes that together hold every segment, or nothing if a segment has no
   * confirmed copy. A broker that does not answer confirms nothing.
   */
  void verifyCopies(List<ListedCopies> copies, Consumer<Optional<Set<BrokerIdentity>>> callback) {
    new Verification(caller, copies, callback).requestNextPage();
  }

  void findMissingReplicas(SegmentEnds request, Consumer<Result<SegmentEnds>> callback) {
    FanOut.<DataLoop, List<SegmentEnds.Entry>>collectValues(
        broker.dataLoops(),
        (loop, done) -> {
          Consumer<List<SegmentEnds.Entry>> boundCallback =
              broker.getEventLoop().bindCallback(done);
          loop.getEventLoop()
              .execute(() ->
                  boundCallback.accept(
                      request.getEntriesList().stream()
                          .filter(entry -> isMissing(loop.context(), entry))
                          .toList()));
        },
        entriesByLoop -> {
          var response = SegmentEnds.newBuilder().setResponder(broker.context().identity());
          entriesByLoop.forEach(response::addAllEntries);
          callback.accept(Result.ofValue(response.build()));
        });
  }

  private static boolean isMissing(DataLoopContext context, SegmentEnds.Entry entry) {
    SegmentId segmentId = SegmentId.fromKey(entry.getSegment());
    StoredSegment replica = context.store().findSegment(segmentId);
    return context.ownsRange(segmentId.rangeId())
        && (replica == null || !replica.isIntactUpTo(entry.getEndOffset()));
  }

  /**
   * Asks one replica after the other, page by page, for the segments that are still unconfirmed.
   */
  private static final class Verification {
    private final BrokerCaller caller;
    private final Consumer<Optional<Set<BrokerIdentity>>> callback;
    private final SequencedMap<Long, Queue<ListedCopies>> queuesByStorageId = new LinkedHashMap<>();
    private final Set<BrokerIdentity> responders = new HashSet<>();
    private boolean lacksCopy;

    Verification(
        BrokerCaller caller,
        List<ListedCopies> copies,
        Consumer<Optional<Set<BrokerIdentity>>> callback) {
      this.caller = caller;
      this.callback = callback;
      copies.forEach(listed -> enqueueSegments(listed.segments(), listed.replicas()));
    }

    private void enqueueSegments(List<SegmentEnds.Entry> segments, List<BrokerIdentity> replicas) {
      lacksCopy |= replicas.isEmpty() && !segments.isEmpty();
      for (int start = 0; !lacksCopy && start < segments.size(); start += PAGE_SEGMENT_COUNT) {
        int end = Math.min(segments.size(), start + PAGE_SEGMENT_COUNT);
        queuesByStorageId
            .computeIfAbsent(replicas.getFirst().getStorageId(), _ -> new ArrayDeque<>())
            .add(new ListedCopies(segments.subList(start, end), replicas));
      }
    }

    void requestNextPage() {
      if (lacksCopy || queuesByStorageId.isEmpty()) {
        callback.accept(lacksCopy ? Optional.empty() : Optional.of(responders));
        return;
      }
      Queue<ListedCopies> queue = queuesByStorageId.firstEntry().getValue();
      BrokerIdentity replica = queue.element().replicas().getFirst();
      var page = new ArrayList<ListedCopies>();
      var request = SegmentEnds.newBuilder();
      while (!queue.isEmpty() && request.getEntriesCount() < PAGE_SEGMENT_COUNT) {
        page.add(queue.remove());
        request.addAllEntries(page.getLast().segments());
      }
      if (queue.isEmpty()) {
        queuesByStorageId.remove(replica.getStorageId());
      }
      caller.callBroker(
          replica.getBrokerId(),
          FIND_MISSING_REPLICAS,
          request.build(),
          result -> {
            boolean isFromReplica =
                result.isSuccess()
                    && result.getValue().getResponder().getStorageId() == replica.getStorageId();
            if (isFromReplica) {
              responders.add(result.getValue().getResponder());
            }
            enqueueForNextReplica(
                page,
                new HashSet<>(
                    isFromReplica ? result.getValue().getEntriesList() : request.getEntriesList()));
            requestNextPage();
          });
    }

    private void enqueueForNextReplica(
        List<ListedCopies> page, Set<SegmentEnds.Entry> unconfirmed) {
      for (ListedCopies listed : page) {
        enqueueSegments(
            listed.segments().stream().filter(unconfirmed::contains).toList(),
            listed.replicas().subList(1, listed.replicas().size()));
      }
    }
  }
}
