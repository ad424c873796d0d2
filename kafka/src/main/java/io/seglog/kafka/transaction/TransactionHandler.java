package io.seglog.kafka.transaction;

import io.seglog.kafka.cluster.AdapterContext;
import io.seglog.kafka.cluster.KafkaErrors;
import io.seglog.kafka.connection.ApiRegistry;
import io.seglog.kafka.connection.KafkaCall;
import io.seglog.metadata.register.RegisterClient;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.Failure;
import io.seglog.security.TopicAuthorizer;
import io.seglog.transactions.NumberCheck;
import io.seglog.transactions.TransactionCoordinator;
import io.seglog.transactions.TransactionalProducer;
import java.util.Map;
import java.util.function.LongFunction;
import org.apache.kafka.common.message.AddOffsetsToTxnRequestData;
import org.apache.kafka.common.message.AddOffsetsToTxnResponseData;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.EndTxnResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AddOffsetsToTxnRequest;
import org.apache.kafka.common.requests.EndTxnRequest;
import org.apache.kafka.common.requests.InitProducerIdRequest;

/** InitProducerId, AddOffsetsToTxn and EndTxn. */
public record TransactionHandler(AdapterContext context) {
  private static final int FIRST_FENCED_INITIALIZATION_VERSION = 4;
  private static final int FIRST_FENCED_VERSION = 2;
  private static final int FIRST_NEW_EPOCH_VERSION = 5;

  public void registerApis(ApiRegistry registry) {
    registry.registerApi(
        ApiKeys.INIT_PRODUCER_ID, 5, InitProducerIdRequest.class, this::initializeProducer);
    registry.registerApi(
        ApiKeys.ADD_OFFSETS_TO_TXN, 4, AddOffsetsToTxnRequest.class, this::addGroup);
    registry.registerApi(ApiKeys.END_TXN, 5, EndTxnRequest.class, this::endTransaction);
  }

  /** Returns the error of AddPartitionsToTxn, AddOffsetsToTxn or EndTxn. */
  static Errors selectError(KafkaCall<?> call, Failure failure) {
    return KafkaErrors.toTransactionError(failure, call.getVersion() >= FIRST_FENCED_VERSION);
  }

  private void initializeProducer(KafkaCall<InitProducerIdRequest> call) {
    InitProducerIdRequestData request = call.getRequest().data();
    if ((request.producerId() == BatchView.NO_PRODUCER_ID) != (request.producerEpoch() == -1)) {
      call.sendError(
          Errors.INVALID_REQUEST.exception(
              "producerId and producerEpoch must both be -1, or neither"));
      return;
    }
    String id = request.transactionalId();
    if (id == null) {
      // The id is random, so an idempotent producer depends on no shard.
      long producerId = context.getEnvironment().random().nextLong(Long.MAX_VALUE);
      call.sendResponse(new InitProducerIdResponseData().setProducerId(producerId));
      return;
    }
    TransactionalProducer expected =
        request.producerId() == BatchView.NO_PRODUCER_ID
            ? null
            : new TransactionalProducer(id, request.producerId(), request.producerEpoch());
    TopicAuthorizer authorizer = call.getConnection().getAuthorizer();
    String account =
        authorizer == null ? RegisterClient.NO_ACCOUNT : authorizer.getPrincipal().getName();
    // sarama fails for good at the error that asks for a repetition of this request.
    boolean isRepeatable = call.getConnection().getProfile().handlesAllRetries();
    new NumberedRequest(
            context,
            call,
            ConnectionNumbers.Key.ofOwner(id),
            (number, callback) ->
                context.callControlLoop(
                    done ->
                        getCoordinator()
                            .initializeProducer(
                                id,
                                request.transactionTimeoutMs(),
                                expected,
                                isRepeatable ? number : NumberCheck.ANY_NUMBER,
                                account,
                                done),
                    callback),
            result ->
                sendIdentity(
                    call, result.map(number -> TransactionalProducer.ofNumber(id, number))))
        .sendRequest();
  }

