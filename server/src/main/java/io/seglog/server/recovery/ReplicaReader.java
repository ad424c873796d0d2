package io.seglog.server.recovery;

import io.seglog.membership.Member;
import io.seglog.membership.Membership;
import io.seglog.metadata.recovery.ProducerReplay;
import io.seglog.metadata.recovery.ShardInventory;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.ProducerCheckpoint;
import io.seglog.protocol.message.ScanProducersRequest;
import io.seglog.protocol.message.ShardInventoryPage;
import io.seglog.protocol.message.ShardInventoryRequest;
import io.seglog.replication.recovery.ShardInventoryService;
import io.seglog.runtime.limits.ConcurrencyLimiter;
import io.seglog.runtime.loop.FanOut;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.runtime.rpc.RpcNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Reads from the data loops of other brokers what the rebuild of a shard needs. */
final class ReplicaReader {
  private static final long PAGE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long SCAN_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(5);

  private final RpcNode rpc;
  private final Membership membership;
  private final ConcurrencyLimiter limiter;

  ReplicaReader(RpcNode rpc, Membership membership) {
    this.rpc = rpc;
    this.membership = membership;
    limiter =
        new ConcurrencyLimiter(
            rpc.getEnvironment().eventLoop(), ShardSurvey.MAX_CONCURRENT_CALL_COUNT);
  }

  /**
   * Fences and lists the replicas of {@code members}. Reports those whose store has failed, which
   * count as absent.
   */
  void collectInventory(
      int shardId,
      List<Member> members,
      ShardInventory inventory,
      Consumer<Result<List<Member>>> callback) {
    FanOut.<Member, Optional<Member>>collectResults(
        members,
        (member, done) -> {
          var pages = new ArrayList<ShardInventoryPage>();
          limiter.<Result<Empty>>submitTask(
              taskDone ->
                  readPage(
                      member,
                      0,
                      ShardInventoryRequest.newBuilder().setShardId(shardId),
                      pages,
                      taskDone),
              result -> {
                if (result.isSuccess()) {
                  pages.forEach(page -> inventory.addPage(member.identity(), page));
                }
                done.accept(
                    result.hasErrorCode(ErrorCode.STORAGE_FAILED)
                        ? Result.ofValue(Optional.of(member))
                        : result.map(_ -> Optional.empty()));
              });
        },
        result ->
            callback.accept(
                result.map(failed -> failed.stream().flatMap(Optional::stream).toList())));
  }

  /** Brings the producer state of each replay's range to the end of its segments. */
  void replayProducers(
      List<ProducerReplay> replays, long expiryMillis, Consumer<Result<List<Empty>>> callback) {
    FanOut.<ProducerReplay, Empty>collectResults(
        replays,
        (replay, done) -> {
          replay.record().setProducerStateExpiryMillis(expiryMillis);
          limiter.submitTask(taskDone -> scanSegment(replay, 0, taskDone), done);
        },
        callback);
  }

  private void readPage(
      Member member,
      int loopIndex,
      ShardInventoryRequest.Builder request,
      List<ShardInventoryPage> pages,
      Consumer<Result<Empty>> callback) {
    if (loopIndex == member.info().getDataLoopCount()) {
      callback.accept(Result.DONE);
      return;
    }
    rpc.call(
        Endpoint.ofDataLoop(member.info(), loopIndex),
        ShardInventoryService.LIST_SHARD_INVENTORY,
        request.build(),
        PAGE_TIMEOUT_NANOS,
        Result.forwardFailure(
            callback,
            page -> {
              pages.add(page);
              if (page.getBroker().getStorageId() != member.identity().getStorageId()) {
                callback.accept(
                    Result.ofFailure(
                        ErrorCode.UNREACHABLE,
                        "broker %d has another data directory now"
                            .formatted(member.getBrokerId())));
              } else if (page.getHasMore()) {
                readPage(
                    member,
                    loopIndex,
                    request.setAfter(page.getEntriesList().getLast().getRange()),
                    pages,
                    callback);
              } else {
                readPage(member, loopIndex + 1, request.clearAfter(), pages, callback);
              }
            }));
  }

  /** After a failure, the next attempt's inventory no longer has the replica as complete. */
  private void scanSegment(ProducerReplay replay, int index, Consumer<Result<Empty>> callback) {
    if (index == replay.segments().size()) {
      callback.accept(Result.DONE);
      return;
    }
    ProducerReplay.Scan scan = replay.segments().get(index);
    ProducerCheckpoint start = replay.prepareScan(scan);
    if (start == null) {
      rpc.getEnvironment().eventLoop().execute(() -> scanSegment(replay, index + 1, callback));
      return;
    }
    int brokerId = scan.brokerId().orElseThrow();
    Member holder = membership.findMember(brokerId);
    if (holder == null) {
      callback.accept(
          Result.ofFailure(ErrorCode.UNREACHABLE, "broker " + brokerId + " has been removed"));
      return;
    }
    var request =
        ScanProducersRequest.newBuilder()
            .setStart(start)
            .setEndOffset(scan.segment().getEndOffset());
    rpc.call(
        Endpoint.ofRange(holder.info(), replay.rangeId()),
        ShardInventoryService.SCAN_PRODUCERS,
        request.build(),
        SCAN_TIMEOUT_NANOS,
        Result.forwardFailure(
            callback,
            checkpoint -> {
              replay.applyScan(scan, checkpoint);
              scanSegment(replay, index + 1, callback);
            }));
  }
}
