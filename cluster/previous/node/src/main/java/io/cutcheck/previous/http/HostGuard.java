package io.cutcheck.previous.http;

import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.server.Request;

/**
 * Keeps web pages away from a node that has no tokens. A page can reach a loopback port by pointing
 * its own domain at it (DNS rebinding), or send it a form from another origin. Either way the
 * request names that domain, so only the node's own names are accepted. Addresses and names without
 * a dot can't be an attacker's domain.
 *
 * @param ownName the host of this node's address
 * @param names the others by which clients may reach it, each with the port of its proxy if that is
 *     not the usual one
 */
public record HostGuard(String ownName, Set<String> names) {
  private static final Pattern NOT_A_DOMAIN =
      Pattern.compile("[^.]+|[0-9.]+|\\[.*]|.+\\.localhost");

  public HostGuard {
    names = names.stream().map(name -> name.toLowerCase(Locale.ROOT)).collect(Collectors.toSet());
  }

  void check(Request request) {
    String host =
        Objects.toString(request.getHttpURI().getHost(), "localhost").toLowerCase(Locale.ROOT);
    if (!host.equalsIgnoreCase(ownName)
        && names.stream().map(HostGuard::hostOf).noneMatch(host::equals)
        && !NOT_A_DOMAIN.matcher(host).matches()) {
      throw new HttpProblem(
          403,
          "this node has no tokens, so it answers only to its own name; to use \"%.200s\", start it with --allow-host"
              .formatted(host));
    }
    String origin = request.getHeaders().get(HttpHeader.ORIGIN);
    if (origin != null && !isOwn(origin, request.getHeaders())) {
      throw new HttpProblem(
          403,
          "this node has no tokens, so it refuses pages of other origins; behind a proxy, start it"
              + " with --allow-host NAME or NAME:PORT");
    }
  }

  /** Another port of the same host is another server, such as a CI with its users' pages. */
  private boolean isOwn(String origin, HttpFields headers) {
    String authority = origin.replaceFirst("^https?://", "").toLowerCase(Locale.ROOT);
    String called = Objects.toString(headers.get(HttpHeader.HOST), "").toLowerCase(Locale.ROOT);
    if (authority.equals(called)) {
      return true;
    }
    // Behind a proxy, the page's origin is an allowed name, and the Host header may be another.
    String host = hostOf(authority);
    boolean callsAnotherPort = host.equals(hostOf(called)) && !host.equals(called);
    // Browsers say this only to loopback and over TLS.
    String site = headers.get("Sec-Fetch-Site");
    return names.contains(authority)
        && !NOT_A_DOMAIN.matcher(host).matches()
        && (site == null ? !callsAnotherPort : "same-origin".equals(site));
  }

  private static String hostOf(String authority) {
    return authority.replaceFirst(":[0-9]+$", "");
  }
}
