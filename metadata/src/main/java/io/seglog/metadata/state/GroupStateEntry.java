package io.seglog.metadata.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.seglog.protocol.message.GroupStateKey;
import io.seglog.protocol.message.GroupStatePage;
import io.seglog.protocol.message.GroupStateRecords;
import io.seglog.protocol.message.WriteGroupState;
import io.seglog.protocol.message.shard.GroupStateRecord;
import java.util.LinkedHashMap;
import java.util.Map;

/** The records of one group, and the coordinator that may change them. */
final class GroupStateEntry {
  /** Estimated heap of an entry with no records, excluding the group's name. */
  private static final int EMPTY_SIZE_BYTES = 384;

  /** Estimated heap of a record, excluding its encoded form and the copy of its key. */
  private static final int RECORD_SIZE_BYTES = 160;

  private final GroupStateKey key;

  /** Each value is a {@link GroupStateRecords} of one record, so their concatenation is one too. */
  private final Map<ByteString, ByteString> recordsByKey = new LinkedHashMap<>();

  private long epoch;
  private long writerId;
  private long coordinatorIncarnation;
  private long lastSequence;
  private long lastWrite;
  private ByteString stagedChanges;
  private long recordBytes;

  GroupStateEntry(GroupStateRecord record) throws InvalidProtocolBufferException {
    key = record.getKey();
    epoch = record.getEpoch();
    writerId = record.getWriterId();
    coordinatorIncarnation = record.getCoordinatorIncarnation();
    lastSequence = record.getLastSequence();
    lastWrite = record.getLastWrite();
    stagedChanges = record.getStagedChanges();
    applyChanges(record.getRecords());
  }

  GroupStateKey getKey() {
    return key;
  }

  long getEpoch() {
    return epoch;
  }

  long getWriterId() {
    return writerId;
  }

  long getCoordinatorIncarnation() {
    return coordinatorIncarnation;
  }

  long getLastSequence() {
    return lastSequence;
  }

  long getLastWrite() {
    return lastWrite;
  }

  long getSizeBytes() {
    return EMPTY_SIZE_BYTES + 2L * key.getSerializedSize() + recordBytes + stagedChanges.size();
  }

  /** A claim uses {@code writeNumber} as its epoch, and drops an unfinished write. */
  void applyWrite(WriteGroupState write, long writeNumber) throws InvalidProtocolBufferException {
    if (write.hasExpectedEpoch()) {
      epoch = writeNumber;
      writerId = write.getWriterId();
      coordinatorIncarnation = write.getCoordinatorIncarnation();
      stagedChanges = ByteString.EMPTY;
    }
    lastSequence = write.getSequence();
    lastWrite = writeNumber;
    stagedChanges = stagedChanges.concat(write.getChanges());
    if (!write.getHasMore()) {
      if (write.getReplacesRecords()) {
        recordsByKey.clear();
        recordBytes = 0;
      }
      applyChanges(stagedChanges);
      stagedChanges = ByteString.EMPTY;
    }
  }

  /** Shares the bytes of the records. */
  ByteString encodeRecords() {
    return ByteString.copyFrom(recordsByKey.values());
  }

  GroupStatePage.Builder createPage() {
    return GroupStatePage.newBuilder().setEpoch(epoch).setWriterId(writerId);
  }

  GroupStateRecord toRecord() {
    return GroupStateRecord.newBuilder()
        .setKey(key)
        .setEpoch(epoch)
        .setWriterId(writerId)
        .setCoordinatorIncarnation(coordinatorIncarnation)
        .setLastSequence(lastSequence)
        .setLastWrite(lastWrite)
        .setRecords(encodeRecords())
        .setStagedChanges(stagedChanges)
        .build();
  }

  private void applyChanges(ByteString changes) throws InvalidProtocolBufferException {
    for (GroupStateRecords.Record record : GroupStateRecords.parseFrom(changes).getRecordsList()) {
      long overheadBytes = RECORD_SIZE_BYTES + (long) record.getKey().size();
      ByteString previous = recordsByKey.remove(record.getKey());
      if (previous != null) {
        recordBytes -= overheadBytes + previous.size();
      }
      if (record.hasValue()) {
        ByteString encoded =
            GroupStateRecords.newBuilder().addRecords(record).build().toByteString();
        recordsByKey.put(record.getKey(), encoded);
        recordBytes += overheadBytes + encoded.size();
      }
    }
  }
}
