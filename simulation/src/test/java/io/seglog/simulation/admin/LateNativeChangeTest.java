package io.seglog.simulation.admin;

import static io.seglog.simulation.fixture.ClusterFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.admin.AdminCore;
import io.seglog.client.common.ClientConfig;
import io.seglog.client.common.ClientContext;
import io.seglog.client.common.TopicRange;
import io.seglog.protocol.GroupMethods;
import io.seglog.protocol.Result;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.AlterTopic;
import io.seglog.protocol.message.BrokerStatus;
import io.seglog.protocol.message.ClusterSetting;
import io.seglog.protocol.message.CommittedOffset;
import io.seglog.protocol.message.ConfigEntry;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.GroupCommitRequest;
import io.seglog.protocol.message.GroupFetchRequest;
import io.seglog.protocol.message.GroupName;
import io.seglog.protocol.message.GroupOffsetsResponse;
import io.seglog.protocol.message.ManageBrokerRequest;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.OperationResult;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.protocol.message.TopicOffsets;
import io.seglog.runtime.Environment;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.runtime.simulated.SimulatedMachine;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A native change whose call has timed out takes no effect later, wherever it has waited. */
class LateNativeChangeTest {
  /** Below the silence after which a client closes its connection. */
  private static final Duration SHORT_TIMEOUT = Duration.ofMillis(500);

  private static final Duration LATENCY = Duration.ofMillis(1);

  /** More one-way trips than a lookup, a confirmation and a change take together. */
  private static final int TRIP_COUNT = 14;

  private static final String GROUP = "group";

  private final ClusterFixture fixture = new ClusterFixture(3, settings -> settings);
  private int clientCount;
  private SimulatedMachine lastClientMachine;

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void dropsEveryChangeThatWaitedUnread(boolean isEarlierClient, boolean pausesBroker) {
    fixture.appendRecords(3);
    fixture.<GroupOffsetsResponse>requireSuccess(
        callback -> resetOffset(fixture.client, 1, callback));
    List<Object> expectedState = readState();
    SimulatedBroker broker = findShardFollower();
    ClientContext client = connectClient(broker, isEarlierClient, SHORT_TIMEOUT);
    String clientHost = "late" + clientCount;
    var admin = new AdminCore(client);
    TopicInfo topic =
        fixture.requireSuccess(
            callback -> admin.alterTopic(TOPIC, 0, Map.of(), Set.of("retention.ms"), callback));
    var results = new ArrayList<Result<?>>();

    ClusterFixture.setPaused(List.of(broker), pausesBroker);
    if (!pausesBroker) {
      fixture.simulator.getNetwork().blockLink(clientHost, broker.getMachine().getHostName());
    }
    admin.createTopic("new", 1, Map.of(), results::add);
    admin.deleteTopic(TopicId.fromKey(topic.getTopicId()), results::add);
    admin.changeClusterSettings(
        ClusterSetting.Kind.STORAGE_QUOTA, Map.of("team.", "1"), Set.of(), results::add);
    admin.manageBroker(broker.getId(), ManageBrokerRequest.Action.DRAIN, results::add);
    resetOffset(client, 2, results::add);
    client
        .getControlClient()
        .call(
            GroupMethods.DELETE_GROUP,
            GroupName.newBuilder().setGroup(GROUP).build(),
            SHORT_TIMEOUT.toNanos(),
            results::add);
    fixture.runSeconds(1);
    assertThat(results).hasSize(6).allMatch(Result::isFailure);
    ClusterFixture.setPaused(List.of(broker), false);
    fixture.simulator.getNetwork().healPartitions();
    fixture.runSeconds(8);

    assertThat(readState()).isEqualTo(expectedState);
  }

