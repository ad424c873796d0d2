package io.seglog.protocol.record;

/** The optional library of a compression codec is absent, or its native code cannot be loaded. */
public final class CodecUnavailableException extends RuntimeException {
  private static final long serialVersionUID = 1;

  CodecUnavailableException(Compression compression, Throwable cause) {
    super(
        "compression=%s needs the library %s, which cannot be loaded: %s"
            .formatted(compression, compression.getLibraryName(), cause),
        cause);
  }
}
