package io.cutcheck.previous.store;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.NameRule;
import io.cutcheck.cluster.common.ProtocolLog;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.Peers;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;

/** Gets a sound copy of a file on this node: from its own disk, or else from a node that has it. */
public final class ReplicaFetcher {
  private static final Duration LONGEST_FETCH = Duration.ofMinutes(10);

  /**
   * Asks a node to hold files of a run.
   *
   * @param nodes those that have the files, or are asked to hold them too; the likeliest first
   * @param thorough whether files that it has already must be read through and synced
   * @param paced whether missing files can wait, and are copied within the {@link RepairThrottle}
   * @param replyTo the caller's name in the {@link ProtocolLog}, if it writes one
   * @param firstUpload whether the run has no record yet; older nodes never say so
   */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record Hold(
      String run,
      List<Blob> files,
      List<String> nodes,
      boolean thorough,
      boolean paced,
      String replyTo,
      boolean firstUpload) {
    public Hold {
      NameRule.require(run);
    }

    /** A request from this node. */
    public Hold(String run, List<Blob> files, List<String> nodes, boolean thorough) {
      this(run, files, nodes, thorough, false, ProtocolLog.address(), false);
    }

    Hold pacedIf(boolean canWait) {
      return new Hold(run, files, nodes, thorough, canWait, replyTo, firstUpload);
    }

    Hold byName() {
      return new Hold(run, files, nodes, false, false, ProtocolLog.address(), firstUpload);
    }

    Hold ofFirstUpload() {
      return new Hold(run, files, nodes, thorough, paced, replyTo, true);
    }
  }

  /**
   * The answer to a {@link Hold}.
   *
   * @param missing the files that the node neither has nor could fetch
   * @param inDoubt whether it has one of those on its disk, and only can't read it now
   * @param messageId this answer's id in the {@link ProtocolLog}, if both nodes write one
   */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record Held(List<Blob> missing, boolean inDoubt, String messageId) {}

  /** Asks a node to pass a {@link Hold} on to one that did not answer the caller. */
  public record Relay(String node, Hold request) {}

  /** The answer to a {@link Relay}: that of the far node, or null if it failed this one too. */
  public record Relayed(Held held) {}

  private interface Sink<T> {
    /** Null if the bytes were not the ones asked for. */
    T take(InputStream in) throws IOException;
  }

  private final NodeDisk folders;
  private final LocalReplicas disk;
  private final SetAsideFolder setAside;
  private final ScratchFolder scratch;
  private final Peers peers;
  private final RepairThrottle throttle;
  private final Clock clock;
  private final Map<String, CountDownLatch> fetching = new ConcurrentHashMap<>();

  ReplicaFetcher(
      NodeDisk disk, ScratchFolder scratch, Peers peers, RepairThrottle throttle, Clock clock) {
    this.throttle = throttle;
    this.clock = clock;
    this.folders = disk;
    this.disk = disk.replicas();
    this.setAside = disk.setAside();
    this.scratch = scratch;
    this.peers = peers;
  }

  /** Whether the request asks for a file that is not here. */
  boolean lacksAny(Hold request) {
    return !disk.files(request.run()).containsAll(request.files());
  }

  /**
   * Returns once the files are synced on this node's disk. It fails without the first. The others
   * can be computed again, so one that can't be had must not keep a trace from being repaired.
   */
  Held hold(Hold request) throws IOException, InterruptedException {
    if (!request.firstUpload()) {
      folders.unacknowledged().remove(request.run());
    } else if (lacksAny(request)) {
      folders.expectFirstUpload(request.run());
    }
    hold(request, request.files().getFirst());
    var missing = new ArrayList<Blob>();
    for (Blob blob : request.files().subList(1, request.files().size())) {
      try {
        hold(request, blob);
      } catch (Unavailable e) {
        missing.add(blob);
      }
    }
    boolean inDoubt = missing.stream().anyMatch(blob -> disk.isInDoubt(request.run(), blob));
    return new Held(missing, inDoubt, ProtocolLog.sendConfirmation(request.replyTo()));
  }

