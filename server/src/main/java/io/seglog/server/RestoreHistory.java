package io.seglog.server;

import io.seglog.metadata.hosting.store.CopyMarker;
import io.seglog.protocol.MalformedDataException;
import io.seglog.protocol.message.raft.CopyState;
import io.seglog.runtime.disk.AtomicFile;
import io.seglog.runtime.disk.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The incarnations that have run on a data directory since its last declared restore. The directory
 * may lack what any other has acknowledged, so an omitted incarnation costs only availability.
 */
final class RestoreHistory {
  private static final Logger LOG = LoggerFactory.getLogger(RestoreHistory.class);
  private static final String FILE_NAME = "restore-history";
  private static final int VERSION = 1;
  private static final int MAX_INCARNATION_COUNT = 256;

  private RestoreHistory() {}

  /**
   * Returns the history with {@code incarnation}, or nothing if the directory was never restored.
   * Precedes {@link CopyMarker#clearState}. Blocks.
   */
  static List<Long> recordIncarnation(Disk disk, long incarnation) throws IOException {
    var file = new AtomicFile(disk, FILE_NAME, VERSION);
    if (CopyMarker.readState(disk) == CopyState.RESTORED) {
      writeIncarnations(file, List.of(incarnation));
      return List.of(incarnation);
    }
    if (!disk.exists(FILE_NAME)) {
      return List.of();
    }
    var incarnations = new ArrayList<>(List.of(incarnation));
    try {
      ByteBuffer payload = ByteBuffer.wrap(file.readPayload().orElseThrow());
      while (payload.hasRemaining() && incarnations.size() < MAX_INCARNATION_COUNT) {
        incarnations.add(payload.getLong());
      }
    } catch (IOException | MalformedDataException e) {
      LOG.warn(
          "Cannot read {}/{}; counting this start as a restore: {}", disk, FILE_NAME, e.toString());
    }
    try {
      writeIncarnations(file, incarnations);
    } catch (IOException e) {
      // A broker must start on a full disk, so that retention can free it.
      LOG.warn("Cannot add this start to {}/{}: {}", disk, FILE_NAME, e.toString());
    }
    return List.copyOf(incarnations);
  }

  private static void writeIncarnations(AtomicFile file, List<Long> incarnations)
      throws IOException {
    ByteBuffer payload = ByteBuffer.allocate(incarnations.size() * Long.BYTES);
    incarnations.forEach(payload::putLong);
    file.writePayload(payload.array());
  }
}
