package io.seglog.security;

import io.seglog.protocol.TopicId;
import org.jspecify.annotations.Nullable;

/** Gives tests the package-private methods of {@code names}. */
public record TopicNameProbe(SharedTopicNames names) {
  public @Nullable String findName(TopicId topicId) {
    return names.findName(topicId);
  }

  public void reportLookupFailure(TopicId topicId) {
    names.reportLookupFailure(topicId);
  }
}
