package io.seglog.kafka.connection;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.entry;

import io.seglog.runtime.metrics.Metrics;
import io.seglog.runtime.metrics.RequestMetrics;
import java.util.List;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseGroup;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartitions;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseTopics;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

class KafkaMetricsTest {
  private final Metrics metrics = new Metrics();
  private final KafkaMetrics kafkaMetrics = new KafkaMetrics(metrics);

  @Test
  void countsErrorsAtEveryDepthOfResponse() {
    var failedPartition =
        new OffsetFetchResponsePartitions().setErrorCode(Errors.UNSTABLE_OFFSET_COMMIT.code());
    var topic =
        new OffsetFetchResponseTopics()
            .setPartitions(
                List.of(failedPartition, new OffsetFetchResponsePartitions(), failedPartition));
    var response =
        new OffsetFetchResponseData()
            .setGroups(
                List.of(
                    new OffsetFetchResponseGroup().setTopics(List.of(topic)),
                    new OffsetFetchResponseGroup().setErrorCode(Errors.NOT_COORDINATOR.code())));

    kafkaMetrics.countErrors(ApiKeys.OFFSET_FETCH, response);

    assertThat(RequestMetrics.registerErrors(metrics).readCounts())
        .containsOnly(
            entry(List.of("kafka", "OffsetFetch", "UNSTABLE_OFFSET_COMMIT"), 2L),
            entry(List.of("kafka", "OffsetFetch", "NOT_COORDINATOR"), 1L));
  }

  @Test
  void countsNoErrorInEmptyResponseOfAnyApi() {
    for (ApiKeys api : ApiKeys.brokerApis()) {
      kafkaMetrics.countErrors(api, api.messageType.newResponse());
    }

    assertThat(metrics.getValue("request_errors")).isZero();
  }
}
