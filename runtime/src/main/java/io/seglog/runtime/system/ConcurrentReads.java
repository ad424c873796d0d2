package io.seglog.runtime.system;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import io.seglog.runtime.disk.DiskFile.Region;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.ref.Reference;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * Reads several regions of a file with one submission of Linux's asynchronous I/O, which unlike
 * io_uring is allowed in containers by default. An instance is one kernel context, which one thread
 * uses at a time.
 */
final class ConcurrentReads {
  private static final int MAX_REQUEST_COUNT = 32;

  // The layouts of struct iocb and struct io_event in linux/aio_abi.h. Opcode 0 is a read.
  private static final int REQUEST_BYTES = 64;
  private static final int OPCODE_INDEX = 16;
  private static final int DESCRIPTOR_INDEX = 20;
  private static final int ADDRESS_INDEX = 24;
  private static final int SIZE_INDEX = 32;
  private static final int POSITION_INDEX = 40;
  private static final int EVENT_BYTES = 32;
  private static final int RESULT_INDEX = 16;
  private static final short READ_OPCODE = 0;

  /** The system call numbers and the value of {@code O_DIRECT} of one architecture. */
  private record Platform(long setup, long submit, long getEvents, int directFlag) {}

  private static final @Nullable Platform PLATFORM =
      switch (System.getProperty("os.name") + " " + System.getProperty("os.arch")) {
        case "Linux amd64" -> new Platform(206, 209, 208, 0x4000);
        case "Linux aarch64" -> new Platform(0, 2, 4, 0x10000);
        default -> null;
      };

  private static final @Nullable MethodHandle SYSCALL =
      NativeFileCalls.findFunction(
          "syscall",
          FunctionDescriptor.of(
              JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
          Linker.Option.firstVariadicArg(1));

  /** Holds one context for each thread that has ever read at the same time. */
  private static final Queue<ConcurrentReads> IDLE_CONTEXTS = new ConcurrentLinkedQueue<>();

  private final Platform platform;
  private final MemorySegment requests = allocateTable(REQUEST_BYTES);
  private final MemorySegment pointers = allocateTable(Long.BYTES);
  private final MemorySegment events = allocateTable(EVENT_BYTES);
  private long contextId;

  private ConcurrentReads(Platform platform) {
    this.platform = platform;
    for (long index = 0; index < MAX_REQUEST_COUNT; index++) {
      pointers.setAtIndex(JAVA_LONG, index, requests.address() + index * REQUEST_BYTES);
    }
  }

  /** Implements {@link io.seglog.runtime.disk.DiskFile#tryReadRegions}. */
  static boolean tryReadRegions(Path file, List<Region> regions, ByteBuffer destination) {
    if (PLATFORM == null || SYSCALL == null || !destination.isDirect()) {
      return false;
    }
    // The slice checks the bounds, which the kernel cannot.
    MemorySegment memory = MemorySegment.ofBuffer(destination).asSlice(0, sumSizes(regions));
    int descriptor = NativeFileCalls.openDescriptor(file, PLATFORM.directFlag);
    if (descriptor < 0) {
      return false;
    }
    ConcurrentReads context =
        Objects.requireNonNullElseGet(IDLE_CONTEXTS.poll(), () -> new ConcurrentReads(PLATFORM));
    try {
      boolean isComplete = context.ensureContext();
      long address = memory.address();
      for (int index = 0; isComplete && index < regions.size(); index += MAX_REQUEST_COUNT) {
        List<Region> group =
            regions.subList(index, Math.min(regions.size(), index + MAX_REQUEST_COUNT));
        isComplete = context.readGroup(descriptor, group, address);
        address += sumSizes(group);
      }
      IDLE_CONTEXTS.add(context);
      return isComplete;
    } finally {
      NativeFileCalls.closeDescriptor(descriptor);
      Reference.reachabilityFence(destination);
    }
  }

  /**
   * Fails at the system's limit {@code fs.aio-max-nr}, in a kernel without these calls, and if a
   * seccomp filter denies {@code io_getevents}, without which no submitted read could be awaited.
   */
  private boolean ensureContext() {
    if (contextId == 0) {
      events.set(JAVA_LONG, 0, 0);
      if (callSystem(platform.setup, MAX_REQUEST_COUNT, events.address(), 0, 0) == 0) {
        contextId = events.get(JAVA_LONG, 0);
      }
    }
    return contextId != 0 && callSystem(platform.getEvents, contextId, 0, 0, events.address()) == 0;
  }

  /** Returns only once the kernel has finished every request, because it writes to the memory. */
  private boolean readGroup(int descriptor, List<Region> regions, long address) {
    long requestIndex = 0;
    for (Region region : regions) {
      requests.set(JAVA_SHORT, requestIndex + OPCODE_INDEX, READ_OPCODE);
      requests.set(JAVA_INT, requestIndex + DESCRIPTOR_INDEX, descriptor);
      requests.set(JAVA_LONG, requestIndex + ADDRESS_INDEX, address);
      requests.set(JAVA_LONG, requestIndex + SIZE_INDEX, region.sizeBytes());
      requests.set(JAVA_LONG, requestIndex + POSITION_INDEX, region.position());
      address += region.sizeBytes();
      requestIndex += REQUEST_BYTES;
    }
    long pendingCount =
        callSystem(platform.submit, contextId, regions.size(), pointers.address(), 0);
    long readBytes = 0;
    while (pendingCount > 0) {
      // With valid arguments, only a signal makes this call fail.
      long eventCount =
          callSystem(platform.getEvents, contextId, pendingCount, pendingCount, events.address());
      for (long index = 0; index < eventCount; index++, pendingCount--) {
        readBytes += Math.max(0, events.get(JAVA_LONG, index * EVENT_BYTES + RESULT_INDEX));
      }
    }
    return readBytes == sumSizes(regions);
  }

  private static long sumSizes(List<Region> regions) {
    long sizeBytes = 0;
    for (Region region : regions) {
      sizeBytes += region.sizeBytes();
    }
    return sizeBytes;
  }

  private static MemorySegment allocateTable(int entryBytes) {
    return Arena.global().allocate((long) MAX_REQUEST_COUNT * entryBytes, Long.BYTES);
  }

  /** The fifth argument is 0, which for {@code io_getevents} means no timeout. */
  private static long callSystem(long number, long first, long second, long third, long fourth) {
    try {
      return (long)
          Objects.requireNonNull(SYSCALL).invokeExact(number, first, second, third, fourth, 0L);
    } catch (Throwable e) {
      throw new LinkageError("system call number=" + number + " failed", e);
    }
  }
}
