package io.cutcheck.previous.reports;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.previous.catalog.CatalogJson;
import io.cutcheck.previous.catalog.CheckId;
import io.cutcheck.previous.catalog.CheckRecord;
import io.cutcheck.previous.catalog.CheckTiming;
import io.cutcheck.previous.catalog.RunEntry;
import io.cutcheck.previous.catalog.RunManifest;
import io.cutcheck.previous.catalog.RunRecord;
import io.cutcheck.previous.catalog.RunTransaction;
import io.cutcheck.previous.catalog.SharedRecords;
import io.cutcheck.previous.catalog.Znode;
import io.cutcheck.previous.catalog.ZnodeOp;
import io.cutcheck.previous.catalog.ZnodeTree;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.previous.simulation.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Random uploads, checks, deletions and rebuilds, against a model that knows who has asked. */
@Isolated
class SharedRunHistoriesTest {
  private static final List<String> RUNS = List.of("a", "b", "c");
  private static final List<String> BATCHES = List.of("mon", "tue", "wed");
  private static final List<String> SUITES = List.of("s", "t");
  private static final CheckRecord REPORT =
      new CheckRecord(null, null, Sha256.of(new byte[1]), "n", false);

  /** With older nodes, which leave no entries, a check that was asked by name may be in doubt. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFailureCountsForANightThatHasAskedItButNeverIfOnlyALaterOneHas(boolean mixed) {
    SimulatedCluster.playMany(
        100,
        cluster -> {
          var node = cluster.start("a", "");
          node.catalog().open();
          var history = new History(node.catalog(), node.tree(), cluster.random(), mixed);
          for (int step = 1; step <= 30; step++) {
            cluster.clock().sleep(Duration.ofSeconds(1));
            history.call(step);
            history.verify();
          }
        });
  }

  private static final class History {
    private final Catalog catalog;
    private final ZnodeTree tree;
    private final RandomGenerator random;
    private final boolean mixed;
    private final BatchSuites suites;
    private final List<String> calls = new ArrayList<>();

    /** The step at which each batch began. */
    private final Map<String, Integer> began = new HashMap<>();

    /** For each check, the first step at which a batch began that has asked it. */
    private final Map<CheckId, Integer> known = new HashMap<>();

    /** Batch, run and suite. */
    private final Set<List<String>> byName = new HashSet<>();

    History(Catalog catalog, ZnodeTree tree, RandomGenerator random, boolean mixed) {
      this.catalog = catalog;
      this.tree = tree;
      this.random = random;
      this.mixed = mixed;
      suites = new BatchSuites(catalog);
    }

    void call(int step) throws Unavailable {
      String run = any(RUNS);
      String batch = any(BATCHES);
      String suite = any(SUITES);
      boolean older = mixed && random.nextBoolean();
      String kind = any(List.of("ask", "ask", "ask", "add", "add", "all", "delete", "rebuild"));
      calls.add(String.join(" ", kind, run, batch, suite, older ? "older" : "current"));
      switch (kind) {
        case "ask", "add" -> {
          began.putIfAbsent(batch, step);
          upload(run, batch, "ask".equals(kind) ? suite : null, older);
        }
        case "all" -> askAll(batch, suite, older);
        case "delete" -> delete(batch);
        default -> rebuild(older);
      }
    }

    private String any(List<String> names) {
      return names.get(random.nextInt(names.size()));
    }

    private void upload(String name, String batch, String suite, boolean older) throws Unavailable {
      if (suite != null) {
        catalog.bindings().bind(batch, suite, suite);
        if (!older) {
          suites.beforeAsking(List.of(name), suite, batch);
        }
      }
      if (!older) {
        suites.beforeJoining(name, batch, suite);
      }
      RunEntry run = catalog.runs().read(name);
      var first = new RunRecord(REPORT.file(), List.of("a"), List.of(), 1, 1, 1, true, "", 0, 1);
      RunRecord record = (run.exists() ? run.record() : first).renewed(0, batch);
      RunTransaction change = catalog.change(run).put(record, batch, older ? null : suite);
      assertThat((suite == null ? change : ask(change, name, batch, suite)).commit()).isTrue();
      if (older && record.batches().size() == 2 && run.record().batches().size() == 1) {
        forgetWords(name, record.batches().getFirst());
      }
    }

