package io.seglog.server.recovery;

import io.seglog.membership.Member;
import io.seglog.metadata.hosting.FoundingTerms;
import io.seglog.metadata.recovery.RecoverySource;
import io.seglog.metadata.recovery.ShardInventory;
import io.seglog.metadata.recovery.ShardRebuilder;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ListTopics;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.replication.ReplicationSettings;
import io.seglog.server.Broker;
import io.seglog.server.ControlLoop;
import io.seglog.server.recovery.ShardSurvey.Respondent;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt to recover a shard from a {@link RecoverySource}. It keeps no durable state of its
 * own: after a crash, either the old logs or the new snapshot are the source of the next attempt.
 */
public final class ShardRecovery {
  /** In the order in which they run. */
  public enum Step {
    SURVEY(1, "finding the newest survivor"),
    INVENTORY(2, "listing the data replicas"),
    REBUILD(3, "rebuilding the segment chains"),
    PRODUCERS(4, "reading producer state"),
    INSTALL(5, "starting the new voters"),
    ELECTION(6, "electing a leader");

    public final int number;
    final String description;

    Step(int number, String description) {
      this.number = number;
      this.description = description;
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(ShardRecovery.class);
  private static final long ELECTION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final Broker broker;
  private final ControlLoop control;
  private final RecoveryWorker worker;
  private final Consumer<Result<Empty>> callback;
  private final ReplicaReader reader;
  private Step step = Step.SURVEY;

  ShardRecovery(Broker broker, RecoveryWorker worker, Consumer<Result<Empty>> callback) {
    this.broker = broker;
    this.worker = worker;
    this.callback = callback;
    control = broker.controlLoop();
    reader = new ReplicaReader(control.rpc(), control.membership());
  }

  Step getStep() {
    return step;
  }

  /**
   * {@code survey} must have two voter candidates, one of which is the local broker.
   *
   * @param sourceTerm the last term of the source
   */
  void recoverShard(ShardInfo shard, ShardSurvey survey, RecoverySource source, long sourceTerm) {
    long foundingTerm =
        FoundingTerms.generateNextTerm(
            Math.max(
                sourceTerm,
                survey.findMax(
                    summary -> Math.max(summary.getFoundingTerm(), summary.getFenceTerm()))),
            control.environment().random());
    ShardInfo nextShard =
        shard.toBuilder()
            .clearTerm()
            .clearRevision()
            .clearLeaderId()
            .clearVoterIds()
            .clearRetainsChild()
            .clearNeedsParent()
            .setGeneration(FoundingTerms.getGeneration(foundingTerm))
            .build();
    LOG.warn("Recovering shard {} from {}", shard.getShardId(), source.description());
    step = Step.INVENTORY;
    var inventory = new ShardInventory();
    reader.collectInventory(
        shard.getShardId(),
        survey.respondents().stream().map(Respondent::member).toList(),
        inventory,
        continueWith(failedMembers -> {
          var inputs =
              new ShardRebuilder.Inputs(
                  nextShard,
                  Stream.of(
                          failedMembers.stream().map(Member::identity),
                          survey.streamPossiblyMissingStorages(),
                          // No source names those that were first used after its last entry.
                          control.membership().listLostStorages().stream())
                      .flatMap(Function.identity())
                      .toList(),
                  survey.listOutdatedStorages());
          step = Step.REBUILD;
          runOnWorker(
              () -> new ShardRebuilder(source, inventory, inputs),
              rebuilder ->
                  replayProducers(
                      rebuilder,
                      new GenerationFounder(
                          control.rpc(),
                          control.membership(),
                          survey,
                          nextShard.toBuilder().setFirstEpoch(rebuilder.getFirstEpoch()).build(),
                          foundingTerm)));
        }));
  }

  private void replayProducers(ShardRebuilder rebuilder, GenerationFounder founder) {
    step = Step.PRODUCERS;
    long lifetimeNanos = broker.context().settings().getValue(ReplicationSettings.PRODUCER_EXPIRY);
    reader.replayProducers(
        rebuilder.listProducerReplays(),
        rebuilder.getTimeMillis() + TimeUnit.NANOSECONDS.toMillis(lifetimeNanos),
        continueWith(_ ->
            runOnWorker(
                rebuilder::encodeSnapshot,
                chunks -> {
                  step = Step.INSTALL;
                  founder.foundGeneration(
                      chunks, continueWith(_ -> awaitLeader(founder.shard().getShardId())));
                })));
  }

  /** While the attempt runs, a poll does not mistake the first election for another outage. */
  private void awaitLeader(int shardId) {
    step = Step.ELECTION;
    control
        .router()
        .submitOperation(
            Operation.newBuilder()
                .setListTopics(ListTopics.newBuilder().setShardId(shardId).setLimit(1))
                .build(),
            ELECTION_TIMEOUT_NANOS,
            continueWith(_ -> {
              // Without a log, only the shard map keeps the next recovery from reusing the number.
              control.membership().saveHints();
              callback.accept(Result.DONE);
            }));
  }

  private <T> void runOnWorker(Supplier<T> task, Consumer<T> nextStep) {
    worker.runTask(task, continueWith(nextStep));
  }

  private <T> Consumer<Result<T>> continueWith(Consumer<T> nextStep) {
    return Result.forwardFailure(callback, nextStep);
  }
}