  private void hold(Hold request, Blob blob) throws IOException, InterruptedException {
    // Both surviving replicas ask for the same repair. Let it be fetched once, but let nothing
    // urgent wait for a throttled copy.
    String key = request.run() + "/" + blob.hash() + (request.paced() ? ", throttled" : "");
    var mine = new CountDownLatch(1);
    for (CountDownLatch other; (other = fetching.putIfAbsent(key, mine)) != null; ) {
      if (!clock.await(LONGEST_FETCH, other::await)) {
        throw new IOException("still fetching " + key);
      }
    }
    try {
      setAside.restore(request.run(), blob);
      if (!disk.confirm(request.run(), blob, request.thorough())) {
        if (scratch.freeBytes() < blob.bytes() && disk.files(request.run()).isEmpty()) {
          throw new Unavailable("this node's disk is full");
        }
        // The reports that follow a trace are small, and only their sender counts them.
        if (request.paced() && blob.equals(request.files().getFirst())) {
          throttle.awaitTurn(blob.bytes());
        }
        Optional<HashedFile> here = scratch.borrow(request.run(), blob);
        try (HashedFile spool =
            here.isPresent()
                ? here.get()
                : fetch(request.run(), blob, request.nodes(), request.paced())) {
          disk.keep(request.run(), spool);
        }
      }
    } finally {
      fetching.remove(key);
      mine.countDown();
    }
  }

  /** Reads a sound copy. One that turns bad during the reading is caught by a second check. */
  public <T> T read(String run, Blob blob, List<String> replicas, RunStore.CopyReader<T> reader)
      throws IOException {
    Optional<Path> local = disk.sound(run, blob);
    if (local.isPresent()) {
      try {
        T result = reader.read(local.get());
        if (disk.sound(run, blob).isPresent()) {
          return result;
        }
      } catch (IOException e) {
        if (disk.sound(run, blob).isPresent()) {
          throw e;
        }
      }
    }
    try (HashedFile spool = fetch(run, blob, replicas)) {
      return reader.read(spool.file());
    }
  }

  /** Hands over a copy that was sound a moment ago, once, to a reader that checks it again. */
  public <T> T readOnce(String run, Blob blob, List<String> replicas, RunStore.CopyReader<T> reader)
      throws IOException {
    Optional<Path> local = disk.sound(run, blob);
    if (local.isPresent()) {
      return reader.read(local.get());
    }
    try (HashedFile spool = fetch(run, blob, replicas)) {
      return reader.read(spool.file());
    }
  }

  /** The bytes of a small file. Needs no room on the disk. */
  public byte[] bytes(String run, Blob blob, List<String> replicas) throws IOException {
    Sink<byte[]> sink =
        in -> {
          byte[] bytes = in.readNBytes(Math.toIntExact(blob.bytes()));
          return Sha256.of(bytes).equals(blob) ? bytes : null;
        };
    Optional<Path> local = disk.sound(run, blob);
    if (local.isPresent()) {
      try (InputStream in = Files.newInputStream(local.get())) {
        byte[] bytes = sink.take(in);
        if (bytes != null) {
          return bytes;
        }
      } catch (IOException removedMeanwhile) {
        return fromPeers(run, blob, replicas, false, sink);
      }
    }
    return fromPeers(run, blob, replicas, false, sink);
  }

  /** A checked scratch copy from the first of these nodes that has a sound one. */
  public HashedFile fetch(String run, Blob blob, List<String> nodes) throws IOException {
    return fetch(run, blob, nodes, false);
  }

  private HashedFile fetch(String run, Blob blob, List<String> nodes, boolean paced)
      throws IOException {
    return fromPeers(
        run,
        blob,
        nodes,
        paced,
        in -> {
          HashedFile spool = scratch.spool(in, blob.bytes());
          if (spool.blob().equals(blob)) {
            return spool;
          }
          spool.close();
          return null;
        });
  }

  private <T> T fromPeers(String run, Blob blob, List<String> nodes, boolean paced, Sink<T> sink)
      throws IOException {
    String path =
        "/peer/files/"
            + run
            + "/"
            + blob.hash()
            + "?bytes="
            + blob.bytes()
            + (paced ? "&paced=1" : "");
    var failures = new ArrayList<String>();
    for (Member peer : peers.live(nodes)) {
      if (!peers.isSelf(peer.id())) {
        try {
          T result = peers.download(peer, path, sink::take);
          if (result != null) {
            return result;
          }
          failures.add(peer.id() + " has a bad copy");
          peers.tell(peer, "/peer/scrub/" + run);
        } catch (IOException e) {
          failures.add(e.getMessage());
        }
      }
    }
    for (Member former : peers.leftButAnswering(nodes)) {
      try {
        if (peers.salvage(former, path, sink::take) instanceof T result) {
          return result;
        }
        failures.add(former.id() + " has a bad copy");
      } catch (IOException e) {
        failures.add(former.id() + ": " + e.getMessage());
      }
    }
    throw new Unavailable("no sound copy of a file of " + run + " is in reach " + failures);
  }
}
