package io.cutcheck.cluster.store.replication;

import io.cutcheck.cluster.catalog.file.FileSlice;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.ProtocolLog;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.HttpJson;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.cluster.store.FileName;
import io.cutcheck.cluster.store.SliceReader;
import io.cutcheck.cluster.store.disk.FileStamps;
import io.cutcheck.cluster.store.disk.LocalReplicas;
import io.cutcheck.cluster.store.replication.HoldRequest.Copy;
import io.cutcheck.cluster.store.replication.HoldRequest.Held;
import io.cutcheck.cluster.store.replication.HoldRequest.Mode;
import io.cutcheck.cluster.store.replication.HoldRequest.Wanted;
import io.cutcheck.cluster.store.scratch.HashedFile;
import io.cutcheck.cluster.store.scratch.ScratchFolder;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gets a sound copy of a file from a node that has it: to hold it here, or for a reader. */
public final class ReplicaFetcher {
  public static final String FILES = "/peer/files/";
  public static final String SMALL_FILES = "/peer/small-files";
  public static final String SLICES = "/peer/slices/";
  public static final String SCRUB = "/peer/scrub/";

  private static final Logger LOG = LoggerFactory.getLogger(ReplicaFetcher.class);
  private static final Duration SILENCE = Duration.ofSeconds(8);
  private static final Duration LONGEST_FETCH = Duration.ofMinutes(10);

  private record Fetch(FileName file, boolean paced) {}

  private final LocalReplicas disk;
  private final ScratchFolder scratch;
  private final Peers peers;
  private final RepairThrottle throttle;
  private final Clock clock;
  private final Map<Fetch, CountDownLatch> fetching = new ConcurrentHashMap<>();
  private final NewCopyLimit newCopies = new NewCopyLimit();
  private volatile boolean stopping;

