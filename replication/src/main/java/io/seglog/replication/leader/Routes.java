package io.seglog.replication.leader;

import io.seglog.protocol.Failures;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.RangeState;
import io.seglog.protocol.message.Route;
import io.seglog.protocol.message.SegmentInfo;

/** Builds routes and redirects. */
final class Routes {
  private Routes() {}

  static Route createRoute(RangeState state) {
    return state.hasActiveSegment()
        ? createRoute(state.getActiveSegment())
        : Route.newBuilder().setEpoch(state.getEpoch()).setLeaderId(state.getLeaderId()).build();
  }

  static Route createRoute(SegmentInfo activeSegment) {
    var route =
        Route.newBuilder()
            .setEpoch(activeSegment.getEpoch())
            .setLeaderId(activeSegment.getReplicas(0).getBrokerId());
    for (int i = 1; i < activeSegment.getReplicasCount(); i++) {
      route.addFollowerIds(activeSegment.getReplicas(i).getBrokerId());
    }
    return route.build();
  }

  static Failure createRedirect(Route route) {
    return Failures.create(ErrorCode.NOT_LEADER, "the range has leaderId=" + route.getLeaderId())
        .toBuilder()
        .setRoute(route)
        .build();
  }
}
