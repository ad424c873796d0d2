package io.seglog.replication.recovery;

import io.seglog.membership.Member;
import io.seglog.metadata.state.ReplicaSet;
import io.seglog.protocol.Result;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.SalvagedContents;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.protocol.message.UpdateReplica;
import io.seglog.replication.peer.PeerContext;
import io.seglog.replication.read.ReplicaChecker;
import io.seglog.runtime.loop.FanOut;
import io.seglog.storage.StoredSegment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives a sealed segment whose replicas are all lost or incomplete a complete local replica, with
 * empty batches at the offsets that no surviving replica can read. Repair then copies it as usual.
 */
public final class UncleanSegmentRebuilder {
  private static final Logger LOG = LoggerFactory.getLogger(UncleanSegmentRebuilder.class);
  private static final long UPDATE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final PeerContext context;
  private final Recoveries recoveries;
  private final ReplicaChecker checker;

  /** The copy of a large segment outlasts a request, whose retries join it. */
  private final Map<SegmentId, List<Consumer<Result<Empty>>>> callbacksBySegment = new HashMap<>();

  public UncleanSegmentRebuilder(Recoveries recoveries, ReplicaChecker checker) {
    this.recoveries = recoveries;
    this.checker = checker;
    context = recoveries.context;
  }

  /** Changes nothing unless the shard lists only lost replicas as complete. */
  public void rebuildSegment(SegmentId segmentId, Consumer<Result<Empty>> callback) {
    List<Consumer<Result<Empty>>> callbacks =
        callbacksBySegment.computeIfAbsent(segmentId, _ -> new ArrayList<>());
    callbacks.add(callback);
    if (callbacks.size() == 1) {
      checkSegment(
          segmentId,
          result -> {
            callbacksBySegment.remove(segmentId);
            callbacks.forEach(waiting -> waiting.accept(result));
          });
    }
  }

  private void checkSegment(SegmentId segmentId, Consumer<Result<Empty>> callback) {
    checker.checkReplica(
        segmentId,
        Result.forwardFailure(
            callback,
            status -> {
              SegmentInfo segment = status.getSegment();
              ReplicaSet replicaSet = ReplicaSet.fromSegment(segment);
              if (!segment.hasEndOffset() || replicaSet.isComplete(context.loop().identity())) {
                callback.accept(Result.DONE);
              } else if (replicaSet.hasLostAllCopies(context.loop().membership()::isLost)) {
                findSources(
                    segmentId,
                    segment,
                    Result.forwardFailure(
                        callback, sources -> copyBatches(segmentId, segment, sources, callback)));
              } else {
                callback.accept(createRefusal(segmentId));
              }
            }));
  }

  /**
   * Fails unless every broker answers or is lost. A repair lists its copy only once it is complete,
   * so any broker may hold records that the listed replicas lack.
   */
  private void findSources(
      SegmentId segmentId,
      SegmentInfo segment,
      Consumer<Result<List<UncleanRebuild.Source>>> callback) {
    BrokerIdentity local = context.loop().identity();
    ReplicaSet replicaSet = ReplicaSet.fromSegment(segment);
    Stream<BrokerIdentity> unlistedBrokers =
        context.loop().membership().listMembers().stream()
            .map(Member::identity)
            .filter(broker -> replicaSet.findIndex(broker.getStorageId()) < 0);
    Stream<BrokerIdentity> otherSurvivors =
        Stream.concat(segment.getReplicasList().stream(), unlistedBrokers)
            .filter(replica ->
                replica.getStorageId() != local.getStorageId()
                    && !context.loop().membership().isLost(replica));
    FanOut.<BrokerIdentity, UncleanRebuild.Source>collectResults(
        Stream.concat(Stream.of(local), otherSurvivors).toList(),
        (replica, done) ->
            context
                .requests()
                .fenceReplica(
                    replica.getBrokerId(),
                    segmentId,
                    result ->
                        done.accept(
                            UncleanRebuild.createSource(replica, result, segment.getEndOffset()))),
        callback);
  }

  private void copyBatches(
      SegmentId segmentId,
      SegmentInfo segment,
      List<UncleanRebuild.Source> sources,
      Consumer<Result<Empty>> callback) {
    long baseOffset = segment.getBaseOffset();
    new UncleanRebuild(
            context,
            new TailCopier(context, recoveries.tails, segmentId, baseOffset),
            segmentId,
            baseOffset,
            sources,
            Result.forwardFailure(callback, rebuilt -> recordLoss(segment, rebuilt, callback)))
        .copySealedSegment(segment);
  }

