package io.seglog.protocol;

/** Hash functions that every process computes identically. Stored data depends on them. */
public final class Hashes {
  private Hashes() {}

  /** The SplitMix64 finalizer: a bijection in which each input bit affects every output bit. */
  public static long mixBits(long value) {
    value = (value ^ (value >>> 30)) * 0xbf58476d1ce4e5b9L;
    value = (value ^ (value >>> 27)) * 0x94d049bb133111ebL;
    return value ^ (value >>> 31);
  }
}