  /** The pause begins at each step of the alter in turn. */
  @ParameterizedTest
  @CsvSource({"false, false, 1", "false, true, 1", "true, true, 1", "true, false, 4"})
  void keepsConfigWheneverBrokerPauses(
      boolean isEarlierClient, boolean hasLaterChange, int pauseSeconds) {
    fixture.simulator.getNetwork().setLatency(LATENCY, LATENCY);
    for (int tripIndex = 0; tripIndex < TRIP_COUNT; tripIndex++) {
      SimulatedBroker broker = findShardFollower();
      var admin = new AdminCore(connectClient(broker, isEarlierClient, SHORT_TIMEOUT));
      var otherAdmin =
          new AdminCore(connectClient(findShardLeader(), false, Duration.ofSeconds(10)));
      fixture.<TopicInfo>requireSuccess(callback -> setRetention(admin, -1, callback));
      var results = new ArrayList<Result<TopicInfo>>();

      setRetention(admin, 3_600_000, results::add);
      fixture.simulator.runFor(LATENCY.multipliedBy(tripIndex).plus(LATENCY.dividedBy(2)));
      ClusterFixture.setPaused(List.of(broker), true);
      fixture.runSeconds(pauseSeconds);
      assertThat(results).hasSize(1);
      if (hasLaterChange) {
        fixture.<TopicInfo>requireSuccess(callback -> setRetention(otherAdmin, -1, callback));
      }
      long expectedMillis = readRetentionMillis(otherAdmin);
      ClusterFixture.setPaused(List.of(broker), false);
      fixture.runSeconds(3);

      assertThat(readRetentionMillis(otherAdmin))
          .as("tripIndex=%d", tripIndex)
          .isEqualTo(expectedMillis);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void appliesConcurrentChangesOfOneTopic(boolean isEarlierClient) {
    var results = new ArrayList<Result<TopicInfo>>();
    List<AdminCore> admins =
        fixture.cluster.getBrokers().stream()
            .map(broker ->
                new AdminCore(connectClient(broker, isEarlierClient, Duration.ofSeconds(2))))
            .toList();

    for (int index = 0; index < 900; index++) {
      setRetention(admins.get(index % admins.size()), 3_600_000 + index, results::add);
    }
    fixture.runSeconds(3);

    assertThat(results).hasSize(900).allMatch(Result::isSuccess);
  }

  /**
   * The answer to the broker's ping follows more requests than a connection may have unanswered.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void appliesBurstOnOneConnection(boolean isEarlierClient) {
    var admin =
        new AdminCore(connectClient(findShardFollower(), isEarlierClient, Duration.ofMillis(1900)));
    var results = new ArrayList<Result<TopicInfo>>();

    IntStream.range(0, 5000)
        .forEach(index -> admin.createTopic("topic" + index, 1, Map.of(), results::add));
    fixture.runSeconds(2);

    assertThat(results.stream().filter(Result::isSuccess).count()).isEqualTo(5000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void servesDistantClient(boolean isEarlierClient) {
    Duration latency = Duration.ofMillis(150);
    fixture.simulator.getNetwork().setLatency(latency, latency);
    var admin =
        new AdminCore(connectClient(findShardFollower(), isEarlierClient, Duration.ofSeconds(30)));

    fixture.<TopicInfo>requireSuccess(callback -> admin.createTopic("new", 1, Map.of(), callback));
    fixture.<Long>requireSuccess(
        callback -> admin.trimRange(new TopicRange(TOPIC, 0), 0, callback));
    fixture.<Empty>requireSuccess(callback -> admin.deleteTopic("new", callback));
  }

  /** Each of the other clients starts its next alter when the last one has returned. */
  @ParameterizedTest
  @CsvSource({"false, 150, 0", "false, 0, 150", "true, 50, 0"})
  void appliesChangeOfTopicThatOthersAlterContinuously(
      boolean isEarlierClient, int clientDelayMillis, int brokerDelayMillis) {
    fixture.simulator.getNetwork().setLatency(LATENCY, LATENCY);
    SimulatedBroker broker = findShardFollower();
    var admin = new AdminCore(connectClient(broker, isEarlierClient, Duration.ofSeconds(5)));
    lastClientMachine.setNetworkDelay(Duration.ofMillis(clientDelayMillis));
    broker.getMachine().setNetworkDelay(Duration.ofMillis(brokerDelayMillis));
    for (int index = 0; index < 8; index++) {
      alterContinuously(
          new AdminCore(connectClient(findShardLeader(), false, Duration.ofSeconds(5))));
      fixture.simulator.runFor(LATENCY);
    }

    fixture.<TopicInfo>requireSuccess(callback -> setRetention(admin, 3_600_000, callback));
  }

  /**
   * The election ends at a different step for each topic. The short timeout is what remains for the
   * last attempt of any call.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsOrderOfChangesThatWaitForElection(boolean isEarlierClient) {
    SimulatedBroker leader = findShardLeader();
    List<SimulatedBroker> followers =
        fixture.cluster.getBrokers().stream().filter(broker -> !broker.equals(leader)).toList();
    List<TopicInfo> topics =
        IntStream.range(0, 150).mapToObj(index -> fixture.createTopic("topic" + index)).toList();
    List<ClientContext> clients =
        followers.stream()
            .map(broker -> connectClient(broker, isEarlierClient, Duration.ofMillis(80)))
            .toList();
    List<ClientContext> otherClients =
        followers.reversed().stream()
            .map(broker -> connectClient(broker, false, Duration.ofSeconds(20)))
            .toList();
    var results = new ArrayList<Result<?>>();

    ClusterFixture.setPaused(List.of(leader), true);
    for (int index = 0; index < topics.size(); index++) {
      TopicInfo topic = topics.get(index);
      ClientContext otherClient = otherClients.get(index % 2);
      submitAlter(
          clients.get(index % 2),
          topic,
          1000,
          _ -> submitAlter(otherClient, topic, -1, results::add));
      fixture.simulator.runFor(Duration.ofMillis(20));
    }
    fixture.runSeconds(5);

    assertThat(results).hasSameSizeAs(topics).allMatch(Result::isSuccess);
    topics.forEach(this::assertRetentionUnlimited);
  }

  /** The later change follows the request's arrival by less than an earlier client's lease. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsChangeThatFollowsShortLastAttempt(boolean isEarlierClient) {
    requireOrderAfterPause(isEarlierClient, Duration.ofMillis(400));
  }

  @Test
  @ExpectedToFail(
      value = "a client before 0.4 does not say when its call ends",
      withExceptions = AssertionError.class)
  void keepsChangeThatFollowsShortLastAttemptWithinLease() {
    requireOrderAfterPause(/* isEarlierClient= */ true, Duration.ofMillis(150));
  }

