package io.seglog.server;

import io.seglog.protocol.MalformedDataException;
import io.seglog.protocol.message.StorageIdentity;
import io.seglog.runtime.config.Settings;
import io.seglog.runtime.disk.Disk;
import io.seglog.runtime.disk.MirroredFile;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Ties a data directory to one broker of one cluster. */
final class IdentityFile {
  private static final String FILE_NAME = "identity";

  /** All versions have the same contents. Each keeps the earlier releases from the directory. */
  private static final int VERSION = 3;

  private static final int OLDEST_VERSION = 1;
  static final String NEW_DISK_INSTRUCTION =
      "start with another, empty directory to join as a new disk. Keep the old files until seglog"
          + " cluster status is healthy, because they may be the last copy of records.";
  private static final String RESET_INSTRUCTION = "Correct data.dir, or " + NEW_DISK_INSTRUCTION;

  private IdentityFile() {}

  /** Returns the stored identity, or formats an empty directory with {@code newIdentity}. */
  static StorageIdentity loadIdentity(Disk disk, StorageIdentity newIdentity) throws IOException {
    StorageIdentity identity = readIdentity(disk);
    if (identity == null) {
      requireEmptyDirectory(disk);
      writeIdentity(disk, newIdentity);
      return newIdentity;
    }

    if (!identity.getClusterId().equals(newIdentity.getClusterId())
        || identity.getBrokerId() != newIdentity.getBrokerId()) {
      throw new IOException(
          "data directory %s belongs to %s, but the configuration has %s. Correct cluster.id, broker.id or data.dir in the config file, the SEGLOG_ variables or the command line. The directory's files may be the last copy of records."
              .formatted(disk, formatOwner(identity), formatOwner(newIdentity)));
    }
    VolumeGuard.checkVolumes(disk, identity);
    // The process that wrote the file may have been killed before it synced the directory.
    disk.syncDirectory("");
    return identity;
  }

  /** Never replaces the identity of another storage id. */
  static void writeIdentity(Disk disk, StorageIdentity identity) throws IOException {
    StorageIdentity stored = readIdentity(disk);
    if (stored != null && stored.getStorageId() != identity.getStorageId()) {
      throw new IOException(describeReplacement(disk));
    }
    new MirroredFile(disk, FILE_NAME, VERSION).writePayload(identity.toByteArray());
  }

  /** Returns whether an earlier release was the last one to use the formatted directory. */
  static boolean isOfEarlierRelease(Disk disk) throws IOException {
    return new MirroredFile(disk, FILE_NAME, VERSION)
            .readContents(OLDEST_VERSION)
            .orElseThrow()
            .version()
        < VERSION;
  }

  /** Makes earlier releases refuse the directory, whose later contents they would misread. */
  static void upgradeVersion(Disk disk) throws IOException {
    writeIdentity(disk, Objects.requireNonNull(readIdentity(disk)));
  }

  /** Returns {@code settings} with the data loop count of the directory, if it is formatted. */
  static Settings applyDataLoopCount(Disk disk, Settings settings) throws IOException {
    StorageIdentity identity = readIdentity(disk);
    return identity == null
        ? settings
        : settings.withValue(BrokerSettings.DATA_LOOP_COUNT, identity.getDataLoopCount());
  }

  /** Returns whether the directory has a readable identity that differs from {@code storageId}. */
  static boolean hasOtherStorageId(Disk disk, long storageId) {
    try {
      StorageIdentity identity = readIdentity(disk);
      return identity != null && identity.getStorageId() != storageId;
    } catch (IOException _) {
      return false;
    }
  }

  static @Nullable StorageIdentity readIdentity(Disk disk) throws IOException {
    try {
      Optional<byte[]> payload =
          new MirroredFile(disk, FILE_NAME, VERSION).readAndRepairPayload(OLDEST_VERSION);
      return payload.isEmpty() ? null : StorageIdentity.parseFrom(payload.get());
    } catch (MalformedDataException e) {
      throw new IOException(
          "data directory %s: %s. %s".formatted(disk, e.getMessage(), RESET_INSTRUCTION), e);
    }
  }

  private static void requireEmptyDirectory(Disk disk) throws IOException {
    List<String> entries =
        disk.listDirectory("").stream()
            .filter(name -> !Quarantine.isUnrelatedEntry(name) && !name.equals(FILE_NAME + ".tmp"))
            .toList();
    for (String name : entries) {
      if (!Quarantine.isEmptyBrokerDirectory(disk, name) && !Quarantine.isLeftByMove(disk, name)) {
        throw new IOException(
            "data directory %s has no %s file and is not empty (it contains %s). %s"
                .formatted(disk, FILE_NAME, name, RESET_INSTRUCTION));
      }
    }
  }

  static String describeReplacement(Disk disk) {
    return "data directory %s was mounted or replaced after the start. Restart the broker."
        .formatted(disk);
  }

  private static String formatOwner(StorageIdentity identity) {
    return "cluster.id=%s broker.id=%d".formatted(identity.getClusterId(), identity.getBrokerId());
  }
}
