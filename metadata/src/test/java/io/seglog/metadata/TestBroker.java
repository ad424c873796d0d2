package io.seglog.metadata;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.seglog.membership.Membership;
import io.seglog.membership.ShardMap;
import io.seglog.membership.gossip.MembershipService;
import io.seglog.metadata.admin.MetadataHandler;
import io.seglog.metadata.admin.TopicAdmin;
import io.seglog.metadata.hosting.ShardApplication;
import io.seglog.metadata.hosting.ShardGroup;
import io.seglog.metadata.hosting.ShardHost;
import io.seglog.metadata.leader.ShardServer;
import io.seglog.metadata.register.RegisterClient;
import io.seglog.metadata.routing.ShardRouter;
import io.seglog.metadata.state.ShardState;
import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.ReplicaMethods;
import io.seglog.protocol.Result;
import io.seglog.protocol.RpcMethod;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.BrokerInfo;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.FenceRequest;
import io.seglog.protocol.message.FenceResponse;
import io.seglog.protocol.message.FindOffsetResponse;
import io.seglog.protocol.message.Hello;
import io.seglog.protocol.message.shard.CommandBatch;
import io.seglog.runtime.Address;
import io.seglog.runtime.Environment;
import io.seglog.runtime.Host;
import io.seglog.runtime.config.Settings;
import io.seglog.runtime.rpc.ChannelGuard;
import io.seglog.runtime.rpc.RpcAcceptor;
import io.seglog.runtime.rpc.RpcCall;
import io.seglog.runtime.rpc.RpcNode;
import io.seglog.runtime.simulated.SimulatedMachine;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One process with real gossip, Raft and shards, and a data loop that only records requests. */
public final class TestBroker {
  /** The commit offset that the data loop reports for every range. */
  public static final long COMMIT_OFFSET = 50;

  private static final int PORT = 9093;
  private static final String CLUSTER_ID = "test";

  public final SimulatedMachine machine;
  public final BrokerIdentity identity;
  public final BrokerInfo info;
  public final Environment environment;
  public final MembershipService membership;
  public final ShardRouter router;
  public final MetadataService dataLoopService;
  public final TopicAdmin admin;
  public final Set<SegmentId> fencedSegments = new TreeSet<>();
  public final Set<SegmentId> deletedSegments = new TreeSet<>();
  public final Set<RangeId> changedRanges = new TreeSet<>();
  public final Set<RangeId> recoveredRanges = new TreeSet<>();
  public boolean refusesFences;

  /**
   * The version with which the shard replicas apply each command, as if it came from an old log.
   */
  public int commandVersion = ShardState.COMMAND_VERSION;

  /** Is installed on each channel that sends a metadata request. */
  public @Nullable ChannelGuard clientGuard;

  /** Makes the member table throw, for the shard leaders only. */
  public boolean failsMemberQueries;

