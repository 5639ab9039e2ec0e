package io.cutcheck.cluster.http;

import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.server.Request;

/**
 * Keeps web pages away from a node that has no tokens. A page can reach a loopback port by pointing
 * its own domain at it (DNS rebinding), or send it a form from another origin. Either way the
 * request names that domain, so only the node's own names are accepted. Addresses and names without
 * a dot can't be an attacker's domain.
 *
 * @param names the host names by which clients may reach this node
 */
public record HostGuard(Set<String> names) {
  private static final Pattern NOT_A_DOMAIN =
      Pattern.compile("[^.]+|[0-9.]+|\\[.*]|.+\\.localhost");

  public HostGuard {
    names = names.stream().map(name -> name.toLowerCase(Locale.ROOT)).collect(Collectors.toSet());
  }

  void check(Request request) {
    String host =
        Objects.toString(request.getHttpURI().getHost(), "localhost").toLowerCase(Locale.ROOT);
    if (!names.contains(host) && !NOT_A_DOMAIN.matcher(host).matches()) {
      throw new HttpProblem(
          403,
          "this node has no tokens, so it answers only to its own name; to use \"%.200s\", start it with --allow-host"
              .formatted(host));
    }
    String origin = request.getHeaders().get(HttpHeader.ORIGIN);
    if (origin != null && !isOwn(origin, request.getHeaders().get(HttpHeader.HOST))) {
      throw new HttpProblem(403, "this node has no tokens, so it refuses pages of other origins");
    }
  }

  private boolean isOwn(String origin, String hostHeader) {
    String authority = origin.replaceFirst("^https?://", "").toLowerCase(Locale.ROOT);
    String host = authority.replaceFirst(":[0-9]+$", "");
    // Behind a proxy, the page's origin is an allowed name, and the Host header may be another.
    return authority.equalsIgnoreCase(hostHeader)
        || names.contains(host) && !NOT_A_DOMAIN.matcher(host).matches();
  }
}
