package io.cutcheck.cluster.store;

import io.cutcheck.cluster.common.CrashPoint;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.PeerEndpoint;
import io.cutcheck.cluster.peer.PeerEndpoint.Request;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** The calls that replicas make to each other. */
record ReplicaEndpoints(Holders holders, Survey survey, RepairThrottle throttle) {
  private static final int MOST_BYTES = 2 << 20;

  List<PeerEndpoint> all() {
    return List.of(
        survey.terms().endpoint(),
        PeerEndpoint.get(ReplicaFetcher.FILES + "{run}/{file}", this::file),
        PeerEndpoint.post(ReplicaFetcher.SCRUB + "{run}/{file}", this::scrub),
        PeerEndpoint.post(Hold.PATH, this::hold),
        PeerEndpoint.post(
            Holders.RELAY, call -> holders.serve(call.json(Holders.Relay.class, MOST_BYTES))),
        PeerEndpoint.post(Survey.DEAL, this::takeRepairs),
        PeerEndpoint.get(
            CatchUp.LACKING,
            _ ->
                survey
                    .repairs()
                    .filesWithFewerThan(survey.terms().copies(), CatchUp.MOST_LACKING)));
  }

  private PeerEndpoint.Download file(Request call) throws Unavailable {
    Path file =
        FileName.of(call.name("run"), call.name("file"))
            .flatMap(holders.disk()::unchecked)
            .orElseThrow(() -> new Unavailable("there is no such file here"));
    return new PeerEndpoint.Download(
        file, call.number("paced", 0) > 0 ? throttle::paced : in -> in);
  }

  private Hold.Held hold(Request call) throws IOException, InterruptedException {
    Hold request = call.json(Hold.class, MOST_BYTES);
    Hold.Held held = holders.serve(request);
    if (request.mode() != Hold.Mode.LOOK) {
      CrashPoint.COPY_KEPT.reach();
    }
    return held;
  }

  private boolean takeRepairs(Request call) throws IOException {
    call.json(Survey.Dealt.class, MOST_BYTES).files().forEach(survey::accept);
    return true;
  }

  private Void scrub(Request call) {
    FileName.of(call.name("run"), call.name("file")).ifPresent(holders.disk()::sound);
    return null;
  }
}
