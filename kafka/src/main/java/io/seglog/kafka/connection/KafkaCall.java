package io.seglog.kafka.connection;

import io.netty.buffer.ByteBuf;
import io.seglog.runtime.limits.MemoryBudget;
import java.util.List;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.CreateTopicsResponseData.CreatableTopicResult;
import org.apache.kafka.common.message.CreateTopicsResponseData.CreatableTopicResultCollection;
import org.apache.kafka.common.message.DeleteTopicsRequestData.DeleteTopicState;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.message.DeleteTopicsResponseData.DeletableTopicResultCollection;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.ApiError;
import org.apache.kafka.common.requests.CreateTopicsRequest;
import org.apache.kafka.common.requests.DeleteTopicsRequest;
import org.apache.kafka.common.requests.RequestHeader;

/** One request that awaits its response. Complete it on the loop of its connection. */
public final class KafkaCall<R extends AbstractRequest> {
  private final KafkaConnection connection;
  private final RequestHeader header;
  private final R request;
  private final ResponseQueue.Slot slot;
  private final int decodedBytes;

  KafkaCall(
      KafkaConnection connection,
      RequestHeader header,
      R request,
      ResponseQueue.Slot slot,
      int decodedBytes) {
    this.decodedBytes = decodedBytes;
    this.connection = connection;
    this.header = header;
    this.request = request;
    this.slot = slot;
  }

  /** Returns the request. Its record batches are valid only until the handler returns. */
  public R getRequest() {
    return request;
  }

  public RequestHeader getHeader() {
    return header;
  }

  public short getVersion() {
    return header.apiVersion();
  }

  public KafkaConnection getConnection() {
    return connection;
  }

  /** Returns the call's part of {@code request.memory.bytes}, which it holds until it completes. */
  public MemoryBudget.Reservation getReservation() {
    return slot.getReservation();
  }

  /** Returns the estimated heap of the decoded request, without what its handler builds. */
  public int getDecodedBytes() {
    return decodedBytes;
  }

  /**
   * Reduces the reservation to {@code retainedBytes}, unless the call is complete. A call must do
   * so before it waits for other clients, whose requests may need the memory.
   */
  public void shrinkReservation(long retainedBytes) {
    slot.shrinkReservation(retainedBytes);
  }

  /**
   * Runs {@code task}, possibly inline, once all earlier responses are sent and the client reads
   * them, or the connection is closed. A large response should not be built earlier.
   */
  public void runWhenWritable(Runnable task) {
    connection.runWhenWritable(slot, task);
  }

  /** Returns whether the connection is closed, so that a response would be discarded. */
  public boolean isAbandoned() {
    return connection.isClosed();
  }

  /** Encodes {@code response} now, and sends it after the responses to all earlier requests. */
  public void sendResponse(ApiMessage response) {
    new AuthorizedOperations(connection.getAuthorizer()).addToResponse(request.data(), response);
    connection.getAudit().logResponse(request.data(), response);
    ByteBuf frame = connection.encodeResponse(header.correlationId(), response, getVersion());
    connection.getMetrics().countErrors(header.apiKey(), response);
    connection.completeCall(slot, frame);
  }

  /** Takes ownership of an encoded response, from {@link KafkaConnection#allocateFrame}. */
  public void sendFrame(ByteBuf frame) {
    connection.completeCall(slot, frame);
  }

  /** Fails every item of the request with the error code of {@code exception}. */
  public void sendError(ApiException exception) {
    connection.logRefusal(header, exception);
    connection.getAudit().logRefusal(request, Errors.forException(exception));
    ApiMessage response;
    try {
      response = createErrorResponse(request, exception);
    } catch (RuntimeException e) {
      // The library cannot answer some requests that it decodes, such as a Produce without records.
      closeConnection();
      return;
    }
    sendResponse(response);
  }

  /**
   * Kafka's error responses grow their tables, which takes cubic time for equal or colliding names.
   * {@link RequestScanner} counts the table of CreateTopics as presized.
   */
  static ApiMessage createErrorResponse(AbstractRequest request, ApiException exception) {
    return switch (request) {
      case CreateTopicsRequest creation ->
          refuseCreation(creation.data(), ApiError.fromThrowable(exception));
      case DeleteTopicsRequest deletion ->
          refuseDeletion(deletion.topics(), ApiError.fromThrowable(exception));
      default -> request.getErrorResponse(exception).data();
    };
  }

  private static ApiMessage refuseDeletion(List<DeleteTopicState> topics, ApiError error) {
    var results = new DeletableTopicResultCollection(topics.size() + KeyedArrayCost.PRESIZE_MARGIN);
    for (DeleteTopicState topic : topics) {
      results.add(
          new UnkeyedTopicResult()
              .setName(topic.name())
              .setTopicId(topic.topicId())
              .setErrorCode(error.error().code()));
    }
    return new DeleteTopicsResponseData().setResponses(results);
  }

  private static ApiMessage refuseCreation(CreateTopicsRequestData creation, ApiError error) {
    var results =
        new CreatableTopicResultCollection(
            creation.topics().size() + KeyedArrayCost.PRESIZE_MARGIN);
    for (CreatableTopic topic : creation.topics()) {
      results.add(
          new CreatableTopicResult()
              .setName(topic.name())
              .setErrorCode(error.error().code())
              .setErrorMessage(error.message()));
    }
    return new CreateTopicsResponseData().setTopics(results);
  }

  /** Fails a request whose response cannot express the failure. */
  public void closeConnection() {
    connection.getMetrics().countDisconnect(header.apiKey());
    connection.close();
    skipResponse();
  }

  /** Completes a request to which the client expects no response. */
  public void skipResponse() {
    connection.completeCall(slot, null);
  }

  <T extends AbstractRequest> KafkaCall<T> castRequest(Class<T> requestClass) {
    return new KafkaCall<>(connection, header, requestClass.cast(request), slot, decodedBytes);
  }
}
