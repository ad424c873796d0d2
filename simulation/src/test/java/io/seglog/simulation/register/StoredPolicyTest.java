package io.seglog.simulation.register;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.admin.AdminCore;
import io.seglog.metadata.MetadataSettings;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.AccessChange;
import io.seglog.protocol.message.AccessDocument;
import io.seglog.protocol.message.AccessLimit;
import io.seglog.protocol.message.ClusterHealth;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Problem;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.runtime.config.Settings;
import io.seglog.runtime.simulated.SimulatedDisk;
import io.seglog.security.policy.StoredPolicy;
import io.seglog.security.store.AccessService;
import io.seglog.simulation.cluster.SimulatedBroker;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The simulator has no TLS, so the documents are quotas of client ids. */
class StoredPolicyTest {
  private static final long SEED = Long.getLong("simulation.seed", 1);
  private static final Duration PROPAGATION_LIMIT = Duration.ofSeconds(2);
  private static final long RATE = 1 << 20;

  @Test
  void reachesEveryBrokerWithinTwoSecondsAlsoWithoutTheRoot() {
    var scenario = new Scenario(20, 3);
    scenario.applyChange(scenario.brokers.getLast(), setRate("a", RATE));
    scenario.requireRate(scenario.brokers, "a", RATE, PROPAGATION_LIMIT);

    scenario.setup.isolateBrokers(List.of(scenario.brokers.getFirst()));
    scenario.applyChange(scenario.brokers.get(5), removeRate("a"));
    scenario.requireRate(scenario.brokers.subList(1, 20), "a", 0, PROPAGATION_LIMIT);
    assertThat(getRate(scenario.brokers.getFirst(), "a")).isEqualTo(RATE);

    scenario.setup.runSeconds(6);
    assertThat(getAccess(scenario.brokers.getFirst()).isLagging()).isTrue();
    assertThat(scenario.brokers.subList(1, 20)).noneMatch(broker -> getAccess(broker).isLagging());
    scenario.setup.simulator.getNetwork().healPartitions();
    scenario.requireRate(scenario.brokers, "a", 0, RegisterCluster.TIMEOUT);
  }

  @Test
  void expiresOnlyTheCopyOfABrokerThatIsCutOff() {
    var scenario = new Scenario(9, 1);
    scenario.applyChange(scenario.brokers.getLast(), setRate("a", RATE));
    scenario.requireRate(scenario.brokers, "a", RATE, PROPAGATION_LIMIT);
    List<SimulatedBroker> stopped = scenario.setup.findExclusiveMajority(0);
    stopped.forEach(broker -> broker.getMachine().cutPower());
    SimulatedBroker cutOff = scenario.listOthers(stopped).getLast();
    scenario.setup.isolateBrokers(List.of(cutOff));

    for (int second = 1; second <= 90; second++) {
      scenario.setup.runSeconds(1);
      assertThat(scenario.listOthers(stopped))
          .filteredOn(broker -> !broker.equals(cutOff))
          .allMatch(broker -> getPolicy(broker).isUsable());
      if (second < 29 || second > 30) {
        assertThat(getPolicy(cutOff).isUsable()).as("second %d", second).isEqualTo(second < 29);
      }
    }
    scenario.setup.simulator.getNetwork().healPartitions();
    scenario.waitForAll(List.of(cutOff), StoredPolicy::isUsable, RegisterCluster.TIMEOUT);
  }

  @Test
  @ExpectedToFail("most brokers confirm each other's copies, although the others have the shards")
  void expiresOutdatedCopiesOnLargerSideOfPartition() {
    var scenario = new Scenario(9, 1);
    scenario.applyChange(scenario.brokers.getLast(), setRate("a", RATE));
    scenario.requireRate(scenario.brokers, "a", RATE, PROPAGATION_LIMIT);
    List<SimulatedBroker> smallerSide = scenario.setup.findExclusiveMajority(0);
    scenario.setup.isolateBrokers(smallerSide);
    scenario.setup.runSeconds(15);

    scenario.applyChange(smallerSide.getFirst(), removeRate("a"));
    scenario.setup.runSeconds(60);

    assertThat(scenario.listOthers(smallerSide))
        .noneMatch(broker -> getPolicy(broker).isUsable() && getRate(broker, "a") == RATE);
  }

