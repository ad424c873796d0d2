package io.seglog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.message.raft.Configuration;
import io.seglog.protocol.message.raft.MemberId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/**
 * One seeded run with lost, duplicated and arbitrarily delayed messages, partitions, crashes and
 * membership changes. A fixed minority is unreliable: its disks are rolled back, damaged or wiped.
 * It changes sides of a partition when it restarts, so that quorums tend to intersect only in it.
 */
final class RaftSimulation {
  private static final int ROUND_COUNT = 1500;

  private record PendingRead(TestMember member, Leader leader, long round, int committedCount) {}

  private final TestGroup group;
  private final RandomGenerator random;
  private final int minVoterCount;
  private final Map<TestMember, List<TestDisk>> oldDisksByUnreliableMember = new LinkedHashMap<>();
  private final List<TestMember> runningMembers;
  private final Set<TestMember> partitionSide = new HashSet<>();
  private final List<TestGroup.Envelope> delayedMessages = new ArrayList<>();
  private final List<PendingRead> pendingReads = new ArrayList<>();
  private final double messageFaultProbability;
  private final double faultProbability;
  private final double restartProbability;
  private final double changeProbability;
  private final double tickProbability;
  private final double writeProbability;
  private final double damageProbability;
  private final boolean unreliableMembersBridgePartitions;
  private int commandCount;
  private boolean damagesAnyMember;

  RaftSimulation(long seed) {
    String voters = seed % 2 == 0 ? "ABC" : "ABCDE";
    group = new TestGroup(voters, TestGroup.SMALL_LOG_OPTIONS, seed);
    random = group.random;
    minVoterCount = voters.length();
    runningMembers = new ArrayList<>(group.members);
    while (oldDisksByUnreliableMember.size() < minVoterCount / 2) {
      TestMember member = selectRandom(group.listMembers(voters));
      oldDisksByUnreliableMember.put(member, new ArrayList<>(List.of(member.disk)));
    }
    messageFaultProbability = random.nextDouble(0.15);
    faultProbability = random.nextDouble(0.05, 0.4);
    // Rare ticks let a deposed leader outlive check-quorum, as in a paused process.
    tickProbability = random.nextInt(3) == 0 ? 0.3 : 0.03;
    writeProbability = random.nextDouble(0.2, 0.9);
    damageProbability = random.nextInt(3) == 0 ? 0.15 : 0;
    unreliableMembersBridgePartitions = random.nextBoolean();
    restartProbability = random.nextBoolean() ? 0 : random.nextDouble(0.03);
    changeProbability = random.nextBoolean() ? 0 : random.nextDouble(0.3);
  }

  /** Checks safety during the faults and progress after them, and returns the paths reached. */
  Map<RaftEvent, Long> runSimulation() {
    runRounds();
    group.assertConvergence(
        runningMembers.stream()
            .map(member -> String.valueOf(member.name))
            .collect(Collectors.joining()));
    return group.eventCounts;
  }

  /** Checks only safety. No disk is rolled back, but all can lose entries, even their last copy. */
  void runWithDamageOnAnyMember() {
    damagesAnyMember = true;
    runRounds();
  }

  private void runRounds() {
    for (int round = 0; round < ROUND_COUNT; round++) {
      if (drawEvent(faultProbability)) {
        injectFault();
      }
      if (drawEvent(restartProbability)) {
        double restartedFraction = random.nextDouble();
        runningMembers.stream()
            .filter(_ -> drawEvent(restartedFraction))
            .forEach(TestMember::restartNode);
      }
      runningMembers.forEach(this::runMember);
      deliverMessages();
      pendingReads.removeIf(RaftSimulation::checkRead);
    }
  }

  private void runMember(TestMember member) {
    if (drawEvent(tickProbability)) {
      member.node.onTick(random.nextInt(3));
    }
    while (drawEvent(writeProbability) && member.completeWrite()) {
      member.flushOutput();
    }
    Leader leader = member.node.findReadyLeader();
    if (leader != null && leader.acceptsProposals()) {
      sendRequests(member, leader);
    }
    member.flushOutput();
  }

  private void sendRequests(TestMember member, Leader leader) {
    if (drawEvent(0.2) && !leader.isBacklogFull()) {
      member.proposeCommand("command-" + commandCount++);
    }
    if (drawEvent(0.2)) {
      pendingReads.add(
          new PendingRead(
              member, leader, leader.requestReadRound(), group.committedEntries.size()));
    }
    if (drawEvent(changeProbability)) {
      changeConfiguration(member.node.getConfiguration(), leader, selectRandom(group.members).id);
    }
    if (drawEvent(0.01)) {
      leader.transferLeadership(selectRandom(group.members).id);
    }
  }

