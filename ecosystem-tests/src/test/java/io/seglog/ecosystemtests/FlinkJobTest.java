package io.seglog.ecosystemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.systemtests.TestCluster;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.serialization.SimpleStringSchema;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.connector.base.DeliveryGuarantee;
import org.apache.flink.connector.kafka.sink.KafkaRecordSerializationSchema;
import org.apache.flink.connector.kafka.sink.KafkaSink;
import org.apache.flink.connector.kafka.source.KafkaSource;
import org.apache.flink.connector.kafka.source.enumerator.initializer.OffsetsInitializer;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class FlinkJobTest {
  @AutoClose private final TestCluster cluster = new TestCluster(3, Map.of());

  @Test
  @Timeout(300)
  void copiesTopicAtLeastOnce() throws Exception {
    List<String> values = IntStream.range(0, 20_000).mapToObj(index -> "value-" + index).toList();
    cluster.startCluster();
    cluster
        .runCommand("topic create input --ranges 3 --config segment.bytes=65536")
        .requireSuccess();
    cluster.runCommand("topic create output --ranges 2").requireSuccess();
    cluster.runCommand("produce input", String.join("\n", values)).requireSuccess();

    runJob(cluster.readState().kafkaBootstrap());

    String output =
        cluster.runCommand("consume output --from-beginning --until-end").requireSuccess();
    assertThat(Set.copyOf(output.lines().toList())).isEqualTo(Set.copyOf(values));
  }

  private static void runJob(String bootstrapServers) throws Exception {
    KafkaSource<String> source =
        KafkaSource.<String>builder()
            .setBootstrapServers(bootstrapServers)
            .setTopics("input")
            .setGroupId("flink")
            .setBounded(OffsetsInitializer.latest())
            .setValueOnlyDeserializer(new SimpleStringSchema())
            .build();
    KafkaSink<String> sink =
        KafkaSink.<String>builder()
            .setBootstrapServers(bootstrapServers)
            .setDeliveryGuarantee(DeliveryGuarantee.AT_LEAST_ONCE)
            .setRecordSerializer(
                KafkaRecordSerializationSchema.builder()
                    .setTopic("output")
                    .setValueSerializationSchema(new SimpleStringSchema())
                    .build())
            .build();
    var environment =
        StreamExecutionEnvironment.createLocalEnvironment(
            2,
            Configuration.fromMap(
                Map.of("rest.bind-address", "127.0.0.1", "jobmanager.bind-host", "127.0.0.1")));
    environment
        .enableCheckpointing(200)
        .fromSource(source, WatermarkStrategy.noWatermarks(), "input")
        .sinkTo(sink);
    environment.execute();
  }
}
