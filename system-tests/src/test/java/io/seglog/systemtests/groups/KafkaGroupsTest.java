package io.seglog.systemtests.groups;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seglog.client.group.GroupConsumerConfig;
import io.seglog.systemtests.ClusterExtension;
import io.seglog.systemtests.TestCluster;
import io.seglog.systemtests.driver.Driver;
import io.seglog.systemtests.kafka.JavaClients;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ConsumerGroupDescription;
import org.apache.kafka.clients.admin.GroupListing;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.GroupState;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.GroupIdNotFoundException;
import org.apache.kafka.common.errors.GroupNotEmptyException;
import org.apache.kafka.common.errors.GroupSubscribedToTopicException;
import org.apache.kafka.common.errors.OffsetMetadataTooLarge;
import org.apache.kafka.common.errors.UnknownMemberIdException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The group features of Kafka's Java consumer and admin client, on a cluster without faults. */
class KafkaGroupsTest {
  @RegisterExtension static final ClusterExtension cluster = new ClusterExtension(3);

  /** The name of this test's group, and of its topic. */
  private final String name = UUID.randomUUID().toString();

  private final TopicPartition partition = new TopicPartition(name, 0);
  private final Admin admin =
      Admin.create(
          Map.<String, Object>of("bootstrap.servers", cluster.readState().kafkaBootstrap()));

  @BeforeEach
  void createTopic() {
    cluster.getAdmin().createTopic(name, 3, Map.of()).join();
  }

  @AfterEach
  void closeAdmin() {
    admin.close();
  }

  @ParameterizedTest
  @EnumSource(names = {"CLASSIC", "CONSUMER"})
  void describesAndProtectsActiveGroup(Protocol protocol) throws Exception {
    var offsets = Map.of(partition, new OffsetAndMetadata(7, "note"));
    try (var consumer = new JavaClients(cluster).createGroupConsumer(name, protocol.name())) {
      consumer.subscribe(List.of(name));
      TestCluster.waitUntil(
          "the member has joined",
          () ->
              consumer.poll(CheckedGroup.POLL_TIMEOUT).isEmpty()
                  && consumer.assignment().size() == 3);
      consumer.commitSync(offsets);

      ConsumerGroupDescription description =
          admin.describeConsumerGroups(List.of(name)).all().get().get(name);
      assertThat(description.type().name()).isEqualTo(protocol.name());
      assertThat(description.members())
          .singleElement()
          .matches(member -> member.assignment().topicPartitions().equals(consumer.assignment()));
      assertThatThrownBy(admin.deleteConsumerGroups(List.of(name)).all()::get)
          .hasCauseInstanceOf(GroupNotEmptyException.class);
      assertThatThrownBy(
              admin
                      .alterConsumerGroupOffsets(name, Map.of(partition, new OffsetAndMetadata(1)))
                      .all()
                  ::get)
          .hasCauseInstanceOf(UnknownMemberIdException.class);
      assertThatThrownBy(admin.deleteConsumerGroupOffsets(name, Set.of(partition)).all()::get)
          .hasCauseInstanceOf(GroupSubscribedToTopicException.class);
    }
    assertThat(listOffsets()).isEqualTo(offsets);
  }

  @Test
  void administersGroupThatHasOnlyOffsets() throws Exception {
    var other = new TopicPartition(name, 1);
    admin
        .alterConsumerGroupOffsets(
            name, Map.of(partition, new OffsetAndMetadata(1), other, new OffsetAndMetadata(2)))
        .all()
        .get();
    assertThat(admin.listGroups().all().get())
        .extracting(GroupListing::groupId)
        .containsOnlyOnce(name);
    assertThat(admin.describeConsumerGroups(List.of(name)).all().get().get(name).groupState())
        .isEqualTo(GroupState.EMPTY);

    admin.deleteConsumerGroupOffsets(name, Set.of(partition)).all().get();
    assertThat(listOffsets()).containsOnlyKeys(other);
    admin.deleteConsumerGroups(List.of(name)).all().get();
    assertThat(listOffsets()).isEmpty();
    assertThatThrownBy(admin.describeConsumerGroups(List.of(name)).all()::get)
        .hasCauseInstanceOf(GroupIdNotFoundException.class);
  }

