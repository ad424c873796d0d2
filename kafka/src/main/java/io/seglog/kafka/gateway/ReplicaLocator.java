package io.seglog.kafka.gateway;

import io.seglog.membership.Member;
import io.seglog.membership.Membership;
import io.seglog.protocol.message.Liveness;
import io.seglog.protocol.message.Route;
import java.util.Optional;
import java.util.stream.Stream;

/** Finds the replica from which a consumer reads within its data center. */
public final class ReplicaLocator {
  private ReplicaLocator() {}

  /**
   * Returns the first replica of {@code route} that is alive, not degraded, and in {@code
   * datacenter}.
   */
  public static Optional<Integer> findReplicaId(
      Membership membership, Route route, String datacenter) {
    return Stream.concat(Stream.of(route.getLeaderId()), route.getFollowerIdsList().stream())
        .filter(brokerId -> {
          Member replica = membership.findMember(brokerId);
          return replica != null
              && replica.liveness() == Liveness.ALIVE
              && !replica.isDegraded()
              && replica.info().getDatacenter().equals(datacenter);
        })
        .findFirst();
  }
}