  @Test
  void keepsEveryChangeOfConcurrentWritersAcrossARestartOfAllBrokers() {
    var scenario = new Scenario(5, 3);
    var results = new ArrayList<Result<Boolean>>();
    for (SimulatedBroker broker : scenario.brokers) {
      for (int round = 0; round < 10; round++) {
        List<AccessChange> changes = List.of(setRate(broker.getId() + "-" + round, RATE));
        scenario.setup.simulator.schedule(
            Duration.ofMillis(20L * round),
            () -> runOnBroker(broker, access -> access.applyChanges(changes, results::addAll)));
      }
    }
    scenario.setup.simulator.runUntil(() -> results.size() == 50, RegisterCluster.TIMEOUT);
    assertThat(results).allMatch(result -> result.isSuccess() && result.getValue());

    scenario.restartAllBrokers();
    scenario.waitForAll(scenario.brokers, StoredPolicy::isLoaded, RegisterCluster.TIMEOUT);
    assertThat(scenario.brokers).allMatch(broker -> getPolicy(broker).getDocumentCount() == 50);
  }

  @Test
  void neverLoadsARemovedItemOnABrokerThatMissedTheRemoval() {
    var scenario = new Scenario(5, 3);
    SimulatedBroker absent = scenario.brokers.getFirst();
    scenario.applyChange(absent, setRate("a", RATE));
    absent.getMachine().cutPower();
    scenario.applyChange(scenario.brokers.getLast(), removeRate("a"));
    scenario.applyChange(scenario.brokers.getLast(), setRate("b", RATE));

    absent.startIfStopped();
    scenario.waitForAll(List.of(absent), StoredPolicy::isLoaded, RegisterCluster.TIMEOUT);
    assertThat(getRate(absent, "a")).isZero();
    assertThat(getRate(absent, "b")).isEqualTo(RATE);
  }

  @Test
  void loadsAndChangesThePolicyWhileOneShardIsDownSinceTheStart() {
    var scenario = new Scenario(15, 3);
    scenario.applyChanges(scenario.brokers.getFirst(), setRates(0, 30));
    // After a restart of all its voters, a shard waits for each one, so no other may lose a voter.
    List<ShardInfo> shards = scenario.setup.cluster.getShardMap().listShards();
    List<SimulatedBroker> stopped =
        IntStream.range(0, 30)
            .mapToObj(attempt -> scenario.setup.findExclusiveMajority(attempt % 3))
            .filter(majority ->
                shards.stream()
                        .filter(shard ->
                            majority.stream()
                                .anyMatch(
                                    broker -> shard.getVoterIdsList().contains(broker.getId())))
                        .count()
                    == 1)
            .findFirst()
            .orElseThrow();
    List<SimulatedBroker> running = scenario.listOthers(stopped);
    scenario.brokers.forEach(broker -> broker.getMachine().cutPower());
    running.forEach(SimulatedBroker::startIfStopped);

    scenario.waitForAll(
        running, policy -> policy.getDocumentCount() == 30, RegisterCluster.TIMEOUT);
    scenario.applyChange(running.getLast(), removeRate("7"));
    scenario.requireRate(running, "7", 0, PROPAGATION_LIMIT);
  }

  @Test
  void copiesThePolicyFromPeersDuringAnOutageAndWritesItBackAfterATotalLoss() {
    var scenario = new Scenario(9, 1);
    scenario.applyChanges(scenario.brokers.getFirst(), setRates(0, 30));
    scenario.applyChange(scenario.brokers.getFirst(), removeRate("7"));
    scenario.requireRate(scenario.brokers, "7", 0, PROPAGATION_LIMIT);
    List<SimulatedBroker> stopped = scenario.setup.findExclusiveMajority(0);
    List<SimulatedBroker> running = scenario.listOthers(stopped);
    stopped.forEach(broker -> broker.getMachine().cutPower());
    running.getFirst().restartProcess();
    scenario.requireRate(running, "8", RATE, RegisterCluster.TIMEOUT);

    scenario.setup.recoverShard(0);
    scenario.waitForAll(
        running, policy -> policy.getState().getEpoch() > 0, RegisterCluster.TIMEOUT);
    scenario.restartAllBrokers();
    scenario.waitForAll(scenario.brokers, StoredPolicy::isLoaded, RegisterCluster.TIMEOUT);
    assertThat(scenario.brokers)
        .allMatch(
            broker -> getPolicy(broker).getDocumentCount() == 29 && getRate(broker, "7") == 0);
  }

