package io.seglog.protocol.frame;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Isolation;
import io.seglog.protocol.MalformedDataException;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.Route;
import io.seglog.protocol.record.BatchBuilder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class DataFramesTest {
  private static final RangeId RANGE_ID = new RangeId(1, 2, 3);
  private static final Route ROUTE = Route.newBuilder().setEpoch(300).setLeaderId(4).build();
  private static final Failure FAILURE = Failures.create(ErrorCode.NOT_LEADER, "moved");

  private final EntryRecorder recorder = new EntryRecorder();

  @Test
  void repliesIdentifyTheSlotOfTheirAppend() {
    AppendFrames.readAppends(encodeAppends(), new BatchView(), recorder);
    int tag = (int) recorder.entries.getFirst().get(1);
    AppendFrames.readReplies(encodeReplies(tag), recorder);

    int slot = AppendFrames.MAX_SLOT_COUNT - 1;
    assertThat(recorder.entries)
        .containsExactly(
            List.of("append", tag, RANGE_ID, buildBatch()),
            Arrays.asList("committed", slot, 10L, null),
            List.of("committed", slot, 11L, ROUTE),
            List.of("failed", slot, FAILURE));
    assertThat(AppendFrames.isRouteCurrent(tag, 300)).isTrue();
    assertThat(AppendFrames.isRouteCurrent(tag, 301)).isFalse();
  }

  @Test
  void decodesCommands() {
    SubscriptionFrames.readCommands(encodeCommands(), recorder);

    assertThat(recorder.entries)
        .containsExactly(
            List.of("subscribe", 7, RANGE_ID, 99L),
            List.of("credit", 4096),
            List.of("unsubscribe", 7));
  }

  @Test
  void decodesPushesAndOmitsAnEmptyEntry() {
    SubscriptionFrames.readPushes(encodePushes(), recorder);

    assertThat(recorder.entries)
        .containsExactly(
            List.of("route", 1, ROUTE),
            List.of("batches", 3, buildBatch()),
            List.of("catchUp", 4),
            List.of("failed", 5, FAILURE));
  }

  @Test
  void consumesOrRejectsTruncatedAndDamagedPayloads() {
    for (ByteBuf payload :
        List.of(encodeAppends(), encodeReplies(1), encodeCommands(), encodePushes())) {
      for (int index = 0; index < payload.writerIndex(); index++) {
        consumesOrRejectsPayload(ByteBufUtil.getBytes(payload, 0, index));
        for (int value : List.of(0x00, 0x7f, 0x80, 0xff)) {
          consumesOrRejectsPayload(ByteBufUtil.getBytes(payload.copy().setByte(index, value)));
        }
      }
    }
  }

  @FuzzTest(maxDuration = "60s")
  void consumesOrRejectsPayload(byte[] input) {
    var handler = new EntryRecorder();
    List<Consumer<ByteBuf>> decoders =
        List.of(
            payload -> AppendFrames.readAppends(payload, new BatchView(), handler),
            payload -> AppendFrames.readReplies(payload, handler),
            payload -> SubscriptionFrames.readCommands(payload, handler),
            payload -> SubscriptionFrames.readPushes(payload, handler));
    for (Consumer<ByteBuf> decoder : decoders) {
      ByteBuf payload = Unpooled.copiedBuffer(input);
      try {
        decoder.accept(payload);
        assertThat(payload.readerIndex()).isEqualTo(input.length);
      } catch (MalformedDataException e) {
        assertThat(e.getMessage()).isNotBlank();
      }
    }
  }

  private static ByteBuf buildBatch() {
    var builder = new BatchBuilder(0);
    builder.appendRecord(1, null, new byte[5], List.of());
    return builder.buildBatch(1, (short) 0, 0);
  }

  private static ByteBuf encodeAppends() {
    ByteBuf payload = Unpooled.buffer();
    AppendFrames.beginAppend(payload, AppendFrames.MAX_SLOT_COUNT - 1, 300, RANGE_ID)
        .writeBytes(buildBatch());
    return payload;
  }

  private static ByteBuf encodeReplies(int tag) {
    ByteBuf payload = Unpooled.buffer();
    AppendFrames.writeCommitted(payload, tag, 10, null);
    AppendFrames.writeCommitted(payload, tag, 11, ROUTE);
    AppendFrames.writeFailed(payload, tag, FAILURE);
    return payload;
  }

  private static ByteBuf encodeCommands() {
    ByteBuf payload = Unpooled.buffer();
    SubscriptionFrames.writeSubscribe(payload, 7, RANGE_ID, 99, Isolation.READ_COMMITTED);
    SubscriptionFrames.writeCredit(payload, 4096);
    SubscriptionFrames.writeUnsubscribe(payload, 7);
    return payload;
  }

  private static ByteBuf encodePushes() {
    ByteBuf payload = Unpooled.buffer();
    SubscriptionFrames.writeRoute(payload, 1, ROUTE);
    SubscriptionFrames.endBatches(payload, SubscriptionFrames.beginBatches(payload, 2));
    int batchesIndex = SubscriptionFrames.beginBatches(payload, 3);
    SubscriptionFrames.endBatches(payload.writeBytes(buildBatch()), batchesIndex);
    SubscriptionFrames.writeCatchUpRequired(payload, 4);
    SubscriptionFrames.writeFailed(payload, 5, FAILURE);
    return payload;
  }

  private static final class EntryRecorder
      implements AppendFrames.AppendHandler,
          AppendFrames.ReplyHandler,
          SubscriptionFrames.CommandHandler,
          SubscriptionFrames.PushHandler {
    final List<List<?>> entries = new ArrayList<>();

    @Override
    public void onAppend(int tag, RangeId rangeId, BatchView batch) {
      addEntry(
          "append",
          tag,
          rangeId,
          batch.getBuffer().copy(batch.getStartIndex(), batch.getSizeBytes()));
    }

    @Override
    public void onCommitted(int slot, long baseOffset, Route route) {
      addEntry("committed", slot, baseOffset, route);
    }

    @Override
    public void onFailed(int id, Failure failure) {
      addEntry("failed", id, failure);
    }

    @Override
    public void onMoved(RangeId rangeId, Route route) {
      addEntry("moved", rangeId, route);
    }

    @Override
    public void onSubscribe(int subscriptionId, RangeId rangeId, long offset, Isolation isolation) {
      addEntry("subscribe", subscriptionId, rangeId, offset);
    }

    @Override
    public void onUnsubscribe(int subscriptionId) {
      addEntry("unsubscribe", subscriptionId);
    }

    @Override
    public void onCredit(int creditBytes) {
      addEntry("credit", creditBytes);
    }

    @Override
    public void onBatches(int subscriptionId, ByteBuf batches) {
      addEntry("batches", subscriptionId, batches.copy());
    }

    @Override
    public void onRoute(int subscriptionId, Route route) {
      addEntry("route", subscriptionId, route);
    }

    @Override
    public void onCatchUpRequired(int subscriptionId) {
      addEntry("catchUp", subscriptionId);
    }

    private void addEntry(Object... fields) {
      entries.add(Arrays.asList(fields));
    }
  }
}
