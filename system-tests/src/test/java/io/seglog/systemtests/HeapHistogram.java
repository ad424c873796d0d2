package io.seglog.systemtests;

import java.lang.management.ManagementFactory;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import javax.management.JMException;
import javax.management.ObjectName;

/**
 * The bytes of this JVM's live objects by class. Unlike the used heap after a collection, they
 * exclude the gaps that the collector leaves, and what other threads allocate after it.
 */
record HeapHistogram(Map<String, Long> bytesByClassName) {
  private static final Pattern ROW = Pattern.compile("\\d+:\\s+\\d+\\s+(\\d+)\\s+(\\S+)");
  private static final int LISTED_CLASS_COUNT = 15;

  /** Collects the garbage and counts the objects at one safepoint. */
  static HeapHistogram measureHeap() {
    return new HeapHistogram(
        ROW.matcher(runHistogramCommand())
            .results()
            .filter(row -> !row.group(2).contains("jdk.internal.vm.Filler"))
            .collect(
                Collectors.toMap(
                    row -> row.group(2), row -> Long.parseLong(row.group(1)), Long::sum)));
  }

  long getTotalBytes() {
    return bytesByClassName.values().stream().mapToLong(Long::longValue).sum();
  }

  /** Lists the classes whose bytes differ most from {@code earlier}. */
  String describeChanges(HeapHistogram earlier) {
    var changes = new HashMap<>(bytesByClassName);
    earlier.bytesByClassName.forEach((name, bytes) -> changes.merge(name, -bytes, Long::sum));
    return changes.entrySet().stream()
        .sorted(Comparator.comparingLong(entry -> -Math.abs(entry.getValue())))
        .limit(LISTED_CLASS_COUNT)
        .map(entry -> "%+d B %s".formatted(entry.getValue(), entry.getKey()))
        .collect(Collectors.joining("\n"));
  }

  private static String runHistogramCommand() {
    try {
      return (String)
          ManagementFactory.getPlatformMBeanServer()
              .invoke(
                  new ObjectName("com.sun.management:type=DiagnosticCommand"),
                  "gcClassHistogram",
                  new Object[] {new String[0]},
                  new String[] {String[].class.getName()});
    } catch (JMException e) {
      throw new IllegalStateException("this JVM has no class histogram", e);
    }
  }
}