  public ReplicaFetcher(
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

  public void stopTakingCopies() {
    stopping = true;
  }

  /**
   * Unless it is only a look, or is declined, returns once the file is synced on this node's disk.
   */
  public Held hold(HoldRequest request) throws IOException, InterruptedException {
    if (request.mode() != Mode.WRITE_UNLESS_BEHIND) {
      return holdAnyway(request);
    }
    if (!newCopies.tryEnter()) {
      return new Held(Copy.ABSENT, null);
    }
    long start = clock.nanoTime();
    try {
      return holdAnyway(request);
    } finally {
      newCopies.leave(request.blob().bytes(), clock.since(start));
    }
  }

  private Held holdAnyway(HoldRequest request) throws IOException, InterruptedException {
    List<FileStamps.Use> uses =
        request.wanted().stream().map(it -> disk.stamps().use(it.file(), request.stamp())).toList();
    try {
      if (!request.enclosed().isEmpty()) {
        keepEnclosed(request);
      } else if (request.mode() != Mode.LOOK) {
        confirmOrFetchOnce(request);
      } else {
        for (Wanted it : request.wanted()) {
          if (!disk.confirm(it.file(), it.blob(), false)) {
            return new Held(disk.isInDoubt(it.file()) ? Copy.IN_DOUBT : Copy.ABSENT, null);
          }
        }
      }
    } finally {
      uses.forEach(FileStamps.Use::close);
    }
    return new Held(Copy.HERE, ProtocolLog.sendConfirmation(request.replyTo()));
  }

  private void confirmOrFetchOnce(HoldRequest request) throws IOException, InterruptedException {
    // Two nodes may ask for the same repair. Let it be fetched once, but let nothing urgent wait
    // for a throttled copy.
    var key = new Fetch(request.file(), request.mode() == Mode.PACED_REPAIR);
    if (key.paced()) {
      awaitArrival(key.file(), LONGEST_FETCH);
    }
    var mine = new CountDownLatch(1);
    for (CountDownLatch other; (other = fetching.putIfAbsent(key, mine)) != null; ) {
      if (!clock.await(LONGEST_FETCH, other::await)) {
        throw new IOException("still fetching " + request.file());
      }
    }
    try {
      var absent = new ArrayList<Wanted>();
      for (Wanted it : request.wanted()) {
        if (!disk.confirm(it.file(), it.blob(), true)) {
          absent.add(it);
        }
      }
      if (!absent.isEmpty()) {
        fetch(request, absent, key.paced());
      }
    } finally {
      fetching.remove(key);
      mine.countDown();
    }
  }

  /** Waits for a copy that is on its way here at full speed, as a new run's third one often is. */
  void awaitArrival(FileName file, Duration limit) throws InterruptedException {
    if (fetching.get(new Fetch(file, false)) instanceof CountDownLatch fetch) {
      clock.<Boolean>await(limit, fetch::await);
    }
  }

  private void keepEnclosed(HoldRequest request) throws IOException {
    requireRoom(request, request.wanted().getFirst());
    keep(request.enclosed(), request.stamp());
  }

  private void keep(List<HoldRequest.Enclosed> files, long stamp) throws IOException {
    var spools = new LinkedHashMap<FileName, HashedFile>();
    try {
      for (HoldRequest.Enclosed sent : files) {
        spools.put(sent.file(), scratch.write(out -> out.write(sent.content())));
        if (!spools.get(sent.file()).blob().hash().equals(sent.file().hash())) {
          throw new Unavailable(sent.file() + " was damaged on its way");
        }
      }
      disk.keep(spools, stamp);
    } finally {
      for (HashedFile spool : spools.values()) {
        spool.close();
      }
    }
  }

  private void requireRoom(HoldRequest request, Wanted wanted) throws Unavailable {
    FileName file = wanted.file();
    boolean isNewHere = !Files.isDirectory(disk.folders().path(file).getParent());
    if (isNewHere && stopping && peers.workers().size() > request.sources().size()) {
      throw new Unavailable("this node is stopping");
    }
    // A folder is no sign that the run is here, since a report alone may have made it.
    boolean mayUseReserve = request.owed() || Files.exists(disk.folders().path(file));
    boolean isRepair =
        request.mode() == HoldRequest.Mode.REPAIR
            || request.mode() == HoldRequest.Mode.PACED_REPAIR;
    long room = isRepair ? scratch.bytesAboveReserve() : scratch.freeBytes();
    if (!mayUseReserve && room < wanted.blob().bytes()) {
      throw new Unavailable("this node's disk is full");
    }
  }

  private void fetch(HoldRequest request, List<Wanted> absent, boolean paced)
      throws IOException, InterruptedException {
    requireRoom(request, absent.getFirst());
    if (paced) {
      throttle.awaitTurn(absent.stream().mapToLong(it -> it.blob().bytes()).toArray());
    }
    Set<FileName> kept = absent.size() > 1 ? fetchTogether(request, absent, paced) : Set.of();
    for (Wanted it : absent) {
      // It may have come another way while this waited for its turn.
      if (!kept.contains(it.file())
          && !(disk.seemsSound(it.file(), it.blob()) && disk.confirm(it.file(), it.blob(), true))) {
        fetchAlone(request, it, paced);
      }
    }
  }

  /** Keeps what the likeliest source has of these files, and returns their names. */
  private Set<FileName> fetchTogether(HoldRequest request, List<Wanted> files, boolean paced)
      throws IOException {
    var sound = new ArrayList<HoldRequest.Enclosed>();
    byte[] list = HttpJson.MAPPER.writeValueAsBytes(files);
    for (Member peer : peers.live(request.sources())) {
      if (sound.isEmpty() && !peers.isSelf(peer.id())) {
        try {
          sound.addAll(
              peers.call(
                  peer,
                  SMALL_FILES + (paced ? "?paced=1" : ""),
                  list,
                  SILENCE,
                  in -> soundAmong(files, in)));
        } catch (IOException e) {
          LOG.debug("{} sends no files now", peer.id(), e);
        }
      }
    }
    keep(sound, request.stamp());
    return sound.stream().map(HoldRequest.Enclosed::file).collect(Collectors.toSet());
  }

  private static List<HoldRequest.Enclosed> soundAmong(List<Wanted> files, InputStream endToEnd)
      throws IOException {
    var sound = new ArrayList<HoldRequest.Enclosed>();
    for (Wanted it : files) {
      byte[] content = endToEnd.readNBytes((int) it.blob().bytes());
      if (Sha256.of(content).equals(it.blob())) {
        sound.add(new HoldRequest.Enclosed(it.file(), content));
      }
    }
    return sound;
  }

  private void fetchAlone(HoldRequest request, Wanted wanted, boolean paced) throws IOException {
    FileName file = wanted.file();
    var whole = new FileSlice(file.toString(), 0, wanted.blob());
    try (HashedFile spool =
        fromPeers(whole, request.sources(), paced, SliceReader.toScratch(whole, scratch))) {
      disk.keep(file, spool, request.stamp());
    }
  }

  /** From the first of these nodes that has a sound copy. */
  <T> T fromPeers(FileSlice slice, List<String> nodes, boolean paced, SliceReader.Sink<T> sink)
      throws IOException {
    FileName file = FileName.parse(slice.file());
    String where = file.run() + "/" + file.leaf();
    String path =
        SliceReader.isWhole(slice)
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
