package io.seglog.loadgen;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/** Latencies in microseconds, in HdrHistogram's compressed and versioned encoding. */
public record EncodedHistogram(String base64) {
  static EncodedHistogram encode(Histogram histogram) {
    ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
    int sizeBytes = histogram.encodeIntoCompressedByteBuffer(buffer);
    return new EncodedHistogram(
        Base64.getEncoder().encodeToString(Arrays.copyOf(buffer.array(), sizeBytes)));
  }

  /** Returns the percentiles of all latencies in {@code histograms}. */
  public static LatencySummary summarizeUnion(List<EncodedHistogram> histograms) {
    Histogram union = LatencyRecorder.createHistogram();
    histograms.forEach(histogram -> union.add(histogram.decode()));
    return LatencySummary.fromMicros(union);
  }

  private Histogram decode() {
    try {
      return Histogram.decodeFromCompressedByteBuffer(
          ByteBuffer.wrap(Base64.getDecoder().decode(base64)), 0);
    } catch (DataFormatException e) {
      throw new IllegalArgumentException("a latency histogram is corrupt: " + e.getMessage(), e);
    }
  }
}