  TestBroker(int brokerId, SimulatedMachine machine, Settings settings) {
    this.machine = machine;
    Host host = machine.startProcess();
    environment = host.createEnvironment("control");
    identity =
        BrokerIdentity.newBuilder()
            .setBrokerId(brokerId)
            .setStorageId(100L + brokerId)
            .setIncarnation(environment.random().nextLong() | 1)
            .build();
    info =
        BrokerInfo.newBuilder()
            .setBrokerId(brokerId)
            .setHost(machine.getHostName())
            .setPort(PORT)
            .setDatacenter("dc" + brokerId % 3)
            .setRack("r" + brokerId)
            .setDataLoopCount(1)
            .build();
    Hello hello = Hello.newBuilder().setClusterId(CLUSTER_ID).setBroker(identity).build();
    var control = new RpcNode(environment, hello);
    var data = new RpcNode(host.createEnvironment("data"), hello);
    List<Address> seeds = List.of(new Address("b0", PORT), new Address("b1", PORT));
    membership =
        new MembershipService(
            identity,
            info,
            CLUSTER_ID,
            seeds,
            host,
            environment,
            control,
            machine.getDisk(),
            settings);
    ShardMap shardMap = membership.getShardMap();
    router = new ShardRouter(control, membership, shardMap, settings);
    dataLoopService = router.createLoopService(data.getEnvironment().eventLoop());
    admin = new TopicAdmin(control, router, membership, shardMap);
    MetadataHandler.register(
        control,
        admin,
        (callAdmin, channel) -> {
          if (clientGuard != null) {
            channel.setGuard(clientGuard);
          }
          return callAdmin;
        },
        membership);
    registerDataMethods(data);
    var shards = new ShardServer(control, wrapMembership(), membership.getPlacement(), settings);
    shards.setRegisterClient(
        new RegisterClient(
            environment, router, shardMap::listShards, identity.getIncarnation(), 0));
    var acceptor = new RpcAcceptor(environment.eventLoop(), CLUSTER_ID, List.of(control, data));
    var address = new Address(machine.getHostName(), PORT);
    try {
      environment.network().listen(address, acceptor::acceptConnection);
      membership.startGossip(address, (_, exclusion) -> exclusion.run());
      ShardHost.start(
          host,
          control,
          machine.getDisk(),
          settings,
          membership,
          shardMap,
          overrideCommandVersion(shards));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public int getBrokerId() {
    return identity.getBrokerId();
  }

  private <R> ShardApplication.Factory<R> overrideCommandVersion(
      ShardApplication.Factory<R> factory) {
    return new ShardApplication.Factory<>() {
      @Override
      @SuppressWarnings("unchecked") // The proxy implements the interface of its delegate.
      public ShardApplication<R> createApplication(ShardGroup<R> group) {
        ShardApplication<R> application = factory.createApplication(group);
        return (ShardApplication<R>)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ShardApplication.class},
                (_, method, arguments) -> {
                  if (method.getName().equals("applyCommand")) {
                    arguments[0] =
                        CommandBatch.parseFrom((ByteString) arguments[0]).toBuilder()
                            .setVersion(commandVersion)
                            .build()
                            .toByteString();
                  }
                  try {
                    return method.invoke(application, arguments);
                  } catch (InvocationTargetException e) {
                    throw e.getCause();
                  }
                });
      }
    };
  }

  private Membership wrapMembership() {
    return (Membership)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Membership.class},
            (_, method, arguments) -> {
              if (failsMemberQueries && method.getName().equals("isLost")) {
                throw new IllegalStateException("injected failure");
              }
              return method.invoke(membership, arguments);
            });
  }

  private void registerDataMethods(RpcNode data) {
    registerNotice(
        data,
        ReplicaMethods.DELETE_REPLICAS,
        request ->
            request.getSegmentsList().forEach(key -> deletedSegments.add(SegmentId.fromKey(key))));
    registerNotice(
        data,
        ReplicaMethods.RANGE_CHANGE,
        request -> request.getRangesList().forEach(key -> changedRanges.add(RangeId.fromKey(key))));
    registerNotice(
        data,
        ReplicaMethods.RECOVER,
        request ->
            request
                .getSegmentsList()
                .forEach(segment -> recoveredRanges.add(RangeId.fromKey(segment.getRange()))));
    data.registerMethod(
        ClientMethods.FIND_OFFSET,
        call ->
            call.sendResponse(FindOffsetResponse.newBuilder().setOffset(COMMIT_OFFSET).build()));
    data.registerMethod(ReplicaMethods.FENCE, this::handleFence);
  }

  private void handleFence(RpcCall<FenceRequest, FenceResponse> call) {
    if (refusesFences) {
      call.sendFailure(ErrorCode.STORAGE_FAILED, "injected failure");
    } else {
      call.getRequest()
          .getSegmentsList()
          .forEach(key -> fencedSegments.add(SegmentId.fromKey(key)));
      call.sendResponse(FenceResponse.newBuilder().setBroker(identity).build());
    }
  }

  private static <Q extends MessageLite> void registerNotice(
      RpcNode data, RpcMethod<Q, Empty> method, Consumer<Q> recorder) {
    data.registerMethod(
        method,
        call -> {
          recorder.accept(call.getRequest());
          call.sendResult(Result.DONE);
        });
  }
}
