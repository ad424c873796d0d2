package io.seglog.metadata.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import io.seglog.protocol.ChunkedOutputStream;
import io.seglog.protocol.MalformedDataException;
import io.seglog.protocol.message.RegisterEntry;
import io.seglog.protocol.message.shard.GroupRecord;
import io.seglog.protocol.message.shard.GroupStateRecord;
import io.seglog.protocol.message.shard.ShardRecord;
import io.seglog.protocol.message.shard.TopicRecord;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * Encodes a {@link ShardState} as a stream of length-delimited records, cut into chunks without
 * regard to record boundaries. Only one topic is in its decoded form at a time.
 */
public final class ShardSnapshots {
  /** Each version only adds fields, so one decoder reads them all. */
  private static final int VERSION = 5;

  /**
   * A receiver holds each chunk as one array. With its header, an array of a whole MiB would take
   * two of G1's smallest regions.
   */
  private static final int MAX_CHUNK_BYTES = (1 << 20) - 64;

  /**
   * A slow receiver is silent while it takes in a chunk, so its ranges fail over and the transfer
   * restarts. Each chunk costs a round trip, so only a large snapshot has larger ones.
   */
  private static final int MIN_CHUNK_BYTES = 64 << 10;

  private static final int PREFERRED_CHUNK_COUNT = 128;

  private static final int BUFFER_SIZE_BYTES = 16 << 10;

  private ShardSnapshots() {}

  /**
   * Copies the mutable parts of {@code state}, which shares its segment pages and producer state
   * with the copy. The result encodes the copy once, on any thread, and releases each record that
   * it has encoded.
   */
  public static Supplier<List<ByteString>> captureState(ShardState state) {
    StorageTable storages = state.getTopics().getStorages();
    Queue<Supplier<? extends MessageLite>> records =
        listRecords(state, topic -> new Topic(storages, topic));
    return () -> encodeRecords(records);
  }

  /** Encodes a state that does not change during this call. */
  public static List<ByteString> encodeState(ShardState state) {
    return encodeRecords(listRecords(state, topic -> topic));
  }

  private static Queue<Supplier<? extends MessageLite>> listRecords(
      ShardState state, UnaryOperator<Topic> captureTopic) {
    var records = new ArrayDeque<Supplier<? extends MessageLite>>();
    Supplier<ShardRecord.Builder> header = state.captureHeader();
    records.add(() -> header.get().setVersion(VERSION).build());
    for (Topic topic : state.getTopics().listTopics()) {
      records.add(captureTopic.apply(topic)::toRecord);
    }
    for (GroupEntry entry : state.getOffsets().listEntries()) {
      GroupRecord record = entry.toRecord();
      records.add(() -> record);
    }
    state.getGroupStates().captureEntries().forEach(record -> records.add(() -> record));
    state.getRegisters().listEntries().forEach(entry -> records.add(() -> entry));
    return records;
  }

  private static List<ByteString> encodeRecords(Queue<Supplier<? extends MessageLite>> records) {
    var buffers = new ArrayList<ByteString>();
    var output =
        new ChunkedOutputStream(
            BUFFER_SIZE_BYTES, (buffer, _) -> buffers.add(ByteString.copyFrom(buffer)));
    try {
      CodedOutputStream codedOutput = CodedOutputStream.newInstance(output);
      // A second call finds no header and throws.
      do {
        codedOutput.writeMessageNoTag(records.remove().get());
      } while (!records.isEmpty());
      codedOutput.flush();
      output.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    ByteString bytes = ByteString.copyFrom(buffers);
    var chunks = new ArrayList<ByteString>();
    int chunkBytes =
        Math.clamp(bytes.size() / PREFERRED_CHUNK_COUNT, MIN_CHUNK_BYTES, MAX_CHUNK_BYTES);
    for (int start = 0; start < bytes.size(); start += chunkBytes) {
      chunks.add(bytes.substring(start, Math.min(bytes.size(), start + chunkBytes)));
    }
    return chunks;
  }

  public static ShardState decodeState(int shardId, List<ByteString> chunks) {
    try {
      return readRecords(
          shardId, CodedInputStream.newInstance(ByteString.copyFrom(chunks).newInput()));
    } catch (IOException e) {
      throw new MalformedDataException("snapshot of shardId=" + shardId + " is malformed", e);
    }
  }

  private static ShardState readRecords(int shardId, CodedInputStream input) throws IOException {
    ShardRecord header = ShardRecord.parseFrom(input.readByteArray());
    if (header.getVersion() < 1 || header.getVersion() > VERSION) {
      throw new MalformedDataException(
          "shard snapshot version=%d is not supported; expected 1 to %d"
              .formatted(header.getVersion(), VERSION));
    }
    var state = new ShardState(shardId, header);
    for (int index = 0; index < header.getTopicCount(); index++) {
      state.getTopics().addTopic(TopicRecord.parseFrom(input.readByteArray()));
    }
    for (int index = 0; index < header.getGroupCount(); index++) {
      state.getOffsets().addEntry(GroupRecord.parseFrom(input.readByteArray()));
    }
    for (int index = 0; index < header.getGroupStateCount(); index++) {
      state.getGroupStates().addEntry(GroupStateRecord.parseFrom(input.readByteArray()));
    }
    for (int index = 0; index < header.getRegisters().getEntryCount(); index++) {
      state.getRegisters().putEntry(RegisterEntry.parseFrom(input.readByteArray()));
    }
    return state;
  }
}