  @Test
  void loadsNothingAfterATotalLossWithoutCopiesUntilAnOperatorRestores() {
    var scenario = new Scenario(9, 1);
    scenario.applyChange(scenario.brokers.getFirst(), setRate("a", RATE));
    List<SimulatedBroker> running = scenario.listOthers(scenario.setup.findExclusiveMajority(0));
    scenario.brokers.forEach(broker -> broker.getMachine().cutPower());
    running.forEach(SimulatedBroker::startIfStopped);
    scenario.setup.runSeconds(10);
    scenario.setup.recoverShard(0);
    scenario.setup.runSeconds(20);

    assertThat(running).noneMatch(broker -> getPolicy(broker).isLoaded());
    assertThat(scenario.submitChanges(running.getFirst(), setRates(0, 1)))
        .allMatch(result -> result.hasErrorCode(ErrorCode.DATA_DAMAGED));
    var admin = new AdminCore(scenario.setup.cluster.addClient(Duration.ofSeconds(10)));
    Result<ClusterHealth> health = scenario.setup.simulator.awaitResult(admin::getClusterHealth);
    assertThat(health.getValue().getProblemsList())
        .map(Problem::getDescription)
        .anyMatch(text -> text.contains("may lack changes of users"));

    Result<Empty> restored = scenario.setup.simulator.awaitResult(admin::restoreAccess);
    assertThat(restored.isSuccess()).as("%s", restored).isTrue();
    scenario.waitForAll(running, StoredPolicy::isLoaded, PROPAGATION_LIMIT);
  }

  @Test
  void dropsTombstonesOnceTheyOutnumberTheDocuments() {
    var scenario = new Scenario(3, 1);
    scenario.applyChanges(scenario.brokers.getLast(), setRates(0, 1010));
    scenario.applyChanges(
        scenario.brokers.getLast(),
        IntStream.range(0, 1001).mapToObj(id -> removeRate(String.valueOf(id))).toList());
    scenario.waitForAll(
        scenario.brokers, policy -> policy.getDocumentCount() == 9, RegisterCluster.TIMEOUT);
    scenario.restartAllBrokers();
    scenario.waitForAll(scenario.brokers, StoredPolicy::isLoaded, RegisterCluster.TIMEOUT);
    assertThat(scenario.brokers).allMatch(broker -> getPolicy(broker).getDocumentCount() == 9);
  }

  @Test
  void appliesARemovalInABatchWhoseAdditionsExceedTheRegisters() {
    var scenario =
        new Scenario(
            3, 1, Settings.DEFAULTS.withValue(MetadataSettings.SHARD_MAX_REGISTER_BYTES, "32KiB"));
    SimulatedBroker broker = scenario.brokers.getFirst();
    scenario.applyChange(broker, setRate("a", RATE));
    var changes = new ArrayList<>(setRates(0, 100));
    changes.add(removeRate("a"));

    List<Result<Boolean>> results = scenario.submitChanges(broker, changes);

    assertThat(results.getLast().isSuccess()).as("%s", results.getLast()).isTrue();
    assertThat(results).anyMatch(result -> result.hasErrorCode(ErrorCode.STORAGE_QUOTA_EXCEEDED));
    scenario.requireRate(scenario.brokers, "a", 0, PROPAGATION_LIMIT);
    for (int id = 0; id < 100; id++) {
      assertThat(getRate(broker, String.valueOf(id)))
          .isEqualTo(results.get(id).isSuccess() ? RATE : 0);
    }
  }

