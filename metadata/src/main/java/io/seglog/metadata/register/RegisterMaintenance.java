package io.seglog.metadata.register;

import io.seglog.metadata.state.RegisterTable;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.Ballot;
import io.seglog.protocol.message.RegisterOperation;
import io.seglog.protocol.message.RegisterReply;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The register work of a shard's leader during one term. It has no timer, and sends nothing unless
 * an entry lacks a value or an interval awaits its rebuild.
 */
public final class RegisterMaintenance {
  /** Twelve days of a ballot counter, which exceeds the error of any plausible clock. */
  private static final long LOST_BALLOT_MARGIN = 1L << 40;

  /**
   * The shard that the local broker leads.
   *
   * @param log proposes an operation to this replica's log, never to another generation's
   * @param clockSampler reports a time that has passed by the clocks of a majority of the voters,
   *     unless the term ends first
   */
  public record LocalShard(
      int shardId,
      long foundingTerm,
      RegisterTable table,
      BiConsumer<RegisterOperation, Consumer<Result<RegisterReply>>> log,
      Consumer<LongConsumer> clockSampler) {}

  private final class Rebuild {
    final Acceptors acceptors;
    boolean isRunning;

    Rebuild(Acceptors acceptors) {
      this.acceptors = acceptors;
    }

    void runTick() {
      if (!isRunning && shard.table().isRebuilding(acceptors.interval())) {
        isRunning = true;
        new IntervalRebuilder(
                client.getProposer(),
                shard,
                acceptors,
                RegisterMaintenance.this::getLossFloor,
                _ -> isRunning = false)
            .startRebuild();
      }
    }
  }

  private final RegisterClient client;
  private final LocalShard shard;
  private final RegisterCleaner cleaner;
  private final RegisterSweeper sweeper;
  private List<Rebuild> rebuilds = List.of();
  private @Nullable Ballot lossFloor;

  public RegisterMaintenance(RegisterClient client, LocalShard shard) {
    this.client = client;
    this.shard = shard;
    cleaner = new RegisterCleaner(client, shard.table());
    sweeper = new RegisterSweeper(client, shard);
  }

  /** Call it once a second. */
  public void runTick() {
    if (rebuilds.isEmpty() && shard.table().getGenerationNumber() > 0) {
      rebuilds =
          client.getAcceptorMap().listIntervals(shard.shardId()).stream()
              .map(Rebuild::new)
              .toList();
    }
    rebuilds.forEach(Rebuild::runTick);
    cleaner.runTick();
    sweeper.runTick();
  }

  /** Exceeds the ballots that only the lost acceptors knew, with which proposers skip a Prepare. */
  private Ballot getLossFloor() {
    if (lossFloor == null) {
      BallotGenerator ballots = client.getProposer().ballots();
      long counter =
          ballots.generateBallot().getCounter()
              + LOST_BALLOT_MARGIN * shard.table().getGenerationNumber();
      lossFloor = Ballot.newBuilder().setCounter(counter).build();
      ballots.observeBallot(lossFloor);
    }
    return lossFloor;
  }
}
