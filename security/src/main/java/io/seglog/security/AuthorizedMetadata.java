package io.seglog.security;

import io.seglog.metadata.MetadataService;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ListTopics;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.OperationResult;
import io.seglog.protocol.message.TopicPage;
import io.seglog.protocol.message.TopicSummary;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** The metadata as one principal may use it. Listings omit the topics that it may not describe. */
record AuthorizedMetadata(MetadataService metadata, TopicAuthorizer authorizer, Executor eventLoop)
    implements MetadataService {
  @Override
  public void submitOperation(
      Operation operation, long timeoutNanos, Consumer<Result<OperationResult>> callback) {
    if (operation.hasListTopics()) {
      listTopics(operation, timeoutNanos, callback);
    } else {
      authorizer.authorizeOperation(
          operation,
          Result.<Empty, OperationResult>forwardFailure(
              denial -> eventLoop.execute(() -> callback.accept(denial)),
              _ -> metadata.submitOperation(operation, timeoutNanos, callback)));
    }
  }

  /** A caller continues after the last name of a page, so only the final page may be empty. */
  private void listTopics(
      Operation operation, long timeoutNanos, Consumer<Result<OperationResult>> callback) {
    ListTopics request = operation.getListTopics();
    metadata.submitOperation(
        operation.toBuilder().setListTopics(request.toBuilder().clearLimit()).build(),
        timeoutNanos,
        Result.forwardFailure(
            callback,
            result -> {
              TopicPage page =
                  filterPage(
                      result.getTopicPage(),
                      request.getLimit() > 0 ? request.getLimit() : Integer.MAX_VALUE);
              if (page.getTopicsCount() == 0 && page.getHasMore()) {
                String lastName = result.getTopicPage().getTopicsList().getLast().getName();
                listTopics(
                    operation.toBuilder()
                        .setListTopics(request.toBuilder().setAfterName(lastName))
                        .build(),
                    timeoutNanos,
                    callback);
              } else {
                callback.accept(
                    Result.ofValue(OperationResult.newBuilder().setTopicPage(page).build()));
              }
            }));
  }

  private TopicPage filterPage(TopicPage page, int limit) {
    List<TopicSummary> topics =
        authorizer.getPrincipal().filterTopics(page.getTopicsList(), TopicSummary::getName);
    return TopicPage.newBuilder()
        .addAllTopics(topics.subList(0, Math.min(limit, topics.size())))
        .setHasMore(page.getHasMore() || topics.size() > limit)
        .build();
  }
}
