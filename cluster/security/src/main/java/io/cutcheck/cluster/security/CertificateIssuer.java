package io.cutcheck.cluster.security;

import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.stream.Stream;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;

/**
 * Makes a new certificate authority and the one certificate that it ever signs. The authority's key
 * is thrown away, so there is nothing to guard but the nodes' own key.
 */
record CertificateIssuer(String authorityPem, String identityPem) {
  private static final X500Name AUTHORITY = new X500Name("CN=cutcheck cluster authority");
  private static final X500Name NODE = new X500Name("CN=cutcheck node");

  /** Valid this long on both sides of today, so that a wrong clock locks no node out. */
  private static final Duration VALIDITY = Duration.ofDays(3650);

  static boolean isOwnAuthority(X509Certificate certificate) {
    return X500Name.getInstance(certificate.getSubjectX500Principal().getEncoded())
        .equals(AUTHORITY);
  }

  static CertificateIssuer issue(List<String> hosts) throws IOException {
    return issue(hosts, Instant.now().minus(VALIDITY));
  }

  static CertificateIssuer issue(List<String> hosts, Instant validFrom) throws IOException {
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(new ECGenParameterSpec("secp256r1"));
      KeyPair authorityKeys = generator.generateKeyPair();
      KeyPair nodeKeys = generator.generateKeyPair();
      KeyPurposeId[] bothEnds = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
      X509v3CertificateBuilder authority =
          draft(AUTHORITY, authorityKeys, authorityKeys, validFrom)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
      X509v3CertificateBuilder node =
          draft(NODE, nodeKeys, authorityKeys, validFrom)
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
              .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(bothEnds))
              .addExtension(Extension.subjectAlternativeName, false, names(hosts));
      return new CertificateIssuer(
          sign(authority, authorityKeys),
          pem("PRIVATE KEY", nodeKeys.getPrivate().getEncoded()) + sign(node, authorityKeys));
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IOException("this Java can't make P-256 certificates", e);
    }
  }

  private static X509v3CertificateBuilder draft(
      X500Name subject, KeyPair keys, KeyPair signer, Instant validFrom)
      throws GeneralSecurityException, IOException {
    JcaX509ExtensionUtils identifiers = new JcaX509ExtensionUtils();
    return new JcaX509v3CertificateBuilder(
            AUTHORITY,
            new BigInteger(127, new SecureRandom()),
            Date.from(validFrom),
            Date.from(Instant.now().plus(VALIDITY)),
            subject,
            keys.getPublic())
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            identifiers.createSubjectKeyIdentifier(keys.getPublic()))
        .addExtension(
            Extension.authorityKeyIdentifier,
            false,
            identifiers.createAuthorityKeyIdentifier(signer.getPublic()));
  }

  private static GeneralNames names(List<String> hosts) {
    return new GeneralNames(
        Stream.concat(Stream.of("localhost", "127.0.0.1", "::1"), hosts.stream())
            .distinct()
            .map(
                host ->
                    new GeneralName(
                        IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName,
                        host))
            .toArray(GeneralName[]::new));
  }

  private static String sign(X509v3CertificateBuilder draft, KeyPair signer)
      throws IOException, OperatorCreationException {
    var signature = new JcaContentSignerBuilder("SHA256withECDSA").build(signer.getPrivate());
    return pem("CERTIFICATE", draft.build(signature).getEncoded());
  }

  private static String pem(String type, byte[] content) throws IOException {
    StringWriter text = new StringWriter();
    try (PemWriter writer = new PemWriter(text)) {
      writer.writeObject(new PemObject(type, content));
    }
    return text.toString();
  }

  @Override
  public String toString() {
    return authorityPem; // Never the key.
  }
}
