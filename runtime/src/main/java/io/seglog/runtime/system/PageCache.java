package io.seglog.runtime.system;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import org.jspecify.annotations.Nullable;

/** Gives the kernel read-ahead hints, for which the JDK has no call that does not wait. */
final class PageCache {
  private static final int MADV_WILLNEED = 3;

  private static final @Nullable MethodHandle MADVISE = findMadvise();

  private PageCache() {}

  /**
   * Starts to load {@code mappedRegion}. The kernel ignores a region that does not start at a page
   * boundary.
   */
  static void startLoading(MemorySegment mappedRegion) {
    if (MADVISE != null) {
      try {
        MADVISE.invokeExact(mappedRegion, mappedRegion.byteSize(), MADV_WILLNEED);
      } catch (Throwable e) {
        throw new LinkageError("cannot call madvise", e);
      }
    }
  }

  @SuppressWarnings("restricted")
  private static @Nullable MethodHandle findMadvise() {
    Linker linker = Linker.nativeLinker();
    var signature =
        FunctionDescriptor.ofVoid(ValueLayout.ADDRESS, ValueLayout.JAVA_LONG, ValueLayout.JAVA_INT);
    return linker
        .defaultLookup()
        .find("madvise")
        .map(address -> linker.downcallHandle(address, signature))
        .orElse(null);
  }
}