    /** An older node would not have written those of the first batch. */
    private void forgetWords(String run, String batch) throws Unavailable {
      for (String shard : tree.children("/batches/" + batch)) {
        String path = "/batches/%s/%s/%s".formatted(batch, shard, run);
        byte[] data = tree.read(List.of(path)).getFirst().map(Znode::data).orElse(new byte[0]);
        if (new String(data, UTF_8).contains("+joined")) {
          tree.commit(List.of(new ZnodeOp(ZnodeOp.Type.SET, path, new byte[0], -1)));
        }
      }
    }

    private RunTransaction ask(RunTransaction change, String run, String batch, String suite)
        throws Unavailable {
      var id = new CheckId(run, suite);
      known.merge(id, began.get(batch), Math::min);
      byName.add(List.of(batch, run, suite));
      return catalog.checks().read(id).isPresent() ? change : change.add(id, REPORT);
    }

    private void askAll(String batch, String suite, boolean older) throws Unavailable {
      if (!began.containsKey(batch)) {
        return;
      }
      catalog.bindings().bind(batch, suite, suite);
      List<String> runs = catalog.batches().runs(batch);
      if (!older) {
        suites.beforeAsking(runs, suite, batch);
      }
      for (String run : runs) {
        ask(catalog.change(catalog.runs().read(run)), run, batch, suite).commit();
      }
      if (!older) {
        suites.afterAsking(runs, suite, batch);
      }
    }

    private void delete(String batch) throws Unavailable {
      for (String name : catalog.batches().runs(batch)) {
        RunEntry run = catalog.runs().read(name);
        if (run.record().batches().size() == 1) {
          catalog.deleteRun(name);
          known.keySet().removeIf(id -> id.run().equals(name));
        } else {
          catalog.change(run).put(run.record().without(batch)).commit();
        }
      }
      catalog.batches().expire(batch, Long.MAX_VALUE);
      catalog.bindings().remove(batch);
      began.remove(batch);
      byName.removeIf(it -> it.getFirst().equals(batch));
    }

    private void rebuild(boolean older) throws Unavailable {
      SharedRecords copy = catalog.archive().sharedRecords();
      var manifests = new ArrayList<RunManifest>();
      for (String run : RUNS) {
        catalog.archive().manifest(run).ifPresent(manifests::add);
        catalog.deleteRun(run);
      }
      for (String batch : BATCHES) {
        var gone = new ArrayList<ZnodeOp>();
        String path = "/batches/" + batch;
        for (String child : tree.children(path)) {
          gone.add(new ZnodeOp(ZnodeOp.Type.DELETE, path + "/" + child, null, -1));
        }
        gone.add(new ZnodeOp(ZnodeOp.Type.DELETE, path, null, -1));
        assertThat(tree.commit(gone)).isEqualTo(began.containsKey(batch));
        catalog.bindings().remove(batch);
      }
      for (RunManifest saved : manifests) {
        ObjectNode json = CatalogJson.MAPPER.valueToTree(saved);
        json.remove(older ? List.of("askedBefore") : List.of());
        RunManifest manifest = CatalogJson.MAPPER.convertValue(json, RunManifest.class);
        catalog.archive().restoreStarts(manifest);
        RunEntry absent = catalog.runs().read(saved.run());
        assertThat(catalog.archive().restoreSome(absent, manifest, Set.of(), "a").get().commit())
            .isTrue();
      }
      catalog.archive().restore(copy);
    }

    void verify() throws Unavailable {
      for (String batch : BATCHES) {
        for (String suite : SUITES) {
          for (CheckTiming timing : CheckTiming.ofShared(catalog, batch, suite, RUNS)) {
            Integer since = known.get(new CheckId(timing.run(), suite));
            String what = "%s in %s after %s".formatted(suite, timing, calls);
            if (since != null && !timing.isInDoubt() && since > began.get(batch)) {
              throw new AssertionError("a false pass for " + batch + ": " + what);
            }
            if (!mixed && byName.contains(List.of(batch, timing.run(), suite))) {
              assertThat(timing.isOwn() && !timing.isInDoubt()).as(batch + ": " + what).isTrue();
            }
          }
        }
      }
    }
  }
}
