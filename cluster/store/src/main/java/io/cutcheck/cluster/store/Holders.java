package io.cutcheck.cluster.store;

import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.cluster.store.Hold.Held;
import io.cutcheck.cluster.store.Hold.Mode;
import java.io.IOException;
import java.time.Duration;

/** Puts a {@link Hold} to a node, this one included, and serves those that come here. */
record Holders(
    Peers peers, LocalReplicas disk, ReplicaFetcher fetcher, ViewReader views, StallGuard guard) {
  static final String RELAY = "/peer/relay";

  private static final Duration LONGEST_COPY = Duration.ofMinutes(10);
  private static final Duration SECOND_TRY = Duration.ofSeconds(20);

  /** Asks a node to pass a look on to one that did not answer the caller. */
  record Relay(String node, Hold request) {}

  /** The answer to a {@link Relay}: that of the far node, or null if it failed this one too. */
  record Relayed(Held held) {}

  Held ask(Member node, Hold request) throws IOException, InterruptedException {
    return peers.isSelf(node.id())
        ? serve(request)
        : peers.post(node, Hold.PATH, request, Held.class, LONGEST_COPY);
  }

  Relayed askThrough(Member witness, Member node, Hold request) throws IOException {
    var relay = new Relay(node.id(), request);
    return peers.post(witness, RELAY, relay, Relayed.class, SECOND_TRY.multipliedBy(2));
  }

  Held serve(Hold request) throws IOException, InterruptedException {
    if (!disk.mark().isMade()) {
      views.current(null); // The folder may still be another cluster's.
    }
    if (request.mode() == Mode.WRITE) {
      return fetcher.hold(request);
    }
    return guard.call(request.mode() != Mode.LOOK, () -> fetcher.hold(request));
  }

  Relayed serve(Relay relay) {
    try {
      Member node = peers.find(relay.node()).orElseThrow(() -> new Unavailable("it has left"));
      return new Relayed(peers.post(node, Hold.PATH, relay.request(), Held.class, SECOND_TRY));
    } catch (IOException e) {
      return new Relayed(null);
    }
  }
}
