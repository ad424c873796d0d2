package io.seglog.metadata.admin;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.membership.Member;
import io.seglog.membership.gossip.MembershipService;
import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.BrokerInfo;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.Hello;
import io.seglog.protocol.message.PingResponse;
import io.seglog.runtime.Address;
import io.seglog.runtime.Environment;
import io.seglog.runtime.config.Settings;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.runtime.rpc.RpcAcceptor;
import io.seglog.runtime.rpc.RpcNode;
import io.seglog.runtime.simulated.SimulatedMachine;
import io.seglog.runtime.simulated.SimulatedProcess;
import io.seglog.runtime.simulated.Simulator;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The brokers of one host share its wall clock. */
class ClusterTimeRequestTest {
  private static final String CLUSTER_ID = "test-cluster";
  private static final int FIRST_PORT = 9000;
  private static final Duration CLOCK_OFFSET = Duration.ofHours(1);

  private final Simulator simulator = new Simulator(1);
  private final Map<Character, SimulatedMachine> machinesByHost = new TreeMap<>();
  private final List<MembershipService> memberships = new ArrayList<>();
  private final RpcNode client =
      new RpcNode(
          simulator.addMachine("client").startProcess().createEnvironment("client"),
          Hello.getDefaultInstance());

  @ParameterizedTest(name = "hosts={0} wrongHost={1} expectedWrongHosts={2}")
  @CsvSource({
    "aabbcc, a, ''",
    "aabbcc, b, ''",
    "aabbcc, c, ''",
    "abcabc, a, ''",
    "aaaabc, a, ''",
    "abb, a, ''",
    "aabb, a, aa",
  })
  void wrongClockOfOneHostReachesNoOtherHost(
      String hosts, char wrongHost, String expectedWrongHosts) throws IOException {
    startBrokers(hosts);

    shiftWallClock(wrongHost);

    assertThat(listHostsWithWrongTime()).isEqualTo(expectedWrongHosts);
  }

  @Test
  void wrongClocksOfTwoHostsDoNotReachWholeCluster() throws IOException {
    startBrokers("abcdefgh");

    shiftWallClock('a');
    shiftWallClock('b');

    assertThat(listHostsWithWrongTime()).doesNotContain("c", "d", "e", "f", "g");
  }

  private void shiftWallClock(char host) {
    requireNonNull(machinesByHost.get(host)).shiftWallClock(CLOCK_OFFSET);
  }

  /** Returns the host of each broker whose answer differs from the client's correct clock. */
  private String listHostsWithWrongTime() {
    var hosts = new StringBuilder();
    for (MembershipService membership : memberships) {
      Member broker = membership.getLocalMember();
      Result<PingResponse> result =
          simulator.awaitResult(callback ->
              client.call(
                  Endpoint.ofControlLoop(broker.info()),
                  ClientMethods.READ_CLUSTER_TIME,
                  Empty.getDefaultInstance(),
                  Duration.ofSeconds(5).toNanos(),
                  callback));
      long offsetMillis =
          result.getValue().getEpochMillis() - client.getEnvironment().clock().getEpochMillis();
      if (Math.abs(offsetMillis) > CLOCK_OFFSET.toMillis() / 2) {
        hosts.append(broker.info().getHost());
      }
    }
    return hosts.toString();
  }

  /** The character of {@code hosts} at each broker id is the name of that broker's host. */
  private void startBrokers(String hosts) throws IOException {
    var seed = new Address(hosts.substring(0, 1), FIRST_PORT);
    for (int brokerId = 0; brokerId < hosts.length(); brokerId++) {
      startBroker(
          brokerId, machinesByHost.computeIfAbsent(hosts.charAt(brokerId), this::startHost), seed);
    }
    simulator.runFor(Duration.ofSeconds(20));
    assertThat(memberships)
        .allMatch(membership -> membership.listMembers().size() == hosts.length());
  }

  private SimulatedMachine startHost(char host) {
    SimulatedMachine machine = simulator.addMachine(String.valueOf(host));
    machine.startProcess();
    return machine;
  }

  private void startBroker(int brokerId, SimulatedMachine machine, Address seed)
      throws IOException {
    SimulatedProcess process = machine.getProcess();
    Environment environment = process.createEnvironment("control-" + brokerId);
    var identity =
        BrokerIdentity.newBuilder()
            .setBrokerId(brokerId)
            .setStorageId(1 + brokerId)
            .setIncarnation(1 + brokerId)
            .build();
    var info =
        BrokerInfo.newBuilder()
            .setBrokerId(brokerId)
            .setHost(machine.getHostName())
            .setPort(FIRST_PORT + brokerId)
            .setDataLoopCount(1)
            .build();
    var rpc =
        new RpcNode(
            environment, Hello.newBuilder().setClusterId(CLUSTER_ID).setBroker(identity).build());
    var membership =
        new MembershipService(
            identity,
            info,
            CLUSTER_ID,
            List.of(seed),
            process,
            environment,
            rpc,
            simulator.addMachine("disk-" + brokerId).getDisk(),
            Settings.DEFAULTS);
    rpc.registerMethod(
        ClientMethods.READ_CLUSTER_TIME,
        call -> new ClusterTimeRequest(rpc, call).pingPeers(membership));
    Address address = Endpoint.ofControlLoop(info).address();
    var acceptor = new RpcAcceptor(environment.eventLoop(), CLUSTER_ID, List.of(rpc));
    environment.network().listen(address, acceptor::acceptConnection);
    membership.startGossip(address, (_, _) -> {});
    memberships.add(membership);
  }
}
