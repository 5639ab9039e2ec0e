package io.cutcheck.cluster.http;

import io.cutcheck.cluster.peer.HttpTransport;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.Peers;
import java.net.URI;

/** Lets a node answer its peers only under its own name, so that no disk is counted twice. */
public record PeerGuard(Peers peers) implements Routes.Handler {
  private static final int MISDIRECTED = 421;

  @Override
  public void handle(HttpCall call) {
    Member self = peers.self();
    String name = HttpTransport.nameOf(self);
    call.header(HttpTransport.FROM, name);
    if (!call.requestHeader(HttpTransport.TO)
        .map(name::equals)
        .orElseGet(() -> canOnlyMean(self, call))) {
      throw new HttpProblem(
          MISDIRECTED,
          "this is "
              + self.id()
              + " at "
              + self.url()
              + ", and the call may be meant for another node");
    }
  }

  /**
   * Older versions name nobody. The address that they called must be this node's, and no other's.
   */
  private boolean canOnlyMean(Member self, HttpCall call) {
    URI url = self.url();
    String called = call.requestHeader("Host").orElse("");
    boolean usualPort = url.getPort() == ("https".equals(url.getScheme()) ? 443 : 80);
    return (called.equalsIgnoreCase(url.getAuthority())
            || usualPort && called.equalsIgnoreCase(url.getHost()))
        && self.incarnation() != 0
        && self.rivalAmong(peers.all()).isEmpty();
  }
}
