package io.seglog.groups.coordinator;

import io.seglog.protocol.MessageType;
import io.seglog.protocol.RpcMethod;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.ListTopics;
import io.seglog.protocol.message.TopicPage;
import io.seglog.protocol.message.TopicSummary;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Lists the topics that this broker's groups know, without asking a shard. */
public final class KnownTopics {
  public static final RpcMethod<ListTopics, TopicPage> LIST_GROUP_TOPICS =
      new RpcMethod<>(MessageType.LIST_GROUP_TOPICS, ListTopics.parser(), TopicPage.parser());

  private static final int PAGE_TOPIC_COUNT = 1000;

  private KnownTopics() {}

  /** A name repeats if groups disagree on its id or range count. */
  static TopicPage selectPage(
      CoordinatorContext context, Stream<TopicSummary> topics, ListTopics request) {
    List<TopicSummary> page =
        topics
            .filter(topic -> topic.getName().compareTo(request.getAfterName()) > 0)
            .filter(topic -> getShardId(context, topic) == request.getShardId())
            .distinct()
            .sorted(Comparator.comparing(TopicSummary::getName))
            .limit(PAGE_TOPIC_COUNT)
            .toList();
    return TopicPage.newBuilder()
        .addAllTopics(page)
        .setHasMore(page.size() == PAGE_TOPIC_COUNT)
        .build();
  }

  private static int getShardId(CoordinatorContext context, TopicSummary topic) {
    return context
        .shards()
        .metadata()
        .getShardId(TopicId.fromKey(topic.getTopicId()).getNameHash());
  }
}
