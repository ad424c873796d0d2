package io.seglog.membership.gossip;

import io.seglog.membership.Member;
import io.seglog.membership.Membership;
import io.seglog.membership.ShardMap;
import io.seglog.protocol.message.BrokerDescription;
import io.seglog.protocol.message.DescribeClusterRequest;
import io.seglog.protocol.message.DescribeClusterResponse;
import io.seglog.protocol.message.Liveness;
import io.seglog.runtime.Clock;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/** Answers {@code DESCRIBE_CLUSTER} from the local tables. Unknown broker ids are omitted. */
record ClusterDescriber(String clusterId, Membership membership, ShardMap shardMap, Clock clock) {
  DescribeClusterResponse describeCluster(DescribeClusterRequest request) {
    DescribeClusterResponse.Builder response =
        DescribeClusterResponse.newBuilder()
            .setClusterId(clusterId)
            .setBrokerId(membership.getLocalMember().getBrokerId());
    if (request.getBrokerIdsCount() > 0) {
      request.getBrokerIdsList().stream()
          .map(membership::findMember)
          .filter(Objects::nonNull)
          .distinct()
          .forEach(member -> response.addBrokers(describeMember(member)));
    } else if (!request.getOmitBrokers()) {
      membership.listMembers().forEach(member -> response.addBrokers(describeMember(member)));
    }
    if (!request.getOmitShards()) {
      response.addAllShards(shardMap.listShards());
    }
    return response.build();
  }

  private BrokerDescription describeMember(Member member) {
    return BrokerDescription.newBuilder()
        .setInfo(member.info())
        .setIdentity(member.identity())
        .setLiveness(member.liveness())
        .setSuspectedMillis(
            member.liveness() == Liveness.SUSPECT
                ? TimeUnit.NANOSECONDS.toMillis(clock.getNanoTime() - member.livenessSinceNanos())
                : 0)
        .setState(member.state())
        .setLoad(member.load())
        .setLost(membership.isLost(member.identity()))
        .build();
  }
}
