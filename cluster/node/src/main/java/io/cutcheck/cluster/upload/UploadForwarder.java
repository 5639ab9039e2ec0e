package io.cutcheck.cluster.upload;

import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.PeerEndpoint.Download;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.cluster.store.HashedFile;
import io.cutcheck.cluster.store.ReceivedUpload;
import io.cutcheck.cluster.store.ScratchFolder;
import io.cutcheck.cluster.upload.PeerSelector.Bid;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Forwards an upload, neither parsed nor hashed, to the least busy of a few peers picked at random
 * (Mitzenmacher's power of choices). No node needs to know everyone's load, and the cost is the
 * same at any size of cluster.
 */
public final class UploadForwarder {
  private static final Logger LOG = LoggerFactory.getLogger(UploadForwarder.class);

  /** The backlog of a node that takes no runs, with room to add to it. */
  static final long FULL = Long.MAX_VALUE / 2;

  static final long FORWARD_FROM = 16;

  /** With six, a busy cluster too often had an idle node that was not among them. */
  private static final int CHOICES = 12;

  private static final int ROUNDS = 2;

  private static final Duration LOOK_EVERY = Duration.ofMillis(250);
  private static final Duration LONGEST_UPLOAD = Duration.ofMinutes(5);

  /**
   * Asks a peer to take an upload, if its own backlog is still smaller than the sender's.
   *
   * @param strained whether the sender passes on so much that it had better hold no new copies
   */
  public record Offer(
      UploadRequest upload,
      String from,
      long bytes,
      long checksum,
      long backlog,
      long estimate,
      boolean strained,
      long patienceMillis) {}

  private final Peers peers;
  private final BackgroundTasks tasks;
  private final ForwardingLoad forwardingLoad;
  private final Map<String, Download> offered = new ConcurrentHashMap<>();
  private final PeerSelector selector = new PeerSelector();
  private volatile boolean leaving;

  UploadForwarder(Peers peers, ForwardingLoad forwardingLoad, BackgroundTasks tasks) {
    this.tasks = tasks;
    this.forwardingLoad = forwardingLoad;
    this.peers = peers;
  }

  /** How many uploads this node is only passing on. */
  public int open() {
    return offered.size();
  }

  /** The node is about to leave, so the clients that wait for its peers are sent elsewhere. */
  public void leave() {
    leaving = true;
  }

  private void requireWaiting() throws Unavailable {
    WaitingClient.require();
    if (leaving) {
      throw new Unavailable("this node is stopping; send the upload to another");
    }
  }

  /** The tar of an upload that is on offer. */
  public Download offered(String uploadId) throws Unavailable {
    Download tar = offered.get(uploadId);
    if (tar == null) {
      throw new Unavailable("that upload is no longer on offer");
    }
    return tar;
  }

  /**
   * Empty if nobody took it, or if the one that did was not heard of again.
   *
   * @param backlog this node's, which in a burst changes while the peers are being asked
   */
  Optional<UploadReceipt> pass(
      UploadRequest upload, ReceivedUpload received, long estimate, long cost, LongSupplier backlog)
      throws IOException, InterruptedException {
    offered.put(uploadId(upload), received.download());
    try {
      for (int round = 0; round < ROUNDS && backlog.getAsLong() >= FORWARD_FROM; round++) {
        List<Bid> bids = peers.poll(peers.sample(CHOICES), this::bid);
        long own = backlog.getAsLong();
        Optional<Member> peer = selector.pick(bids, own, cost);
        if (peer.isEmpty()) {
          break;
        }
        forwardingLoad.recordForwarded(cost);
        var offer =
            new Offer(
                upload,
                peers.self().id(),
                received.bytes(),
                received.checksum(),
                own,
                estimate,
                forwardingLoad.isSignificant(),
                WaitingClient.patienceLeft().toMillis());
        try {
          return Optional.of(send(offer, peer.get()));
        } catch (IOException e) {
          requireWaiting();
          LOG.debug("{} was not taken: {}", upload.run(), e.getMessage());
        }
      }
      return Optional.empty();
    } finally {
      offered.remove(uploadId(upload));
    }
  }

  /** The answer of this peer, however busy it is, unless it is full. */
  UploadReceipt passTo(Member peer, UploadRequest upload, ReceivedUpload received, long estimate)
      throws IOException, InterruptedException {
    var offer =
        new Offer(
            upload,
            peers.self().id(),
            received.bytes(),
            received.checksum(),
            FULL,
            estimate,
            false,
            WaitingClient.patienceLeft().toMillis());
    offered.put(uploadId(upload), received.download());
    try {
      return send(offer, peer);
    } finally {
      offered.remove(uploadId(upload));
    }
  }

  /**
   * Stops waiting for a peer that falls silent. If that was only slow it may carry on, and the
   * upload's nonce makes one upload of the two.
   */
  private UploadReceipt send(Offer offer, Member peer) throws IOException, InterruptedException {
    var ended = new CountDownLatch(1);
    Future<UploadReceipt> receipt =
        tasks.submit(
            () -> {
              try {
                return peers.post(
                    peer, "/peer/uploads", offer, UploadReceipt.class, LONGEST_UPLOAD);
              } finally {
                ended.countDown();
              }
            });
    try {
      while (!receipt.isDone() && !tasks.clock().await(LOOK_EVERY, ended::await)) {
        WaitingClient.hasWaited(LOOK_EVERY);
        requireWaiting();
        if (peers.isSilent(peer.id())) {
          throw new Unavailable(peer.id() + " is silent");
        }
        peers.knock(peer);
      }
      return receipt.get();
    } catch (ExecutionException e) {
      throw new Unavailable(e.getCause().getMessage(), e.getCause());
    } finally {
      receipt.cancel(true);
    }
  }

  /** Gets the tar of a peer's offer. */
  HashedFile fetch(Offer offer, ScratchFolder scratch) throws IOException {
    return peers.download(
        peers.find(offer.from()).orElseThrow(() -> new Unavailable(offer.from() + " has left")),
        "/peer/uploads/" + uploadId(offer.upload()),
        in -> scratch.passedOn(in, offer.bytes(), offer.checksum()));
  }

  private static String uploadId(UploadRequest upload) {
    return Long.toHexString(upload.nonce());
  }

  private Bid bid(Member peer) {
    long sentBefore = selector.sentTo(peer);
    try {
      return new Bid(
          peer, peers.get(peer, "/peer/backlog", Long.class, Peers.POLL_TIMEOUT), sentBefore);
    } catch (IOException e) {
      return new Bid(peer, FULL, sentBefore);
    }
  }
}
