package io.seglog.server;

import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.ClusterHealth;
import io.seglog.runtime.EventLoop;
import io.seglog.runtime.disk.Disk;
import io.seglog.runtime.limits.Backoff;
import io.seglog.server.operations.ClusterHealthService;
import io.seglog.server.warmup.WarmUp;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves the contents of a data directory whose store cannot open to a subdirectory. The broker then
 * starts as one with a new disk, which joins only if the cluster can do without the old one. The
 * subdirectory is deleted once the cluster has excluded its storage id, and every shard has
 * confirmed that all its segments are readable.
 */
final class Quarantine {
  private static final Logger LOG = LoggerFactory.getLogger(Quarantine.class);
  private static final String PREFIX = "damaged-";

  /** An empty file with this suffix exists from the request until the move is durable. */
  private static final String MARKER_SUFFIX = ".pending";

  private static final Pattern DIRECTORY_NAME = Pattern.compile(PREFIX + "[0-9a-f]{1,16}");
  private static final Set<String> UNMOVED_ENTRIES =
      Set.of("lock", "lost+found", WarmUp.DIRECTORY_NAME);

  /** The entries that a broker writes. Any other one is the operator's, and has no replica. */
  private static final Pattern BROKER_ENTRY_NAME =
      Pattern.compile(
          "(identity(-copy)?|segments-\\d+|raft|(producers|topics)-\\d+"
              + "|restore-history|(membership|groups)\\.hints)(\\.tmp)?");

  private static final long POLL_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final Backoff HEALTH_BACKOFF = Backoff.ofMillis(250, 60_000);
  private static final int WARNING_RETRY_COUNT = 6;

  private Quarantine() {}

  /** Returns whether an entry of the data directory is not part of the broker's current state. */
  static boolean isUnrelatedEntry(String name) {
    return UNMOVED_ENTRIES.contains(name) || DIRECTORY_NAME.matcher(name).matches();
  }

  /**
   * Makes the next start move the files, which this process still has open. Returns the name of
   * their future subdirectory. Blocks.
   */
  static String requestMove(Disk disk, long storageId) throws IOException {
    String directory = PREFIX + Long.toHexString(storageId);
    disk.openFile(directory + MARKER_SUFFIX, Disk.OpenOption.CREATE).close();
    disk.syncDirectory("");
    return directory;
  }

  /** Performs or resumes a requested move. Precedes every other use of the directory. Blocks. */
  static void completeRequestedMove(Disk disk) throws IOException {
    for (String marker : disk.listDirectory("")) {
      String directory = marker.replace(MARKER_SUFFIX, "");
      if (marker.endsWith(MARKER_SUFFIX) && DIRECTORY_NAME.matcher(directory).matches()) {
        LOG.warn("Moving the contents of data directory {} to {}", disk, directory);
        // A killed process may not have synced the marker.
        disk.syncDirectory("");
        List<String> names =
            disk.listDirectory("").stream()
                .filter(name -> !isUnrelatedEntry(name) && !name.equals(marker))
                .toList();
        for (String name : names) {
          quarantineEntry(disk, name, directory);
        }
        disk.deleteFile(marker);
        disk.syncDirectory("");
      }
    }
  }

  /**
   * Deletes each quarantined directory once its storage id is lost. Call it on the control loop.
   */
  static void startDeletions(BrokerContext context, ControlLoop control) throws IOException {
    for (String name : context.disk().listDirectory("")) {
      if (DIRECTORY_NAME.matcher(name).matches()) {
        long storageId = Long.parseUnsignedLong(name.substring(PREFIX.length()), 16);
        deleteWhenLost(
            context, control, name, context.identity().toBuilder().setStorageId(storageId).build());
      }
    }
  }

  private static void deleteWhenLost(
      BrokerContext context, ControlLoop control, String directory, BrokerIdentity owner) {
    EventLoop eventLoop = control.environment().eventLoop();
    if (!control.membership().isLost(owner)) {
      eventLoop.schedule(
          POLL_INTERVAL_NANOS, () -> deleteWhenLost(context, control, directory, owner));
      return;
    }
    deleteWhenUnneeded(context, control, directory, 0);
  }

  /** An operator's exclusion does not show that the segments have other copies. */
  private static void deleteWhenUnneeded(
      BrokerContext context, ControlLoop control, String directory, int retryCount) {
    new ClusterHealthService(control)
        .getHealth(
            List.of(),
            result -> {
              if (result.isSuccess() && hasAllSegments(result.getValue())) {
                deleteDirectory(context, directory);
                return;
              }
              if (retryCount == WARNING_RETRY_COUNT) {
                LOG.warn(
                    "Keeping {}/{} until every segment has a copy elsewhere; see: seglog cluster"
                        + " status",
                    context.disk(),
                    directory);
              }
              control
                  .environment()
                  .eventLoop()
                  .schedule(
                      HEALTH_BACKOFF.computeDelayNanos(retryCount, control.environment().random()),
                      () -> deleteWhenUnneeded(context, control, directory, retryCount + 1));
            });
  }

