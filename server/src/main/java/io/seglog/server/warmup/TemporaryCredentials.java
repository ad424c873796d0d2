package io.seglog.server.warmup;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.seglog.client.common.ClientSecurity;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.SecureRandom;
import java.security.Signature;
import java.security.spec.ECGenParameterSpec;
import java.util.Base64;
import java.util.HexFormat;
import java.util.Map;
import javax.security.auth.x500.X500Principal;

/**
 * Creates the security directory of an {@link EmbeddedCluster}, with new keys that nothing else
 * trusts. The JDK has no public encoder of certificates, so this writes their DER (RFC 5280).
 */
final class TemporaryCredentials {
  private static final int BIT_STRING = 0x03;
  private static final int SEQUENCE = 0x30;
  private static final int GOSSIP_KEY_BYTES = 32;

  private static final byte[] VERSION_3_AND_SERIAL_1 = HexFormat.of().parseHex("a003020102020101");
  private static final byte[] ECDSA_WITH_SHA_256 =
      HexFormat.of().parseHex("300a06082a8648ce3d040302");

  /** From 1970 to the end of 9999, so that no clock matters. The keys last for one warm-up. */
  private static final byte[] VALIDITY =
      encodeValue(
          SEQUENCE,
          encodeValue(0x17, "700101000000Z".getBytes(US_ASCII)),
          encodeValue(0x18, "99991231235959Z".getBytes(US_ASCII)));

  /** One extension: the subject alternative name IP:127.0.0.1. */
  private static final byte[] LOOPBACK_EXTENSIONS =
      HexFormat.of().parseHex("a3133011300f0603551d110408300687047f000001");

  private record Identity(String certificatePem, String keyPem) {}

  private TemporaryCredentials() {}

  /** Creates {@code directory} for its owner only. Returns the credentials of an administrator. */
  static ClientSecurity createSecurityDirectory(Path directory) throws IOException {
    Files.createDirectories(
        directory,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    Identity broker = createIdentity("broker");
    Identity admin = createIdentity("admin");
    var gossipKey = new byte[GOSSIP_KEY_BYTES];
    new SecureRandom().nextBytes(gossipKey);
    Path authorityFile = directory.resolve("ca.pem");
    Path adminFile = directory.resolve("admin.pem");
    Files.writeString(authorityFile, broker.certificatePem() + admin.certificatePem());
    Files.writeString(directory.resolve("broker.pem"), broker.certificatePem() + broker.keyPem());
    Files.writeString(adminFile, admin.certificatePem() + admin.keyPem());
    Files.writeString(
        directory.resolve("gossip.keys"), "version 1\n" + HexFormat.of().formatHex(gossipKey));
    Files.writeString(directory.resolve("users.conf"), "version 1\nadmin certificate");
    Files.writeString(
        directory.resolve("access.conf"),
        "version 1\nallow admin all cluster\nallow admin all topic *");
    return ClientSecurity.fromValues(
        Map.of("tls.ca", authorityFile.toString(), "tls.identity", adminFile.toString()));
  }

  /** Returns a self-signed P-256 certificate for the loopback address. */
  private static Identity createIdentity(String commonName) throws IOException {
    try {
      var generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(new ECGenParameterSpec("secp256r1"));
      KeyPair keys = generator.generateKeyPair();
      byte[] name = new X500Principal("CN=" + commonName).getEncoded();
      byte[] content =
          encodeValue(
              SEQUENCE,
              VERSION_3_AND_SERIAL_1,
              ECDSA_WITH_SHA_256,
              name,
              VALIDITY,
              name,
              keys.getPublic().getEncoded(),
              LOOPBACK_EXTENSIONS);
      var signer = Signature.getInstance("SHA256withECDSA");
      signer.initSign(keys.getPrivate());
      signer.update(content);
      // The first byte of a bit string is its number of unused bits.
      byte[] signature = encodeValue(BIT_STRING, new byte[1], signer.sign());
      return new Identity(
          encodePem("CERTIFICATE", encodeValue(SEQUENCE, content, ECDSA_WITH_SHA_256, signature)),
          encodePem("PRIVATE KEY", keys.getPrivate().getEncoded()));
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot create a certificate for commonName=" + commonName, e);
    }
  }

  private static byte[] encodeValue(int tag, byte[]... parts) {
    var content = new ByteArrayOutputStream();
    for (byte[] part : parts) {
      content.writeBytes(part);
    }
    var value = new ByteArrayOutputStream();
    value.write(tag);
    int lengthByteCount = Math.max(1, (BigInteger.valueOf(content.size()).bitLength() + 7) / 8);
    if (content.size() > Byte.MAX_VALUE) {
      value.write(0x80 | lengthByteCount);
    }
    for (int index = lengthByteCount - 1; index >= 0; index--) {
      value.write(content.size() >>> (Byte.SIZE * index));
    }
    value.writeBytes(content.toByteArray());
    return value.toByteArray();
  }

  private static String encodePem(String label, byte[] der) {
    return "-----BEGIN %1$s-----\n%2$s\n-----END %1$s-----\n"
        .formatted(label, Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(der));
  }
}