  @Test
  void appliesRemovalsAfterLimitFallsBelowSizeOfRegisters() {
    var scenario = new Scenario(3, 1);
    SimulatedBroker broker = scenario.brokers.getFirst();
    scenario.applyChanges(broker, setRates(0, 20));
    scenario.applyChange(broker, setRate("a", RATE));
    for (SimulatedBroker restarted : scenario.brokers) {
      restarted.setSettings(
          restarted.getSettings().withValue(MetadataSettings.SHARD_MAX_REGISTER_BYTES, "1KiB"));
    }
    scenario.restartAllBrokers();
    scenario.waitForAll(scenario.brokers, StoredPolicy::isLoaded, RegisterCluster.TIMEOUT);

    scenario.applyChanges(
        broker, IntStream.range(0, 20).mapToObj(id -> removeRate(String.valueOf(id))).toList());
    scenario.applyChange(broker, removeRate("a"));

    assertThat(scenario.submitChanges(broker, List.of(setRate("new", RATE))))
        .allMatch(result -> result.hasErrorCode(ErrorCode.STORAGE_QUOTA_EXCEEDED));
    scenario.restartAllBrokers();
    scenario.requireRate(scenario.brokers, "7", 0, RegisterCluster.TIMEOUT);
  }

  @Test
  void keepsEveryChangeOfWritersThatRunDuringARewrite() {
    var scenario = new Scenario(3, 1);
    scenario.applyChanges(scenario.brokers.getLast(), setRates(0, 1001));
    scenario.applyChanges(
        scenario.brokers.getLast(),
        IntStream.range(0, 1001).mapToObj(id -> removeRate(String.valueOf(id))).toList());
    for (int round = 0; round < 30; round++) {
      SimulatedBroker writer = scenario.brokers.get(round % 3);
      scenario.applyChanges(
          writer, List.of(setRate("new-" + round, RATE), removeRate("new-" + (round - 2))));
      scenario.setup.simulator.runFor(Duration.ofMillis(20L * round));
    }
    scenario.waitForAll(
        scenario.brokers, policy -> policy.getState().getEpoch() > 0, RegisterCluster.TIMEOUT);

    scenario.restartAllBrokers();
    scenario.waitForAll(scenario.brokers, StoredPolicy::isLoaded, RegisterCluster.TIMEOUT);
    for (SimulatedBroker broker : scenario.brokers) {
      assertThat(getPolicy(broker).listDocuments())
          .map(AccessDocument::getName)
          .containsExactly("client-id:new-28", "client-id:new-29");
    }
  }

  /** The old disks have neither the removal nor the shard generations of the recoveries. */
  @Test
  void loadsNoOutdatedPolicyFromOldDisksAfterTheRecoveryOfTwoShards() {
    var scenario = new Scenario(15, 3);
    scenario.applyChange(scenario.brokers.getFirst(), setRate("a", RATE));
    scenario.setup.runSeconds(5);
    List<SimulatedBroker> stopped =
        scenario.brokers.stream()
            .filter(broker ->
                scenario.setup.cluster.getShardMap().listShards().stream()
                    .limit(2)
                    .anyMatch(
                        shard -> shard.getVoterIdsList().subList(0, 3).contains(broker.getId())))
            .toList();
    List<SimulatedDisk.Snapshot> snapshots =
        stopped.stream().map(broker -> broker.getMachine().getDisk().createSnapshot()).toList();
    List<SimulatedBroker> running = scenario.listOthers(stopped);
    scenario.applyChanges(running.getFirst(), List.of(removeRate("a"), setRate("b", RATE)));
    scenario.requireRate(scenario.brokers, "b", RATE, PROPAGATION_LIMIT);
    stopped.forEach(broker -> broker.getMachine().cutPower());
    scenario.setup.runSeconds(10);
    scenario.setup.recoverShard(0);
    scenario.setup.recoverShard(1);

    for (int index = 0; index < stopped.size(); index++) {
      stopped.get(index).getMachine().getDisk().restoreSnapshot(snapshots.get(index));
      stopped.get(index).startIfStopped();
    }
    scenario.setup.simulator.runUntil(
        () -> {
          List<SimulatedBroker> loaded =
              scenario.brokers.stream()
                  .filter(
                      broker -> broker.findInstance().isPresent() && getPolicy(broker).isLoaded())
                  .toList();
          assertThat(loaded)
              .allMatch(broker -> getRate(broker, "a") == 0 && getRate(broker, "b") == RATE);
          return loaded.size() == scenario.brokers.size();
        },
        RegisterCluster.TIMEOUT);
  }

