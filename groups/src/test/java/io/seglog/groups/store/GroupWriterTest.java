package io.seglog.groups.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.seglog.metadata.operation.Operations;
import io.seglog.metadata.state.GroupStateTable;
import io.seglog.protocol.Result;
import io.seglog.protocol.TopicNames;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.GroupStateKey;
import io.seglog.protocol.message.GroupStateRecords.Record;
import io.seglog.runtime.Environment;
import io.seglog.runtime.simulated.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Covers the writer together with the load that precedes it. */
class GroupWriterTest {
  private static final String GROUP = "billing";

  private final Simulator simulator = new Simulator(1);
  private final Environment environment = simulator.createEnvironment("host");
  private final TestShards shards = new TestShards(environment.eventLoop());
  private final int shardId = shards.getShardId(TopicNames.hashName(GROUP));
  private final GroupShards groupShards =
      new GroupShards(environment, shards, () -> TestShards.SHARD_IDS, () -> 1);

  /** A coordinator's group, whose records are the names of its members. */
  private final class TestGroup implements GroupWriter.Source {
    final List<String> members = new ArrayList<>();
    final GroupWriter writer;
    int takenCount;
    int invalidationCount;
    boolean isExclusive = true;
    boolean isSuperseded;

    TestGroup() {
      StoredGroup stored = loadGroup().getValue();
      stored.getRecords().forEach(record -> members.add(record.getKey().toStringUtf8()));
      takenCount = members.size();
      writer = stored.createWriter(this);
    }

    void addMember(String name) {
      members.add(name);
      awaitWrite();
    }

    void awaitWrite() {
      simulator.<Boolean>awaitResult(callback -> writer.awaitWrite(() -> callback.accept(true)));
    }

    @Override
    public boolean hasStorableMembers() {
      return !members.isEmpty();
    }

    @Override
    public List<Record> takeRecords(boolean takesAll) {
      List<Record> records =
          members.stream()
              .skip(takesAll ? 0 : takenCount)
              .map(ByteString::copyFromUtf8)
              .map(name -> Record.newBuilder().setKey(name).setValue(name).build())
              .toList();
      takenCount = members.size();
      return records;
    }

    @Override
    public void invalidateRecords(Runnable callback) {
      invalidationCount++;
      callback.run();
    }

    @Override
    public void checkExclusive(Consumer<Boolean> callback) {
      callback.accept(isExclusive);
    }

    @Override
    public void onSuperseded() {
      isSuperseded = true;
      writer.close();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2 * GroupStateTable.PART_SIZE_BYTES})
  void givesSuccessorAllChangesAndFencesPredecessor(int nameLength) {
    var first = new TestGroup();
    first.addMember("a".repeat(nameLength));
    first.addMember("b".repeat(nameLength));

    var second = new TestGroup();
    assertThat(second.members).isEqualTo(first.members);
    first.addMember("c");

    assertThat(first.isSuperseded).isTrue();
    assertThat(new TestGroup().members).isEqualTo(second.members);
  }

  @Test
  void writesOnlyChangesAndRefreshesAndRemovesEmptyGroup() {
    var group = new TestGroup();
    group.awaitWrite();
    group.addMember("a");
    group.awaitWrite();
    assertThat(shards.writeCount).isOne();

    simulator.runFor(Duration.ofMinutes(5));
    group.awaitWrite();
    assertThat(shards.writeCount).isEqualTo(2);

    group.members.clear();
    group.awaitWrite();
    assertThat(shards.states.get(shardId).getOffsetBytes()).isZero();
  }

  @ParameterizedTest(name = "startsDuringOutage={0}, survivesOutage={1}")
  @CsvSource({"false, false, ''", "false, true, a b", "true, false, ''", "true, true, b"})
  void loadsNoRecordsThatMissedChangeDuringOutage(
      boolean startsDuringOutage, boolean survivesOutage, String expectedMembers) {
    var first = new TestGroup();
    first.addMember("a");
    simulator.runFor(Duration.ofSeconds(20));
    shards.downIds.add(shardId);
    TestGroup group = startsDuringOutage ? new TestGroup() : first;

    group.addMember("b");
    assertThat(group.invalidationCount).isOne();
    if (!survivesOutage) {
      group.writer.close();
    }
    shards.downIds.clear();
    simulator.runFor(Duration.ofSeconds(10));

    assertThat(String.join(" ", new TestGroup().members)).isEqualTo(expectedMembers);
  }

