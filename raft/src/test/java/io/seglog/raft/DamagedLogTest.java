package io.seglog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.message.raft.RaftRecord;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A and B lose entries at once, but know their terms, their votes and where their logs ended. */
class DamagedLogTest {
  private final TestGroup group = new TestGroup("ABC", TestGroup.SMALL_LOG_OPTIONS, 1);

  @Test
  void recoversFromIntactVoterAfterAnotherRestart() {
    group.commitCommands('A', "ABC", 3);

    damageFirstRecords();
    group.listMembers("ABC").forEach(TestMember::restartNode);

    group.assertConvergence("ABC");
  }

  @Test
  void recoversDamagedSnapshotsFromIntactVoter() {
    group.commitCommands('A', "ABC", 200);

    for (TestMember member : group.listMembers("AB")) {
      assertThat(member.disk.snapshot().getLastIndex()).isPositive();
      member.restartOn(member.disk.withSnapshot(RaftSnapshot.EMPTY));
    }

    group.assertConvergence("ABC");
  }

  @Test
  void electsNoLeaderIfEveryCopyOfCommittedEntryIsDamaged() {
    group.commitCommands('A', "AB", 1);

    for (TestMember member : group.listMembers("AB")) {
      member.restartOn(member.disk.withSkippedRecord(member.disk.records().size() - 1));
    }
    group.assertNoLeaderIsElected("ABC");

    damageFirstRecords();
    group.assertNoLeaderIsElected("ABC");
  }

  @Test
  void electsNoLeaderWithoutEntryThatDamagedVoterKnewAsCommitted() {
    restoreAndDamageAfterCommits(group.getMember('B').disk.records().size());

    group.assertNoLeaderIsElected("ABC");
  }

  @Test
  void recoversCommitsThatOnlyDamagedVoterHas() {
    restoreAndDamageAfterCommits(0);

    group.assertConvergence("ABC");
  }

  private void restoreAndDamageAfterCommits(int damagedRecordIndex) {
    TestMember restored = group.listMembers("A").getFirst();
    TestMember damaged = group.listMembers("B").getFirst();
    var backup = restored.disk;
    group.commitCommands('A', "AB", 1);
    group.commitCommands('A', "AB", 1);

    restored.restartOn(backup);
    damaged.restartOn(damaged.disk.withSkippedRecord(damagedRecordIndex));
  }

  @Test
  void electsNoLeaderAfterFurtherDamageWithoutSummary() {
    damageFirstRecords();

    damageRecordsWithoutSummary();

    group.assertNoLeaderIsElected("ABC");
  }

  @Test
  void recoversIfIntactVoterLacksOnlyUndamagedEntries() {
    group.commitCommands('A', "AB", 1);

    damageFirstRecords();

    group.assertConvergence("ABC");
  }

  @Test
  void keepsEntriesAfterDamageAcrossRestarts() {
    group.commitCommands('A', "AB", 3);
    damageFirstRecords();
    group.assertNoLeaderIsElected("AB");
    group.listMembers("ABC").forEach(TestMember::restartNode);

    group.assertConvergence("ABC");
  }

  @Test
  void combinesLogsOfVotersWithDifferentDamage() {
    group.commitCommands('A', "AB", 6);
    for (TestMember member : group.listMembers("AB")) {
      int recordIndex = member.disk.records().size() - (member.name == 'A' ? 2 : 4);
      member.restartOn(member.disk.withSkippedRecord(recordIndex));
    }

    group.assertConvergence("ABC");
  }

  @Test
  void replacesDamagedSnapshotsWithThatOfLaggingVoter() {
    group.commitCommands('A', "ABC", 200);
    group.commitCommands('A', "AB", 2);
    group.listMembers("ABC").forEach(TestMember::restartNode);
    group
        .listMembers("AB")
        .forEach(member -> member.restartOn(member.disk.withSnapshot(RaftSnapshot.EMPTY)));

    group.assertConvergence("ABC");
  }

  @Test
  void keepsOnlyIntactCopyInsteadOfFetchingStaleBranchOfHigherTerm() {
    long index = commitEntryOverStaleBranch();
    damageEntry('A', index + 1);
    damageEntry('B', index);

    group.assertNoLeaderIsElected("AC");

    group.assertConvergence("ABC");
  }

  @Test
  void fetchesMissingEntryAfterContactWithStaleBranchOfHigherTerm() {
    long index = commitEntryOverStaleBranch();
    damageEntry('A', index + 1);
    damageEntry('B', index);

    group.assertNoLeaderIsElected("BC");

    group.assertConvergence("ABC");
  }

  /** The damaged record of C is the one that replaced its entry of term 3. */
  @Test
  void replacesOwnStaleBranchWithLogThatEndsInLowerTerm() {
    long index = commitEntryOverStaleBranch();
    group.sendHeartbeats('A', "AC");
    group.commitCommands('A', "AC", 2);
    damageEntry('A', index + 1);
    damageEntry('B', index);
    damageEntry('C', index);

    group.assertNoLeaderIsElected("AC");

    group.assertConvergence("ABC");
  }

  /**
   * Makes A and B commit an entry of term 2 in term 4, while C has an entry of term 3 at its index.
   * Returns that index. The entry fills a request, and B stores the next one in another record.
   */
  private long commitEntryOverStaleBranch() {
    long index = group.getMember('A').proposeCommand("x".repeat(400));
    group.exchangeMessages("A");
    assertThat(group.runElection('C', "BC")).isTrue();
    assertThat(group.runElection('A', "AB")).isFalse();
    assertThat(group.runElection('A', "AB")).isTrue();
    group.getNode('A').onTick(0);
    group.exchangeMessages(
        "AB",
        message ->
            message.getAppendRequest().getEntriesList().stream()
                .noneMatch(entry -> entry.getTerm() == 4));
    assertThat(group.getNode('B').getLastIndex()).isEqualTo(index);
    group.runTicks("AB", RaftTimeouts.ELECTION_TICKS);
    group.commitCommands('A', "AB", 2);
    return index;
  }

  /** Damages the last record of member {@code name} that has an entry at {@code index}. */
  private void damageEntry(char name, long index) {
    TestMember member = group.getMember(name);
    int recordIndex =
        IntStream.range(0, member.disk.records().size())
            .filter(candidate -> {
              RaftRecord record = member.disk.records().get(candidate);
              return record.getFirstIndex() <= index
                  && index < record.getFirstIndex() + record.getEntriesCount();
            })
            .max()
            .orElseThrow();
    member.restartOn(member.disk.withSkippedRecord(recordIndex));
  }

  /**
   * A and B cannot prove that C has every entry, so only an operator's shard recovery may use its
   * log.
   */
  @Test
  void electsNoLeaderAfterDamageWithoutSummary() {
    group.commitCommands('A', "ABC", 3);
    damageRecordsWithoutSummary();

    group.assertNoLeaderIsElected("ABC");
  }

  private void damageRecordsWithoutSummary() {
    group.listMembers("AB").forEach(member -> member.restartOn(member.disk.withDamagedRecord(1)));
  }

  private void damageFirstRecords() {
    group.listMembers("AB").forEach(member -> member.restartOn(member.disk.withSkippedRecord(0)));
  }
}
