package io.cutcheck.cluster.security;

import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedTrustManager;

/**
 * Which certificates are accepted.
 *
 * <p>An authority that cutcheck made has signed a single certificate, which all nodes share. A host
 * name would prove nothing more, so none is checked. Any other authority signs for many machines
 * that are no nodes. Its certificates must name the host that was called and, between nodes, match
 * one of the cluster's name patterns.
 */
final class TrustRules {
  /** Checks the chain together with the connection, from which the host's name comes. */
  interface ConnectionCheck {
    void with(X509ExtendedTrustManager authorities) throws CertificateException;
  }

  private static final Set<Integer> HOST_NAME_TYPES = Set.of(2, 7); // DNS names and IP addresses

  private final List<X509Certificate> own;
  private final X509ExtendedTrustManager company;
  private final Optional<List<Pattern>> nodeNames;

  /** {@code nodeNames} is empty for a client, which goes by the host's name alone. */
  TrustRules(List<X509Certificate> authorities, Optional<List<String>> nodeNames)
      throws IOException, GeneralSecurityException {
    own = authorities.stream().filter(CertificateIssuer::isOwnAuthority).toList();
    List<X509Certificate> others =
        authorities.stream().filter(authority -> !own.contains(authority)).toList();
    if (!others.isEmpty() && nodeNames.filter(List::isEmpty).isPresent()) {
      throw new GeneralSecurityException(
          "with a company's authority, the file node-names must list the nodes' names, such as"
              + " *.ci.example.com");
    }
    company = others.isEmpty() ? null : pkix(others);
    this.nodeNames = nodeNames.map(names -> names.stream().map(TrustRules::glob).toList());
  }

  void check(X509Certificate[] chain, ConnectionCheck check) throws CertificateException {
    if (own.stream().anyMatch(authority -> hasSigned(authority, chain[0]))) {
      chain[0].checkValidity();
      return;
    }
    if (company == null) {
      throw new CertificateException("the certificate is not from this cluster's authority");
    }
    check.with(company);
    List<String> names =
        Stream.ofNullable(chain[0].getSubjectAlternativeNames())
            .flatMap(Collection::stream)
            .filter(name -> HOST_NAME_TYPES.contains((Integer) name.get(0)))
            .map(name -> name.get(1).toString())
            .toList();
    if (nodeNames.isPresent()
        && nodeNames.get().stream()
            .noneMatch(pattern -> names.stream().anyMatch(pattern.asMatchPredicate()))) {
      throw new CertificateException(
          "a certificate for " + names + " is not a node's, by node-names");
    }
  }

  private static boolean hasSigned(X509Certificate authority, X509Certificate certificate) {
    try {
      certificate.verify(authority.getPublicKey());
      return true;
    } catch (GeneralSecurityException another) {
      return false;
    }
  }

  /** A star stands for any part of one label. */
  private static Pattern glob(String name) {
    return Pattern.compile(
        Stream.of(name.split("\\*", -1)).map(Pattern::quote).collect(Collectors.joining("[^.]*")),
        Pattern.CASE_INSENSITIVE);
  }

  private static X509ExtendedTrustManager pkix(List<X509Certificate> authorities)
      throws IOException, GeneralSecurityException {
    KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
    store.load(null, null);
    for (X509Certificate authority : authorities) {
      store.setCertificateEntry("authority-" + store.size(), authority);
    }
    TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
    factory.init(store);
    return (X509ExtendedTrustManager) factory.getTrustManagers()[0];
  }
}
