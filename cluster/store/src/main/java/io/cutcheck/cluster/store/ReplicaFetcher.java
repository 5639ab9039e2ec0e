package io.cutcheck.cluster.store;

import io.cutcheck.cluster.catalog.file.FileSlice;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.ProtocolLog;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.cluster.store.Hold.Copy;
import io.cutcheck.cluster.store.Hold.Held;
import io.cutcheck.cluster.store.Hold.Mode;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;

/** Gets a sound copy of a file from a node that has it: to hold it here, or for a reader. */
final class ReplicaFetcher {
  static final String FILES = "/peer/files/";
  static final String SLICES = "/peer/slices/";
  static final String SCRUB = "/peer/scrub/";

  private static final Duration LONGEST_FETCH = Duration.ofMinutes(10);

  private record Fetch(FileName file, boolean paced) {}

  private final LocalReplicas disk;
  private final ScratchFolder scratch;
  private final Peers peers;
  private final RepairThrottle throttle;
  private final Clock clock;
  private final Map<Fetch, CountDownLatch> fetching = new ConcurrentHashMap<>();
  private volatile boolean stopping;

  ReplicaFetcher(
      LocalReplicas disk,
      ScratchFolder scratch,
      Peers peers,
      RepairThrottle throttle,
      Clock clock) {
    this.throttle = throttle;
    this.clock = clock;
    this.disk = disk;
    this.scratch = scratch;
    this.peers = peers;
  }

  void stopTakingCopies() {
    stopping = true;
  }

  /** Unless it is only a look, returns once the file is synced on this node's disk. */
  Held hold(Hold request) throws IOException, InterruptedException {
    FileName file = request.file();
    try (var _ = disk.stamps().use(file, request.stamp())) {
      if (!request.enclosed().isEmpty()) {
        keepEnclosed(request);
      } else if (request.mode() != Mode.LOOK) {
        confirmOrFetchOnce(request);
      } else if (!disk.confirm(file, request.blob(), false)) {
        return new Held(disk.isInDoubt(file) ? Copy.IN_DOUBT : Copy.ABSENT, null);
      }
    }
    return new Held(Copy.HERE, ProtocolLog.sendConfirmation(request.replyTo()));
  }

  private void confirmOrFetchOnce(Hold request) throws IOException, InterruptedException {
    // Two nodes may ask for the same repair. Let it be fetched once, but let nothing urgent wait
    // for a throttled copy.
    var key = new Fetch(request.file(), request.mode() == Mode.PACED_REPAIR);
    var mine = new CountDownLatch(1);
    for (CountDownLatch other; (other = fetching.putIfAbsent(key, mine)) != null; ) {
      if (!clock.await(LONGEST_FETCH, other::await)) {
        throw new IOException("still fetching " + request.file());
      }
    }
    try {
      if (!disk.confirm(request.file(), request.blob(), true)) {
        fetch(request, key.paced());
      }
    } finally {
      fetching.remove(key);
      mine.countDown();
    }
  }

  private void keepEnclosed(Hold request) throws IOException {
    requireRoom(request);
    var spools = new LinkedHashMap<FileName, HashedFile>();
    try {
      for (Hold.Enclosed sent : request.enclosed()) {
        spools.put(sent.file(), scratch.write(out -> out.write(sent.content())));
        if (!spools.get(sent.file()).blob().hash().equals(sent.file().hash())) {
          throw new Unavailable(sent.file() + " was damaged on its way");
        }
      }
      disk.keep(spools, request.stamp());
    } finally {
      for (HashedFile spool : spools.values()) {
        spool.close();
      }
    }
  }

  private void requireRoom(Hold request) throws Unavailable {
    FileName file = request.file();
    boolean isNewHere = !Files.isDirectory(disk.folders().path(file).getParent());
    if (isNewHere && stopping && peers.workers().size() > request.sources().size()) {
      throw new Unavailable("this node is stopping");
    }
    // The further files of a run that is here may use some of the reserve.
    if (isNewHere && scratch.freeBytes() < request.blob().bytes()) {
      throw new Unavailable("this node's disk is full");
    }
  }

  private void fetch(Hold request, boolean paced) throws IOException, InterruptedException {
    FileName file = request.file();
    requireRoom(request);
    if (paced) {
      throttle.awaitTurn(request.blob().bytes());
      if (disk.seemsSound(file, request.blob()) && disk.confirm(file, request.blob(), true)) {
        return;
      }
    }
    var whole = new FileSlice(file.toString(), 0, request.blob());
    Optional<HashedFile> here = scratch.borrow(file.run(), request.blob());
    try (HashedFile spool =
        here.isPresent()
            ? here.get()
            : fromPeers(whole, request.sources(), paced, Slices.toScratch(whole, scratch))) {
      disk.keep(file, spool, request.stamp());
    }
  }

  /** From the first of these nodes that has a sound copy. */
  <T> T fromPeers(FileSlice slice, List<String> nodes, boolean paced, Slices.Sink<T> sink)
      throws IOException {
    FileName file = FileName.parse(slice.file());
    String where = file.run() + "/" + file.leaf();
    String path =
        Slices.isWhole(slice)
            ? FILES + where + (paced ? "?paced=1" : "")
            : SLICES + where + "?offset=" + slice.offset() + "&bytes=" + slice.blob().bytes();
    var failures = new ArrayList<String>();
    var sources = new ArrayDeque<>(peers.live(nodes));
    sources.removeIf(peer -> peers.isSelf(peer.id()));
    var putOff = new HashSet<Member>();
    while (sources.poll() instanceof Member peer) {
      // One that is silent may only be paused, and have the only copy, so it is asked again last.
      boolean isLastHope = sources.isEmpty() || putOff.contains(peer);
      try {
        T result =
            isLastHope
                ? peers.download(peer, path, sink::take)
                : peers.downloadUnlessSilent(peer, path, sink::take);
        if (result != null) {
          return result;
        }
        failures.add(peer.id() + " has a bad copy");
        peers.tell(peer, SCRUB + where);
      } catch (IOException e) {
        failures.add(e.getMessage());
        if (!isLastHope && peers.isSilent(peer.id())) {
          putOff.add(peer);
          sources.add(peer);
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
    throw new Unavailable("no sound copy of a file of " + file.run() + " is in reach " + failures);
  }
}
