package io.seglog.replication.recovery;

import io.netty.buffer.Unpooled;
import io.seglog.protocol.MalformedDataException;
import io.seglog.protocol.MessageType;
import io.seglog.protocol.RpcMethod;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.message.ProducerCheckpoint;
import io.seglog.protocol.message.ProducerCheckpointList;
import io.seglog.protocol.message.SegmentKey;
import io.seglog.replication.peer.PeerContext;
import io.seglog.runtime.Host;
import io.seglog.runtime.disk.AtomicFile;
import io.seglog.runtime.disk.Disk;
import io.seglog.storage.StoredSegment;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The file in which a data loop saves the producer state of the segments that it writes, so that a
 * recovery scans only later batches. Replicas are prefixes of one sequence, so a checkpoint of any
 * age is valid for each replica that reaches its offset. A missing one costs only time.
 */
public final class ProducerCheckpoints {
  private static final Logger LOG = LoggerFactory.getLogger(ProducerCheckpoints.class);
  private static final int FILE_VERSION = 1;
  private static final RpcMethod<SegmentKey, ProducerCheckpoint> READ_PRODUCER_CHECKPOINT =
      new RpcMethod<>(
          MessageType.READ_PRODUCER_CHECKPOINT, SegmentKey.parser(), ProducerCheckpoint.parser());

  private final PeerContext context;
  private final AtomicFile file;
  private final Executor worker;
  private final LongAdder writtenBytes;

  /** Those of earlier incarnations, until their segments are sealed. */
  private final Map<SegmentId, ProducerCheckpoint> loadedCheckpoints = new LinkedHashMap<>();

  /** Reads the file, which blocks. */
  public ProducerCheckpoints(PeerContext context, Host host, Disk disk) {
    this.context = context;
    String name = "producers-" + context.loop().loopIndex();
    file = new AtomicFile(disk, name, FILE_VERSION);
    worker = host.createWorker(name);
    writtenBytes =
        context.registerCounter(
            "replication_checkpoint_bytes", "Bytes of producer state saved to disk.");
    loadFile();
    context
        .loop()
        .rpc()
        .registerMethod(
            READ_PRODUCER_CHECKPOINT,
            call -> call.sendResponse(getLoadedCheckpoint(SegmentId.fromKey(call.getRequest()))));
  }

  /** Frees the loaded checkpoints whose segments are sealed or deleted. */
  public void removeObsoleteCheckpoints() {
    loadedCheckpoints
        .keySet()
        .removeIf(segmentId -> {
          StoredSegment stored = context.loop().store().findSegment(segmentId);
          return stored == null || stored.getSealedEndOffset() != StoredSegment.NOT_SEALED;
        });
  }

  /**
   * Replaces the file once the local replicas are durable up to {@code checkpoints}, so that a
   * recovery reaches them. Runs {@code callback} also after a failure.
   */
  public void saveCheckpoints(List<ProducerCheckpoint> checkpoints, Runnable callback) {
    ProducerCheckpointList contents =
        ProducerCheckpointList.newBuilder()
            .addAllCheckpoints(loadedCheckpoints.values())
            .addAllCheckpoints(checkpoints)
            .build();
    context
        .loop()
        .store()
        .awaitDurability(result ->
            worker.execute(() -> {
              if (result.isSuccess()) {
                writeFile(contents);
              }
              context.getEventLoop().execute(callback);
            }));
  }

  /** Gets a checkpoint from the segment's former leader. Its end offset is 0 if there is none. */
  void fetchCheckpoint(SegmentId segmentId, int leaderId, Consumer<ProducerCheckpoint> callback) {
    if (context.isLocalBroker(leaderId)) {
      callback.accept(getLoadedCheckpoint(segmentId));
      return;
    }
    context
        .requests()
        .callReplica(
            leaderId,
            segmentId.rangeId(),
            READ_PRODUCER_CHECKPOINT,
            segmentId.toKey(),
            Unpooled.EMPTY_BUFFER,
            (result, _) ->
                callback.accept(
                    result.isSuccess()
                        ? result.getValue()
                        : ProducerCheckpoint.getDefaultInstance()));
  }

  ProducerCheckpoint getLoadedCheckpoint(SegmentId segmentId) {
    return loadedCheckpoints.getOrDefault(segmentId, ProducerCheckpoint.getDefaultInstance());
  }

  private void loadFile() {
    try {
      byte[] payload = file.readPayload().orElse(new byte[0]);
      for (ProducerCheckpoint checkpoint :
          ProducerCheckpointList.parseFrom(payload).getCheckpointsList()) {
        loadedCheckpoints.put(SegmentId.fromKey(checkpoint.getSegment()), checkpoint);
      }
    } catch (IOException | MalformedDataException e) {
      LOG.warn(
          "ignoring file={}, so recoveries scan whole segments: {}", file.path(), e.toString());
    }
    removeObsoleteCheckpoints();
  }

  private void writeFile(ProducerCheckpointList contents) {
    try {
      file.writePayload(contents::writeTo, contents.getSerializedSize());
      writtenBytes.add(contents.getSerializedSize());
    } catch (IOException e) {
      LOG.warn("cannot write file={}: {}", file.path(), e.toString());
    }
  }
}
