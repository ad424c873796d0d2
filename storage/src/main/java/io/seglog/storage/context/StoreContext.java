package io.seglog.storage.context;

import io.seglog.runtime.Environment;
import io.seglog.runtime.Host;
import io.seglog.storage.format.StoreDirectory;

/** What all parts of one store share. */
public record StoreContext(
    Host host,
    Environment environment,
    StoreDirectory directory,
    StoreLimits limits,
    StoreMetrics metrics) {

  public DiskWorker createWorker(String role) {
    return new DiskWorker(
        host.createWorker("seglog-" + role + "-" + directory.path()), environment.eventLoop());
  }

  public long getNanoTime() {
    return environment.clock().getNanoTime();
  }

  public AlignedBuffer createBuffer() {
    return new AlignedBuffer(environment.allocator());
  }

  public AlignedBuffer createLongLivedBuffer() {
    return new AlignedBuffer(environment.allocator(), limits.getBufferAlignmentBytes());
  }
}
