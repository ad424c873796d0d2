package io.seglog.ecosystemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.systemtests.Programs;
import io.seglog.systemtests.TestCluster;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Runs Kafka's command-line tools, each in its own JVM. */
class KafkaToolsTest {
  @AutoClose private static final TestCluster CLUSTER = new TestCluster(3, Map.of());

  @BeforeAll
  static void startCluster() {
    CLUSTER.startCluster();
  }

  @Test
  void managesTopics() {
    runTool(
        "TopicCommand --create --topic managed --partitions 2 --replication-factor 3 --config"
            + " retention.ms=60000");
    runTool("TopicCommand --alter --topic managed --partitions 3");
    assertThat(runTool("TopicCommand --describe --topic managed"))
        .contains("PartitionCount: 3", "retention.ms=60000", "Partition: 2");
    assertThat(runTool("TopicCommand --describe --under-min-isr-partitions")).isEmpty();
    assertThat(runTool("TopicCommand --list")).contains("managed");
    runTool("TopicCommand --delete --topic managed");
    CLUSTER.runCommand("topic describe managed").requireFailure(1, "UNKNOWN_TOPIC");
  }

  @Test
  void producesAndConsumesInGroupThatCanBeResetAndDeleted() {
    runTool("ConsoleProducer --topic " + createTopic("console"), "a\nb\nc\n");
    assertThat(
            runTool(
                "consumer.ConsoleConsumer --topic console --group readers --from-beginning"
                    + " --max-messages 2"))
        .endsWith("a\nb\n");
    String groupTool = "consumer.group.ConsumerGroupCommand ";
    assertThat(runTool(groupTool + "--describe --group readers"))
        .containsPattern("readers +console +0 +2 +3 +1 ");
    assertThat(runTool(groupTool + "--list")).contains("readers");
    runTool(groupTool + "--reset-offsets --group readers --topic console --to-offset 1 --execute");
    assertThat(CLUSTER.runCommand("consume console --group readers --until-end").requireSuccess())
        .isEqualTo("b\nc\n");
    assertThat(runTool(groupTool + "--delete --group readers")).contains("successful");
  }

  @Test
  void runsPerformanceTools() {
    assertThat(
            runTool(
                "ProducerPerformance --num-records 5000 --record-size 500 --throughput -1 --topic "
                    + createTopic("load")))
        .contains("5000 records sent");
    assertThat(runTool("ConsumerPerformance --topic load --num-records 5000 --timeout 100000"))
        .contains(", 5000, ");
    assertThat(runTool("GetOffsetShell --topic load")).isEqualTo("load:0:5000\n");
  }

  @Test
  void describesLogDirectories() {
    CLUSTER.runCommand("produce " + createTopic("sized"), "x".repeat(50_000)).requireSuccess();
    assertThat(runTool("LogDirsCommand --describe --topic-list sized"))
        .containsPattern("\"partition\":\"sized-0\",\"size\":500\\d\\d,");
  }

  private static String createTopic(String name) {
    return CLUSTER.getAdmin().createTopic(name, 1, Map.of()).join().getName();
  }

  private static String runTool(String commandLine) {
    return runTool(commandLine, "");
  }

  private static String runTool(String commandLine, String input) {
    var command =
        new ArrayList<>(
            List.of(
                System.getProperty("java.home") + "/bin/java",
                "-XX:TieredStopAtLevel=1",
                "-cp",
                System.getProperty("java.class.path")));
    Collections.addAll(
        command,
        ("org.apache.kafka.tools."
                + commandLine
                + " --bootstrap-server "
                + CLUSTER.readState().kafkaBootstrap())
            .split(" ", -1));
    return Programs.runProgram(new ProcessBuilder(command), input).requireSuccess();
  }
}
