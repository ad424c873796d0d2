package io.seglog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.message.raft.Configuration;
import io.seglog.protocol.message.raft.MemberId;
import io.seglog.protocol.message.raft.RaftMessage;
import io.seglog.protocol.message.raft.RecoveryState;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/**
 * Members A to H on a scripted network. An argument such as "AC" names the members that can reach
 * each other during a step. Each step checks that a term has one leader and an index one entry.
 */
final class TestGroup {
  static final String ALL = "ABCDEFGH";
  static final RaftOptions DEFAULT_OPTIONS = new RaftOptions(1 << 20, 1 << 20);
  static final RaftOptions SMALL_LOG_OPTIONS = new RaftOptions(1500, 400);

  record Envelope(TestMember sender, TestMember receiver, RaftMessage message) {
    void deliverMessage() {
      receiver.node.handleMessage(sender.id, message);
    }
  }

  final RaftOptions options;
  final RandomGenerator random;
  final List<TestMember> members =
      ALL.chars().mapToObj(name -> new TestMember(this, (char) name)).toList();
  final List<Envelope> inFlight = new ArrayList<>();

  /** The messages that scripted steps have delivered or dropped. */
  final List<Envelope> messageHistory = new ArrayList<>();

  final List<String> committedEntries = new ArrayList<>();
  final Set<MemberId> lostMembers = new HashSet<>();
  final Map<RaftEvent, Long> eventCounts = new EnumMap<>(RaftEvent.class);

  private final Map<Long, RaftNode> leadersByTerm = new HashMap<>();
  private final List<TestDisk> initialDisks;

  /** Creates a group whose voters are recovered, and which A leads in term 2. */
  TestGroup(String voters, RaftOptions options, long seed) {
    this.options = options;
    random = new SplittableRandom(seed);
    Configuration configuration =
        Configuration.newBuilder()
            .addAllVoters(listMembers(voters).stream().map(member -> member.id).toList())
            .build();
    members.forEach(member -> member.restartOn(TestDisk.fromState(StoredState.EMPTY)));
    listMembers(voters)
        .forEach(member ->
            member.restartOn(TestDisk.fromState(StoredState.createInitial(configuration))));
    establishLeader('A', voters);
    initialDisks = members.stream().map(member -> member.disk).toList();
    messageHistory.clear();
    eventCounts.clear();
  }

  TestGroup(String voters) {
    this(voters, DEFAULT_OPTIONS, 1);
  }

  TestMember getMember(char name) {
    return members.get(name - 'A');
  }

  TestMember getMember(MemberId id) {
    return getMember((char) id.getBrokerId());
  }

  RaftNode getNode(char name) {
    return getMember(name).node;
  }

  List<TestMember> listMembers(String names) {
    return names.chars().mapToObj(name -> getMember((char) name)).toList();
  }

  /** Restarts a member on the disk that it had when the constructor returned. */
  void rollBackMember(char name) {
    getMember(name).restartOn(initialDisks.get(name - 'A'));
  }

  /** Runs until no message or write is pending, and drops the messages that fail {@code filter}. */
  void exchangeMessages(String names, Predicate<RaftMessage> filter) {
    List<TestMember> reachable = listMembers(names);
    while (true) {
      for (TestMember member : reachable) {
        do {
          member.flushOutput();
        } while (member.completeWrite());
      }
      if (inFlight.isEmpty()) {
        return;
      }
      List<Envelope> batch = List.copyOf(inFlight);
      inFlight.clear();
      messageHistory.addAll(batch);
      batch.stream()
          .filter(sent -> reachable.contains(sent.sender) && reachable.contains(sent.receiver))
          .filter(sent -> filter.test(sent.message))
          .forEach(Envelope::deliverMessage);
    }
  }

  void exchangeMessages(String names) {
    exchangeMessages(names, _ -> true);
  }

  void runTicks(String names, int tickCount) {
    for (int tick = 0; tick < tickCount; tick++) {
      for (TestMember member : listMembers(names)) {
        member.node.onTick(tick);
      }
      exchangeMessages(names);
    }
  }

  /** Runs one election, drops the winner's entries, and returns whether {@code candidate} won. */
  boolean runElection(char candidate, String names) {
    getMember(candidate).forceElection();
    exchangeMessages(names, message -> message.hasVoteRequest() || message.hasVoteResponse());
    return getMember(candidate).isLeader();
  }

  void establishLeader(char candidate, String names) {
    assertThat(runElection(candidate, names)).isTrue();
    sendHeartbeats(candidate, names);
  }

  void sendHeartbeats(char leader, String names) {
    getNode(leader).onTick(0);
    exchangeMessages(names);
  }

  /** Returns whether the command was committed. */
  boolean replicateCommand(char leader, String names, String command) {
    long index = getMember(leader).proposeCommand(command);
    exchangeMessages(names);
    return getNode(leader).getCommitIndex() >= index;
  }

  void commitCommands(char leader, String names, int count) {
    for (int index = 0; index < count; index++) {
      assertThat(replicateCommand(leader, names, "command-" + committedEntries.size())).isTrue();
    }
  }

  /** Proposes and replicates a change of {@code member}, and returns whether it was accepted. */
  boolean changeConfiguration(
      char leader,
      String names,
      BiFunction<Configuration, MemberId, Configuration> change,
      char member) {
    Configuration next = change.apply(getNode(leader).getConfiguration(), getMember(member).id);
    boolean accepted = getMember(leader).getLeader().proposeConfiguration(next);
    exchangeMessages(names);
    return accepted;
  }

  void addVoter(char leader, String names, char member) {
    assertThat(changeConfiguration(leader, names, Configurations::addLearner, member)).isTrue();
    assertThat(changeConfiguration(leader, names, Configurations::promoteLearner, member)).isTrue();
  }

  void assertNoLeaderIsElected(String names) {
    int termCount = leadersByTerm.size();
    runTicks(names, 100);
    assertThat(leadersByTerm).hasSize(termCount);
  }

  /** Checks that a leader emerges, and that its reachable members recover and apply every entry. */
  void assertConvergence(String names) {
    runTicks(names, 150);
    List<TestMember> leaders = listMembers(names).stream().filter(TestMember::isLeader).toList();
    assertThat(leaders).as("leaders of %s", members).hasSize(1);
    commitCommands(leaders.getFirst().name, names, 1);
    sendHeartbeats(leaders.getFirst().name, names);
    for (TestMember member : listMembers(names)) {
      if (Configurations.isMember(leaders.getFirst().node.getConfiguration(), member.id)) {
        assertThat(member.appliedEntries).as("entries of %s", member).isEqualTo(committedEntries);
        assertThat(member.node.getRecoveryState()).isEqualTo(RecoveryState.RECOVERED);
      }
    }
  }

  void checkSingleLeader(RaftNode leader) {
    if (!leadersByTerm.computeIfAbsent(leader.getTerm(), _ -> leader).equals(leader)) {
      throw new AssertionError("term=" + leader.getTerm() + " has two leaders");
    }
  }

  void checkAppliedEntry(int index, String entry) {
    if (index > committedEntries.size()) {
      committedEntries.add(entry);
    }
    assertThat(entry).as("entry at index=%d", index).isEqualTo(committedEntries.get(index - 1));
  }
}
