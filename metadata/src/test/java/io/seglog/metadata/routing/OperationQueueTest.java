package io.seglog.metadata.routing;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.metadata.operation.OperationClass;
import io.seglog.metadata.routing.OperationQueue.Request;
import io.seglog.protocol.message.Operation;
import java.util.ArrayList;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class OperationQueueTest {
  private static final int LEADER_ID = 1;

  private OperationQueue queue = new OperationQueue(OperationClass.SEAL, 0);
  private int senderCount = 25;
  private long nowMillis;

  @Test
  void urgentOperationWaitsForFractionOfSlowRoundTrip() {
    senderCount = 4;
    var startMillis = new ArrayList<Long>();
    for (; nowMillis < 1000; nowMillis += 25) {
      addOperations(1);
      if (startRequest() != null) {
        startMillis.add(nowMillis);
      }
    }

    assertThat(startMillis).hasSizeBetween(8, 16).anyMatch(millis -> millis > 700);
  }

  @Test
  void deferrableOperationWaitsForRequestInFlight() {
    queue = new OperationQueue(OperationClass.DEFERRABLE_SEAL, 0);
    addOperations(1);
    assertThat(startRequest()).isNotNull();
    addOperations(1);
    nowMillis += 1000;

    assertThat(startRequest()).isNull();
  }

  @Test
  void slowAnswersUnderLightLoadLeaveFullWindowForNextBurst() {
    for (int count = 0; count < 100; count++) {
      addOperations(1);
      completeRequest(count % 2 == 0 ? 5 : 700);
    }
    addOperations(100);

    assertThat(requireNonNull(startRequest()).operations).hasSize(1024 / senderCount);
  }

  @Test
  void deferrableBacklogPausesAfterSlowAnswerWithoutCountingAsSilence() {
    queue = new OperationQueue(OperationClass.DEFERRABLE_READ, 0);
    senderCount = 1000;
    addOperations(1);
    completeRequest(5);
    addOperations(100);
    completeRequest(600);

    nowMillis += 1000;
    assertThat(startRequest()).isNull();
    nowMillis += 1500;
    assertThat(queue.hasRecentAnswer(MILLISECONDS.toNanos(nowMillis))).isTrue();
    assertThat(startRequest()).isNotNull();
  }

  private void addOperations(int count) {
    for (int index = 0; index < count; index++) {
      queue.unsent.add(
          new PendingOperation(Operation.getDefaultInstance(), /* isRelayed= */ false, 0, _ -> {}));
    }
  }

  private @Nullable Request startRequest() {
    return queue.startRequest(LEADER_ID, senderCount, MILLISECONDS.toNanos(nowMillis));
  }

  private void completeRequest(int roundTripMillis) {
    Request request = requireNonNull(startRequest());
    nowMillis += roundTripMillis;
    queue.endRequest(request, /* isAnswered= */ true, MILLISECONDS.toNanos(nowMillis));
  }
}
