package io.cutcheck.cluster.store;

import io.cutcheck.cluster.common.CrashPoint;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.PeerEndpoint;
import io.cutcheck.cluster.peer.PeerEndpoint.Request;
import io.cutcheck.cluster.store.disk.SiblingFiles;
import io.cutcheck.cluster.store.repair.CatchUp;
import io.cutcheck.cluster.store.repair.RepairGroups;
import io.cutcheck.cluster.store.repair.RepairScan;
import io.cutcheck.cluster.store.replication.HoldDispatcher;
import io.cutcheck.cluster.store.replication.HoldRequest;
import io.cutcheck.cluster.store.replication.RepairThrottle;
import io.cutcheck.cluster.store.replication.ReplicaFetcher;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The calls that replicas make to each other. */
record ReplicaEndpoints(HoldDispatcher holders, RepairScan survey, RepairThrottle throttle) {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaEndpoints.class);
  private static final int MOST_BYTES = 2 * Pack.MOST_BYTES;

  List<PeerEndpoint> all() {
    return List.of(
        survey.terms().endpoint(),
        holders.disk().formerIds().endpoint(),
        new SiblingFiles(holders.peers(), holders.disk()).endpoint(),
        PeerEndpoint.get(ReplicaFetcher.FILES + "{run}/{file}", this::file),
        PeerEndpoint.get(ReplicaFetcher.SLICES + "{run}/{file}", this::slice),
        PeerEndpoint.post(ReplicaFetcher.SCRUB + "{run}/{file}", this::scrub),
        PeerEndpoint.post(ReplicaFetcher.SMALL_FILES, this::smallFiles),
        PeerEndpoint.post(HoldRequest.PATH, this::hold),
        PeerEndpoint.post(
            HoldDispatcher.RELAY,
            call -> holders.serve(call.json(HoldDispatcher.Relay.class, MOST_BYTES))),
        PeerEndpoint.post(RepairScan.DEAL, this::takeRepairs),
        PeerEndpoint.get(
            CatchUp.LACKING,
            _ ->
                survey
                    .repairs()
                    .filesWithFewerThan(survey.terms().copies(), CatchUp.MOST_LACKING)));
  }

  private PeerEndpoint.Download file(Request call) throws Unavailable {
    return new PeerEndpoint.Download(
        path(call, holders.disk()::toSend),
        call.number("paced", 0) > 0 ? throttle::paced : in -> in);
  }

  /** End to end, with zeros for what can't be read here. The caller checks each by its hash. */
  private byte[] smallFiles(Request call) throws IOException {
    List<HoldRequest.Wanted> files = List.of(call.json(HoldRequest.Wanted[].class, MOST_BYTES));
    long bytes = files.stream().mapToLong(it -> it.blob().bytes()).sum();
    if (bytes > RepairGroups.MOST_BYTES) {
      throw new Unavailable(bytes + " bytes are too many for one call");
    }
    var all = new byte[(int) bytes];
    int offset = 0;
    for (HoldRequest.Wanted it : files) {
      try (InputStream in = Files.newInputStream(holders.disk().folders().path(it.file()))) {
        in.readNBytes(all, offset, (int) it.blob().bytes());
      } catch (IOException e) {
        LOG.debug("can't send {}", it.file(), e);
      }
      offset += (int) it.blob().bytes();
    }
    if (call.number("paced", 0) > 0) {
      throttle.paceSending(all.length);
    }
    return all;
  }

  private byte[] slice(Request call) throws IOException {
    try (InputStream in =
        SliceReader.open(path(call, holders.disk()::uncheckedPart), call.number("offset", 0))) {
      return in.readNBytes((int) Math.min(Pack.MOST_BYTES_A_PART, call.number("bytes", 0)));
    }
  }

  private static Path path(Request call, Function<FileName, Optional<Path>> copy)
      throws Unavailable {
    return FileName.of(call.name("run"), call.name("file"))
        .flatMap(copy)
        .orElseThrow(() -> new Unavailable("there is no such file here"));
  }

  private HoldRequest.Held hold(Request call) throws IOException, InterruptedException {
    HoldRequest request = call.json(HoldRequest.class, MOST_BYTES);
    HoldRequest.Held held = holders.serve(request);
    if (request.mode() != HoldRequest.Mode.LOOK) {
      CrashPoint.COPY_KEPT.reach();
    }
    return held;
  }

  private boolean takeRepairs(Request call) throws IOException {
    call.json(RepairScan.Dealt.class, MOST_BYTES).files().forEach(survey::accept);
    return true;
  }

  private Void scrub(Request call) {
    FileName.of(call.name("run"), call.name("file")).ifPresent(holders.disk()::sound);
    return null;
  }
}
