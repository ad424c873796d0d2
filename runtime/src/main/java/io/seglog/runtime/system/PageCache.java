package io.seglog.runtime.system;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.seglog.runtime.DiskFile;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gives the kernel read-ahead hints, for which the JDK has no call. They have no effect on systems
 * without {@code posix_fadvise}.
 */
final class PageCache {
  private static final int O_RDONLY = 0;
  private static final int POSIX_FADV_WILLNEED = 3;

  private static final @Nullable MethodHandle OPEN =
      findFunction(
          "open",
          FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT),
          Linker.Option.firstVariadicArg(2));
  private static final @Nullable MethodHandle FADVISE =
      findFunction(
          "posix_fadvise", FunctionDescriptor.ofVoid(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
  private static final @Nullable MethodHandle CLOSE =
      findFunction("close", FunctionDescriptor.ofVoid(JAVA_INT));

  private PageCache() {}

  /** Starts to load {@code regions}. Opens the file, because a channel hides its descriptor. */
  static void startLoading(Path file, List<DiskFile.Region> regions) {
    if (OPEN == null || FADVISE == null || CLOSE == null) {
      return;
    }
    try (Arena arena = Arena.ofConfined()) {
      int descriptor = (int) OPEN.invokeExact(arena.allocateFrom(file.toString()), O_RDONLY);
      if (descriptor >= 0) {
        for (DiskFile.Region region : regions) {
          FADVISE.invokeExact(
              descriptor, region.position(), (long) region.sizeBytes(), POSIX_FADV_WILLNEED);
        }
        CLOSE.invokeExact(descriptor);
      }
    } catch (Throwable e) {
      throw new LinkageError("cannot call posix_fadvise for " + file, e);
    }
  }

  @SuppressWarnings("restricted")
  private static @Nullable MethodHandle findFunction(
      String name, FunctionDescriptor signature, Linker.Option... options) {
    Linker linker = Linker.nativeLinker();
    return linker
        .defaultLookup()
        .find(name)
        .map(address -> linker.downcallHandle(address, signature, options))
        .orElse(null);
  }
}
