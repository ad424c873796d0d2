package io.seglog.replication.testing;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.seglog.membership.Member;
import io.seglog.membership.placement.RingPlacement;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.ReplicaMethods;
import io.seglog.protocol.Result;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.BrokerInfo;
import io.seglog.protocol.message.BrokerLoad;
import io.seglog.protocol.message.BrokerState;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.FenceRequest;
import io.seglog.protocol.message.FenceResponse;
import io.seglog.protocol.message.Hello;
import io.seglog.protocol.message.Liveness;
import io.seglog.replication.AppendListener;
import io.seglog.replication.AppendOptions;
import io.seglog.replication.DataLoopContext;
import io.seglog.replication.LeaderRange;
import io.seglog.replication.RangeLeaders;
import io.seglog.replication.Replication;
import io.seglog.replication.fairness.BrokerTenants;
import io.seglog.runtime.Address;
import io.seglog.runtime.Environment;
import io.seglog.runtime.config.Settings;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.runtime.rpc.RpcAcceptor;
import io.seglog.runtime.rpc.RpcNode;
import io.seglog.runtime.simulated.SimulatedDisk;
import io.seglog.runtime.simulated.SimulatedMachine;
import io.seglog.runtime.simulated.SimulatedProcess;
import io.seglog.storage.SegmentStore;
import io.seglog.storage.SegmentStores;
import io.seglog.storage.StoredSegment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** One data loop and its store on a simulated machine. */
public final class TestBroker {
  private static final int PORT = 9093;
  private static final String CLUSTER_ID = "test";

  private final TestCluster cluster;
  private final BrokerInfo info;
  private final SimulatedMachine machine;
  private long storageId;
  private boolean declaredLost;
  private Member member;
  private DataLoopContext context;
  private Replication replication;

  TestBroker(TestCluster cluster, int brokerId) {
    this.cluster = cluster;
    info =
        BrokerInfo.newBuilder()
            .setBrokerId(brokerId)
            .setHost("broker" + brokerId)
            .setPort(PORT)
            .setDatacenter("dc" + brokerId % 3)
            .setRack("rack" + brokerId)
            .setDataLoopCount(1)
            .build();
    machine = cluster.getSimulator().addMachine(info.getHost());
    storageId = cluster.getSimulator().getRandom().nextLong();
  }

  public int getId() {
    return info.getBrokerId();
  }

  public SimulatedMachine getMachine() {
    return machine;
  }

  public SimulatedDisk getDisk() {
    return machine.getDisk();
  }

  public DataLoopContext getContext() {
    return context;
  }

  public Replication getReplication() {
    return replication;
  }

  public long getMetric(String name) {
    return context.environment().metrics().getValue(name);
  }

  /** Returns the end offset of the local replica, or -1. */
  public long getStoredEndOffset(SegmentId segmentId) {
    StoredSegment stored = context.store().findSegment(segmentId);
    return stored == null ? -1 : stored.getEndOffset();
  }

  /** Kills the process if it runs, and starts a new incarnation. */
  public void restart() {
    restartUnannounced();
    setState(BrokerState.ACTIVE);
  }

