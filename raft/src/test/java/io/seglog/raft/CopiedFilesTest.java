package io.seglog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.message.raft.CopyState;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Copies of stopped members resume, and copies that are provably behind do not. */
class CopiedFilesTest {
  @Test
  void resumesIfOriginalFollowerHasUncommittedEntries() {
    var group = new TestGroup("ABCDE");
    group.commitCommands('A', "ABCDE", 2);
    assertThat(group.replicateCommand('A', "AB", "uncommitted")).isFalse();

    restartWithCopies(group, "ABCDE", "CDE");

    group.assertConvergence("ABCDE");
  }

  @Test
  void resumesIfOriginalHasUncommittedRejoinOfOtherOriginal() {
    var group = new TestGroup("ABCDE");
    group.getMember('B').restartNode();
    group.sendHeartbeats('A', "AB");
    assertThat(group.getNode('A').getLastIndex()).isGreaterThan(group.getNode('C').getLastIndex());

    restartWithCopies(group, "ABCDE", "CDE");

    group.assertConvergence("ABCDE");
  }

  /** The copies are half of the new voters, and the last commit has needed neither. */
  @Test
  void resumesDuringPromotionOfCopiedLearner() {
    var group = new TestGroup("ABC");
    assertThat(group.changeConfiguration('A', "ABD", Configurations::addLearner, 'D')).isTrue();
    group.commitCommands('A', "AB", 2);
    assertThat(group.changeConfiguration('A', "AB", Configurations::promoteLearner, 'D')).isTrue();

    restartWithCopies(group, "ABCD", "CD");

    group.assertConvergence("ABCD");
  }

  @Test
  void electsNoLeaderIfCopiesLackCommitOfOriginal() {
    var group = new TestGroup("ABC");
    group.commitCommands('A', "ABC", 2);
    "AB".chars().forEach(name -> group.rollBackMember((char) name));

    restartWithCopies(group, "ABC", "AB");

    group.assertNoLeaderIsElected("ABC");
  }

  @Test
  void electsNoLeaderIfCopiesLackRejoinOfCopiedMember() {
    var group = new TestGroup("ABC");
    group.getMember('B').restartNode();
    group.sendHeartbeats('A', "ABC");
    "AB".chars().forEach(name -> group.rollBackMember((char) name));

    restartWithCopies(group, "ABC", "AB");

    group.assertNoLeaderIsElected("ABC");
  }

  private static void restartWithCopies(TestGroup group, String names, String copiedNames) {
    List<TestMember> copiedMembers = group.listMembers(copiedNames);
    for (TestMember member : group.listMembers(names)) {
      CopyState state = copiedMembers.contains(member) ? CopyState.COPIED : CopyState.ORIGINAL;
      member.restartOn(TestDisk.fromState(member.disk.readState().withCopyState(state)));
    }
  }
}
