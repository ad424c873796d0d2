package io.seglog.security.policy;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * The keys that brokers share. The first signs and all verify, so a key can change without an
 * outage.
 */
public final class GossipKeys {
  private static final String ALGORITHM = "HmacSHA256";
  private static final Pattern KEY = Pattern.compile("\\p{XDigit}{64}");
  private static final int TAG_BYTES = 16;

  // The first byte of each signed message separates the uses of a key.
  private static final byte DATAGRAM_VERSION_1 = 1;
  private static final byte SALT = 0;

  private final List<SecretKeySpec> keys;

  private GossipKeys(List<SecretKeySpec> keys) {
    this.keys = keys;
  }

  public static GossipKeys readFrom(Path file) throws IOException {
    var keys = new ArrayList<SecretKeySpec>();
    PolicyFile.readLines(
        file,
        words -> {
          if (words.size() != 1 || !KEY.matcher(words.getFirst()).matches()) {
            throw new IllegalArgumentException("expected a key of 64 hexadecimal digits");
          }
          keys.add(new SecretKeySpec(HexFormat.of().parseHex(words.getFirst()), ALGORITHM));
        });
    if (keys.isEmpty()) {
      throw new IOException(file + " has no key; create one with: openssl rand -hex 32");
    }
    return new GossipKeys(keys);
  }

  /** Takes ownership of {@code datagram}, and returns it followed by an authentication tag. */
  public ByteBuf signDatagram(ByteBuf datagram) {
    byte[] tag = computeTag(keys.getFirst(), DATAGRAM_VERSION_1, datagram.nioBuffer());
    return Unpooled.wrappedBuffer(datagram, Unpooled.wrappedBuffer(tag));
  }

  /** Returns {@code datagram} without its tag, or null if none of the keys signed it. */
  public @Nullable ByteBuf verifyDatagram(ByteBuf datagram) {
    if (datagram.readableBytes() < TAG_BYTES) {
      return null;
    }
    ByteBuf payload = datagram.readSlice(datagram.readableBytes() - TAG_BYTES);
    byte[] tag = ByteBufUtil.getBytes(datagram);
    return keys.stream()
            .anyMatch(key ->
                MessageDigest.isEqual(
                    tag, computeTag(key, DATAGRAM_VERSION_1, payload.nioBuffer())))
        ? payload
        : null;
  }

  /** Returns unpredictable bytes that are equal on all brokers. */
  public byte[] deriveSalt(String text) {
    return computeTag(keys.getFirst(), SALT, UTF_8.encode(text));
  }

  private static byte[] computeTag(SecretKeySpec key, byte purpose, ByteBuffer message) {
    try {
      var mac = Mac.getInstance(ALGORITHM);
      mac.init(key);
      mac.update(purpose);
      mac.update(message);
      return Arrays.copyOf(mac.doFinal(), TAG_BYTES);
    } catch (GeneralSecurityException e) {
      throw new AssertionError("every JDK provides " + ALGORITHM, e);
    }
  }
}
