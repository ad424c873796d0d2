package io.seglog.simulation.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.admin.AdminCore;
import io.seglog.membership.ShardIntervals;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Result;
import io.seglog.protocol.TopicNames;
import io.seglog.protocol.message.ClusterSetting;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.CreatePartitionsResponseData;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TopicCapTest {
  private ClusterFixture fixture = new ClusterFixture(3, 8, settings -> settings);

  @Test
  void refusesTopicAtCapUntilAnotherIsDeleted() {
    setCap(ClusterSetting.Kind.TOPIC_CAP, "team.", 3);
    IntStream.range(0, 3).forEach(index -> fixture.createTopic("team." + index));

    assertThat(tryCreateTopic("team.3", 1).getFailure())
        .satisfies(failure -> {
          assertThat(failure.getCode()).isEqualTo(ErrorCode.STORAGE_QUOTA_EXCEEDED);
          assertThat(failure.getMessage()).contains("\"team.\" has 3 topics", "cap of 3");
        });
    assertThat(tryCreateTopic("team.0", 1).getFailure().getCode())
        .isEqualTo(ErrorCode.TOPIC_EXISTS);
    assertThat(tryCreateTopic("other.0", 1)).matches(Result::isSuccess);

    fixture.<Empty>requireSuccess(done -> fixture.admin.deleteTopic("team.0", done));

    assertThat(tryCreateTopic("team.3", 1)).matches(Result::isSuccess);
  }

  @Test
  void appliesEachOfNestedCaps() {
    setCap(ClusterSetting.Kind.RANGE_CAP, "team.", 10);
    setCap(ClusterSetting.Kind.RANGE_CAP, "team.test.", 4);

    assertThat(tryCreateTopic("team.test.a", 5).getFailure().getMessage()).contains("cap of 4");
    assertThat(tryCreateTopic("team.a", 8)).matches(Result::isSuccess);
    assertThat(tryCreateTopic("team.test.a", 3).getFailure().getMessage()).contains("cap of 10");
    assertThat(tryCreateTopic("team.test.a", 2)).matches(Result::isSuccess);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesKafkaRequestsWithPolicyViolation(boolean validateOnly) {
    setCap(ClusterSetting.Kind.RANGE_CAP, "team.", 2);
    assertThat(tryCreateTopic("team.a", 2)).matches(Result::isSuccess);
    var client =
        new SimulatedKafkaClient(
            fixture.cluster,
            fixture.client.getEnvironment(),
            fixture.cluster.getBrokers().getFirst(),
            SimulatedKafkaClient.JAVA);

    var creation =
        (CreateTopicsResponseData)
            client.callApi(
                KafkaAdminRequests.buildCreate("team.b")
                    .setTimeoutMs(10_000)
                    .setValidateOnly(validateOnly),
                7);
    var expansion =
        (CreatePartitionsResponseData)
            client.callApi(
                KafkaAdminRequests.buildExpansion("team.a", 3)
                    .setTimeoutMs(10_000)
                    .setValidateOnly(validateOnly),
                3);

    assertThat(creation.topics().find("team.b").errorCode())
        .isEqualTo(Errors.POLICY_VIOLATION.code());
    assertThat(expansion.results().getFirst().errorCode())
        .isEqualTo(Errors.POLICY_VIOLATION.code());
    assertThat(expansion.results().getFirst().errorMessage()).contains("has 2 ranges", "cap of 2");
  }

  @Test
  void admitsExactlyTheCapOfConcurrentCreationsInAllShards() {
    setCap(ClusterSetting.Kind.TOPIC_CAP, "team.", 100);
    List<Result<TopicInfo>> results = new ArrayList<>();
    for (int clientIndex = 0; clientIndex < 4; clientIndex++) {
      var admin = new AdminCore(fixture.cluster.addClient(Duration.ofSeconds(10)));
      for (int index = 0; index < 100; index++) {
        admin.createTopic("team." + clientIndex + "." + index, 1, Map.of(), results::add);
      }
    }
    fixture.waitUntil(() -> results.size() == 400);

    assertThat(results).filteredOn(Result::isSuccess).hasSize(100);
    assertThat(results)
        .filteredOn(result -> result.hasErrorCode(ErrorCode.STORAGE_QUOTA_EXCEEDED))
        .hasSize(300);
  }

  @Test
  void admitsExactlyTheCapWhileShardsSplit() {
    setCap(ClusterSetting.Kind.TOPIC_CAP, "team.", 200);
    IntStream.range(0, 150).forEach(index -> fixture.createTopic("team.old." + index));
    List<ShardInfo> shards = fixture.cluster.getShardMap().listShards();
    List<Result<?>> splitResults = new ArrayList<>();
    List<Result<TopicInfo>> results = new ArrayList<>();

    for (int index = 0; index < 200; index++) {
      if (index % 25 == 0) {
        fixture.admin.splitShard(shards.get(index / 25), splitResults::add);
      }
      fixture.admin.createTopic("team.new." + index, 1, Map.of(), results::add);
      fixture.simulator.runFor(Duration.ofMillis(2));
    }
    fixture.waitUntil(() -> results.size() == 200 && splitResults.size() == 8);

    assertThat(splitResults).allMatch(Result::isSuccess);
    assertThat(results).filteredOn(Result::isSuccess).hasSize(50);
    assertThat(tryCreateTopic("team.last", 1).getFailure().getMessage()).contains("has 200 topics");
  }

  @Test
  void keepsCapAfterTheLeadersFail() {
    setCap(ClusterSetting.Kind.TOPIC_CAP, "team.", 10);
    IntStream.range(0, 9).forEach(index -> fixture.createTopic("team." + index));
    SimulatedBroker broker = fixture.cluster.getBrokers().getFirst();
    broker.getMachine().killProcess();
    fixture.runSeconds(10);

    assertThat(tryCreateTopic("team.9", 1)).matches(Result::isSuccess);
    assertThat(tryCreateTopic("team.10", 1).getFailure().getCode())
        .isEqualTo(ErrorCode.STORAGE_QUOTA_EXCEEDED);
  }

  /** No leader has counted the prefix before, and the outage must leave no count behind. */
  @Test
  void countsSilentShardByItsRemainingReplicaAndByItsLeaderAfterOutage() {
    fixture = new ClusterFixture(9, 8, settings -> settings);
    List<Integer> voterIds = fixture.getShard(0).getVoterIdsList();
    List<Integer> failedIds = voterIds.subList(0, voterIds.size() / 2 + 1);
    int healthyShardId = selectHealthyShard(failedIds);
    List<String> silentNames = listNames(0);
    List<String> healthyNames = listNames(healthyShardId);
    silentNames.subList(0, 2).forEach(fixture::createTopic);
    setCap(ClusterSetting.Kind.TOPIC_CAP, "team.", 3);
    killBrokers(failedIds);

    assertThat(tryCreateTopic(healthyNames.get(0), 1)).matches(Result::isSuccess);
    assertThat(tryCreateTopic(healthyNames.get(1), 1))
        .matches(result -> result.hasErrorCode(ErrorCode.STORAGE_QUOTA_EXCEEDED));

    failedIds.forEach(id -> fixture.cluster.findBroker(id).orElseThrow().startIfStopped());
    fixture.runSeconds(10);
    fixture.<Empty>requireSuccess(done -> fixture.admin.deleteTopic(silentNames.get(0), done));
    assertThat(tryCreateTopic(healthyNames.get(1), 1)).matches(Result::isSuccess);
  }

  @Test
  void refusesGrowthOfCappedPrefixRetryablyIfNoReplicaOfShardAnswers() {
    fixture = new ClusterFixture(15, 8, settings -> settings);
    List<Integer> voterIds = fixture.getShard(0).getVoterIdsList();
    String healthyName = listNames(selectHealthyShard(voterIds)).getFirst();
    fixture.createTopic(listNames(0).getFirst());
    setCap(ClusterSetting.Kind.TOPIC_CAP, "team.", 1);
    killBrokers(voterIds);

    assertThat(tryCreateTopic(healthyName, 1))
        .matches(result -> result.isFailure() && Failures.isRetryable(result.getFailure()));
  }

  private int selectHealthyShard(List<Integer> failedIds) {
    return fixture.cluster.getShardMap().listShards().stream()
        .filter(shard ->
            2 * shard.getVoterIdsList().stream().filter(failedIds::contains).count()
                < shard.getVoterIdsCount())
        .findFirst()
        .orElseThrow()
        .getShardId();
  }

  private List<String> listNames(int shardId) {
    ShardInfo shard = fixture.getShard(shardId);
    return IntStream.range(0, 200)
        .mapToObj(index -> "team." + index)
        .filter(name -> ShardIntervals.ownsHash(shard, TopicNames.hashName(name)))
        .toList();
  }

  private void killBrokers(List<Integer> brokerIds) {
    fixture.runSeconds(1); // The followers learn of the last commit with the next heartbeat.
    brokerIds.forEach(
        id -> fixture.cluster.findBroker(id).orElseThrow().getMachine().killProcess());
    fixture.runSeconds(8);
  }

  private void setCap(ClusterSetting.Kind kind, String prefix, int limit) {
    fixture.<Map<String, String>>requireSuccess(done ->
        fixture.admin.changeClusterSettings(
            kind, Map.of(prefix, String.valueOf(limit)), Set.of(), done));
  }

  private Result<TopicInfo> tryCreateTopic(String name, int rangeCount) {
    return fixture.simulator.awaitResult(
        done -> fixture.admin.createTopic(name, rangeCount, Map.of(), done));
  }
}
