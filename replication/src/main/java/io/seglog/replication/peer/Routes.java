package io.seglog.replication.peer;

import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.RangeState;
import io.seglog.protocol.message.Route;
import io.seglog.protocol.message.SegmentInfo;

/** Builds routes and redirects. */
public final class Routes {
  private Routes() {}

  public static Route createRoute(RangeState state) {
    var route = Route.newBuilder().setEpoch(state.getEpoch()).setLeaderId(state.getLeaderId());
    SegmentInfo segment = state.getActiveSegment();
    for (int i = 1; i < segment.getReplicasCount(); i++) {
      route.addFollowerIds(segment.getReplicas(i).getBrokerId());
    }
    return route.build();
  }

  public static Failure createRedirect(Route route) {
    return Failure.newBuilder()
        .setCode(ErrorCode.NOT_LEADER)
        .setMessage("another broker leads the range")
        .setRoute(route)
        .build();
  }
}
