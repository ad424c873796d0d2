package io.seglog.simulation.membership;

import static io.seglog.protocol.message.ManageBrokerRequest.Action.ACTIVATE;
import static io.seglog.protocol.message.ManageBrokerRequest.Action.DECLARE_LOST;
import static io.seglog.protocol.message.ManageBrokerRequest.Action.DECOMMISSION;
import static io.seglog.protocol.message.ManageBrokerRequest.Action.DRAIN;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.MessageLite;
import io.netty.buffer.ByteBuf;
import io.seglog.client.admin.AdminCore;
import io.seglog.client.common.ClientConfig;
import io.seglog.client.common.ClientContext;
import io.seglog.membership.Member;
import io.seglog.membership.Membership;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Frames;
import io.seglog.protocol.MessageType;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.BrokerState;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.Hello;
import io.seglog.protocol.message.ManageBrokerRequest;
import io.seglog.protocol.message.ManageBrokerRequest.Action;
import io.seglog.protocol.message.ManageBrokerResponse;
import io.seglog.runtime.Address;
import io.seglog.runtime.network.Connection;
import io.seglog.runtime.network.ConnectionHandler;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A broker command takes effect only while its caller waits, and a refused one never does. */
class BrokerCommandTest {
  private final ClusterFixture fixture = new ClusterFixture(4, settings -> settings);
  private final List<SimulatedBroker> brokers = List.copyOf(fixture.cluster.getBrokers());
  private final SimulatedBroker target = brokers.getLast();
  private int adminCount;

  @Test
  void storesExclusionOnOtherBrokersIfTheReceiversDiskHangs() {
    BrokerIdentity lostDisk = getMember(target).identity();
    target.getMachine().cutPower();
    fixture.runSeconds(20);
    brokers.getFirst().getMachine().getDisk().setHung(true);
    AdminCore admin = createAdmin(brokers.getFirst());

    assertThat(callAction(admin, DECLARE_LOST)).matches(Result::isSuccess);

    brokers.subList(0, 3).forEach(broker -> broker.getMachine().cutPower());
    brokers.get(1).startIfStopped();
    fixture.runSeconds(1);
    Membership membership = brokers.get(1).findMembership().orElseThrow();
    assertThat(membership.isLost(lostDisk)).isTrue();
  }

  @Test
  void lateDeclareLostKeepsNewDisk() {
    target.wipeDisk();
    completeAction(DECLARE_LOST);
    target.startIfStopped();
    fixture.awaitHealth();
    BrokerIdentity newDisk = getMember(target).identity();
    target.getMachine().killProcess();
    fixture.runSeconds(5);

    deliverLateCopy(DECLARE_LOST);

    assertThat(isLost(newDisk)).isFalse();
  }

  @ParameterizedTest
  @EnumSource(names = {"DRAIN", "DECOMMISSION"})
  void lateCopyKeepsLaterActivation(Action action) {
    assertThat(callAction(fixture.admin, action)).matches(Result::isSuccess);
    completeAction(ACTIVATE);

    deliverLateCopy(action);

    assertThat(getMember(target).state()).isEqualTo(BrokerState.ACTIVE);
  }

  @Test
  void lateActivationKeepsLaterDrain() {
    completeAction(DRAIN);

    deliverLateCopy(ACTIVATE);

    assertThat(getMember(target).state()).isEqualTo(BrokerState.DRAINING);
  }

