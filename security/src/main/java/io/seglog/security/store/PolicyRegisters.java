package io.seglog.security.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.seglog.metadata.register.RegisterClient;
import io.seglog.metadata.register.RegisterFunction.Change;
import io.seglog.metadata.register.RegisterScan;
import io.seglog.metadata.register.ShardFlag;
import io.seglog.metadata.register.WorkClass;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.AccessDocument;
import io.seglog.protocol.message.AccessHead;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.RegisterKey;
import io.seglog.runtime.loop.FanOut;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.UnaryOperator;
import java.util.zip.CRC32C;

/** The registers of the policy: one head, and one for each document of an epoch. */
record PolicyRegisters(RegisterClient client) {
  private static final int HEAD_NAMESPACE = 270;
  private static final int DOCUMENT_NAMESPACE = 271;
  private static final int USED_FLAG_NAMESPACE = 272;
  private static final RegisterKey HEAD_KEY =
      RegisterKey.newBuilder().setNamespace(HEAD_NAMESPACE).setName("head").build();
  private static final long READ_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final int MAX_CONCURRENT_OPERATIONS = 128;
  private static final int SCAN_PAGE_SIZE = 1000;

  /** Returns the flag that is set before the first commit. */
  ShardFlag createUsedFlag() {
    return new ShardFlag(client, USED_FLAG_NAMESPACE);
  }

  /** An absent head is the default instance, which describes the empty policy. */
  void readHead(Consumer<Result<AccessHead>> callback) {
    client.readValue(
        HEAD_KEY,
        READ_TIMEOUT_NANOS,
        result -> callback.accept(result.map(value -> parseValue(AccessHead.parser(), value))));
  }

  /**
   * Reports false if another commit has replaced {@code expected} first. The size of the one head
   * is bounded, so no limit refuses it.
   */
  void replaceHead(AccessHead expected, AccessHead next, Consumer<Result<Boolean>> callback) {
    Long commitId = next.getRecentCommitIdsList().getLast();
    client.updateValue(
        HEAD_KEY,
        value -> {
          AccessHead current = parseValue(AccessHead.parser(), value);
          return current.equals(expected)
              ? new Change<>(Optional.of(next.toByteString()), true, WorkClass.FINISH)
              : new Change<>(value, current.getRecentCommitIdsList().contains(commitId));
        },
        TIMEOUT_NANOS,
        callback);
  }

  /** Stores committed documents, unless their registers have later versions. */
  void writeDocuments(
      long epoch, List<AccessDocument> documents, Consumer<Result<Empty>> callback) {
    runInChunks(
        documents,
        (document, done) ->
            updateDocument(
                epoch,
                document.getName(),
                stored -> stored.getVersion() < document.getVersion() ? document : stored,
                WorkClass.FINISH,
                done),
        callback);
  }

  /**
   * Grows the registers of {@code documents}, so that writing these later needs no free memory.
   * Reports the refusal of each document whose acceptors are full, by name.
   */
  void reserveMemory(
      long epoch, List<AccessDocument> documents, Consumer<Result<Map<String, Failure>>> callback) {
    var refusalsByName = new HashMap<String, Failure>();
    runInChunks(
        documents,
        (document, done) ->
            updateDocument(
                epoch,
                document.getName(),
                stored -> padDocument(stored, document.getSerializedSize()),
                WorkClass.GROW,
                result -> {
                  if (result.hasErrorCode(ErrorCode.STORAGE_QUOTA_EXCEEDED)) {
                    refusalsByName.put(document.getName(), result.getFailure());
                    done.accept(Result.DONE);
                  } else {
                    done.accept(result);
                  }
                }),
        result -> callback.accept(result.map(_ -> refusalsByName)));
  }