  private void changeConfiguration(Configuration configuration, Leader leader, MemberId member) {
    if (!Configurations.isMember(configuration, member)) {
      leader.proposeConfiguration(Configurations.addLearner(configuration, member));
    } else if (!Configurations.isVoter(configuration, member) && leader.isCaughtUp(member)) {
      leader.proposeConfiguration(Configurations.promoteLearner(configuration, member));
    } else if (configuration.getVotersCount() > minVoterCount) {
      leader.proposeConfiguration(Configurations.removeMember(configuration, member));
    }
  }

  /** Checks that a confirmed read sees all earlier commits, and returns whether it has ended. */
  private static boolean checkRead(PendingRead read) {
    if (!read.leader.equals(read.member.node.findReadyLeader())) {
      return true;
    }
    boolean confirmed = read.leader.getConfirmedReadRound() >= read.round;
    if (confirmed) {
      assertThat(read.member.appliedEntries.size())
          .as("entries seen by a read")
          .isGreaterThanOrEqualTo(read.committedCount);
    }
    return confirmed;
  }

  private void deliverMessages() {
    List<TestGroup.Envelope> batch = new ArrayList<>(group.inFlight);
    group.inFlight.clear();
    for (TestGroup.Envelope envelope : batch) {
      if (drawEvent(messageFaultProbability)) {
        delayedMessages.add(envelope);
      }
      if (isConnected(envelope.sender(), envelope.receiver())
          && !drawEvent(messageFaultProbability)) {
        deliverMessage(envelope);
      }
    }
    while (!delayedMessages.isEmpty() && drawEvent(2 * messageFaultProbability)) {
      deliverMessage(delayedMessages.remove(random.nextInt(delayedMessages.size())));
    }
  }

  private void deliverMessage(TestGroup.Envelope envelope) {
    if (runningMembers.contains(envelope.receiver())) {
      envelope.deliverMessage();
    }
  }

  private boolean isConnected(TestMember sender, TestMember receiver) {
    boolean isBridged =
        unreliableMembersBridgePartitions
            && (oldDisksByUnreliableMember.containsKey(sender)
                || oldDisksByUnreliableMember.containsKey(receiver));
    return isBridged || partitionSide.contains(sender) == partitionSide.contains(receiver);
  }

  private void injectFault() {
    TestMember member = selectRandom(runningMembers);
    switch (random.nextInt(10)) {
      case 0, 1, 2 -> switchPartitionSide(member);
      case 3, 4, 5, 6, 7 -> member.forceElection();
      case 8 -> member.deleteLogIfRemoved(selectRandom(runningMembers));
      default -> {
        if (damagesAnyMember) {
          damageEntries(member);
        } else {
          injectDiskFault(selectRandom(List.copyOf(oldDisksByUnreliableMember.keySet())));
        }
      }
    }
  }

  private void damageEntries(TestMember intactMember) {
    for (TestMember member : runningMembers) {
      if (!member.equals(intactMember) && drawEvent(0.4)) {
        member.restartOn(
            drawEvent(0.2)
                ? member.disk.withSnapshot(RaftSnapshot.EMPTY)
                : member.disk.withSkippedRecord(random.nextInt(member.disk.records().size())));
      }
    }
  }

  private void injectDiskFault(TestMember member) {
    List<TestDisk> oldDisks = oldDisksByUnreliableMember.get(member);
    oldDisks.add(member.disk);
    if (drawEvent(damageProbability)) {
      member.restartOn(member.disk.withDamagedRecord(random.nextInt(member.disk.records().size())));
    } else if (drawEvent(damageProbability)) {
      member.restartOn(member.disk.withSnapshot(RaftSnapshot.EMPTY));
    } else {
      member.restartOn(
          random.nextBoolean() ? selectRandom(oldDisks) : oldDisks.get(oldDisks.size() - 2));
    }
    switchPartitionSide(member);
    if (drawEvent(0.01)) {
      // A wiped disk never returns, and its broker joins as another member. A member that an
      // operator declared lost may keep running.
      group.lostMembers.add(member.id);
      if (random.nextBoolean()) {
        runningMembers.remove(member);
      }
    }
  }

  private void switchPartitionSide(TestMember member) {
    if (!partitionSide.remove(member)) {
      partitionSide.add(member);
    }
  }

  private boolean drawEvent(double probability) {
    return random.nextDouble() < probability;
  }

  private <T> T selectRandom(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }
}
