package io.seglog.kafka.connection;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopicCollection;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.requests.CreateTopicsRequest;
import org.junit.jupiter.api.Test;

class KafkaCallTest {
  private final ApiException refusal = Errors.NOT_CONTROLLER.exception("no quorum");

  @Test
  void encodesSameCreateTopicsErrorAsKafka() {
    for (short version : ApiKeys.CREATE_TOPICS.allVersions()) {
      CreateTopicsRequest request = createRequest(List.of("b", "a", "b"), version);

      var response = KafkaCall.createErrorResponse(request, refusal);

      var expected = request.getErrorResponse(refusal).data();
      assertThat(MessageUtil.toByteBufferAccessor(response, version).buffer())
          .isEqualTo(MessageUtil.toByteBufferAccessor(expected, version).buffer());
    }
  }

  /** A table that grows takes over 20 s for these names, and a presized one under 0.5 s. */
  @Test
  void boundsCpuTimeOfCreateTopicsErrorForEqualNames() {
    CreateTopicsRequest request = createRequest(Collections.nCopies(5000, "tenant"), (short) 7);
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long startNanos = threads.getCurrentThreadCpuTime();

    var response = (CreateTopicsResponseData) KafkaCall.createErrorResponse(request, refusal);

    assertThat(Duration.ofNanos(threads.getCurrentThreadCpuTime() - startNanos))
        .isLessThan(Duration.ofSeconds(5));
    assertThat(response.topics().size()).isEqualTo(5000);
  }

  private static CreateTopicsRequest createRequest(List<String> names, short version) {
    var topics = new CreatableTopicCollection(names.size() + KeyedArrayCost.PRESIZE_MARGIN);
    names.forEach(name -> topics.add(new CreatableTopic().setName(name)));
    return new CreateTopicsRequest(new CreateTopicsRequestData().setTopics(topics), version);
  }
}
