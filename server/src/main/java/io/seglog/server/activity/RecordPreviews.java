package io.seglog.server.activity;

import com.google.protobuf.ByteString;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.MalformedDataException;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.FieldPreview;
import io.seglog.protocol.message.HeaderPreview;
import io.seglog.protocol.message.RecordPreview;
import io.seglog.protocol.record.CodecUnavailableException;
import io.seglog.protocol.record.RecordCursor;
import io.seglog.protocol.record.RecordHeader;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/**
 * Decodes the last records of batches into previews of a bounded size. It may run on any thread.
 */
final class RecordPreviews {
  private static final int MAX_VALUE_BYTES = 1024;
  private static final int MAX_KEY_BYTES = 128;
  private static final int MAX_HEADER_COUNT = 8;

  /** Larger headers are not decoded, because each takes far more heap than its encoding. */
  private static final int MAX_HEADER_BYTES = 16 << 10;

  private RecordPreviews() {}

  /** Returns the last {@code maxCount} records from {@code startOffset} on, newest first. */
  static Result<List<RecordPreview>> decodeLastRecords(
      List<BatchView> batches, long startOffset, int maxCount) {
    var previews = new ArrayList<RecordPreview>();
    try (var cursor = new RecordCursor()) {
      for (int index = batches.size() - 1; index >= 0 && previews.size() < maxCount; index--) {
        BatchView batch = batches.get(index);
        int skippedCount = batch.getRecordCount() - (maxCount - previews.size());
        var batchPreviews = new ArrayList<RecordPreview>();
        cursor.openBatch(batch);
        while (cursor.nextRecord()) {
          if (skippedCount-- <= 0 && cursor.getOffset() >= startOffset) {
            batchPreviews.add(previewRecord(cursor));
          }
        }
        previews.addAll(batchPreviews.reversed());
      }
    } catch (MalformedDataException | CodecUnavailableException e) {
      return Result.ofFailure(ErrorCode.DATA_DAMAGED, "cannot decode a batch: " + e.getMessage());
    }
    return Result.ofValue(previews);
  }

  private static RecordPreview previewRecord(RecordCursor cursor) {
    var preview =
        RecordPreview.newBuilder()
            .setOffset(cursor.getOffset())
            .setTimestamp(cursor.getTimestamp());
    int keyBytes = cursor.getKeySizeBytes();
    int valueBytes = cursor.getValueSizeBytes();
    if (keyBytes >= 0) {
      preview.setKey(previewField(cursor, cursor.getKeyIndex(), keyBytes, MAX_KEY_BYTES));
    }
    if (valueBytes >= 0) {
      preview.setValue(previewField(cursor, cursor.getValueIndex(), valueBytes, MAX_VALUE_BYTES));
    }
    if (cursor.getContentBytes() - keyBytes - valueBytes > MAX_HEADER_BYTES) {
      return preview.setOmitsHeaders(true).build();
    }
    List<RecordHeader> headers = cursor.copyHeaders();
    headers.stream()
        .limit(MAX_HEADER_COUNT)
        .map(RecordPreviews::previewHeader)
        .forEach(preview::addHeaders);
    return preview.setOmitsHeaders(headers.size() > MAX_HEADER_COUNT).build();
  }

  private static HeaderPreview previewHeader(RecordHeader header) {
    var preview =
        HeaderPreview.newBuilder()
            .setKey(previewBytes(header.key().getBytes(StandardCharsets.UTF_8)));
    byte[] value = header.value();
    return (value == null ? preview : preview.setValue(previewBytes(value))).build();
  }

  private static FieldPreview previewField(
      RecordCursor cursor, int index, int sizeBytes, int maxBytes) {
    return FieldPreview.newBuilder()
        .setPrefix(
            ByteString.copyFrom(cursor.getBuffer().nioBuffer(index, Math.min(sizeBytes, maxBytes))))
        .setSizeBytes(sizeBytes)
        .build();
  }

  private static FieldPreview previewBytes(byte[] bytes) {
    return FieldPreview.newBuilder()
        .setPrefix(ByteString.copyFrom(bytes, 0, Math.min(bytes.length, MAX_KEY_BYTES)))
        .setSizeBytes(bytes.length)
        .build();
  }
}