  private static boolean hasAllSegments(ClusterHealth health) {
    return health.getUnavailableShardIdsCount() == 0
        && health.getUnauditedBrokerIdsCount() == 0
        && health.getCounts().getUnreadableCount() == 0
        && health.getCounts().getStalledCount() == 0;
  }

  private static void deleteDirectory(BrokerContext context, String directory) {
    LOG.info("Deleting {}/{}, which the cluster has excluded", context.disk(), directory);
    context
        .host()
        .createWorker("quarantine")
        .execute(() -> {
          try {
            deleteBrokerFiles(context.disk(), directory);
          } catch (IOException e) {
            LOG.warn("Cannot delete {}/{}: {}", context.disk(), directory, e.toString());
          }
        });
  }

  /**
   * No file can be renamed out of a mount point. One of the broker then gets a subdirectory of the
   * same name, and one of the operator stays as it is.
   */
  private static void quarantineEntry(Disk disk, String name, String directory) throws IOException {
    try {
      moveEntries(disk, "", List.of(name), directory);
    } catch (FileSystemException e) {
      if (isBrokerDirectory(disk, name)) {
        moveEntries(disk, name + "/", listCurrentEntries(disk, name), name + "/" + directory);
      } else if (BROKER_ENTRY_NAME.matcher(name).matches()) {
        throw e;
      } else {
        LOG.warn("Not moving {}/{}, which the broker did not write: {}", disk, name, e.toString());
      }
    }
  }

  /** Returns whether a completed move had to leave this entry, which the broker did not write. */
  static boolean isLeftByMove(Disk disk, String name) throws IOException {
    return disk.listDirectory("").stream().anyMatch(DIRECTORY_NAME.asMatchPredicate())
        && !BROKER_ENTRY_NAME.matcher(name).matches();
  }

  /** Returns whether this entry is a subdirectory of the broker without state, as a mount point. */
  static boolean isEmptyBrokerDirectory(Disk disk, String name) throws IOException {
    return isBrokerDirectory(disk, name) && listCurrentEntries(disk, name).isEmpty();
  }

  private static boolean isBrokerDirectory(Disk disk, String name) {
    return BROKER_ENTRY_NAME.matcher(name).matches() && disk.isDirectory(name);
  }

  private static List<String> listCurrentEntries(Disk disk, String directory) throws IOException {
    return disk.listDirectory(directory).stream().filter(name -> !isUnrelatedEntry(name)).toList();
  }

  /** {@code sourceDirectory} is "" or ends with '/'. */
  private static void moveEntries(
      Disk disk, String sourceDirectory, List<String> names, String targetDirectory)
      throws IOException {
    disk.createDirectory(targetDirectory);
    disk.syncDirectory(targetDirectory.substring(0, Math.max(0, targetDirectory.lastIndexOf('/'))));
    for (String name : names) {
      String sourcePath = sourceDirectory + name;
      String targetPath = targetDirectory + "/" + name;
      if (disk.isDirectory(sourcePath)) {
        moveEntries(disk, sourcePath + "/", disk.listDirectory(sourcePath), targetPath);
        disk.deleteFile(sourcePath);
      } else {
        disk.renameFile(sourcePath, targetPath);
      }
    }
    disk.syncDirectory(targetDirectory);
    disk.syncDirectory(sourceDirectory.substring(0, Math.max(0, sourceDirectory.length() - 1)));
  }

  static void deleteBrokerFiles(Disk disk, String directory) throws IOException {
    for (String name : disk.listDirectory("")) {
      if (isBrokerDirectory(disk, name)) {
        deleteTree(disk, name + "/" + directory);
      }
    }
    for (String name : disk.listDirectory(directory)) {
      if (BROKER_ENTRY_NAME.matcher(name).matches()) {
        deleteTree(disk, directory + "/" + name);
      }
    }
    List<String> keptNames = disk.listDirectory(directory);
    if (keptNames.isEmpty()) {
      disk.deleteFile(directory);
    } else {
      LOG.warn("Keeping {} in {}/{}, which the broker did not write", keptNames, disk, directory);
    }
  }

  private static void deleteTree(Disk disk, String path) throws IOException {
    if (disk.isDirectory(path)) {
      for (String name : disk.listDirectory(path)) {
        deleteTree(disk, path + "/" + name);
      }
    }
    disk.deleteFile(path);
  }
}
