package io.seglog.server;

import io.seglog.kafka.KafkaListener;
import io.seglog.protocol.Result;
import io.seglog.replication.maintenance.AuditProgress;
import io.seglog.runtime.EventLoop;
import io.seglog.runtime.Host;
import io.seglog.runtime.config.Settings;
import io.seglog.runtime.disk.Disk;
import io.seglog.runtime.loop.FanOut;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** A running broker, on a real or a simulated host. Call its methods on the control loop. */
public record Broker(
    BrokerContext context,
    ControlLoop controlLoop,
    List<DataLoop> dataLoops,
    KafkaListener kafkaListener) {

  /** Starts a broker. {@code callback} runs on its control loop once the listeners are bound. */
  public static void start(
      Host host, Disk disk, Settings settings, Consumer<Result<Broker>> callback) {
    new BrokerStartup(host, disk, settings, callback).startBroker();
  }

  /**
   * Returns whether the broker has joined an initialized cluster, its shards have caught up, and it
   * has reported the replicas that it lacks.
   */
  public boolean isReady() {
    return controlLoop.membership().isReady()
        && !controlLoop.membership().getShardMap().listShards().isEmpty()
        && controlLoop.shardHost().isCaughtUp()
        && controlLoop.access().admitsClients()
        && getAuditProgress().coversAvailableShards();
  }

  /** Thread-safe. */
  public AuditProgress getAuditProgress() {
    return dataLoops.getFirst().maintenance().getAuditProgress();
  }

  /** Returns the control loop's event loop. Thread-safe. */
  public EventLoop getEventLoop() {
    return controlLoop.environment().eventLoop();
  }

  /**
   * Runs {@code query} on each data loop, and passes the values to {@code callback} on the control
   * loop.
   */
  public <T> void queryDataLoops(
      BiConsumer<DataLoop, Consumer<T>> query, Consumer<List<T>> callback) {
    FanOut.<DataLoop, T>collectValues(
        dataLoops,
        (loop, done) ->
            loop.getEventLoop()
                .execute(() -> query.accept(loop, getEventLoop().bindCallback(done))),
        callback);
  }
}
