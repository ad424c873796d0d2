package io.seglog.runtime.system;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.seglog.runtime.disk.DiskFile;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The Linux file calls that the JDK lacks. They have no effect on other systems. Each opens the
 * file again, because a channel hides its descriptor.
 */
final class NativeFileCalls {
  private static final int O_RDONLY = 0;
  private static final int O_RDWR = 2;
  private static final int POSIX_FADV_WILLNEED = 3;
  private static final int FALLOC_FL_KEEP_SIZE = 1;
  private static final int FALLOC_FL_PUNCH_HOLE = 2;

  private static final @Nullable MethodHandle OPEN =
      findFunction(
          "open",
          FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT),
          Linker.Option.firstVariadicArg(2));
  private static final @Nullable MethodHandle FADVISE =
      findFunction(
          "posix_fadvise",
          FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
  private static final @Nullable MethodHandle CLOSE =
      findFunction("close", FunctionDescriptor.ofVoid(JAVA_INT));

  private static final @Nullable MethodHandle FALLOCATE =
      findFunction(
          "fallocate", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG));

  /** Returns 0 on success. */
  private interface RegionCall {
    int invoke(int descriptor, long position, long sizeBytes) throws Throwable;
  }

  private NativeFileCalls() {}

  static void prefetchRegions(Path file, List<DiskFile.Region> regions) {
    MethodHandle function = FADVISE;
    if (function != null) {
      callForRegions(
          file,
          regions,
          (descriptor, position, sizeBytes) ->
              (int) function.invokeExact(descriptor, position, sizeBytes, POSIX_FADV_WILLNEED));
    }
  }

  static boolean punchHoles(Path file, List<DiskFile.Region> regions) {
    MethodHandle function = FALLOCATE;
    int mode = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE;
    return function != null
        && callForRegions(
            file,
            regions,
            (descriptor, position, sizeBytes) ->
                (int) function.invokeExact(descriptor, mode, position, sizeBytes));
  }

  /** Returns a descriptor, or a negative number. */
  static int openDirectory(Path directory) {
    return openDescriptor(directory, O_RDONLY);
  }

  static void closeDescriptor(int descriptor) {
    try {
      Objects.requireNonNull(CLOSE).invokeExact(descriptor);
    } catch (Throwable e) {
      throw new LinkageError("closing descriptor=" + descriptor + " failed", e);
    }
  }

  /** Returns a descriptor, or a negative number. */
  static int openDescriptor(Path file, int flags) {
    if (OPEN == null || CLOSE == null) {
      return -1;
    }
    try (Arena arena = Arena.ofConfined()) {
      return (int) OPEN.invokeExact(arena.allocateFrom(file.toString()), flags);
    } catch (Throwable e) {
      throw new LinkageError("opening file=" + file + " failed", e);
    }
  }

  /** Stops at the first failure, and returns whether there was none. */
  private static boolean callForRegions(Path file, List<DiskFile.Region> regions, RegionCall call) {
    int descriptor = openDescriptor(file, O_RDWR);
    if (descriptor < 0) {
      return false;
    }
    try {
      boolean succeeded = true;
      for (DiskFile.Region region : regions) {
        succeeded =
            succeeded && call.invoke(descriptor, region.position(), region.sizeBytes()) == 0;
      }
      closeDescriptor(descriptor);
      return succeeded;
    } catch (Throwable e) {
      throw new LinkageError("a native call for file=" + file + " failed", e);
    }
  }

  @SuppressWarnings("restricted")
  static @Nullable MethodHandle findFunction(
      String name, FunctionDescriptor signature, Linker.Option... options) {
    Linker linker = Linker.nativeLinker();
    return linker
        .defaultLookup()
        .find(name)
        .map(address -> linker.downcallHandle(address, signature, options))
        .orElse(null);
  }
}
