package io.seglog.server.listener;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seglog.client.common.SeglogException;
import io.seglog.client.producer.Producer;
import io.seglog.client.producer.ProducerRecord;
import io.seglog.client.producer.RecordPosition;
import io.seglog.client.producer.SendCallback;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.message.Failure;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Closes producers and clients from several threads, and from interrupted ones. */
class ClientCloseTest extends ClientFixture {
  private final Producer producer = client.createProducer();

  /** The event loop waits for a permit, so that the records of {@link #sendRecords} are pending. */
  private final Semaphore loopPermits = new Semaphore(0);

  @ParameterizedTest
  @ValueSource(strings = {"producer,producer", "producer,client", "client,client"})
  void secondCloseWaitsForRecords(String targets) throws InterruptedException {
    List<CompletableFuture<RecordPosition>> results = sendRecords();
    List<Thread> threads =
        Stream.of(targets.split(",", -1))
            .map(target ->
                startAndAwaitBlocking(target.equals("client") ? client::close : producer::close))
            .toList();
    boolean wereBlocked = threads.stream().allMatch(Thread::isAlive);
    loopPermits.release();
    threads.getLast().join();

    assertThat(wereBlocked).isTrue();
    assertThat(results).allMatch(result -> result.isDone() && !result.isCompletedExceptionally());
  }

  @Test
  void interruptedClientCloseCompletesEveryRecord() throws InterruptedException {
    List<CompletableFuture<RecordPosition>> results = sendRecords();
    Thread thread =
        startAndAwaitBlocking(() -> {
          Thread.currentThread().interrupt();
          assertThatThrownBy(client::close).isInstanceOf(SeglogException.class);
        });
    loopPermits.release();
    thread.join();

    assertThat(results).allMatch(CompletableFuture::isDone);
  }

  @Test
  void abortEndsWaitingClose() throws InterruptedException {
    List<CompletableFuture<RecordPosition>> results = sendRecords();
    Thread closer = startAndAwaitBlocking(producer::close);
    Thread aborter = startAndAwaitBlocking(producer::abort);
    loopPermits.release();
    closer.join();
    aborter.join();

    assertThat(results).allMatch(CompletableFuture::isCompletedExceptionally);
  }

  private List<CompletableFuture<RecordPosition>> sendRecords() {
    var record = ProducerRecord.of(topic, new byte[10]);
    var loopBlocked = new CompletableFuture<Void>();
    producer.send(
        record,
        new SendCallback() {
          @Override
          public void onAcknowledged(RangeId rangeId, long offset) {
            loopBlocked.complete(null);
            loopPermits.acquireUninterruptibly();
          }

          @Override
          public void onFailed(Failure failure) {
            loopBlocked.completeExceptionally(new SeglogException(failure));
          }
        });
    loopBlocked.join();
    return Stream.generate(() -> producer.send(record)).limit(100).toList();
  }

  /** Returns once the thread has been seen waiting, or has ended. */
  private static Thread startAndAwaitBlocking(Runnable task) {
    Thread thread = Thread.ofPlatform().start(task);
    try {
      while (!thread.join(Duration.ofMillis(100)) && thread.getState() == Thread.State.RUNNABLE) {
        Thread.onSpinWait();
      }
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
    return thread;
  }
}
