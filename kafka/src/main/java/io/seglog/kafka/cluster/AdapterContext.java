package io.seglog.kafka.cluster;

import io.seglog.kafka.connection.KafkaCall;
import io.seglog.kafka.connection.KafkaSettings;
import io.seglog.kafka.connection.PauseBacklog;
import io.seglog.kafka.gateway.GatewaySelector;
import io.seglog.membership.Member;
import io.seglog.membership.Membership;
import io.seglog.metadata.MetadataService;
import io.seglog.metadata.admin.TopicAdmin;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.runtime.Environment;
import io.seglog.runtime.EventLoop;
import io.seglog.runtime.config.Settings;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The broker as seen from {@code localLoop}, the data loop on which a handler runs. */
public record AdapterContext(
    BrokerServices broker, RangeServices localLoop, PauseBacklog pauseBacklog) {
  public Environment getEnvironment() {
    return localLoop.context().environment();
  }

  public EventLoop getEventLoop() {
    return localLoop.getEventLoop();
  }

  public long getNanoTime() {
    return getEnvironment().clock().getNanoTime();
  }

  public Settings getSettings() {
    return localLoop.context().settings();
  }

  /** Returns this loop's share of {@link KafkaSettings#MEMORY_BYTES}. */
  public long getLoopMemoryBytes() {
    return RangeServices.getLoopMemoryBytes(localLoop.context());
  }

  public LongAdder registerCounter(String name, String help) {
    return getEnvironment().metrics().registerCounter(name, help);
  }

  public Membership getMembership() {
    return localLoop.context().membership();
  }

  public GatewaySelector createGatewaySelector(KafkaCall<?> call) {
    return new GatewaySelector(
        getMembership(),
        call.getConnection().getNetwork(),
        call.getConnection().getRemoteAddress().host(),
        call.getHeader().clientId());
  }

  /** Returns whether this broker is the gateway of {@code call}, and should no longer be. */
  public boolean shouldReleaseClient(KafkaCall<?> call) {
    return call.getConnection().getProfile().usesGateway()
        && createGatewaySelector(call).shouldReleaseClient();
  }

  public MetadataService getMetadata() {
    return localLoop.context().metadata();
  }

  public TopicAdmin createTopicAdmin() {
    return new TopicAdmin(
        localLoop.context().rpc(), getMetadata(), getMembership(), broker.shardMap());
  }

  public RangeServices getOwnerLoop(RangeId rangeId) {
    return broker.dataLoops().get(rangeId.getLoopIndex(broker.dataLoops().size()));
  }

  public boolean isLocal(RangeServices loop) {
    return loop.context().loopIndex() == localLoop.context().loopIndex();
  }

  /** Runs {@code task} on {@code loop}: inline if that is the local loop. */
  public void runOnLoop(RangeServices loop, Runnable task) {
    if (isLocal(loop)) {
      task.run();
    } else {
      loop.getEventLoop().execute(task);
    }
  }

  /** Runs {@code task} on the local loop, for a caller that runs on {@code loop}. */
  public void returnFromLoop(RangeServices loop, Runnable task) {
    if (isLocal(loop)) {
      task.run();
    } else {
      getEventLoop().execute(task);
    }
  }

  /** Runs {@code operation} on the control loop, and {@code callback} on the local loop. */
  public <T> void callControlLoop(Consumer<Consumer<T>> operation, Consumer<T> callback) {
    Consumer<T> respond = getEventLoop().bindCallback(callback);
    broker.controlLoop().execute(() -> operation.accept(respond));
  }

  public List<Member> listLiveVoters(ShardInfo shard) {
    return shard.getVoterIdsList().stream()
        .flatMap(brokerId -> Stream.ofNullable(getMembership().findMember(brokerId)))
        .filter(member -> !member.isDead())
        .toList();
  }
}
