package io.seglog.metadata.hosting;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.seglog.protocol.message.ShardInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Gatherers;

/** Stores its commands in order, and compares each with the history of the other replicas. */
final class RecordingApplication implements ShardApplication<Integer> {
  private static final int COMMANDS_PER_CHUNK = 20;

  final ShardGroup<Integer> group;
  final List<String> commands = new ArrayList<>();
  boolean throwsOnApply;
  boolean closed;

  private final List<String> sharedHistory;
  private boolean leader;

  RecordingApplication(ShardGroup<Integer> group, List<String> sharedHistory) {
    this.group = group;
    this.sharedHistory = sharedHistory;
  }

  /** Returns the command's index in the history. */
  @Override
  public Integer applyCommand(ByteString command) {
    if (throwsOnApply || closed) {
      throw new IllegalStateException("throwsOnApply=" + throwsOnApply + ", closed=" + closed);
    }
    int index = commands.size();
    commands.add(command.toStringUtf8());
    if (index == sharedHistory.size()) {
      sharedHistory.add(commands.getLast());
    }
    assertThat(commands.getLast()).isEqualTo(sharedHistory.get(index));
    return index;
  }

  @Override
  public Supplier<List<ByteString>> captureSnapshot() {
    List<String> capturedCommands = List.copyOf(commands);
    return () ->
        capturedCommands.stream()
            .gather(Gatherers.windowFixed(COMMANDS_PER_CHUNK))
            .map(chunk -> ByteString.copyFromUtf8(String.join(",", chunk)))
            .toList();
  }

  @Override
  public void restoreSnapshot(List<ByteString> chunks) {
    commands.clear();
    chunks.forEach(chunk -> commands.addAll(List.of(chunk.toStringUtf8().split(",", -1))));
    assertThat(commands).isEqualTo(sharedHistory.subList(0, commands.size()));
  }

  @Override
  public Supplier<ChildState> splitState(ShardInfo child) {
    throw new UnsupportedOperationException("the commands have no hashes");
  }

  @Override
  public void onLeadershipChange(boolean isLeader) {
    assertThat(isLeader).isNotEqualTo(leader).isEqualTo(group.isLeader());
    leader = isLeader;
  }

  @Override
  public void close() {
    closed = true;
  }
}
