package io.seglog.storage;

import io.seglog.runtime.Environment;
import io.seglog.runtime.Host;
import io.seglog.storage.format.StoreDirectory;

/** What all parts of one store share. */
record StoreContext(
    Host host,
    Environment environment,
    StoreDirectory directory,
    StoreLimits limits,
    StoreMetrics metrics,
    IndexFiles indexes) {

  DiskWorker createWorker(String role) {
    return new DiskWorker(
        host.createWorker("seglog-" + role + "-" + directory.path()), environment.eventLoop());
  }

  long getNanoTime() {
    return environment.clock().getNanoTime();
  }

  AlignedBuffer createBuffer() {
    return new AlignedBuffer(environment.allocator());
  }

  AlignedBuffer createLongLivedBuffer() {
    return new AlignedBuffer(environment.allocator(), limits.getBufferAlignmentBytes());
  }
}
