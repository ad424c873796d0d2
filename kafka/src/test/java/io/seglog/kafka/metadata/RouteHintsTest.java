package io.seglog.kafka.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.Result;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.TopicInfo;
import java.util.List;
import org.junit.jupiter.api.Test;

class RouteHintsTest {
  private static final Result<TopicInfo> SILENT = Result.ofFailure(ErrorCode.TIMEOUT, "");

  @Test
  void selectsNewestVersionAmongReplicasAndCache() {
    assertThat(
            RouteHints.selectRoutes(
                List.of(SILENT, createReply(1, 5), createReply(1, 7)), createTopic(1, 6)))
        .contains(createTopic(1, 7));
    assertThat(RouteHints.selectRoutes(List.of(SILENT), createTopic(1, 6)))
        .contains(createTopic(1, 6));
    assertThat(RouteHints.selectRoutes(List.of(SILENT), null)).isEmpty();
  }

  @Test
  void prefersReplicaToCacheOfAnotherCreation() {
    assertThat(RouteHints.selectRoutes(List.of(createReply(2, 1)), createTopic(1, 6)))
        .contains(createTopic(2, 1));
  }

  @Test
  void givesNoRoutesIfReplicasDisagree() {
    assertThat(
            RouteHints.selectRoutes(
                List.of(createReply(1, 5), Result.ofFailure(ErrorCode.UNKNOWN_TOPIC, "")), null))
        .isEmpty();
    assertThat(RouteHints.selectRoutes(List.of(createReply(1, 5), createReply(2, 1)), null))
        .isEmpty();
  }

  private static Result<TopicInfo> createReply(long id, long version) {
    return Result.ofValue(createTopic(id, version));
  }

  private static TopicInfo createTopic(long id, long version) {
    return TopicInfo.newBuilder()
        .setTopicId(new TopicId(id, id).toKey())
        .setVersion(version)
        .build();
  }
}