  @Test
  void keepsRecordsIfGroupGetsNoMemberDuringOutage() {
    new TestGroup().addMember("a");
    simulator.runFor(Duration.ofSeconds(20));
    shards.downIds.add(shardId);
    var emptyGroup = new TestGroup();
    emptyGroup.awaitWrite();

    shards.downIds.clear();
    simulator.runFor(Duration.ofSeconds(10));

    assertThat(emptyGroup.isSuperseded).isTrue();
    assertThat(new TestGroup().members).containsExactly("a");
  }

  /**
   * The entry is absent after a recovery or an eviction, but also if a successor has emptied it.
   */
  @ParameterizedTest
  @CsvSource({"true, a b", "false, ''"})
  void storesRemovedEntryAgainOnlyIfNoSuccessorHasRun(boolean isExclusive, String expectedMembers) {
    var group = new TestGroup();
    group.addMember("a");
    group.isExclusive = isExclusive;
    shards.expireEntries(shardId);

    group.addMember("b");
    simulator.runFor(Duration.ofSeconds(10));

    assertThat(String.join(" ", new TestGroup().members)).isEqualTo(expectedMembers);
  }

  @Test
  void continuesFromMemoryWhileShardIsFull() {
    var group = new TestGroup();
    group.addMember("a");
    shards.maxOffsetBytes = 1000;

    group.addMember("b".repeat(1000));
    assertThat(group.invalidationCount).isOne();
    shards.maxOffsetBytes = Long.MAX_VALUE;
    simulator.runFor(Duration.ofSeconds(31));

    assertThat(new TestGroup().members).isEqualTo(group.members);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "one shard is down,     20, 1,  4",
    "the process is new,     0, 1, 20",
    "most shards are down,  20, 3, 22",
    "all shards are down,   20, 4, -1"
  })
  void startsWithoutRecordsOnlyAfterOtherShardsHaveAnswered(
      String description, int ageSeconds, int downCount, int expectedDelaySeconds) {
    simulator.runFor(Duration.ofSeconds(ageSeconds));
    for (int index = 0; index < downCount; index++) {
      shards.downIds.add((shardId + index) % TestShards.SHARD_IDS.size());
    }
    long startNanos = simulator.getNanoTime();
    Result<StoredGroup> result;
    long delaySeconds;
    do {
      result = loadGroup();
      delaySeconds = Duration.ofNanos(simulator.getNanoTime() - startNanos).toSeconds();
    } while (result.hasErrorCode(ErrorCode.COORDINATOR_LOADING) && delaySeconds < 120);

    assertThat(result.isSuccess() ? delaySeconds : -1)
        .as(description)
        .isBetween((long) expectedDelaySeconds, expectedDelaySeconds + 4L);
  }

  /** The read of a marker fails after 500 ms, and the first probe 2 s later. */
  @Test
  void keepsRecordsIfShardIsSilentForUnderFourSeconds() {
    new TestGroup().addMember("a");
    simulator.runFor(Duration.ofSeconds(20));
    shards.downIds.add(shardId);
    String markedGroup =
        IntStream.range(0, 100)
            .mapToObj(index -> "group-" + index)
            .filter(name -> {
              var key = GroupStateKey.newBuilder().setGroup(name).setIsOutageMarker(true).build();
              return shards.getShardId(Operations.getNameHash(key)) == shardId;
            })
            .findFirst()
            .orElseThrow();
    new GroupClaim(groupShards, markedGroup).readMarker(_ -> {});
    simulator.runFor(Duration.ofSeconds(3));
    shards.downIds.clear();

    assertThat(new TestGroup().members).containsExactly("a");
  }

  private Result<StoredGroup> loadGroup() {
    return simulator.awaitResult(
        callback -> StoredGroup.loadGroup(groupShards, GROUP, () -> Result.DONE, callback));
  }
}