  @Test
  void ordersFetchAfterPipelinedCommitsAndRefusesLargeMetadata() {
    try (var consumer =
        new JavaClients(cluster).createGroupConsumer(name, Protocol.CLASSIC.name())) {
      assertThat(consumer.committed(Set.of(partition)).get(partition)).isNull();
      for (long offset = 1; offset <= 50; offset++) {
        consumer.commitAsync(Map.of(partition, new OffsetAndMetadata(offset)), null);
      }
      assertThat(consumer.committed(Set.of(partition)))
          .containsEntry(partition, new OffsetAndMetadata(50));
      assertThatThrownBy(() ->
              consumer.commitSync(Map.of(partition, new OffsetAndMetadata(51, "x".repeat(4097)))))
          .isInstanceOf(OffsetMetadataTooLarge.class);
    }
  }

  /** Go clients send leader epoch 0 where they know none. */
  @Test
  void resumesAtOffsetThatWasCommittedWithLeaderEpochZero() throws Exception {
    cluster.runCommand("produce " + name + " --range 0", "x\n".repeat(100)).requireSuccess();
    admin
        .alterConsumerGroupOffsets(
            name, Map.of(partition, new OffsetAndMetadata(60, Optional.of(0), "")))
        .all()
        .get();
    try (var consumer =
        new JavaClients(cluster).createGroupConsumer(name, Protocol.CLASSIC.name())) {
      consumer.assign(List.of(partition));
      assertThat(consumer.poll(TestCluster.TIMEOUT).iterator().next().offset()).isEqualTo(60);
    }
  }

  @Test
  void sharesOneGroupBetweenAllProtocols() {
    List<CheckedGroup> members =
        Stream.of(Protocol.values())
            .map(protocol ->
                new CheckedGroup(cluster, protocol, GroupConsumerConfig.of(name, List.of(name))))
            .toList();
    members.forEach(CheckedGroup::addMember);
    try {
      members.forEach(member -> member.awaitAssignment(1));
      assertThat(cluster.getClient().getGroupAdmin().describeGroup(name).join().getMembersList())
          .hasSize(3);
    } finally {
      members.forEach(CheckedGroup::removeMembers);
    }
  }

  @Test
  void admitsNativeMemberDuringFirstClassicRebalance() {
    var config = GroupConsumerConfig.of(name, List.of(name));
    try (Driver classicDriver = Protocol.CLASSIC.createDriver(cluster);
        var classicMember = Protocol.CLASSIC.joinGroup(classicDriver, config)) {
      TestCluster.waitUntil(
          "the classic member has asked to join",
          () -> {
            classicMember.pollRecords(CheckedGroup.POLL_TIMEOUT);
            return cluster
                .getClient()
                .getGroupAdmin()
                .describeGroup(name)
                .handle((group, _) -> group != null && group.getMembersCount() > 0)
                .join();
          });
      try (Driver nativeDriver = Protocol.NATIVE.createDriver(cluster);
          var nativeMember = Protocol.NATIVE.joinGroup(nativeDriver, config)) {
        TestCluster.waitUntil(
            "the members share the three ranges",
            () -> {
              classicMember.pollRecords(CheckedGroup.POLL_TIMEOUT);
              nativeMember.pollRecords(CheckedGroup.POLL_TIMEOUT);
              return classicMember.getAssignment().size() * nativeMember.getAssignment().size()
                  == 2;
            });
        assertThat(nativeMember.getAssignment())
            .doesNotContainAnyElementsOf(classicMember.getAssignment());
      }
    }
  }

  private Map<TopicPartition, OffsetAndMetadata> listOffsets() throws Exception {
    return admin.listConsumerGroupOffsets(name).partitionsToOffsetAndMetadata().get();
  }
}
