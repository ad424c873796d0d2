package io.seglog.replication;

/**
 * The bytes that clients appended to and read from one range on one data loop. Ranges extend it,
 * because a separate object would cost each commit and push a cache miss.
 */
public abstract class TrafficCounter {
  long appendedBytes;
  long readBytes;
  long lastWindowAppendedBytes;
  long lastWindowReadBytes;
  int meterIndex;
  boolean metered;

  /** Returns the name of the range's topic, or the empty string if it is unknown. */
  public abstract String getTopicName();

  public long getAppendBytesPerSecond() {
    return Math.ceilDiv(lastWindowAppendedBytes, TrafficMeter.WINDOW_SECONDS);
  }

  public long getReadBytesPerSecond() {
    return Math.ceilDiv(lastWindowReadBytes, TrafficMeter.WINDOW_SECONDS);
  }

  void moveCountsTo(TrafficCounter target) {
    target.appendedBytes = appendedBytes;
    target.readBytes = readBytes;
    target.lastWindowAppendedBytes = lastWindowAppendedBytes;
    target.lastWindowReadBytes = lastWindowReadBytes;
    target.meterIndex = meterIndex;
    target.metered = true;
    appendedBytes = 0;
    readBytes = 0;
    lastWindowAppendedBytes = 0;
    lastWindowReadBytes = 0;
    metered = false;
  }
}
