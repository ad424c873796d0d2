package io.seglog.protocol;
public final class Exp {
  public static volatile int mode; public static volatile int flags; static final int[] FLAGS = java.util.Arrays.stream(System.getProperty("flags", "0").split(",")).mapToInt(Integer::parseInt).toArray();
 public static boolean on(int bit) { return (flags & bit) != 0; }
  static {
    int modes = FLAGS.length; mode = Integer.getInteger("mode", 0);
    if (modes > 0) Thread.ofPlatform().daemon().start(() -> { try {
      var bean = java.lang.management.ManagementFactory.getThreadMXBean();
      long[] cpu = new long[modes]; long[] ids = {}; long last = 0; int n = 0;
      while (true) {
        Thread.sleep(1000 - System.currentTimeMillis() % 1000);
        long now = 0; for (long id : ids) now += bean.getThreadCpuTime(id);
        cpu[mode] += now - last; last = now;
        mode = (int) ((System.currentTimeMillis() + 20) / 1000 % modes); flags = FLAGS[mode];
        if (++n % (modes * 2) == 0) {
          var s = new StringBuilder("EXP"); for (int i = 0; i < modes; i++) { s.append(" " + cpu[i] / 2000000); cpu[i] = 0; } System.err.println(s);
          ids = Thread.getAllStackTraces().keySet().stream().filter(t -> t.getName().startsWith("data-")).mapToLong(Thread::threadId).toArray();
          last = 0; for (long id : ids) last += bean.getThreadCpuTime(id);
        }
      } } catch (InterruptedException e) {} });
  }

static final int[][] H = new int[4][2000]; static long next;
public static void rec(int k, long t0) { long now = System.nanoTime(); if (pinned != flags) applyAffinity(); H[k][(int) Math.min(1999, (now - t0) / 100000)]++;
 if (now - next > 0) { next = now + 10_000_000_000L; var s = new StringBuilder("LAT"); String[] names = {"local", "commit", "folack", "folsync"};
  for (int j = 0; j < 4; j++) { long n = 0; for (int c : H[j]) n += c; s.append(" " + names[j]); for (double q : new double[] {.5, .9, .99}) { long a = 0; int i = 0; while (i < 1999 && (a += H[j][i]) < q * n) i++; s.append("/" + i / 10.0); } java.util.Arrays.fill(H[j], 0); } System.err.println(s); } }

static int pinned;
static final java.lang.foreign.Linker L = java.lang.foreign.Linker.nativeLinker();
static final java.lang.invoke.MethodHandle SET = L.downcallHandle(L.defaultLookup().findOrThrow("sched_setaffinity"), java.lang.foreign.FunctionDescriptor.of(java.lang.foreign.ValueLayout.JAVA_INT, java.lang.foreign.ValueLayout.JAVA_INT, java.lang.foreign.ValueLayout.JAVA_LONG, java.lang.foreign.ValueLayout.ADDRESS));
static final java.lang.invoke.MethodHandle GET = L.downcallHandle(L.defaultLookup().findOrThrow("sched_getcpu"), java.lang.foreign.FunctionDescriptor.of(java.lang.foreign.ValueLayout.JAVA_INT));
static void applyAffinity() { pinned = flags; try (var a = java.lang.foreign.Arena.ofConfined()) { long mask = on(32) ? 1L << (int) GET.invokeExact() : on(64) ? 2 : -1L; int r = (int) SET.invokeExact(0, 8L, a.allocateFrom(java.lang.foreign.ValueLayout.JAVA_LONG, mask)); } catch (Throwable e) { throw new Error(e); } }
}
