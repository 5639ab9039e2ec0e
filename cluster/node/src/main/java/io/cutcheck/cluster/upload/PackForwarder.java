package io.cutcheck.cluster.upload;

import io.cutcheck.cluster.peer.HttpJson;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.cluster.store.Pack;
import io.cutcheck.cluster.upload.PeerSelector.Bid;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Passes small uploads to a less busy peer, all in one call with their bytes. */
final class PackForwarder {
  static final String PATH = "/peer/packs";
  static final int MOST_BYTES = 3 * Pack.ENOUGH_BYTES;
  private static final Logger LOG = LoggerFactory.getLogger(PackForwarder.class);
  private static final int CHOICES = 3;
  private static final Duration LONGEST_CALL = Duration.ofMinutes(2);

  /** New runs, of which the peer passes none on. */
  record Offer(List<Part> parts, boolean oneFile) {}

  /** One of those, with the checksum that its tar had on arrival. */
  record Part(UploadRequest request, byte[] tar, long checksum) {}

  private final Peers peers;
  private final PeerSelector selector = new PeerSelector();

  PackForwarder(Peers peers) {
    this.peers = peers;
  }

  /**
   * Empty if no peer is worth it, or if the one that was did not answer. That may carry on, and
   * each upload's nonce then makes one of the two.
   */
  Optional<List<PackReceipt>> pass(
      List<ArrivedUpload> uploads, boolean oneFile, LongSupplier backlog)
      throws InterruptedException {
    List<Member> trusted =
        peers.sample(CHOICES).stream().filter(peer -> peers.trusts(peer.id())).toList();
    List<Bid> bids = peers.poll(trusted, this::bid);
    if (!(selector.pick(bids, backlog.getAsLong(), uploads.size()).orElse(null)
        instanceof Member peer)) {
      return Optional.empty();
    }
    try {
      var parts = new ArrayList<Part>();
      for (ArrivedUpload upload : uploads) {
        parts.add(new Part(upload.request(), upload.tar().content(), upload.tar().checksum()));
      }
      return Optional.of(
          List.of(
              peers.<PackReceipt[]>callUnlessSilent(
                  peer,
                  PATH,
                  HttpJson.MAPPER.writeValueAsBytes(new Offer(parts, oneFile)),
                  LONGEST_CALL,
                  in -> HttpJson.MAPPER.readValue(in, PackReceipt[].class))));
    } catch (IOException e) {
      LOG.debug("{} has not taken a pack: {}", peer.id(), e.getMessage());
      return Optional.empty();
    }
  }

  private Bid bid(Member peer) {
    long sentBefore = selector.sentTo(peer);
    try {
      return new Bid(
          peer, peers.get(peer, "/peer/backlog", Long.class, Peers.POLL_TIMEOUT), sentBefore);
    } catch (IOException e) {
      return new Bid(peer, UploadForwarder.FULL, sentBefore);
    }
  }
}
