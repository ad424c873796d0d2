package io.seglog.simulation.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.MessageLite;
import io.netty.buffer.ByteBuf;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Frames;
import io.seglog.protocol.MessageType;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.Hello;
import io.seglog.runtime.Address;
import io.seglog.runtime.disk.MirroredFile;
import io.seglog.runtime.network.Connection;
import io.seglog.runtime.network.ConnectionHandler;
import io.seglog.runtime.network.Network;
import io.seglog.runtime.simulated.SimulatedProcess;
import io.seglog.server.Broker;
import io.seglog.server.BrokerContext;
import io.seglog.server.BrokerSettings;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A stand-in has the handshake of the earlier releases. {@code dev/check-upgrade} runs those. */
class EarlierReleaseTest {
  private static final String UPGRADE_STEP = "stop all brokers, then start them with 0.5";
  private static final int MAX_SERVICE_COUNT = 4096;

  private final ClusterFixture fixture = new ClusterFixture(3, UnaryOperator.identity());
  private final List<SimulatedBroker> brokers = fixture.cluster.getBrokers();
  private final SimulatedBroker first = brokers.getFirst();
  private final SimulatedBroker last = brokers.getLast();
  private final BrokerContext lastContext = last.findInstance().orElseThrow().context();
  private final List<Hello> receivedHellos = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(ints = {0, 3, 4})
  void refusesHelloAndNamesBrokerInStatus(int peerProtocolVersion) throws IOException {
    Network network = startEarlierRelease(last);
    fixture.runSeconds(10);
    var refusals = new ArrayList<Failure>();

    for (SimulatedBroker broker : brokers.subList(0, 2)) {
      sendFrame(
          network.connect(
              getAddress(broker),
              createHandler(frame -> refusals.add(Frames.readMessage(frame, Failure.parser())))),
          Frames.KIND_ONE_WAY,
          Hello.newBuilder()
              .setClusterId(lastContext.clusterId())
              .setBroker(lastContext.identity())
              .setPeerProtocolVersion(peerProtocolVersion)
              .build());
    }
    fixture.runSeconds(1);

    assertThat(refusals)
        .hasSize(2)
        .allMatch(refusal -> refusal.getCode() == ErrorCode.WRONG_CLUSTER)
        .allMatch(refusal -> refusal.getMessage().endsWith(UPGRADE_STEP));
    assertThat(fixture.getHealth().getProblemsList())
        .anyMatch(problem ->
            problem.getDescription().endsWith("release before 0.5: " + last.getId())
                && problem.getRemedy().endsWith(UPGRADE_STEP));
    // Release 0.4 takes the complement of the service, and the earlier ones take it as it is.
    assertThat(receivedHellos)
        .isNotEmpty()
        .flatExtracting(Hello::getService, hello -> ~hello.getService())
        .allMatch(service -> (int) service < 0 || (int) service >= MAX_SERVICE_COUNT);
    fixture.appendRecords(20);
  }

  @Test
  void leavesDirectoryUnchangedWhileClusterRunsEarlierRelease() throws IOException {
    stopAllBrokers();
    startEarlierRelease(last);
    long modificationCount = first.getMachine().getDisk().getModificationCount();
    long syncCount = first.getMachine().getDisk().getSyncCount();

    Result<Broker> start =
        fixture.simulator.awaitResult(callback ->
            Broker.start(
                first.getMachine().startProcess(),
                first.getMachine().getDisk(),
                first.getSettings(),
                callback));

    assertThat(start.isFailure()).isTrue();
    assertThat(start.getFailure().getMessage()).contains(UPGRADE_STEP);
    assertThat(first.getMachine().getDisk().getModificationCount() - modificationCount)
        .as("modifications other than syncs")
        .isLessThanOrEqualTo(first.getMachine().getDisk().getSyncCount() - syncCount);
    assertThat(createEarlierReader(first).readContents(1)).isPresent();
  }

  @Test
  void startsOnceEarlierReleaseHasStoppedAndExcludesItFromDirectory() throws IOException {
    stopAllBrokers();
    startEarlierRelease(last);
    first.startIfStopped();
    fixture.runSeconds(5);
    assertThat(first.findInstance()).isEmpty();

    last.getMachine().killProcess();
    brokers.forEach(SimulatedBroker::startIfStopped);

    fixture.awaitHealth();
    fixture.verifyRecords(ClusterFixture.TOPIC);
    assertThatThrownBy(() -> createEarlierReader(first).readContents(1))
        .hasMessageContaining("version=3");
  }

  @Test
  void strayBrokerBlocksNeitherBegunUpgradeNorRestart() throws IOException {
    stopAllBrokers();
    first.startIfStopped();
    fixture.runSeconds(5);
    startEarlierRelease(last);

    first.restartProcess();
    fixture.runSeconds(1);
    brokers.get(1).startIfStopped();
    fixture.runSeconds(5);

    assertThat(brokers.subList(0, 2))
        .allMatch(broker -> broker.findMembership().orElseThrow().isReady());
    last.restartProcess();
    fixture.awaitHealth();
    fixture.verifyRecords(ClusterFixture.TOPIC);
  }

  @Test
  void failsNewBrokerWhoseSeedsRunEarlierRelease() throws IOException {
    startEarlierRelease(last);
    first.wipeDisk();
    SimulatedProcess process = first.getMachine().startProcess();
    var failures = new ArrayList<Throwable>();
    process.setFailureHandler(failures::add);

    Broker.start(
        process,
        first.getMachine().getDisk(),
        first.getSettings().withValue(BrokerSettings.SEEDS, getAddress(last).toString()),
        _ -> {});
    fixture.runSeconds(5);

    assertThat(failures).singleElement().asString().endsWith(UPGRADE_STEP);
  }

  private void stopAllBrokers() {
    fixture.appendRecords(20);
    brokers.forEach(
        broker -> EarlierDirectories.downgradeIdentity(broker, UnaryOperator.identity()));
  }

  private Network startEarlierRelease(SimulatedBroker broker) throws IOException {
    broker.getMachine().killProcess();
    Network network = broker.getMachine().startProcess().createEnvironment("control").network();
    network.listen(
        getAddress(broker),
        connection ->
            createHandler(frame -> {
              Hello hello = Frames.readMessage(frame, Hello.parser());
              if (hello.hasBroker()) {
                receivedHellos.add(hello);
              }
              sendFrame(
                  connection,
                  Frames.KIND_FAILURE,
                  Failures.create(
                      ErrorCode.UNREACHABLE,
                      "service=%d is outside [0, 3)".formatted(hello.getService())));
              connection.close();
            }));
    return network;
  }

  private Address getAddress(SimulatedBroker broker) {
    return new Address(broker.getMachine().getHostName(), lastContext.info().getPort());
  }

  private static MirroredFile createEarlierReader(SimulatedBroker broker) {
    return new MirroredFile(broker.getMachine().getDisk(), "identity", 2);
  }

  private static void sendFrame(Connection connection, int kind, MessageLite message) {
    ByteBuf frame = connection.allocateFrame(Frames.HEADER_SIZE_BYTES);
    Frames.writeHeader(frame, kind, MessageType.HELLO.getCode(), Frames.NO_CALL_ID);
    Frames.writeMessage(frame, message);
    connection.sendFrame(frame);
  }

  private static ConnectionHandler createHandler(Consumer<ByteBuf> payloadHandler) {
    return new ConnectionHandler() {
      @Override
      public void onFrame(ByteBuf frame) {
        Frames.readHeader(frame);
        payloadHandler.accept(frame);
      }

      @Override
      public void onClose(Failure cause) {}
    };
  }
}
