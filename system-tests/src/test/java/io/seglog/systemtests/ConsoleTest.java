package io.seglog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.message.ShardInfo;
import io.seglog.protocol.message.TopicInfo;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Watches the console in a real browser while brokers fail. */
class ConsoleTest {
  @RegisterExtension final ClusterExtension cluster = new ClusterExtension(5);

  /** A topic, and the leader and one follower of its active segment. */
  private record StallPlan(String topic, List<Integer> brokerIds) {}

  @Test
  void showsNamesAsTextAndNeverPresentsPartialOrStaleStateAsHealthy() throws IOException {
    try (var browser = new Browser(cluster.getDirectory().resolve("browser"))) {
      checkHealthyCluster(browser);
      StallPlan plan = planStall();
      int consoleBrokerId =
          cluster.getBrokerIds().stream()
              .filter(id -> !plan.brokerIds().contains(id))
              .findFirst()
              .orElseThrow();
      browser.openPage(getUrl(consoleBrokerId, "topic=" + plan.topic()));
      browser.waitForHtml("Active from offset 0, leader");

      cluster.killBrokers(plan.brokerIds());
      String html =
          browser.waitForHtml(
              "The copy on broker " + plan.brokerIds().getFirst() + " is unavailable",
              "Stalled from offset 0, follower",
              "Range 0 takes no appends",
              "The totals omit shards",
              "<b>at least ");
      assertThat(html).doesNotContain("Active from offset", "sealed segments have three copies");
      cluster.runCommand("cluster status").requireFailure(75, "unavailable");

      cluster.pauseBrokers(List.of(consoleBrokerId));
      browser.waitForHtml(
          "id=\"health\"><p class=\"error\">The broker at",
          "id=\"shards\"><p class=\"error\">The broker at");
    }
  }

  private void checkHealthyCluster(Browser browser) {
    cluster.runCommand("topic create clicks --ranges 201").requireSuccess();
    cluster.runCommand("produce clicks --range 0", "a\nb\n").requireSuccess();
    cluster.runCommand("group reset <hr> --topic clicks --to-latest").requireSuccess();
    cluster.runCommand("produce clicks --range 0", "c\n").requireSuccess();
    browser.openPage(getUrl(0, "topic=clicks&group=%3Chr%3E"));
    String html =
        browser.waitForHtml(
            "&lt;hr&gt;</button>",
            "<td>clicks</td><td>0</td><td>2</td><td>3</td><td>1</td>",
            "Total lag: 1.",
            "Showing the 200 of 201 ranges",
            "Later ranges",
            "title=\"Broker 2 at",
            "title=\"Shard 0 is",
            "clicks: 201 ranges",
            "Active from offset 0, leader",
            "sealed segments have three copies");
    assertThat(html).doesNotContain("<hr>", "at least");
    browser.openPage(getUrl(0, "topic=%3Cimg%3E"));
    assertThat(browser.waitForHtml("&lt;img&gt;")).doesNotContain("<img>");
  }

  /** Finds two brokers without which a range and some shard stall, but not the range's shard. */
  private StallPlan planStall() {
    cluster.waitUntilHealthy();
    for (int index = 0; index < 100; index++) {
      String name = "stalled-" + index;
      cluster.runCommand("topic create " + name + " --ranges 1").requireSuccess();
      cluster.runCommand("produce " + name, "a\n").requireSuccess();
      TopicInfo topic = cluster.getAdmin().describeTopic(name).join().info();
      List<Integer> brokerIds =
          List.of(topic.getRoutes(0).getLeaderId(), topic.getRoutes(0).getFollowerIds(0));
      List<Integer> failingShardIds =
          cluster.getAdmin().describeCluster().join().getShardsList().stream()
              .filter(shard -> shard.getVoterIdsList().containsAll(brokerIds))
              .map(ShardInfo::getShardId)
              .toList();
      if (!failingShardIds.isEmpty() && !failingShardIds.contains(topic.getShardId())) {
        return new StallPlan(name, brokerIds);
      }
    }
    throw new AssertionError("every topic would lose its shard together with its replicas");
  }

  private String getUrl(int brokerId, String selection) {
    return "http://" + cluster.readState().getBroker(brokerId).httpAddress() + "/#" + selection;
  }
}
