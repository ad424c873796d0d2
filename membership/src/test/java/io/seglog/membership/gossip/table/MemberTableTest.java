package io.seglog.membership.gossip.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.membership.MemberView.Scope;
import io.seglog.membership.TestBrokers;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.BrokerState;
import io.seglog.protocol.message.Liveness;
import io.seglog.protocol.message.MemberRecord;
import io.seglog.runtime.simulated.Simulator;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MemberTableTest {
  private final MemberTable table =
      new MemberTable(0, new Simulator(1).createEnvironment("host").clock());

  @Test
  void increasesOnlyVersionsWhoseScopeIncludesTheChange() {
    MemberRecord.Builder record = createRecord(1);
    assertThat(listChangedScopes(record)).containsExactly(Scope.values());
    assertThat(listChangedScopes(record.setLoad(TestBrokers.createLoad(1, 50)))).isEmpty();
    assertThat(listChangedScopes(record.setLiveness(Liveness.SUSPECT)))
        .containsExactly(Scope.LIVENESS);
    assertThat(listChangedScopes(record.setLiveness(Liveness.DEAD)))
        .containsExactly(Scope.CONFIRMED_STATUS, Scope.LIVENESS);
    assertThat(listChangedScopes(record.setState(BrokerState.DRAINING)))
        .containsExactly(Scope.CONFIRMED_STATUS, Scope.LIVENESS);
    assertThat(listChangedScopes(record.setInfo(record.getInfo().toBuilder().setKafkaPort(1))))
        .containsExactly(Scope.values());
  }

  @Test
  void reportsTheExclusionOfAnEarlierDataDirectory() {
    MemberRecord record = createRecord(1).build();
    table.putRecord(record);
    var simulator = new Simulator(1);
    var changeCount = new AtomicInteger();
    table
        .getConfirmedChangeListeners()
        .addListener(
            simulator.createEnvironment("listener").eventLoop(),
            _ -> changeCount.incrementAndGet());
    long earlierStorageId = record.getIdentity().getStorageId() + 1;

    table.addLostStorage(
        MemberTable.createLostStorage(
            record.getIdentity().toBuilder().setStorageId(earlierStorageId).build(),
            /* removed= */ false));
    simulator.runFor(Duration.ofSeconds(1));

    assertThat(changeCount).hasValue(1);
  }

  @Test
  void keepsOrderAndLiveCountThroughRandomChanges() {
    var random = new Random(1);
    var expected = new TreeMap<Integer, Liveness>();
    for (int step = 0; step < 2000; step++) {
      int brokerId = random.nextInt(1, 100);
      if (expected.containsKey(brokerId) && random.nextInt(4) == 0) {
        table.addLostStorage(
            MemberTable.createLostStorage(
                table.getEntry(brokerId).member().identity(), /* removed= */ true));
        expected.remove(brokerId);
      } else {
        Liveness liveness = random.nextBoolean() ? Liveness.ALIVE : Liveness.DEAD;
        MemberRecord.Builder record = createRecord(brokerId).setLiveness(liveness);
        record.getIdentityBuilder().setStorageId(step);
        table.putRecord(record.build());
        expected.put(brokerId, liveness);
      }
      assertThat(
              table.listMembers().stream()
                  .map(member -> Map.entry(member.getBrokerId(), member.liveness())))
          .containsExactlyElementsOf(expected.entrySet());
      assertThat(table.getLiveCount())
          .isEqualTo(Collections.frequency(expected.values(), Liveness.ALIVE));
    }
  }

  @Test
  void admitsNewMembersToPlacementInBatchesOnlyInLargeTable() {
    var version = new PlacementVersion(table);
    var versions = new HashSet<Long>();
    for (int brokerId = 1; brokerId < 4000; brokerId++) {
      table.putRecord(createRecord(brokerId).build());
      assertThat(versions.add(version.getVersion()) || brokerId >= 500).isTrue();
    }
    assertThat(versions).hasSizeLessThan(530);

    long previousVersion = version.getVersion();
    table.putRecord(createRecord(4000).build());
    assertThat(version.getVersion()).isEqualTo(previousVersion);
    IntStream.range(0, 8).forEach(_ -> version.handleTick());
    assertThat(version.getVersion()).isEqualTo(table.getTopologyVersion());

    table.addLostStorage(
        MemberTable.createLostStorage(createRecord(1).getIdentity(), /* removed= */ false));
    assertThat(version.getVersion()).isEqualTo(table.getTopologyVersion());
  }

  private static MemberRecord.Builder createRecord(int brokerId) {
    return MemberRecord.newBuilder()
        .setIdentity(BrokerIdentity.newBuilder().setBrokerId(brokerId))
        .setInfo(TestBrokers.createInfo(brokerId, 3, 3))
        .setLiveness(Liveness.ALIVE);
  }

  private List<Scope> listChangedScopes(MemberRecord.Builder record) {
    Map<Scope, Long> versions =
        Stream.of(Scope.values()).collect(Collectors.toMap(scope -> scope, table::getVersion));
    table.putRecord(record.build());
    return Stream.of(Scope.values())
        .filter(scope -> table.getVersion(scope) != versions.get(scope))
        .toList();
  }

  /** Discovery and probes read the entry of each unreachable id. */
  @Test
  void dropsUnreachableIdOfRemovedProvisionalMember() {

    BrokerIdentity.Builder identity = BrokerIdentity.newBuilder().setBrokerId(1);
    table.putRecord(
        MemberRecord.newBuilder()
            .setIdentity(identity.setStorageId(2))
            .setLiveness(Liveness.ALIVE)
            .setProvisional(true)
            .build());

    table.addLostStorage(
        MemberTable.createLostStorage(identity.setStorageId(1).build(), /* removed= */ true));

    assertThat(table.findEntry(1)).isNull();
    assertThat(table.getUnreachableIds().getSize()).isZero();
  }
}