  private void requireOrderAfterPause(boolean isEarlierClient, Duration pause) {
    fixture.simulator.getNetwork().setLatency(LATENCY, LATENCY);
    TopicInfo topic = fixture.createTopic("new");
    SimulatedBroker broker = findShardFollower();
    ClientContext client = connectClient(broker, isEarlierClient, Duration.ofMillis(80));
    ClientContext otherClient = connectClient(findShardLeader(), false, Duration.ofSeconds(10));
    fixture.<TopicInfo>requireSuccess(
        callback -> new AdminCore(client).lookupTopic("new", callback));
    fixture.runSeconds(1);
    var results = new ArrayList<Result<?>>();

    submitAlter(client, topic, 1000, _ -> submitAlter(otherClient, topic, -1, results::add));
    fixture.simulator.runFor(LATENCY.multipliedBy(4).plus(LATENCY.dividedBy(2)));
    ClusterFixture.setPaused(List.of(broker), true);
    fixture.simulator.runFor(pause);
    ClusterFixture.setPaused(List.of(broker), false);
    fixture.runSeconds(3);

    assertThat(results).singleElement().matches(Result::isSuccess);
    assertRetentionUnlimited(topic);
  }

  private void assertRetentionUnlimited(TopicInfo topic) {
    TopicInfo current =
        fixture.requireSuccess(callback -> fixture.admin.lookupTopic(topic.getName(), callback));
    assertThat(current.getConfig().getRetentionMillis()).as(topic.getName()).isEqualTo(-1);
  }

