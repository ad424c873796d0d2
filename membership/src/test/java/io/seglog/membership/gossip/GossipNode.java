package io.seglog.membership.gossip;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.membership.Member;
import io.seglog.membership.TestBrokers;
import io.seglog.membership.gossip.identity.MembershipRefusedException;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.BrokerInfo;
import io.seglog.protocol.message.Hello;
import io.seglog.runtime.Address;
import io.seglog.runtime.Environment;
import io.seglog.runtime.config.Settings;
import io.seglog.runtime.rpc.RpcAcceptor;
import io.seglog.runtime.rpc.RpcNode;
import io.seglog.runtime.simulated.SimulatedMachine;
import io.seglog.runtime.simulated.SimulatedProcess;
import io.seglog.runtime.simulated.Simulator;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A simulated machine whose process runs only membership. */
final class GossipNode {
  final SimulatedMachine machine;
  BrokerInfo info;
  List<Address> seeds;
  String clusterId = "test-cluster";
  long storageId;
  @Nullable Throwable refusal;

  private final RandomGenerator random;
  private @Nullable MembershipService service;
  private @Nullable RpcNode rpcNode;

  GossipNode(Simulator simulator, BrokerInfo info, List<Address> seeds) {
    machine = simulator.addMachine(info.getHost());
    random = simulator.getRandom();
    storageId = random.nextLong();
    this.info = info;
    this.seeds = seeds;
  }

  /** Starts a new incarnation, killing the previous one if it runs. */
  void startProcess() {
    machine.killProcess();
    SimulatedProcess process = machine.startProcess();
    process.setFailureHandler(cause -> {
      assertThat(cause).isInstanceOf(MembershipRefusedException.class);
      refusal = cause;
    });
    Environment environment = process.createEnvironment("control");
    BrokerIdentity identity =
        BrokerIdentity.newBuilder()
            .setBrokerId(getBrokerId())
            .setStorageId(storageId)
            .setIncarnation(random.nextLong())
            .build();
    rpcNode =
        new RpcNode(
            environment, Hello.newBuilder().setClusterId(clusterId).setBroker(identity).build());
    var acceptor = new RpcAcceptor(environment.eventLoop(), clusterId, List.of(rpcNode));
    service =
        new MembershipService(
            identity,
            info,
            clusterId,
            seeds,
            process,
            environment,
            rpcNode,
            machine.getDisk(),
            Settings.DEFAULTS);
    try {
      environment.network().listen(getBindAddress(), acceptor::acceptConnection);
      service.startGossip(getBindAddress(), (_, exclusion) -> exclusion.run());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void wipeDisk() {
    machine.killProcess();
    machine.getDisk().wipeContents();
    storageId = random.nextLong();
  }

  int getBrokerId() {
    return info.getBrokerId();
  }

  Address getBindAddress() {
    return new Address(machine.getHostName(), TestBrokers.PORT);
  }

  MembershipService getService() {
    return Objects.requireNonNull(service);
  }

  RpcNode getRpcNode() {
    return Objects.requireNonNull(rpcNode);
  }

  BrokerIdentity getIdentity() {
    return getService().getLocalMember().identity();
  }

  /** Returns this node's view of {@code other}. */
  Member getMember(GossipNode other) {
    return Objects.requireNonNull(getService().findMember(other.getBrokerId()));
  }

  long getMetric(String name) {
    return getRpcNode().getEnvironment().metrics().getValue(name);
  }

  void addListener(Consumer<Member> listener) {
    getService().addListener(getRpcNode().getEnvironment().eventLoop(), listener);
  }
}