  /** As {@link #restart}, but the other brokers keep seeing the previous incarnation. */
  public void restartUnannounced() {
    kill();
    SimulatedProcess process = machine.startProcess();
    Environment environment = process.createEnvironment("data");
    var identity =
        BrokerIdentity.newBuilder()
            .setBrokerId(getId())
            .setStorageId(storageId)
            .setIncarnation(environment.random().nextLong())
            .build();
    Settings settings = cluster.getSettings();
    Result<SegmentStore> store =
        cluster
            .getSimulator()
            .awaitResult(callback ->
                SegmentStores.openStore(process, environment, getDisk(), settings, 0, 1, callback));
    var rpc =
        new RpcNode(
            environment, Hello.newBuilder().setClusterId(CLUSTER_ID).setBroker(identity).build());
    var membership = new TestMembership(cluster, getId());
    context =
        new DataLoopContext(
            0,
            1,
            identity,
            settings,
            environment,
            rpc,
            store.getValue(),
            cluster.getShard().connectBroker(getId(), environment.eventLoop()),
            membership,
            new RingPlacement(membership, () -> membership.listMembers().size()));
    replication =
        new Replication(
            context,
            process,
            getDisk(),
            new BrokerTenants(context.environment().clock().getNanoTime()));
    var acceptor = new RpcAcceptor(environment.eventLoop(), CLUSTER_ID, List.of(rpc, rpc));
    try {
      environment.network().listen(new Address(info.getHost(), PORT), acceptor::acceptConnection);
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }

  public void restartWithEmptyDisk() {
    kill();
    getDisk().wipeContents();
    storageId++;
    restart();
  }

  public void kill() {
    machine.killProcess();
  }

  public void setPaused(boolean paused) {
    machine.getProcess().setPaused(paused);
  }

  public void setState(BrokerState state) {
    member =
        new Member(
            context.identity(), info, Liveness.ALIVE, 0, state, BrokerLoad.getDefaultInstance());
  }

  /** Makes every member table list this broker as unable to lead another range. */
  public void reportRangeLimit() {
    BrokerLoad load = BrokerLoad.newBuilder().setAtRangeLimit(true).build();
    member = new Member(context.identity(), info, Liveness.ALIVE, 0, member.state(), load);
  }

  /** Kills the process, and makes every member table list it as dead. */
  public void killAndMarkDead() {
    kill();
    Member alive = getMember();
    member = new Member(alive.identity(), info, Liveness.DEAD, 0, alive.state(), alive.load());
  }

  public void declareLost() {
    declaredLost = true;
    setState(BrokerState.DECOMMISSIONING);
  }

  /** Submits a copy of {@code bytes} on the broker's loop. A dead broker never answers. */
  public void submitAppend(RangeId rangeId, ByteBuf bytes, Consumer<Result<Long>> callback) {
    var batch = new BatchView();
    batch.wrapBuffer(Unpooled.wrappedBuffer(ByteBufUtil.getBytes(bytes)), 0);
    var listener =
        new AppendListener() {
          @Override
          public void onAppendCommitted(int tag, long baseOffset, LeaderRange range) {
            callback.accept(Result.ofValue(baseOffset));
          }

          @Override
          public void onAppendFailed(int tag, Failure failure) {
            callback.accept(Result.ofFailure(failure));
          }
        };
    RangeLeaders leaders = replication.getRangeLeaders();
    context
        .environment()
        .eventLoop()
        .execute(() ->
            leaders.appendBatch(
                rangeId,
                batch,
                AppendOptions.ofWriter(
                    batch.getProducerId(), /* isClientInLocalDatacenter= */ false),
                listener,
                0));
  }

  /** Submits an append, and returns a list that receives its result. */
  public List<Result<Long>> startAppend(RangeId rangeId, ByteBuf bytes) {
    var results = new ArrayList<Result<Long>>();
    submitAppend(rangeId, bytes, results::add);
    return results;
  }

  public Result<Long> awaitAppend(RangeId rangeId, ByteBuf bytes) {
    return cluster.getSimulator().awaitResult(callback -> submitAppend(rangeId, bytes, callback));
  }

  public Result<LeaderRange> loadRange(RangeId rangeId) {
    return cluster
        .getSimulator()
        .awaitResult(callback -> replication.getRangeLeaders().loadRange(rangeId, callback));
  }

  /** Sends a FENCE request to this broker, and waits for the response. */
  public void fenceSegment(SegmentId segmentId) {
    var request = FenceRequest.newBuilder().addSegments(segmentId.toKey()).build();
    Result<FenceResponse> result =
        cluster
            .getSimulator()
            .awaitResult(callback ->
                context
                    .rpc()
                    .call(
                        Endpoint.ofDataLoop(info, 0),
                        ReplicaMethods.FENCE,
                        request,
                        TimeUnit.SECONDS.toNanos(5),
                        callback));
    assertThat(result.isSuccess()).isTrue();
  }

  Member getMember() {
    return member;
  }

  boolean isDeclaredLost() {
    return declaredLost;
  }
}
