package io.seglog.metadata.hosting.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.membership.Member;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.BrokerInfo;
import io.seglog.protocol.message.BrokerLoad;
import io.seglog.protocol.message.BrokerState;
import io.seglog.protocol.message.Liveness;
import io.seglog.protocol.message.raft.MemberId;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ShardPlacementTest {
  @ParameterizedTest(name = "brokerCount={0}, shardCount={1}")
  @CsvSource({"6, 16", "9, 16", "48, 16", "1000, 128"})
  void spreadsInitialVotersOverDatacentersRacksAndBrokers(int brokerCount, int shardCount) {
    List<Member> brokers =
        IntStream.range(0, brokerCount).mapToObj(ShardPlacementTest::createBroker).toList();

    List<List<MemberId>> votersByShard = ShardPlacement.assignInitialVoters(brokers, shardCount);

    for (List<MemberId> voters : votersByShard) {
      List<BrokerInfo> infos =
          voters.stream().map(voter -> brokers.get(voter.getBrokerId()).info()).toList();
      assertThat(countOccurrences(infos.stream().map(BrokerInfo::getDatacenter)))
          .containsExactlyInAnyOrder(2L, 2L, 1L);
      assertThat(infos).extracting(BrokerInfo::getRack).doesNotHaveDuplicates();
    }
    assertThat(countOccurrences(votersByShard.stream().flatMap(List::stream)))
        .allMatch(voterCount -> voterCount <= Math.ceilDiv(5 * shardCount, brokerCount));
    assertThat(countOccurrences(votersByShard.stream().map(List::getFirst)))
        .allMatch(leaderCount -> leaderCount <= Math.ceilDiv(shardCount, brokerCount));
  }

  private static List<Long> countOccurrences(Stream<?> values) {
    return List.copyOf(
        values.collect(Collectors.groupingBy(value -> value, Collectors.counting())).values());
  }

  private static Member createBroker(int brokerId) {
    return new Member(
        BrokerIdentity.newBuilder().setBrokerId(brokerId).setStorageId(1).build(),
        BrokerInfo.newBuilder()
            .setDatacenter("dc" + brokerId % 3)
            .setRack("rack" + brokerId % 24)
            .build(),
        Liveness.ALIVE,
        0,
        BrokerState.ACTIVE,
        BrokerLoad.getDefaultInstance());
  }
}
