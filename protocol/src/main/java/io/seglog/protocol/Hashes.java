package io.seglog.protocol;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** Hash functions that every process computes identically. Stored data depends on them. */
public final class Hashes {
  private Hashes() {}

  /** Returns the CRC-32C of the remaining bytes, without consuming them. */
  public static int computeChecksum(ByteBuffer bytes) {
    var checksum = new CRC32C();
    checksum.update(bytes.duplicate());
    return (int) checksum.getValue();
  }

  /** Ranks a broker for a key in rendezvous hashing. {@code keyHash} must have mixed bits. */
  public static long computeRendezvousScore(long keyHash, int brokerId) {
    return mixBits(keyHash + brokerId);
  }

  /** The SplitMix64 finalizer: a bijection in which each input bit affects every output bit. */
  public static long mixBits(long value) {
    value = (value ^ (value >>> 30)) * 0xbf58476d1ce4e5b9L;
    value = (value ^ (value >>> 27)) * 0x94d049bb133111ebL;
    return value ^ (value >>> 31);
  }
}
