package io.seglog.benchmarks.bulk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** Cumulative counters of local Linux processes. The CPU time excludes the JIT compilers. */
record ProcessUsage(long cpuNanos, long readBytes, long writtenBytes) {
  static ProcessUsage measureProcesses(List<Long> pids) throws IOException {
    long cpuNanos = 0;
    long readBytes = 0;
    long writtenBytes = 0;
    for (long pid : pids) {
      Path directory = Path.of("/proc", Long.toString(pid));
      Duration cpuTime =
          ProcessHandle.of(pid)
              .flatMap(process -> process.info().totalCpuDuration())
              .orElseThrow(() -> new IOException("pid=" + pid + " is not a running process"));
      cpuNanos += cpuTime.toNanos() - readCompilerNanos(directory);
      List<String> counters = Files.readAllLines(directory.resolve("io"));
      readBytes += parseCounter(counters, "read_bytes: ");
      writtenBytes += parseCounter(counters, "write_bytes: ");
    }
    return new ProcessUsage(cpuNanos, readBytes, writtenBytes);
  }

  ProcessUsage subtract(ProcessUsage earlier) {
    return new ProcessUsage(
        cpuNanos - earlier.cpuNanos,
        readBytes - earlier.readBytes,
        writtenBytes - earlier.writtenBytes);
  }

  private static long readCompilerNanos(Path processDirectory) throws IOException {
    long compilerNanos = 0;
    try (Stream<Path> threads = Files.list(processDirectory.resolve("task"))) {
      for (Path thread : threads.toList()) {
        try {
          if (Files.readString(thread.resolve("comm")).contains("CompilerThre")) {
            compilerNanos +=
                Long.parseLong(Files.readString(thread.resolve("schedstat")).split(" ", 2)[0]);
          }
        } catch (NoSuchFileException _) {
          // The thread has ended.
        }
      }
    }
    return compilerNanos;
  }

  private static long parseCounter(List<String> lines, String prefix) {
    return lines.stream()
        .filter(line -> line.startsWith(prefix))
        .mapToLong(line -> Long.parseLong(line.substring(prefix.length())))
        .sum();
  }
}
