package io.seglog.simulation.fault;

import io.seglog.membership.MembershipSettings;
import io.seglog.simulation.cluster.Sampler;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.stream.Stream;

/** Unmounted volumes lose no data, so they may hit any brokers, in addition to a real loss. */
record VolumeFaults(SimulatedCluster cluster) {
  /** The volumes return before {@code disk.replacement.delay}, after which they would be lost. */
  Fault unmountVolumes(SimulatedBroker target) {
    Sampler sampler = cluster.getSampler();
    List<SimulatedBroker> brokers =
        Stream.concat(
                Stream.of(target),
                sampler.drawElements(cluster.getBrokers(), sampler.drawInteger(0, 2)).stream())
            .distinct()
            .filter(this::isKnownToAll)
            .toList();
    if (brokers.isEmpty()) {
      return Fault.SKIPPED;
    }
    Queue<Runnable> mounts = new ArrayDeque<>();
    brokers.forEach(broker -> mounts.add(broker.unmountDisk()));
    brokers.forEach(SimulatedBroker::startIfStopped);
    Runnable remount =
        () -> {
          if (!mounts.isEmpty()) {
            mounts.forEach(Runnable::run);
            mounts.clear();
            brokers.forEach(SimulatedBroker::startIfStopped);
          }
        };
    long delayNanos =
        cluster.getProfile().settings().getValue(MembershipSettings.DISK_REPLACEMENT_DELAY);
    cluster.getSimulator().schedule(Duration.ofNanos(delayNanos - 1), remount);
    return new Fault(brokers, remount);
  }

  /** To brokers that have never heard of it, an empty directory is simply a new broker. */
  private boolean isKnownToAll(SimulatedBroker broker) {
    return broker.isReady()
        && cluster.getBrokers().stream()
            .flatMap(other -> other.findMembership().stream())
            .allMatch(view -> view.findMember(broker.getId()) != null);
  }
}
