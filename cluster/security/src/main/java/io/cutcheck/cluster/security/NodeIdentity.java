package io.cutcheck.cluster.security;

import java.io.IOException;
import java.io.StringReader;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.List;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;

/** A node's private key, and its certificate followed by those of any intermediate authorities. */
record NodeIdentity(PrivateKey key, List<X509Certificate> chain) {
  /** Fails unless the text has an unencrypted key, and first among its certificates that key's. */
  static NodeIdentity parse(String pem) throws IOException, GeneralSecurityException {
    List<X509Certificate> chain = certificates(pem);
    for (Object object : objects(pem)) {
      if ((object instanceof PEMKeyPair pair ? pair.getPrivateKeyInfo() : object)
          instanceof PrivateKeyInfo info) {
        String algorithm = chain.getFirst().getPublicKey().getAlgorithm();
        var identity =
            new NodeIdentity(
                KeyFactory.getInstance(algorithm)
                    .generatePrivate(new PKCS8EncodedKeySpec(info.getEncoded())),
                chain);
        identity.requireMatch();
        return identity;
      }
    }
    throw new GeneralSecurityException("there is no unencrypted private key");
  }

  /** At least one. */
  static List<X509Certificate> certificates(String pem)
      throws IOException, GeneralSecurityException {
    var certificates = new ArrayList<X509Certificate>();
    for (Object object : objects(pem)) {
      if (object instanceof X509CertificateHolder encoded) {
        certificates.add(new JcaX509CertificateConverter().getCertificate(encoded));
      }
    }
    if (certificates.isEmpty()) {
      throw new GeneralSecurityException("there is no certificate");
    }
    return certificates;
  }

  private void requireMatch() throws GeneralSecurityException {
    Signature signature =
        Signature.getInstance(
            switch (key.getAlgorithm()) {
              case "RSA" -> "SHA256withRSA";
              case "EC" -> "SHA256withECDSA";
              default -> key.getAlgorithm();
            });
    signature.initSign(key);
    byte[] signed = signature.sign();
    signature.initVerify(chain.getFirst().getPublicKey());
    if (!signature.verify(signed)) {
      throw new GeneralSecurityException("the key is not that of the first certificate");
    }
  }

  private static List<Object> objects(String pem) throws IOException {
    var objects = new ArrayList<Object>();
    try (var parser = new PEMParser(new StringReader(pem))) {
      for (Object object; (object = parser.readObject()) != null; ) {
        objects.add(object);
      }
    } catch (IllegalArgumentException | IllegalStateException e) {
      throw new IOException("it is not PEM: " + e.getMessage(), e);
    }
    return objects;
  }

  @Override
  public String toString() {
    return chain.getFirst().getSubjectX500Principal().getName(); // Never the key.
  }
}