  private static void sendIdentity(KafkaCall<?> call, Result<TransactionalProducer> result) {
    if (result.isFailure()) {
      Errors error =
          KafkaErrors.toTransactionError(
              result.getFailure(), call.getVersion() >= FIRST_FENCED_INITIALIZATION_VERSION);
      sendFailure(call, error, result.getFailure());
      return;
    }
    TransactionalProducer producer = result.getValue();
    ConnectionNumbers.getNumbers(call)
        .setNumber(ConnectionNumbers.Key.ofProducer(producer), producer.computeNumber());
    call.sendResponse(
        new InitProducerIdResponseData()
            .setProducerId(producer.producerId())
            .setProducerEpoch(producer.epoch()));
  }

  private void addGroup(KafkaCall<AddOffsetsToTxnRequest> call) {
    AddOffsetsToTxnRequestData request = call.getRequest().data();
    var producer =
        new TransactionalProducer(
            request.transactionalId(), request.producerId(), request.producerEpoch());
    ConnectionNumbers.getNumbers(call).recordAttempt(producer);
    runRequest(
        call,
        producer,
        (number, done) ->
            getCoordinator()
                .beginTransaction(
                    producer, number, /* rangeIndexesByTopic= */ Map.of(), request.groupId(), done),
        number -> {
          ConnectionNumbers.getNumbers(call).setAddedNumber(producer, number);
          return new AddOffsetsToTxnResponseData();
        });
  }

  private void endTransaction(KafkaCall<EndTxnRequest> call) {
    EndTxnRequestData request = call.getRequest().data();
    var producer =
        new TransactionalProducer(
            request.transactionalId(), request.producerId(), request.producerEpoch());
    boolean acceptsNewEpoch = call.getVersion() >= FIRST_NEW_EPOCH_VERSION;
    if (request.committed()) {
      // An abort after a commit without an answer must not pass for that of a later transaction.
      ConnectionNumbers.getNumbers(call).removeAttempt(producer);
    }
    boolean followsAddition = ConnectionNumbers.getNumbers(call).hasAttempt(producer);
    runRequest(
        call,
        producer,
        (number, done) ->
            getCoordinator()
                .endTransaction(
                    producer, number, request.committed(), acceptsNewEpoch, followsAddition, done),
        nextNumber -> {
          ConnectionNumbers.getNumbers(call).removeAttempt(producer);
          var next = TransactionalProducer.ofNumber(producer.transactionalId(), nextNumber);
          return new EndTxnResponseData()
              .setProducerId(next.producerId())
              .setProducerEpoch(next.epoch());
        });
  }

  /** {@code attempt} runs on the control loop. */
  private void runRequest(
      KafkaCall<?> call,
      TransactionalProducer producer,
      NumberedRequest.Attempt attempt,
      LongFunction<ApiMessage> responseFactory) {
    new NumberedRequest(
            context,
            call,
            ConnectionNumbers.Key.ofProducer(producer),
            (number, callback) ->
                context.callControlLoop(done -> attempt.runAttempt(number, done), callback),
            result -> {
              if (result.isSuccess()) {
                call.sendResponse(responseFactory.apply(result.getValue()));
              } else {
                sendFailure(call, selectError(call, result.getFailure()), result.getFailure());
              }
            })
        .sendRequest();
  }

  /** These responses have no message, so the broker's log names the cause of a final error. */
  private static void sendFailure(KafkaCall<?> call, Errors error, Failure failure) {
    if (Failures.isRetryable(failure)) {
      call.sendResponse(call.getRequest().getErrorResponse(error.exception()).data());
    } else {
      call.sendError(error.exception(failure.getMessage()));
    }
  }

  private TransactionCoordinator getCoordinator() {
    return context.broker().transactions();
  }
}
