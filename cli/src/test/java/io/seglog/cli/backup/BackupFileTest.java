package io.seglog.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.protobuf.ByteString;
import io.seglog.protocol.ShardBackups;
import io.seglog.protocol.message.ShardBackupHeader;
import io.seglog.protocol.message.ShardInfo;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupFileTest {
  private static final ByteString STATE = ByteString.copyFromUtf8("the state of a shard");

  @TempDir private Path directory;

  @Test
  void refusesEachTruncationAndBitFlip() throws IOException {
    ShardBackupHeader header =
        ShardBackupHeader.newBuilder()
            .setClusterId("cluster")
            .setSizeBytes(STATE.size())
            .setChecksum(ShardBackups.computeChecksum(STATE))
            .build();
    byte[] contents = BackupFile.encodeHeader(header).concat(STATE).toByteArray();
    assertThat(readFile(contents).readChunk(0)).isEqualTo(STATE);

    for (int index = 0; index < contents.length; index++) {
      requireRefusal(Arrays.copyOf(contents, index));
      for (int bit = 0; bit < Byte.SIZE; bit++) {
        byte[] damaged = contents.clone();
        damaged[index] ^= (byte) (1 << bit);
        requireRefusal(damaged);
      }
    }
  }

  private void requireRefusal(byte[] contents) {
    assertThatIOException()
        .isThrownBy(() -> readFile(contents))
        .withMessageContaining(directory.toString());
  }

  private BackupFile readFile(byte[] contents) throws IOException {
    Path path = Files.write(directory.resolve("shard" + BackupFile.SUFFIX), contents);
    return BackupFile.selectFile(path, ShardInfo.getDefaultInstance(), _ -> {});
  }
}
