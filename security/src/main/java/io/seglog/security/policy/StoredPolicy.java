package io.seglog.security.policy;

import io.seglog.protocol.message.AccessDocument;
import io.seglog.protocol.message.AccessVersion;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * One broker's copy of the users, rules and quotas that the cluster stores. It exists only in
 * memory, so that an old disk cannot restore it. Thread-safe; only the control loop changes it.
 */
public final class StoredPolicy {
  private static final int DOCUMENT_OVERHEAD_BYTES = 300;
  private static final int ITEM_OVERHEAD_BYTES = 100;

  private final Map<String, AccessDocument> documentsByName = new HashMap<>();
  private final NavigableMap<Long, AccessDocument> documentsByVersion = new TreeMap<>();
  private volatile AccessVersion state = AccessVersion.getDefaultInstance();
  private volatile boolean loaded;
  private boolean assumed;
  private volatile boolean expired;
  private volatile Consumer<Set<String>> changeListener = _ -> {};
  private long heapBytes;
  private int tombstoneCount;
  private int sha512OnlyCount;

  public static boolean isTombstone(AccessDocument document) {
    return countItems(document) == 0;
  }

  public static long estimateHeapBytes(AccessDocument document) {
    return DOCUMENT_OVERHEAD_BYTES
        + (long) ITEM_OVERHEAD_BYTES * countItems(document)
        + document.getSerializedSize();
  }

  /** {@code listener} gets the names of the changed documents, on the control loop. */
  public void setChangeListener(Consumer<Set<String>> listener) {
    changeListener = listener;
  }

  /** Returns whether this process has a complete copy, or assumes that the policy is empty. */
  public boolean isLoaded() {
    return loaded;
  }

  /** Returns whether the policy is loaded, and recent enough to admit clients. */
  public boolean isUsable() {
    return loaded && !expired;
  }

  /** An expired policy may lack a revocation. It remains the base of later changes. */
  public void setExpired(boolean isExpired) {
    boolean wasUsable = isUsable();
    expired = isExpired;
    if (wasUsable && isExpired) {
      changeListener.accept(Set.of(AccessRules.WILDCARD));
    }
  }

  /** Returns whether the content stems from the registers. Call this on the control loop. */
  public boolean hasCopy() {
    return loaded && !assumed;
  }

  /** Counts as loaded until a copy arrives, or until {@link #withdrawAssumption}. */
  public void assumeEmpty() {
    assumed = !hasCopy();
    loaded = true;
  }

  /** Has no effect on a copy. */
  public void withdrawAssumption() {
    if (assumed) {
      assumed = false;
      loaded = false;
      changeListener.accept(Set.of(AccessRules.WILDCARD));
    }
  }

  public AccessVersion getState() {
    return state;
  }

  /** Returns an empty document of version 0 if {@code name} has none. */
  public synchronized AccessDocument getDocument(String name) {
    AccessDocument document = documentsByName.get(name);
    return document != null ? document : AccessDocument.newBuilder().setName(name).build();
  }

  /** Returns the documents of {@code names} from one state of the policy. */
  public synchronized List<AccessDocument> getDocuments(List<String> names) {
    return names.stream().map(this::getDocument).toList();
  }

  /** Returns the documents that are not tombstones, in version order. */
  public synchronized List<AccessDocument> listDocuments() {
    return documentsByVersion.values().stream().filter(document -> !isTombstone(document)).toList();
  }

  /** Returns the next documents in version order, until their size exceeds {@code maxBytes}. */
  public synchronized List<AccessDocument> listDocumentsAfter(long version, int maxBytes) {
    var page = new ArrayList<AccessDocument>();
    int sizeBytes = 0;
    for (AccessDocument document : documentsByVersion.tailMap(version, false).values()) {
      if (sizeBytes > maxBytes) {
        break;
      }
      page.add(document);
      sizeBytes += document.getSerializedSize();
    }
    return page;
  }

  public synchronized long getHeapBytes() {
    return heapBytes;
  }

  public synchronized int getTombstoneCount() {
    return tombstoneCount;
  }

  public synchronized int getDocumentCount() {
    return documentsByName.size();
  }

  synchronized boolean hasUserWithOnlySha512() {
    return sha512OnlyCount > 0;
  }

  /**
   * Advances to {@code newState} if {@code documents}, which have distinct names, are all that this
   * copy lacks. In another epoch they replace the copy. Returns whether the copy is now at least as
   * new as {@code newState}.
   */
  public boolean applyDocuments(AccessVersion newState, Collection<AccessDocument> documents) {
    if (hasCopy() && state.getVersion() >= newState.getVersion()) {
      return true;
    }
    var changedNames = new HashSet<String>();
    synchronized (this) {
      boolean replacesAll = newState.getEpoch() != state.getEpoch();
      long versionSum = replacesAll ? 0 : state.getVersionSum();
      for (AccessDocument document : documents) {
        if (document.getVersion() > newState.getVersion()) {
          return false;
        }
        versionSum +=
            document.getVersion()
                - (replacesAll ? 0 : getDocument(document.getName()).getVersion());
      }
      if (versionSum != newState.getVersionSum()) {
        return false;
      }
      if (replacesAll) {
        changedNames.addAll(documentsByName.keySet());
        changedNames.forEach(this::removeDocument);
      }
      for (AccessDocument document : documents) {
        changedNames.add(document.getName());
        removeDocument(document.getName());
        documentsByName.put(document.getName(), document);
        documentsByVersion.put(document.getVersion(), document);
        updateCounts(document, 1);
      }
      state = newState;
      assumed = false;
      loaded = true;
    }
    changeListener.accept(changedNames);
    return true;
  }

  private void removeDocument(String name) {
    AccessDocument document = documentsByName.remove(name);
    if (document != null) {
      documentsByVersion.remove(document.getVersion());
      updateCounts(document, -1);
    }
  }

  private void updateCounts(AccessDocument document, int sign) {
    heapBytes += sign * estimateHeapBytes(document);
    tombstoneCount += isTombstone(document) ? sign : 0;
    if (Users.findCredential(document, "SCRAM-SHA-512").isPresent()
        && Users.findCredential(document, "SCRAM-SHA-256").isEmpty()) {
      sha512OnlyCount += sign;
    }
  }

  private static int countItems(AccessDocument document) {
    return document.getRulesCount() + document.getCredentialsCount() + document.getLimitsCount();
  }
}
