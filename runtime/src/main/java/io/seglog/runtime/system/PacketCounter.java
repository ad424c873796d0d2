package io.seglog.runtime.system;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Reads the kernel's count of the TCP segments that this network namespace has sent. */
public final class PacketCounter {
  private static final Path STATISTICS_FILE = Path.of("/proc/net/snmp");

  private PacketCounter() {}

  /** Returns 0 where the kernel offers no count. */
  public static long readSentPacketCount() {
    try (var lines = Files.lines(STATISTICS_FILE)) {
      // The first row has the names, and the second the values.
      List<List<String>> rows =
          lines
              .filter(line -> line.startsWith("Tcp:"))
              .map(line -> List.of(line.split(" ", -1)))
              .toList();
      return Long.parseLong(rows.getLast().get(rows.getFirst().indexOf("OutSegs")));
    } catch (IOException e) {
      return 0;
    }
  }
}
