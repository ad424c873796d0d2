package io.seglog.runtime.tls;

import io.seglog.runtime.config.SettingsFile;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A private key and its certificate chain. */
public final class TlsIdentity {
  private static final Pattern KEY_BLOCK =
      Pattern.compile("-----BEGIN PRIVATE KEY-----([^-]+)-----END PRIVATE KEY-----");

  private final PrivateKey key;
  private final List<X509Certificate> chain;

  private TlsIdentity(PrivateKey key, List<X509Certificate> chain) {
    this.key = key;
    this.chain = chain;
  }

  /** Reads a PEM file with an unencrypted PKCS #8 key, its certificate, and any intermediates. */
  public static TlsIdentity readFrom(Path file) throws IOException {
    Matcher keyBlock = KEY_BLOCK.matcher(SettingsFile.readText(file));
    if (!keyBlock.find()) {
      throw new IOException(
          file
              + " has no BEGIN PRIVATE KEY block; convert other key formats with: openssl pkcs8"
              + " -topk8 -nocrypt");
    }
    String encodedKey = keyBlock.group(1);
    List<X509Certificate> chain = Certificates.parseCertificates(keyBlock.replaceAll(""), file);
    try {
      PrivateKey key =
          KeyFactory.getInstance(chain.getFirst().getPublicKey().getAlgorithm())
              .generatePrivate(new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(encodedKey)));
      requireMatchingKey(key, chain.getFirst());
      return new TlsIdentity(key, chain);
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      throw new IOException(
          "the private key in " + file + " is damaged or does not belong to the first certificate",
          e);
    }
  }

  public PrivateKey getKey() {
    return key;
  }

  public List<X509Certificate> getChain() {
    return chain;
  }

  private static void requireMatchingKey(PrivateKey key, X509Certificate certificate)
      throws GeneralSecurityException {
    var signature =
        Signature.getInstance(
            switch (key.getAlgorithm()) {
              case "RSA" -> "SHA256withRSA";
              case "EC" -> "SHA256withECDSA";
              default -> key.getAlgorithm();
            });
    signature.initSign(key);
    byte[] signatureBytes = signature.sign();
    signature.initVerify(certificate.getPublicKey());
    if (!signature.verify(signatureBytes)) {
      throw new GeneralSecurityException("the public key does not verify the signature");
    }
  }
}
