package io.seglog.protocol;
public final class Exp {
  public static volatile int mode;
  static {
    int modes = Integer.getInteger("modes", 0); mode = Integer.getInteger("mode", 0);
    if (modes > 0) Thread.ofPlatform().daemon().start(() -> { try {
      var bean = java.lang.management.ManagementFactory.getThreadMXBean();
      long[] cpu = new long[modes]; long[] ids = {}; long last = 0; int n = 0;
      while (true) {
        Thread.sleep(250 - System.currentTimeMillis() % 250);
        long now = 0; for (long id : ids) now += bean.getThreadCpuTime(id);
        cpu[mode] += now - last; last = now;
        mode = (int) ((System.currentTimeMillis() + 20) / 250 % modes);
        if (++n % (modes * 8) == 0) {
          var s = new StringBuilder("EXP"); for (int i = 0; i < modes; i++) { s.append(" " + cpu[i] / 2000000); cpu[i] = 0; } System.err.println(s);
          ids = Thread.getAllStackTraces().keySet().stream().filter(t -> t.getName().startsWith("data-")).mapToLong(Thread::threadId).toArray();
          last = 0; for (long id : ids) last += bean.getThreadCpuTime(id);
        }
      } } catch (InterruptedException e) {} });
  }
}
