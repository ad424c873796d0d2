package io.seglog.metadata.hosting.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.seglog.runtime.disk.Disk;
import io.seglog.runtime.disk.DiskFile;
import io.seglog.runtime.simulated.Simulator;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;

class BlockFormatTest {
  @Property(tries = 100)
  void ignoresPreallocatedZeros(@ForAll @Size(max = 6) List<byte[]> payloads, @ForAll Random random)
      throws IOException {
    assertThat(parseBytes(encodeFile(payloads, random.nextLong(), 1 << random.nextInt(14))))
        .isEqualTo(new BlockFormat.Contents(toBlocks(payloads), false));
  }

  @Property(tries = 200)
  void parsesWrittenBlocks(@ForAll @Size(max = 6) List<byte[]> payloads, @ForAll long salt)
      throws IOException {
    assertThat(parseBytes(encodeFile(payloads, salt)))
        .isEqualTo(new BlockFormat.Contents(toBlocks(payloads), false));
  }

  @Property
  void reportsAnyBitFlipInSyncedDataAsDamage(
      @ForAll @Size(max = 6) List<byte[]> payloads, @ForAll Random random) throws IOException {
    byte[] file = encodeFile(payloads, random.nextLong());

    int blockIndex = random.nextInt(-1, payloads.size());
    int position =
        blockIndex < 0
            ? random.nextInt(BlockFormat.FILE_HEADER_BYTES)
            : encodeFile(payloads.subList(0, blockIndex), 0).length
                - Disk.BLOCK_SIZE_BYTES
                + random.nextInt(BlockFormat.BLOCK_HEADER_BYTES + payloads.get(blockIndex).length);

    file[position] ^= (byte) (1 << random.nextInt(8));

    BlockFormat.Contents contents = parseBytes(file);
    assertThat(contents.damaged()).isTrue();
    assertThat(contents.blocks())
        .isEqualTo(toBlocks(payloads).subList(0, contents.blocks().size()));
  }

  @Property
  void keepsSyncedBlocksAndReportsNoDamageAfterTornWrite(
      @ForAll @Size(min = 1, max = 6) List<byte[]> payloads, @ForAll Random random)
      throws IOException {
    long salt = random.nextLong();
    List<byte[]> syncedPayloads = payloads.subList(0, payloads.size() - 1);
    byte[] before = encodeFile(syncedPayloads, salt);
    byte[] after = encodeFile(payloads, salt);
    int writeStart = before.length - Disk.BLOCK_SIZE_BYTES;
    int writeEnd = after.length - Disk.BLOCK_SIZE_BYTES;

    byte[] torn = Arrays.copyOf(before, random.nextInt(writeStart, writeEnd + 1));
    for (int position = writeStart; position < torn.length; position++) {
      torn[position] = random.nextInt(20) == 0 ? torn[position] : after[position];
    }

    BlockFormat.Contents contents = parseBytes(torn);
    assertThat(contents.damaged()).isFalse();
    assertThat(contents.blocks()).isIn(List.of(toBlocks(syncedPayloads), toBlocks(payloads)));
  }

  @Property
  void returnsOnlyWrittenBlocksAfterArbitraryOverwrite(
      @ForAll @Size(max = 6) List<byte[]> payloads, @ForAll byte[] overwrite, @ForAll Random random)
      throws IOException {
    byte[] original = encodeFile(payloads, random.nextLong());
    int position = random.nextInt(original.length);
    byte[] file =
        Arrays.copyOf(original, position + overwrite.length + random.nextInt(original.length));

    System.arraycopy(overwrite, 0, file, position, overwrite.length);

    List<ByteString> blocks = parseBytes(file).blocks();
    assertThat(blocks).isEqualTo(toBlocks(payloads).subList(0, blocks.size()));
  }

  @Test
  void ignoresHeadersInsidePayloadOfTornBlock() throws IOException {
    byte[] embeddedFile = encodeFile(List.of(new byte[5], new byte[5]), 1);
    byte[] file = encodeFile(List.of(embeddedFile), 1);

    byte[] torn = Arrays.copyOf(file, Disk.BLOCK_SIZE_BYTES + embeddedFile.length);

    assertThat(parseBytes(torn)).isEqualTo(new BlockFormat.Contents(List.of(), false));
  }

  @Test
  void refusesNewerVersion() {
    byte[] file = new byte[BlockFormat.FILE_HEADER_BYTES];
    BlockFormat.encodeFileHeader(3, 1).get(file);

    assertThatThrownBy(() -> parseBytes(file))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("version=3");
  }

  private static BlockFormat.Contents parseBytes(byte[] file) throws IOException {
    return BlockFormat.parseFile("file", file);
  }

  private static List<ByteString> toBlocks(List<byte[]> payloads) {
    return payloads.stream().map(ByteString::copyFrom).toList();
  }

  private static byte[] encodeFile(List<byte[]> payloads, long salt) throws IOException {
    return encodeFile(payloads, salt, 0);
  }

  private static byte[] encodeFile(List<byte[]> payloads, long salt, int growthBytes)
      throws IOException {
    DiskFile diskFile =
        new Simulator(1).addMachine("host").getDisk().openFile("file", Disk.OpenOption.CREATE);
    try (var file = new BlockFile(diskFile, salt)) {
      file.writeContents(List.of());
      for (ByteString block : toBlocks(payloads)) {
        file.appendBlock(block::writeTo, growthBytes);
      }
      var bytes = new byte[(int) diskFile.getSizeBytes()];
      diskFile.read(ByteBuffer.wrap(bytes), 0);
      return bytes;
    }
  }
}
