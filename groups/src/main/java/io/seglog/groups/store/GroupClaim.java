package io.seglog.groups.store;

import static io.seglog.metadata.state.GroupStateTable.ANY_EPOCH;
import static io.seglog.metadata.state.GroupStateTable.PART_SIZE_BYTES;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.GroupStateKey;
import io.seglog.protocol.message.GroupStatePage;
import io.seglog.protocol.message.GroupStateRecords;
import io.seglog.protocol.message.GroupStateRecords.Record;
import io.seglog.protocol.message.ReadGroupState;
import io.seglog.protocol.message.WriteGroupState;
import java.util.List;
import java.util.function.Consumer;

/**
 * One coordinator's requests for one group's entry and its outage marker. Once another writer has
 * claimed the entry, writes fail with {@code STALE_EPOCH}. Callbacks never run inline.
 */
final class GroupClaim {
  /** The writer id of a marker that outdates the entry of any writer. */
  private static final long ANY_WRITER_ID = 0;

  private final GroupShards shards;
  private final GroupStateKey key;
  private final GroupStateKey markerKey;
  private final long writerId;
  private long lastSequence;

  GroupClaim(GroupShards shards, String group) {
    this.shards = shards;
    key = GroupStateKey.newBuilder().setGroup(group).build();
    markerKey = key.toBuilder().setIsOutageMarker(true).build();
    writerId = shards.getEnvironment().random().nextLong() | 1;
  }

  GroupStateKey getKey() {
    return key;
  }

  boolean isWriterOf(GroupStatePage entry) {
    return entry.getWriterId() == writerId;
  }

  /** Reads the entry without its records. */
  void readEntry(Consumer<Result<GroupStatePage>> callback) {
    shards.readState(ReadGroupState.newBuilder().setKey(key), callback);
  }

  /** Takes the entry of {@code expectedEpoch} over with its records, and reports the new epoch. */
  void claimEntry(long expectedEpoch, Consumer<Result<Long>> callback) {
    shards.writeState(
        createWrite(key).setExpectedEpoch(expectedEpoch),
        result -> callback.accept(result.map(GroupStatePage::getEpoch)));
  }

  /** Call this after {@link #claimEntry}, and before any write. */
  void readRecords(Consumer<Result<List<Record>>> callback) {
    readParts(ByteString.EMPTY, callback);
  }

  void writeChanges(List<Record> changes, Consumer<Result<Empty>> callback) {
    writeParts(createWrite(key), encodeRecords(changes), callback);
  }

  /** Claims the entry of {@code expectedEpoch}, or creates one for 0. */
  void replaceRecords(long expectedEpoch, List<Record> records, Consumer<Result<Empty>> callback) {
    writeParts(
        createWrite(key).setExpectedEpoch(expectedEpoch).setReplacesRecords(true),
        encodeRecords(records),
        callback);
  }

  /** Removes the entry if this is its writer, or it has {@code expectedEpoch}. */
  void removeEntry(long expectedEpoch, Consumer<Result<Empty>> callback) {
    sendRemoval(key, expectedEpoch, callback);
  }

  /** Marks the records of this writer, or with {@code isOfAnyWriter} all records, as outdated. */
  void setMarker(boolean isOfAnyWriter, Consumer<Result<Empty>> callback) {
    WriteGroupState.Builder write = createWrite(markerKey).setExpectedEpoch(ANY_EPOCH);
    if (isOfAnyWriter) {
      // Such writers share their id, so only the time can order them.
      write
          .setWriterId(ANY_WRITER_ID)
          .setSequence(shards.getEnvironment().clock().getEpochMillis());
    }
    shards.writeState(write, result -> callback.accept(result.flatMap(_ -> Result.DONE)));
  }

  /** Reports false too if the marker's shard does not answer. */
  void checkMarked(GroupStatePage entry, Consumer<Boolean> callback) {
    readMarker(marker ->
        callback.accept(
            marker.isSuccess()
                && marker.getValue().getEpoch() != 0
                && (marker.getValue().getWriterId() == ANY_WRITER_ID
                    || marker.getValue().getWriterId() == entry.getWriterId())));
  }

  void readMarker(Consumer<Result<GroupStatePage>> callback) {
    shards.readState(ReadGroupState.newBuilder().setKey(markerKey), callback);
  }

  void removeMarker(long expectedEpoch, Consumer<Result<Empty>> callback) {
    sendRemoval(markerKey, expectedEpoch, callback);
  }

  private void sendRemoval(
      GroupStateKey removedKey, long expectedEpoch, Consumer<Result<Empty>> callback) {
    shards.writeState(
        createWrite(removedKey).setExpectedEpoch(expectedEpoch).setRemovesEntry(true),
        result ->
            callback.accept(
                result.hasErrorCode(ErrorCode.UNKNOWN_GROUP)
                    ? Result.DONE
                    : result.flatMap(_ -> Result.DONE)));
  }

  private void readParts(ByteString received, Consumer<Result<List<Record>>> callback) {
    shards.readState(
        ReadGroupState.newBuilder().setKey(key).setOffsetBytes(received.size()),
        Result.forwardFailure(
            callback,
            page -> {
              if (!isWriterOf(page)) {
                callback.accept(
                    Result.ofFailure(
                        ErrorCode.STALE_EPOCH, "another broker has claimed the group"));
              } else if (page.getHasMore()) {
                readParts(received.concat(page.getRecords()), callback);
              } else {
                callback.accept(decodeRecords(received.concat(page.getRecords())));
              }
            }));
  }

  private void writeParts(
      WriteGroupState.Builder write, ByteString changes, Consumer<Result<Empty>> callback) {
    int partSize = Math.min(PART_SIZE_BYTES, changes.size());
    shards.writeState(
        write.setChanges(changes.substring(0, partSize)).setHasMore(partSize < changes.size()),
        Result.forwardFailure(
            callback,
            _ -> {
              if (write.getHasMore()) {
                writeParts(
                    write.clearExpectedEpoch().setSequence(++lastSequence),
                    changes.substring(partSize),
                    callback);
              } else {
                callback.accept(Result.DONE);
              }
            }));
  }

  private WriteGroupState.Builder createWrite(GroupStateKey writtenKey) {
    return WriteGroupState.newBuilder()
        .setKey(writtenKey)
        .setWriterId(writerId)
        .setSequence(++lastSequence);
  }

  private static ByteString encodeRecords(List<Record> records) {
    return GroupStateRecords.newBuilder().addAllRecords(records).build().toByteString();
  }

  private static Result<List<Record>> decodeRecords(ByteString bytes) {
    try {
      return Result.ofValue(GroupStateRecords.parseFrom(bytes).getRecordsList());
    } catch (InvalidProtocolBufferException e) {
      return Result.ofFailure(ErrorCode.INVALID_REQUEST, "the records are malformed: " + e);
    }
  }
}
