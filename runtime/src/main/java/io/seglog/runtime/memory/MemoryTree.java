package io.seglog.runtime.memory;

import static java.util.Objects.requireNonNull;

import io.seglog.runtime.metrics.Metrics;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongSupplier;

/**
 * The estimated heap of one process, by {@link MemoryKind}. The tree polls the sizes that its
 * sources keep anyway, so accounting adds no work to their paths. One loop, a broker's control
 * loop, calls {@link #sampleUsage} and {@link #getUsedBytes}. The other methods are thread-safe.
 */
public final class MemoryTree {
  /** A structure whose entries can be evicted at any time. Both methods run on any thread. */
  public interface Cache {
    long getSizeBytes();

    /** Evicts entries soon, and keeps the size within {@code limitBytes} until the next call. */
    void setLimitBytes(long limitBytes);
  }

  private static final class Node {
    final List<Node> children = new ArrayList<>();
    final List<LongSupplier> sources = new CopyOnWriteArrayList<>();
    final int unitBytes;
    volatile LongSupplier fullBytes = () -> Long.MAX_VALUE;
    volatile LongSupplier criticalBytes = () -> Long.MAX_VALUE;
    volatile long sampledLimitBytes = Long.MAX_VALUE;
    volatile MemoryPressure pressure = MemoryPressure.NORMAL;
    volatile long lastRefusalSample = Long.MIN_VALUE;

    Node(int unitBytes) {
      this.unitBytes = unitBytes;
    }

    long getUsedBytes() {
      return unitBytes * sources.stream().mapToLong(LongSupplier::getAsLong).sum()
          + children.stream().mapToLong(Node::getUsedBytes).sum();
    }

    void updatePressure() {
      children.forEach(Node::updatePressure);
      long usedBytes = getUsedBytes();
      sampledLimitBytes = fullBytes.getAsLong();
      if (usedBytes >= criticalBytes.getAsLong()) {
        pressure = MemoryPressure.CRITICAL;
      } else if (usedBytes >= sampledLimitBytes
          || children.stream().anyMatch(child -> child.pressure != MemoryPressure.NORMAL)) {
        pressure = MemoryPressure.FULL;
      } else {
        pressure = MemoryPressure.NORMAL;
      }
    }
  }

  private final Map<MemoryKind, Node> nodesByKind = new EnumMap<>(MemoryKind.class);
  private final List<Cache> caches = new CopyOnWriteArrayList<>();

  private volatile long sampleCount;

  /** Creates a tree without limits, and registers the gauge of each kind in {@code metrics}. */
  public MemoryTree(Metrics metrics) {
    for (MemoryKind kind : MemoryKind.values()) {
      var node = new Node(kind.unitBytes);
      nodesByKind.put(kind, node);
      if (kind.parent != null) {
        getNode(kind.parent).children.add(node);
      }
      metrics.registerGauge(
          kind.gaugeName, kind.gaugeHelp, () -> node.getUsedBytes() / kind.unitBytes);
    }
  }

  /**
   * Counts a structure that lives as long as the process. {@code unitCount} runs on the sampling
   * loop, so other loops should only expose fields or sizes.
   */
  public void addSource(MemoryKind kind, LongSupplier unitCount) {
    getNode(kind).sources.add(unitCount);
  }

  /**
   * Returns the root of a hierarchy of accounts that count as {@code kind}, which has bytes as
   * units. It also refuses growth beyond the value from {@link #setLimit}.
   */
  public MemoryAccount openAccount(MemoryKind kind, long limitBytes) {
    var account = new MemoryAccount(limitBytes, () -> getSampledLimitBytes(kind));
    addSource(kind, account::getTotalBytes);
    return account;
  }

  /** Counts a cache that lives as long as the process, and limits it at each sample. */
  public void addCache(Cache cache) {
    caches.add(cache);
    addSource(MemoryKind.CACHES, cache::getSizeBytes);
  }

  /** Sets the usage at which {@code kind} is {@link MemoryPressure#FULL}. */
  public void setLimit(MemoryKind kind, LongSupplier fullBytes) {
    getNode(kind).fullBytes = fullBytes;
  }

  /** Sets the usage at which {@code kind} is {@link MemoryPressure#CRITICAL}. */
  public void setCriticalLimit(MemoryKind kind, LongSupplier criticalBytes) {
    getNode(kind).criticalBytes = criticalBytes;
  }

  /** Returns the value from {@link #setLimit}, on the sampling loop. */
  public long getLimitBytes(MemoryKind kind) {
    return getNode(kind).fullBytes.getAsLong();
  }

  /** Returns the value from {@link #setLimit} at the last sample. */
  public long getSampledLimitBytes(MemoryKind kind) {
    return getNode(kind).sampledLimitBytes;
  }

  /** Returns the current size of {@code kind}, including its descendants. */
  public long getUsedBytes(MemoryKind kind) {
    return getNode(kind).getUsedBytes();
  }

  /** Returns the level at the last sample. A kind is at least full while a child is. */
  public MemoryPressure getPressure(MemoryKind kind) {
    return getNode(kind).pressure;
  }

  /** Records that a client was refused for lack of memory of {@code kind}. */
  public void recordRefusal(MemoryKind kind) {
    getNode(kind).lastRefusalSample = sampleCount;
  }

  /** Returns whether at most {@code maxSampleCount} samples have followed a refusal. */
  public boolean hasRecentRefusal(MemoryKind kind, int maxSampleCount) {
    return getNode(kind).lastRefusalSample >= sampleCount - maxSampleCount;
  }

  /** Updates the pressure levels, and shrinks the caches to their limit. */
  @SuppressWarnings("NonAtomicVolatileUpdate") // One loop samples.
  public void sampleUsage() {
    sampleCount++;
    getNode(MemoryKind.HEAP).updatePressure();

    limitCaches();
  }

  /** Gives all caches the highest common limit that fits, so that the largest shrink first. */
  private void limitCaches() {
    List<Long> sizes = caches.stream().map(Cache::getSizeBytes).sorted().toList();
    long remainingBytes = getSampledLimitBytes(MemoryKind.CACHES);
    int remainingCount = sizes.size();
    for (long sizeBytes : sizes) {
      if (remainingCount == 1 || sizeBytes > remainingBytes / remainingCount) {
        break;
      }
      remainingBytes -= sizeBytes;
      remainingCount--;
    }
    for (Cache cache : caches) {
      cache.setLimitBytes(remainingBytes / Math.max(1, remainingCount));
    }
  }

  private Node getNode(MemoryKind kind) {
    return requireNonNull(nodesByKind.get(kind));
  }
}
