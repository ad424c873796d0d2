package io.seglog.protocol.record;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.Frames;
import io.seglog.protocol.MalformedDataException;
import java.io.IOException;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;

/**
 * Compresses again, as one frame, the payloads of several frames that releases 0.1 and 0.2 stored.
 * Some Kafka clients stop at such a batch, and others skip its last records.
 */
public final class PortableBatchEncoder {
  private PortableBatchEncoder() {}

  /** Returns a copy of {@code batches} with portable payloads, or null if none needs a change. */
  public static @Nullable ByteBuf encodeBatches(ByteBuf batches) {
    ByteBuf output = null;
    var batch = new BatchView();
    for (ByteBuf remaining = batches.slice(); remaining.isReadable(); ) {
      Frames.readBatch(remaining, batch);
      ByteBuf copy = encodeBatch(batch);
      if (copy != null) {
        if (output == null) {
          output = Unpooled.buffer().writeBytes(remaining, 0, batch.getStartIndex());
        }
        output.writeBytes(copy);
      } else if (output != null) {
        batch.copyBytesTo(output);
      }
    }
    return output;
  }

  /** Returns null if the batch is portable, or cannot be improved. */
  private static @Nullable ByteBuf encodeBatch(BatchView batch) {
    if ((batch.getAttributes() & Compression.ATTRIBUTE_MASK) == Compression.NONE.getCode()) {
      return null;
    }
    ByteBuf source = batch.getBuffer().slice(batch.getStartIndex(), batch.getSizeBytes());
    ByteBuf header = source.readSlice(BatchView.HEADER_SIZE_BYTES);
    ByteBuf payload = source.slice();
    try {
      Compression compression = Compression.fromAttributes(batch.getAttributes());
      // The copy gets a new checksum, which must not hide damage.
      if (PortablePayloads.hasOneFrame(compression, payload) || !batch.hasValidChecksum()) {
        return null;
      }
      ByteBuf frame = compression.compressBytes(decompressPayload(compression, payload));
      ByteBuf copy = Unpooled.buffer().writeBytes(header).writeBytes(frame);
      var view = new BatchView();
      view.wrapBuffer(copy, 0);
      view.setSizeBytes(copy.readableBytes());
      view.updateChecksum();
      return copy.readableBytes() <= BatchView.MAX_SIZE_BYTES ? copy : null;
    } catch (IOException | MalformedDataException | CodecUnavailableException _) {
      // The client's decoder may still read the stored bytes.
      return null;
    }
  }

  private static ByteBuf decompressPayload(Compression compression, ByteBuf payload)
      throws IOException {
    try (InputStream input = compression.openDecompressor(payload, /* isStrict= */ false)) {
      byte[] records = input.readNBytes(RecordCursor.MAX_DECOMPRESSED_BYTES);
      if (input.read() >= 0) {
        throw new IOException("payload exceeds " + RecordCursor.MAX_DECOMPRESSED_BYTES + " bytes");
      }
      return Unpooled.wrappedBuffer(records);
    } catch (RuntimeException e) {
      // The codec libraries report some invalid input with unchecked exceptions.
      throw new IOException(e);
    }
  }
}
