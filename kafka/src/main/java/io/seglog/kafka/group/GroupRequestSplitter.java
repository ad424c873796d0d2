package io.seglog.kafka.group;

import io.seglog.groups.GroupService;
import io.seglog.protocol.Result;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.kafka.common.message.ConsumerGroupDescribeRequestData;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.ConsumerGroupDescribeRequest;
import org.apache.kafka.common.requests.DeleteGroupsRequest;
import org.apache.kafka.common.requests.DescribeGroupsRequest;

/** Sends a request as one part for each of its groups, which may have different coordinators. */
record GroupRequestSplitter(GroupService groups, PartSender sender) {
  interface PartSender {
    void sendPart(String group, AbstractRequest part, int partCount, Consumer<ApiMessage> callback);
  }

  void sendRequest(AbstractRequest request, Consumer<Result<ApiMessage>> callback) {
    short version = request.version();
    switch (request) {
      case DescribeGroupsRequest query ->
          sendParts(
              query.data().groups(),
              name ->
                  new DescribeGroupsRequest.Builder(
                          new DescribeGroupsRequestData().setGroups(List.of(name)))
                      .build(version),
              response -> ((DescribeGroupsResponseData) response).groups().getFirst(),
              new DescribeGroupsResponseData()::setGroups,
              callback);
      case ConsumerGroupDescribeRequest query ->
          sendParts(
              query.data().groupIds(),
              name ->
                  new ConsumerGroupDescribeRequest(
                      new ConsumerGroupDescribeRequestData().setGroupIds(List.of(name)), version),
              response -> ((ConsumerGroupDescribeResponseData) response).groups().getFirst(),
              new ConsumerGroupDescribeResponseData()::setGroups,
              callback);
      case DeleteGroupsRequest deletion ->
          sendParts(
              deletion.data().groupsNames(),
              name ->
                  new DeleteGroupsRequest(
                      new DeleteGroupsRequestData().setGroupsNames(List.of(name)), version),
              response ->
                  ((DeleteGroupsResponseData) response).results().iterator().next().duplicate(),
              GroupAdminHandler::createDeletionResponse,
              callback);
      default ->
          sender.sendPart(
              GroupRequests.getGroupName(request),
              request,
              1,
              response -> callback.accept(Result.ofValue(response)));
    }
  }

  private <T> void sendParts(
      List<String> names,
      Function<String, AbstractRequest> partFactory,
      Function<ApiMessage, T> entryReader,
      Function<List<T>, ApiMessage> responseFactory,
      Consumer<Result<ApiMessage>> callback) {
    GroupBatches.<String, T>collectResponses(
        groups,
        names,
        (name, done) ->
            sender.sendPart(
                name,
                partFactory.apply(name),
                names.size(),
                response -> done.accept(entryReader.apply(response))),
        responseFactory,
        callback);
  }
}