  /**
   * Marks the segment before its new replica is published, which maintenance could otherwise report
   * as complete. The shard refuses the mark if another replica has become complete meanwhile.
   */
  private void recordLoss(
      SegmentInfo segment, StoredSegment rebuilt, Consumer<Result<Empty>> callback) {
    LOG.warn(
        "an unclean seal kept sizeBytes={} of {} of the sealed segment={}",
        rebuilt.getSizeBytes(),
        segment.getSizeBytes(),
        rebuilt.getSegmentId());
    if (rebuilt.getSizeBytes() == segment.getSizeBytes()) {
      publishReplica(segment, rebuilt, callback);
      return;
    }
    var contents = SalvagedContents.newBuilder().setSizeBytes(rebuilt.getSizeBytes());
    segment.getReplicasList().stream()
        .filter(context.loop().membership()::isLost)
        .forEach(replica -> contents.addLostStorageIds(replica.getStorageId()));
    submitUpdate(
        rebuilt.getSegmentId(),
        UpdateReplica.newBuilder().setComplete(false).setSalvaged(contents),
        result -> {
          if (result.isSuccess()
              && ReplicaSet.fromSegment(result.getValue())
                  .hasLostAllCopies(replica ->
                      contents.getLostStorageIdsList().contains(replica.getStorageId()))) {
            publishReplica(result.getValue(), rebuilt, callback);
          } else {
            context.loop().store().deleteSegment(rebuilt);
            callback.accept(result.flatMap(_ -> createRefusal(rebuilt.getSegmentId())));
          }
        });
  }

  private static Result<Empty> createRefusal(SegmentId segmentId) {
    return Result.ofFailure(
        ErrorCode.RANGE_UNAVAILABLE,
        "segmentId=%s has a complete replica that is not known to be lost".formatted(segmentId));
  }

  private void publishReplica(
      SegmentInfo segment, StoredSegment rebuilt, Consumer<Result<Empty>> callback) {
    SegmentId segmentId = rebuilt.getSegmentId();

    recoveries.followers.releaseSegment(segmentId);
    context.loop().store().publishReplacement(rebuilt);
    Consumer<Result<Empty>> lastStep =
        result -> {
          // The segment may have been deleted during the copy. An earlier check would delete the
          // unlisted replica if three lost ones are listed as complete.
          recoveries.followers.reportUnresolved(segmentId);
          callback.accept(result);
        };
    recoveries.awaitDurability(
        Result.forwardFailure(lastStep, _ -> registerReplica(segmentId, segment, lastStep)));
  }

  private void registerReplica(
      SegmentId segmentId, SegmentInfo segment, Consumer<Result<Empty>> callback) {
    Runnable reportCompletion =
        () ->
            submitUpdate(
                segmentId,
                UpdateReplica.newBuilder().setComplete(true),
                result -> callback.accept(result.map(_ -> Empty.getDefaultInstance())));
    if (ReplicaSet.fromSegment(segment).findIndex(context.loop().identity().getStorageId()) >= 0) {
      reportCompletion.run();
      return;
    }
    // A set names each broker once, so a new directory must replace its broker's previous one.
    Optional<BrokerIdentity> replaced =
        segment.getReplicasList().stream()
            .filter(context.loop().membership()::isLost)
            .max(Comparator.comparing(replica -> context.isLocalBroker(replica.getBrokerId())));
    if (replaced.isEmpty()) {
      callback.accept(
          Result.ofFailure(
              ErrorCode.RANGE_UNAVAILABLE,
              "segmentId=%s no longer lists this broker".formatted(segmentId)));
      return;
    }
    submitUpdate(
        segmentId,
        UpdateReplica.newBuilder().setReplacedStorageId(replaced.get().getStorageId()),
        Result.forwardFailure(callback, _ -> reportCompletion.run()));
  }

  private void submitUpdate(
      SegmentId segmentId, UpdateReplica.Builder update, Consumer<Result<SegmentInfo>> callback) {
    update.getReplicaBuilder().setSegment(segmentId.toKey()).setBroker(context.loop().identity());
    context
        .loop()
        .metadata()
        .submitOperation(
            Operation.newBuilder().setUpdateReplica(update).build(),
            UPDATE_TIMEOUT_NANOS,
            result -> callback.accept(result.map(reply -> reply.getReplicaStatus().getSegment())));
  }
}