  private static List<AccessChange> setRates(int firstId, int endId) {
    return IntStream.range(firstId, endId)
        .mapToObj(id -> setRate(String.valueOf(id), RATE))
        .toList();
  }

  private static AccessChange setRate(String clientId, long rate) {
    return startChange(clientId).addAddedLimits(startLimit(clientId).setValue(rate)).build();
  }

  private static AccessChange removeRate(String clientId) {
    return startChange(clientId).addRemovedLimits(startLimit(clientId)).build();
  }

  private static AccessChange.Builder startChange(String clientId) {
    return AccessChange.newBuilder().setName("client-id:" + clientId);
  }

  private static AccessLimit.Builder startLimit(String clientId) {
    return AccessLimit.newBuilder().setClientId(clientId).setKey("write.rate");
  }

  private static AccessService getAccess(SimulatedBroker broker) {
    return RegisterCluster.getInstance(broker).controlLoop().access();
  }

  private static StoredPolicy getPolicy(SimulatedBroker broker) {
    return getAccess(broker).getPolicy();
  }

  private static long getRate(SimulatedBroker broker, String clientId) {
    return getRate(getPolicy(broker), clientId);
  }

  private static long getRate(StoredPolicy policy, String clientId) {
    return policy.getDocument("client-id:" + clientId).getLimitsList().stream()
        .mapToLong(AccessLimit::getValue)
        .sum();
  }

  private static void runOnBroker(SimulatedBroker broker, Consumer<AccessService> task) {
    RegisterCluster.getInstance(broker)
        .getEventLoop()
        .execute(() -> task.accept(getAccess(broker)));
  }

  private static final class Scenario {
    final RegisterCluster setup;
    final List<SimulatedBroker> brokers;

    Scenario(int brokerCount, int shardCount) {
      this(brokerCount, shardCount, Settings.DEFAULTS);
    }

    Scenario(int brokerCount, int shardCount, Settings settings) {
      setup = new RegisterCluster(SEED, brokerCount, shardCount, settings);
      brokers = List.copyOf(setup.cluster.getBrokers());
    }

    List<SimulatedBroker> listOthers(List<SimulatedBroker> excluded) {
      return brokers.stream().filter(broker -> !excluded.contains(broker)).toList();
    }

    void restartAllBrokers() {
      brokers.forEach(broker -> broker.getMachine().cutPower());
      brokers.forEach(SimulatedBroker::startIfStopped);
    }

    List<Result<Boolean>> submitChanges(SimulatedBroker broker, List<AccessChange> changes) {
      return setup.simulator.awaitResult(
          callback -> runOnBroker(broker, access -> access.applyChanges(changes, callback)));
    }

    void applyChange(SimulatedBroker broker, AccessChange change) {
      applyChanges(broker, List.of(change));
    }

    /** Repeats retryable failures, as a client does. */
    void applyChanges(SimulatedBroker broker, List<AccessChange> changes) {
      List<Result<Boolean>> results = submitChanges(broker, changes);
      for (int attempt = 0;
          attempt < 3 && results.stream().anyMatch(Result::isFailure);
          attempt++) {
        results = submitChanges(broker, changes);
      }
      assertThat(results).allMatch(Result::isSuccess);
    }

    void requireRate(List<SimulatedBroker> checked, String clientId, long rate, Duration timeout) {
      waitForAll(
          checked, policy -> policy.isLoaded() && getRate(policy, clientId) == rate, timeout);
    }

    void waitForAll(
        List<SimulatedBroker> checked, Predicate<StoredPolicy> condition, Duration timeout) {
      setup.simulator.runUntil(
          () ->
              checked.stream()
                  .allMatch(broker ->
                      broker.findInstance().isPresent() && condition.test(getPolicy(broker))),
          timeout);
    }
  }
}
