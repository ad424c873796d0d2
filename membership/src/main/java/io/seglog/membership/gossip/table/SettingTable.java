package io.seglog.membership.gossip.table;

import io.seglog.membership.ClusterSettings;
import io.seglog.membership.VersionedCache;
import io.seglog.protocol.Hashes;
import io.seglog.protocol.message.ClusterSetting;
import io.seglog.runtime.EventLoop;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.LongAdder;

/** Stores the newest known value of each cluster setting. A removed one stays, with no value. */
public final class SettingTable {
  private static final Comparator<ClusterSetting> VERSION_ORDER =
      Comparator.comparingLong(ClusterSetting::getVersion).thenComparing(ClusterSetting::getValue);

  private final Map<String, ClusterSetting> settingsByKey = new ConcurrentSkipListMap<>();
  private final Listeners<ClusterSetting> listeners = new Listeners<>();
  private final LongAdder changeCount = new LongAdder();
  private final VersionedCache<ClusterSettings> view =
      new VersionedCache<>(changeCount::sum, () -> ClusterSettings.fromSettings(listSettings()));
  private long checksum;
  private Map<String, Long> quotaEstimates = Map.of();
  private long quotaEstimateTimestampMillis;
  private long quotaEstimateVersion;

  public static String getKey(ClusterSetting setting) {
    return setting.getKindValue() + ":" + setting.getName();
  }

  /** Returns the number that selects the bucket of {@code setting} in a {@link StateDigest}. */
  static int computeId(ClusterSetting setting) {
    return getKey(setting).hashCode();
  }

  static long computeChecksum(ClusterSetting setting) {
    return Hashes.mixBits(
        Hashes.mixBits(Hashes.mixBits(computeId(setting)) + setting.getVersion())
            + setting.getValue().hashCode());
  }

  /** Returns false if {@code setting} is not newer than the stored value. */
  public boolean storeSetting(ClusterSetting setting) {
    ClusterSetting previous = settingsByKey.get(getKey(setting));
    if (previous != null && VERSION_ORDER.compare(setting, previous) <= 0) {
      return false;
    }
    settingsByKey.put(getKey(setting), setting);
    checksum ^= computeChecksum(setting) ^ (previous == null ? 0 : computeChecksum(previous));
    changeCount.increment();
    listeners.publishEvent(setting);
    return true;
  }

  /**
   * Returns {@code change} with a version above the stored one. The time orders it after a change
   * that has not reached this broker.
   */
  public ClusterSetting assignVersion(ClusterSetting change, long nowMillis) {
    ClusterSetting previous = settingsByKey.get(getKey(change));
    return change.toBuilder()
        .setVersion(Math.max(nowMillis, previous == null ? 0 : previous.getVersion() + 1))
        .build();
  }

  /** Returns a view in the order of kind and name, which includes the removed settings. */
  public Collection<ClusterSetting> listSettings() {
    return Collections.unmodifiableCollection(settingsByKey.values());
  }

  public ClusterSettings getView() {
    return view.getValue();
  }

  public void addListener(EventLoop eventLoop, Runnable listener) {
    listeners.addListener(eventLoop, _ -> listener.run());
  }

  public long getVersion() {
    return changeCount.sum();
  }

  /** Returns the last known stored bytes by quota prefix. They are persisted, and not gossiped. */
  public Map<String, Long> getQuotaEstimates() {
    return quotaEstimates;
  }

  public long getQuotaEstimateTimestampMillis() {
    return quotaEstimateTimestampMillis;
  }

  /** {@code bytesByPrefix} must not change. */
  public void setQuotaEstimates(Map<String, Long> bytesByPrefix, long timestampMillis) {
    quotaEstimateTimestampMillis = timestampMillis;
    quotaEstimates = bytesByPrefix;
    quotaEstimateVersion++;
  }

  public long getQuotaEstimateVersion() {
    return quotaEstimateVersion;
  }

  long getChecksum() {
    return checksum;
  }
}
