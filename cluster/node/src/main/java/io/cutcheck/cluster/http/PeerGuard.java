package io.cutcheck.cluster.http;

import io.cutcheck.cluster.peer.HttpTransport;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.Peers;

/**
 * Lets a node answer only its own cluster, and only under its own name, so that no disk is counted
 * twice or for another catalog.
 */
public record PeerGuard(Peers peers) implements Routes.Handler {
  @Override
  public void handle(HttpCall call) {
    Member self = peers.self();
    String name = HttpTransport.nameOf(self);
    call.header(HttpTransport.FROM, name);
    String caller = call.requestHeader(HttpTransport.FROM_SESSION).orElse("");
    if (peers.older().stream().map(HttpTransport::sessionOf).anyMatch(caller::equals)) {
      throw new HttpProblem(
          503,
          "it runs a version with a higher format level, which does not run beside this one."
              + " Restart all nodes with that version");
    }
    if (!call.requestHeader(HttpTransport.TO)
        .map(to -> to.equals(name) && isFromThisCluster(self, caller, call))
        .orElse(false)) {
      throw new HttpProblem(
          HttpTransport.MISDIRECTED,
          "this is "
              + self.id()
              + " at "
              + self.url()
              + ", and the call may be meant for another node");
    }
  }

  /**
   * A node that has restarted may be in another cluster, as when --keepers was forgotten, while its
   * last session still makes it a member of this one. Either list of members may lag, so it is
   * enough that one of the two nodes knows the other's present session.
   */
  private boolean isFromThisCluster(Member self, String caller, HttpCall call) {
    String called = call.requestHeader(HttpTransport.TO_SESSION).orElse("");
    return called.equals(HttpTransport.sessionOf(self))
        || peers.all().stream().map(HttpTransport::sessionOf).anyMatch(caller::equals);
  }
}