  /** Needs no lookup, which would wait for the shard. */
  private static void submitAlter(
      ClientContext client,
      TopicInfo topic,
      long retentionMillis,
      Consumer<Result<OperationResult>> callback) {
    var alter =
        AlterTopic.newBuilder()
            .setTopicId(topic.getTopicId())
            .setRequestId(retentionMillis)
            .setIssuedAtMillis(client.getEnvironment().clock().getEpochMillis())
            .addConfigChanges(
                ConfigEntry.newBuilder()
                    .setKey("retention.ms")
                    .setValue(String.valueOf(retentionMillis)));
    client
        .getControlClient()
        .executeOperation(
            Operation.newBuilder().setAlterTopic(alter),
            client.getConfig().timeout().toNanos(),
            callback);
  }

  private static void alterContinuously(AdminCore admin) {
    setRetention(
        admin,
        -1,
        result -> {
          assertThat(result.isSuccess()).isTrue();
          alterContinuously(admin);
        });
  }

  private List<Object> readState() {
    var fetch = GroupFetchRequest.newBuilder().setGroup(GROUP).build();
    var state = new ArrayList<Object>();
    for (String name : List.of(TOPIC, "new")) {
      state.add(
          fixture
              .simulator
              .<Result<TopicInfo>>awaitResult(callback -> fixture.admin.lookupTopic(name, callback))
              .isSuccess());
    }
    state.add(
        fixture.<Map<String, String>>requireSuccess(callback ->
            fixture.admin.listClusterSettings(ClusterSetting.Kind.STORAGE_QUOTA, callback)));
    state.add(
        fixture
            .<GroupOffsetsResponse>requireSuccess(callback ->
                fixture
                    .client
                    .getControlClient()
                    .call(
                        GroupMethods.FETCH_OFFSETS,
                        fetch,
                        Duration.ofSeconds(10).toNanos(),
                        callback))
            .getTopicsList());
    for (SimulatedBroker broker : fixture.cluster.getBrokers()) {
      state.add(
          fixture
              .<BrokerStatus>requireSuccess(
                  callback -> fixture.admin.getBrokerStatus(broker.getId(), callback))
              .getState());
    }
    return state;
  }

  private static void resetOffset(
      ClientContext client, long offset, Consumer<Result<GroupOffsetsResponse>> callback) {
    var topic =
        TopicOffsets.newBuilder()
            .setTopic(TOPIC)
            .addOffsets(CommittedOffset.newBuilder().setOffset(offset));
    client
        .getControlClient()
        .call(
            GroupMethods.COMMIT_OFFSETS,
            GroupCommitRequest.newBuilder().setGroup(GROUP).addTopics(topic).build(),
            client.getConfig().timeout().toNanos(),
            callback);
  }

  private static void setRetention(
      AdminCore admin, long millis, Consumer<Result<TopicInfo>> callback) {
    admin.alterTopic(TOPIC, 0, Map.of("retention.ms", String.valueOf(millis)), Set.of(), callback);
  }

  private long readRetentionMillis(AdminCore admin) {
    return fixture
        .<TopicInfo>requireSuccess(callback -> admin.lookupTopic(TOPIC, callback))
        .getConfig()
        .getRetentionMillis();
  }

  private SimulatedBroker findShardLeader() {
    return fixture.cluster.findBroker(fixture.getShard(0).getLeaderId()).orElseThrow();
  }

  private SimulatedBroker findShardFollower() {
    SimulatedBroker leader = findShardLeader();
    return fixture.cluster.getBrokers().stream()
        .filter(broker -> !broker.equals(leader))
        .findFirst()
        .orElseThrow();
  }

  private ClientContext connectClient(
      SimulatedBroker broker, boolean isEarlierClient, Duration timeout) {
    lastClientMachine = fixture.simulator.addMachine("late" + ++clientCount);
    Environment environment = lastClientMachine.startProcess().createEnvironment("main");
    Endpoint endpoint =
        Endpoint.ofControlLoop(broker.findInstance().orElseThrow().context().info());
    return new ClientContext(
        isEarlierClient ? EarlierClientNetwork.wrapEnvironment(environment) : environment,
        ClientConfig.of(List.of(endpoint.address())).withTimeout(timeout));
  }
}
