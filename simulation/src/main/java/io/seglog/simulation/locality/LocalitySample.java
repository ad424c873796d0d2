package io.seglog.simulation.locality;

import java.util.DoubleSummaryStatistics;
import java.util.IntSummaryStatistics;
import java.util.Locale;

/**
 * The placement at the end of an interval, and the traffic in it. Loads are relative to the mean.
 *
 * @param leadersPerTeam counts the ranges that get at least about one record per second
 * @param nearbyShare the part of the ranges that is led in its team's data center
 * @param followerLinksPerBroker connections from a leader's data loops to their followers
 * @param replicaSetCount distinct sets of three brokers among the active segments
 */
public record LocalitySample(
    IntSummaryStatistics leadersPerTeam,
    double nearbyShare,
    double followerLinksPerBroker,
    double connectionsPerBroker,
    int replicaSetCount,
    double framesPerRecord,
    DoubleSummaryStatistics leaderLoad,
    DoubleSummaryStatistics writeLoad,
    long rollCount,
    double p99Millis,
    double maxMillis) {
  static final String HEADER =
      "leaders/team  nearby  links  connections  sets  frames/record  leader load  write load  "
          + " rolls    p99    max";

  String formatRow() {
    return String.format(
        Locale.ROOT,
        "%6.1f %5d %6.0f%% %6.1f %12.0f %5d %14.2f %7.2f-%4.2f %6.2f-%4.2f %7d %6.1f %6.0f",
        leadersPerTeam.getAverage(),
        leadersPerTeam.getMax(),
        100 * nearbyShare,
        followerLinksPerBroker,
        connectionsPerBroker,
        replicaSetCount,
        framesPerRecord,
        leaderLoad.getMin(),
        leaderLoad.getMax(),
        writeLoad.getMin(),
        writeLoad.getMax(),
        rollCount,
        p99Millis,
        maxMillis);
  }
}
