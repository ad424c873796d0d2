package io.seglog.runtime.simulated;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The paths of a disk in memory and on the medium, and the operations between the two. */
final class DirectoryTree {
  /** Atomically unlinks {@code oldPath}, then links {@code inode}, if any, at {@code newPath}. */
  private record Operation(String oldPath, String newPath, @Nullable Inode inode) {
    void applyTo(Map<String, Inode> inodesByPath) {
      inodesByPath.remove(oldPath);
      if (inode != null) {
        inodesByPath.put(newPath, inode);
      }
    }
  }

  private final Map<String, Inode> cached = new TreeMap<>();
  private final Map<String, Inode> durable = new TreeMap<>();
  private final List<Operation> unsyncedOperations = new ArrayList<>();

  static String getParentPath(String path) {
    return path.substring(0, Math.max(0, path.lastIndexOf('/')));
  }

  DirectoryTree createSyncedCopy(ToLongFunction<Inode> copyNumbers) {
    var copy = new DirectoryTree();
    cached.forEach((path, inode) ->
        copy.cached.put(path, inode.createSyncedCopy(copyNumbers.applyAsLong(inode))));
    copy.durable.putAll(copy.cached);
    return copy;
  }

  /** Returns all files and directories but the root, in path order. */
  Map<String, Inode> getInodesByPath() {
    return cached;
  }

  boolean isDirectory(String path) {
    Inode inode = cached.get(path);
    return path.isEmpty() || (inode != null && inode.isDirectory());
  }

  void createEntry(String path, Inode inode) {
    addOperation(new Operation(path, path, inode));
  }

  void renameEntry(String oldPath, String newPath) {
    addOperation(new Operation(oldPath, newPath, cached.get(oldPath)));
  }

  void deleteEntry(String path) {
    addOperation(new Operation(path, path, null));
  }

  void syncDirectory(String directory) {
    persistOperations(operation -> getParentPath(operation.newPath()).equals(directory));
  }

  void resolveUnsyncedData(UnsyncedDataPolicy policy, RandomGenerator random) {
    double keepProbability = policy.drawKeepProbability(random);
    persistOperations(_ -> random.nextDouble() < keepProbability);
    unsyncedOperations.clear();
    cached.clear();
    // A directory sorts before its entries, which are lost with it.
    durable.forEach((path, inode) -> {
      if (isDirectory(getParentPath(path))) {
        inode.resolveUnsyncedChanges(policy, random);
        cached.put(path, inode);
      }
    });
    durable.keySet().retainAll(cached.keySet());
  }

  private void addOperation(Operation operation) {
    operation.applyTo(cached);
    unsyncedOperations.add(operation);
  }

  /** Makes the selected operations durable, along with earlier operations on the same paths. */
  private void persistOperations(Predicate<Operation> selector) {
    Set<String> paths = new HashSet<>();
    List<Operation> selected = new ArrayList<>();
    for (int i = unsyncedOperations.size() - 1; i >= 0; i--) {
      Operation operation = unsyncedOperations.get(i);
      if (selector.test(operation)
          || paths.contains(operation.oldPath())
          || paths.contains(operation.newPath())) {
        paths.add(operation.oldPath());
        paths.add(operation.newPath());
        selected.add(unsyncedOperations.remove(i));
      }
    }
    selected.reversed().forEach(operation -> operation.applyTo(durable));
  }
}