  /** Reads the documents of the epochs that {@code epochFilter} accepts. It is no snapshot. */
  void readDocuments(LongPredicate epochFilter, Consumer<Result<List<AccessDocument>>> callback) {
    var documents = new ArrayList<AccessDocument>();
    visitKeys(
        RegisterScan.ofNamespace(DOCUMENT_NAMESPACE),
        epochFilter,
        (key, done) ->
            client.readValue(
                key,
                TIMEOUT_NANOS,
                Result.forwardFailure(
                    done,
                    value -> {
                      AccessDocument document = parseValue(AccessDocument.parser(), value);
                      if (document.getVersion() > 0) {
                        documents.add(document.toBuilder().clearPadding().build());
                      }
                      done.accept(Result.DONE);
                    })),
        result -> callback.accept(result.map(_ -> documents)));
  }

  /** A failure leaves keys behind, which the cleanup after the next rewrite deletes. */
  void deleteEpochs(LongPredicate epochFilter) {
    visitKeys(
        RegisterScan.ofNamespace(DOCUMENT_NAMESPACE),
        epochFilter,
        (key, done) ->
            client.updateValue(
                key,
                _ -> new Change<>(Optional.empty(), Empty.getDefaultInstance()),
                TIMEOUT_NANOS,
                done),
        _ -> {});
  }

  private void updateDocument(
      long epoch,
      String name,
      UnaryOperator<AccessDocument> update,
      WorkClass workClass,
      Consumer<Result<Empty>> callback) {
    client.updateValue(
        createKey(epoch, name),
        value ->
            new Change<>(
                Optional.of(
                    update.apply(parseValue(AccessDocument.parser(), value)).toByteString()),
                Empty.getDefaultInstance(),
                workClass),
        TIMEOUT_NANOS,
        callback);
  }

  private static AccessDocument padDocument(AccessDocument stored, int sizeBytes) {
    int missingBytes = sizeBytes - stored.getSerializedSize();
    return missingBytes <= 0
        ? stored
        : stored.toBuilder()
            .setPadding(ByteString.copyFrom(new byte[stored.getPadding().size() + missingBytes]))
            .build();
  }

  private void visitKeys(
      RegisterScan scan,
      LongPredicate epochFilter,
      BiConsumer<RegisterKey, Consumer<Result<Empty>>> visitor,
      Consumer<Result<Empty>> callback) {
    client.scanKeys(
        scan,
        SCAN_PAGE_SIZE,
        TIMEOUT_NANOS,
        Result.forwardFailure(
            callback,
            page ->
                runInChunks(
                    page.keys().stream().filter(key -> epochFilter.test(getEpoch(key))).toList(),
                    visitor,
                    result -> {
                      if (result.isSuccess() && page.next().isPresent()) {
                        visitKeys(page.next().get(), epochFilter, visitor, callback);
                      } else {
                        callback.accept(result);
                      }
                    })));
  }

  private static <T> void runInChunks(
      List<T> items,
      BiConsumer<T, Consumer<Result<Empty>>> step,
      Consumer<Result<Empty>> callback) {
    if (items.isEmpty()) {
      callback.accept(Result.DONE);
      return;
    }
    int chunkSize = Math.min(items.size(), MAX_CONCURRENT_OPERATIONS);
    FanOut.<T, Empty>collectResults(
        items.subList(0, chunkSize),
        step,
        Result.forwardFailure(
            callback, _ -> runInChunks(items.subList(chunkSize, items.size()), step, callback)));
  }

  private static RegisterKey createKey(long epoch, String name) {
    var checksum = new CRC32C();
    checksum.update(name.getBytes(UTF_8));
    return RegisterKey.newBuilder()
        .setNamespace(DOCUMENT_NAMESPACE)
        .setHash((int) checksum.getValue() & Integer.MAX_VALUE)
        .setName(epoch + "/" + name)
        .build();
  }

  private static long getEpoch(RegisterKey key) {
    return Long.parseLong(key.getName(), 0, key.getName().indexOf('/'), 10);
  }

  private static <T> T parseValue(Parser<T> parser, Optional<ByteString> value) {
    try {
      return parser.parseFrom(value.orElse(ByteString.EMPTY));
    } catch (InvalidProtocolBufferException e) {
      throw new AssertionError("a register of the access policy has a malformed value", e);
    }
  }
}