  /** The delays cover each step of the request on the broker that received it. */
  @Test
  void pausedReceiverKeepsLaterActivation() {
    for (int delayMicros = 0; delayMicros <= 3000; delayMicros += 250) {
      createAdmin(brokers.getFirst(), Duration.ofMillis(300))
          .manageBroker(target.getId(), DRAIN, _ -> {});
      fixture.simulator.runFor(Duration.ofNanos(1000L * delayMicros));
      ClusterFixture.setPaused(brokers.subList(0, 1), true);
      fixture.runSeconds(1);
      assertThat(callAction(createAdmin(brokers.get(1)), ACTIVATE)).matches(Result::isSuccess);
      ClusterFixture.setPaused(brokers.subList(0, 1), false);
      fixture.runSeconds(5);

      assertThat(getMember(target).state())
          .as("delayMicros=%d", delayMicros)
          .isEqualTo(BrokerState.ACTIVE);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void activationCancelsRunningDecommission(int receiverId) {
    fixture.appendRecords(100);
    AdminCore admin = createAdmin(brokers.get(receiverId));
    assertThat(callAction(admin, DECOMMISSION).getValue().getRemainingWork()).isNotEmpty();

    completeAction(ACTIVATE);

    assertThat(callAction(admin, DECOMMISSION))
        .matches(result -> result.hasErrorCode(ErrorCode.INVALID_REQUEST));
    assertThat(getMember(target).state()).isEqualTo(BrokerState.ACTIVE);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 500, 1000, 1500, 2000, 2500, 3000, 4000})
  void removalAndConcurrentActivationDoNotBothSucceed(int delayMicros) {
    AdminCore admin = createAdmin(brokers.getFirst());
    AdminCore otherAdmin = createAdmin(brokers.get(1));
    BrokerIdentity storage = getMember(target).identity();
    assertThat(callAction(otherAdmin, ACTIVATE)).matches(Result::isSuccess);
    assertThat(callAction(admin, DECOMMISSION)).matches(Result::isSuccess);
    fixture.runSeconds(20);
    List<Result<ManageBrokerResponse>> activations = new ArrayList<>();

    admin.manageBroker(target.getId(), DECOMMISSION, _ -> {});
    fixture.simulator.runFor(Duration.ofNanos(1000L * delayMicros));
    target.getMachine().getProcess().setFailureHandler(_ -> {});
    otherAdmin.manageBroker(target.getId(), ACTIVATE, activations::add);
    fixture.runSeconds(15);

    assertThat(activations.getFirst().isSuccess()).isNotEqualTo(isLost(storage));
  }

  @Test
  void concurrentDecommissionsLeaveThreeActiveBrokers() {
    List<SimulatedBroker> leavingBrokers = brokers.subList(1, 4);
    List<SimulatedBroker> acceptedBrokers = new ArrayList<>();
    for (SimulatedBroker broker : leavingBrokers) {
      fixture.admin.manageBroker(
          broker.getId(),
          DECOMMISSION,
          result -> {
            if (result.isSuccess()) {
              acceptedBrokers.add(broker);
            }
          });
    }
    fixture.runSeconds(15);

    assertThat(acceptedBrokers).hasSize(1);
    assertThat(brokers)
        .filteredOn(broker -> getMember(broker).state() != BrokerState.ACTIVE)
        .isEqualTo(acceptedBrokers);
    fixture.appendRecords(20);
  }

  @Test
  void decommissionWaitsWhileAnotherBrokerIsDown() {
    fixture.appendRecords(100);
    AdminCore admin = createAdmin(brokers.getFirst());
    brokers.get(1).getMachine().killProcess();
    fixture.runSeconds(5);
    assertThat(callAction(admin, DECOMMISSION).getFailure()).matches(Failures::isRetryable);
    assertThat(getMember(target).state()).isEqualTo(BrokerState.ACTIVE);
    brokers.get(1).startIfStopped();
    fixture.awaitHealth();
    assertThat(callAction(admin, DECOMMISSION)).matches(Result::isSuccess);

    brokers.get(1).getMachine().killProcess();
    fixture.runSeconds(5);

    assertThat(callAction(admin, DECOMMISSION).getValue().getRemainingWork())
        .contains("only 2 other brokers accept segments");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void partitionedReceiverDoesNotExcludeRunningBroker(boolean isIsolated) {
    SimulatedBroker receiver = brokers.getFirst();
    BrokerIdentity storage = getMember(target).identity();
    for (SimulatedBroker other : isIsolated ? brokers.subList(1, 4) : List.of(target)) {
      fixture.blockLink(receiver, other);
      fixture.blockLink(other, receiver);
    }
    fixture.runSeconds(15);

    assertThat(callAction(createAdmin(receiver), DECLARE_LOST)).matches(Result::isFailure);

    assertThat(isLost(storage)).isFalse();
  }

  @Test
  void retryKeepsLaterActivation() {
    fixture.appendRecords(100);
    ManageBrokerRequest request =
        ManageBrokerRequest.newBuilder()
            .setBrokerId(target.getId())
            .setAction(DECOMMISSION)
            .setCommandId(1)
            .build();
    fixture.<ManageBrokerResponse>requireSuccess(
        callback -> createAdmin(brokers.getFirst()).manageBroker(request, callback));
    completeAction(ACTIVATE);

    Result<ManageBrokerResponse> retry =
        fixture.simulator.awaitResult(
            callback -> createAdmin(brokers.get(1)).manageBroker(request, callback));

    assertThat(getMember(target).state()).isEqualTo(BrokerState.ACTIVE);
    assertThat(retry.getFailure().getCode()).isEqualTo(ErrorCode.INVALID_REQUEST);
  }

  @Test
  void automaticRetryAfterLostResponseKeepsLaterActivation() {
    fixture.appendRecords(100);
    var results = new ArrayList<Result<ManageBrokerResponse>>();
    createAdmin(brokers.getFirst()).manageBroker(target.getId(), DECOMMISSION, results::add);
    fixture.simulator.runUntil(
        () -> getMember(target).state() != BrokerState.ACTIVE, Duration.ofSeconds(5));
    fixture.simulator.getNetwork().isolateHost("admin-0");
    completeAction(ACTIVATE);

    fixture.simulator.getNetwork().resetConnections("admin-0", 1);
    fixture.simulator.getNetwork().healPartitions();
    fixture.waitUntil(() -> !results.isEmpty());

    assertThat(getMember(target).state()).isEqualTo(BrokerState.ACTIVE);
    assertThat(results.getFirst().getFailure().getCode()).isEqualTo(ErrorCode.INVALID_REQUEST);
  }

  @Test
  void refusesToDeclareRunningBrokerLostWhoseDiskIsFull() {
    BrokerIdentity storage = getMember(target).identity();
    target.getMachine().getDisk().setFull(true);
    fixture.waitUntil(() -> getMember(target).load().getDiskFull());
    fixture.runSeconds(5);

    assertThat(callAction(fixture.admin, DECLARE_LOST)).matches(Result::isFailure);

    assertThat(isLost(storage)).isFalse();
  }

  private void completeAction(Action action) {
    fixture.waitUntil(() -> {
      Result<ManageBrokerResponse> result = callAction(fixture.admin, action);
      return result.isSuccess() && result.getValue().getRemainingWork().isEmpty();
    });
  }

  private Result<ManageBrokerResponse> callAction(AdminCore admin, Action action) {
    return fixture.simulator.awaitResult(
        callback -> admin.manageBroker(target.getId(), action, callback));
  }

  private AdminCore createAdmin(SimulatedBroker receiver) {
    return createAdmin(receiver, Duration.ofSeconds(10));
  }

  private AdminCore createAdmin(SimulatedBroker receiver, Duration timeout) {
    return new AdminCore(
        new ClientContext(
            fixture.simulator.createEnvironment("admin-" + adminCount++),
            ClientConfig.of(List.of(getAddress(receiver))).withTimeout(timeout)));
  }

  /** Acts as a proxy that delivers the bytes of an abandoned connection, and never its close. */
  private void deliverLateCopy(Action action) {
    Connection connection =
        fixture
            .simulator
            .createEnvironment("proxy")
            .network()
            .connect(
                getAddress(brokers.getFirst()),
                new ConnectionHandler() {
                  @Override
                  public void onFrame(ByteBuf frame) {}

                  @Override
                  public void onClose(Failure cause) {}
                });
    sendFrame(connection, Frames.KIND_ONE_WAY, MessageType.HELLO, Hello.getDefaultInstance());
    sendFrame(
        connection,
        Frames.KIND_REQUEST,
        MessageType.MANAGE_BROKER,
        ManageBrokerRequest.newBuilder().setBrokerId(target.getId()).setAction(action).build());
    fixture.runSeconds(15);
  }

  private static void sendFrame(
      Connection connection, int kind, MessageType type, MessageLite message) {
    ByteBuf frame = connection.allocateFrame(Frames.HEADER_SIZE_BYTES);
    Frames.writeHeader(
        frame, kind, type.getCode(), kind == Frames.KIND_REQUEST ? 1 : Frames.NO_CALL_ID);
    Frames.writeMessage(frame, message);
    connection.sendFrame(frame);
  }

  private boolean isLost(BrokerIdentity storage) {
    return brokers.getFirst().findMembership().orElseThrow().isLost(storage);
  }

  private static Address getAddress(SimulatedBroker broker) {
    return Endpoint.ofControlLoop(getMember(broker).info()).address();
  }

  private static Member getMember(SimulatedBroker broker) {
    return broker.findMembership().orElseThrow().getLocalMember();
  }
}
