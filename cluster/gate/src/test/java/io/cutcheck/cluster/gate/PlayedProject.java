package io.cutcheck.cluster.gate;

import io.cutcheck.cluster.catalog.batch.BatchTable;
import io.cutcheck.cluster.catalog.batch.MemberRow;
import io.cutcheck.cluster.catalog.batch.MemberTable;
import io.cutcheck.cluster.catalog.gate.Night;
import io.cutcheck.cluster.gate.DigestService.Request;
import io.cutcheck.view.issues.Fingerprint;
import java.util.HashMap;
import java.util.List;
import java.util.stream.IntStream;

/** A team's use of a {@link PlayedCatalog}. Counts are of the ways of failing x. */
final class PlayedProject {
  static final Baseline PULL = new Baseline(null, "main", null);
  static final Baseline RELEASE = new Baseline("release", null, null);

  final PlayedCatalog played = new PlayedCatalog();
  private int batches;

  static Fingerprint way(int number) {
    return new Fingerprint("x", String.valueOf(number));
  }

  /** Adds runs to a batch, which declares that size. */
  String send(String name, Baseline baseline, int runs, int size, int... failing) throws Exception {
    var counts = new HashMap<Fingerprint, Integer>();
    IntStream.range(0, failing.length).forEach(at -> counts.put(way(at), failing[at]));
    played.add(name, runs, "xy", counts).batches.declare(played.now(), name, baseline, size);
    return name;
  }

  /** Makes a whole batch. */
  String batch(Baseline baseline, int runs, int... failing) throws Exception {
    batches++;
    return send("b" + batches, baseline, runs, runs, failing);
  }

  int gate(Baseline baseline, int runs, int... failing) throws Exception {
    return played.gate(batch(baseline, runs, failing), baseline);
  }

  /** Gates a batch, and leaves its night to be recorded. */
  GateReport judge(String batch) throws Exception {
    return played.gate(played.now(), batch, new Request(Baseline.NONE, false, false));
  }

  void record(Night night) throws Exception {
    played.batches.record(played.now(), night.batch(), "s", night);
  }

  void resolve(int way, String line) throws Exception {
    played.batches.issues().resolve(played.now(), "s", way(way).id(), line);
  }

  void mute(int way, boolean anyCause) throws Exception {
    played.batches.issues().mute(played.now(), "s", way(way).id(), null, anyCause);
  }

  /** Further runs are asked x in this one of its wordings. */
  void reword(int wording) {
    played.use(PlayedCatalog.SUITE.replace("p.x", "p.x" + wording));
  }

  /** Gives the batch's runs the logs that those of any other batch with this seed have. */
  String withLogs(String batch, String seed) {
    played.write(
        tx -> {
          int at = 0;
          for (MemberRow it :
              MemberTable.MEMBERS.values(tx, BatchTable.require(tx, batch).id()).toList()) {
            at++;
            MemberTable.put(
                tx,
                batch,
                new MemberRow(it.run(), it.runId(), seed + at, 1, false, 0, it.tags(), List.of()));
          }
        });
    return batch;
  }
}
