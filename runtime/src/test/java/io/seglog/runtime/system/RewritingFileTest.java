package io.seglog.runtime.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.seglog.runtime.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RewritingFileTest {
  private static final String NO_SPACE = "No space left on device";

  private final CachedFile device = new CachedFile();
  private final DiskFile file =
      new RewritingFile(device, "file", new ExhaustionRetrier(() -> true));

  @ParameterizedTest
  @ValueSource(ints = {100, 2 * RewritingFile.MAX_UNSYNCED_BYTES + 100})
  void repeatsChangesThatFailedSyncDiscarded(int sizeBytes) throws IOException {
    file.write(ByteBuffer.allocate(sizeBytes + 1), 0);
    file.sync();
    var expected = new byte[sizeBytes];
    new SplittableRandom(1).nextBytes(expected);
    byte[] source = expected.clone();
    device.syncErrors.addAll(List.of(NO_SPACE, NO_SPACE));

    file.truncate(0);
    file.write(ByteBuffer.wrap(source), 0);
    Arrays.fill(source, (byte) 0);
    file.sync();

    assertThat(device.durableBytes).isEqualTo(expected);
  }

  @Test
  void reportsDeviceErrorOfSync() throws IOException {
    file.write(ByteBuffer.allocate(1), 0);
    device.syncErrors.add("Input/output error");

    assertThatIOException().isThrownBy(file::sync);
  }

  @Test
  void reportsFailedSyncOfUnknownWrites() {
    device.write(ByteBuffer.allocate(1), 0);
    device.syncErrors.add(NO_SPACE);

    assertThatIOException().isThrownBy(file::sync);
  }

  /** Discards its unsynced changes when a sync fails. */
  private static final class CachedFile implements DiskFile {
    final Queue<String> syncErrors = new ArrayDeque<>();
    byte[] durableBytes = {};
    private byte[] cachedBytes = {};

    @Override
    public int read(ByteBuffer destination, long position) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void prefetchRegions(List<Region> regions) {}

    @Override
    public boolean punchHoles(List<Region> regions) {
      return false;
    }

    @Override
    public void write(ByteBuffer source, long position) {
      truncate(Math.max(cachedBytes.length, position + source.remaining()));
      source.get(cachedBytes, (int) position, source.remaining());
    }

    @Override
    public void sync() throws IOException {
      if (!syncErrors.isEmpty()) {
        cachedBytes = durableBytes.clone();
        throw new IOException(syncErrors.remove());
      }
      durableBytes = cachedBytes.clone();
    }

    @Override
    public long getSizeBytes() {
      return cachedBytes.length;
    }

    @Override
    public void truncate(long sizeBytes) {
      cachedBytes = Arrays.copyOf(cachedBytes, (int) sizeBytes);
    }

    @Override
    public void close() {}
  }
}
