package io.cutcheck.cluster.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.Command;
import io.cutcheck.cluster.catalog.call.Call;
import io.cutcheck.cluster.catalog.check.CheckId;
import io.cutcheck.cluster.catalog.check.CheckRow;
import io.cutcheck.cluster.catalog.check.Findings;
import io.cutcheck.cluster.catalog.check.Results;
import io.cutcheck.cluster.catalog.file.FileRow;
import io.cutcheck.cluster.catalog.file.FileSlice;
import io.cutcheck.cluster.catalog.file.FileTable;
import io.cutcheck.cluster.catalog.file.StoredFile;
import io.cutcheck.cluster.catalog.job.Publish;
import io.cutcheck.cluster.catalog.lifecycle.DeleteRun;
import io.cutcheck.cluster.catalog.lifecycle.Pin;
import io.cutcheck.cluster.catalog.lifecycle.Upload;
import io.cutcheck.cluster.catalog.lifecycle.UploadOutcome;
import io.cutcheck.cluster.catalog.queue.AskQuery;
import io.cutcheck.cluster.catalog.queue.CheckTable;
import io.cutcheck.cluster.catalog.run.RunFacts;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.catalog.run.RunTable;
import io.cutcheck.cluster.catalog.run.RunUpload;
import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.simulation.SimulatedCluster;
import io.cutcheck.cluster.simulation.SimulatedNode;
import io.cutcheck.cluster.store.scratch.HashedFile;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;

/** Uploads one run, gives it reports and deletes it, as a node's pipeline and its jobs would. */
final class RunClient {
  static final int BYTES = 1000;

  private static final int ATTEMPTS = 200;

  /** Runs on the writing node, between storing a file and naming it. */
  interface Interlude {
    StoredFile before(StoredFile file) throws IOException, InterruptedException;
  }

  private final SimulatedCluster cluster;
  private final SimulatedStores stores;
  private final String name;
  private final byte[] logs;
  private final Map<String, byte[]> reports = new TreeMap<>();
  private Interlude interlude = file -> file;
  private int questions;

  RunClient(SimulatedCluster cluster, SimulatedStores stores, String name) {
    this(cluster, stores, name, BYTES);
  }

  RunClient(SimulatedCluster cluster, SimulatedStores stores, String name, int bytes) {
    this.cluster = cluster;
    this.stores = stores;
    this.name = name;
    logs = Arrays.copyOf(name.getBytes(UTF_8), bytes);
  }

  String name() {
    return name;
  }

  byte[] logs() {
    return logs.clone();
  }

  RunClient with(Interlude between) {
    interlude = between;
    return this;
  }

  Optional<RunRow> row() {
    return stores.catalog().inspect(rows -> RunTable.RUNS.get(rows, name));
  }

  FileRow logsFile() {
    FileSlice slice = row().orElseThrow().logs();
    return stores.catalog().inspect(rows -> FileTable.locate(rows, slice).file());
  }

  void upload() throws InterruptedException {
    persist(this::tryUpload);
  }

  /** Uploads so many new runs in one file. */
  static List<RunClient> uploadPack(
      SimulatedCluster cluster,
      SimulatedStores stores,
      String prefix,
      int count,
      Interlude interlude)
      throws InterruptedException {
    List<RunClient> runs =
        IntStream.range(0, count)
            .mapToObj(at -> new RunClient(cluster, stores, prefix + at))
            .toList();
    var pack = new Pack();
    runs.forEach(run -> pack.add(run.logs, Sha256.of(run.logs)));
    RunClient first = runs.getFirst();
    first.persist(
        node ->
            first.attempt(
                node,
                () -> {
                  RunStore store = stores.of(node);
                  var call = Call.at(stores.catalogOf(node).barrier());
                  try (HashedFile logs = store.scratch().write(pack::writeTo)) {
                    StoredFile file =
                        interlude.before(store.storeTrace(Pack.newFolder(cluster.random()), logs));
                    var items = new ArrayList<RunUpload>();
                    for (RunClient run : runs) {
                      items.add(
                          run.item(
                              call,
                              run.row().map(RunRow::id).orElse(0L),
                              pack.slices(file).get(items.size())));
                    }
                    return first.naming(node, file, new Upload(file, items)).stream()
                        .allMatch(UploadOutcome::acknowledges);
                  }
                }));
    return runs;
  }

  boolean tryUpload(SimulatedNode node) throws InterruptedException {
    return attempt(node, () -> uploadOn(node));
  }

  /** Runs in the node's process. */
  boolean uploadOn(SimulatedNode node) throws IOException, InterruptedException {
    RunStore store = stores.of(node);
    Catalog catalog = stores.catalogOf(node);
    var call = Call.at(catalog.barrier());
    try (HashedFile tar = store.scratch().spool(new ByteArrayInputStream(logs), logs.length)) {
      RunRow old = row().orElse(null);
      long sameAs = old == null ? 0 : old.id();
      if (old != null && !old.isLost()) {
        store.confirmTrace(old.logs(), tar);
        return isAcknowledged(catalog.execute(upload(node, call, sameAs, null)));
      }
      StoredFile file = interlude.before(store.storeTrace(name, tar));
      return isAcknowledged(naming(node, file, upload(node, call, sameAs, file)));
    }
  }

  private Upload upload(SimulatedNode node, Call call, long sameAs, StoredFile file) {
    return new Upload(file, List.of(item(call, sameAs, file == null ? null : file.whole())));
  }

  RunUpload item(Call call, long sameAs, FileSlice slice) {
    Blob tar = Sha256.of(logs);
    return new RunUpload(
        call,
        name,
        cluster.random().nextLong(),
        sameAs,
        slice,
        slice == null ? null : new RunFacts(tar, 1, 1, 1, true),
        tar.hash(),
        "",
        null,
        null,
        Map.of(),
        Map.of(),
        List.of());
  }

  private static boolean isAcknowledged(List<UploadOutcome> outcomes) {
    UploadOutcome.Kind kind = outcomes.getFirst().kind();
    return kind == UploadOutcome.Kind.CREATED || kind == UploadOutcome.Kind.SAME;
  }

  /** Returns the name of the check. */
  String publish() throws InterruptedException {
    String question = "question " + questions++;
    persist(node -> attempt(node, () -> publishOn(node, question)));
    return CheckId.adHocName(CheckId.keyOf(question));
  }

  boolean tryPublish(SimulatedNode node) throws InterruptedException {
    String question = "question " + questions++;
    return attempt(node, () -> publishOn(node, question));
  }

  boolean publishOn(SimulatedNode node, String question) throws IOException, InterruptedException {
    Catalog catalog = stores.catalogOf(node);
    var ask = new AskQuery(Call.at(catalog.barrier()), name, question, Long.MAX_VALUE);
    CheckRow check = catalog.execute(ask).orElse(null);
    FileSlice slice = row().map(RunRow::logs).orElse(null);
    if (check == null || slice == null) {
      return false;
    }
    byte[] report = (name + " " + question).getBytes(UTF_8);
    if (check.report() == null) {
      StoredFile file = interlude.before(stores.of(node).save(name, slice, report));
      Findings found = Findings.none(1).with(Results.running(1).withStatuses("n"));
      var item = new Publish.Item(check.id(), null, file.whole(), found, List.of());
      if (naming(node, file, new Publish(file, List.of(item))).getFirst()
          != Publish.Outcome.RECORDED) {
        return false;
      }
    }
    reports.put(check.id().name(), report);
    return true;
  }

  private <R> R naming(SimulatedNode node, StoredFile file, Command<R> command) throws Unavailable {
    try {
      return stores.catalogOf(node).execute(command);
    } catch (Unavailable e) {
      stores.of(node).discard(file);
      throw e;
    }
  }

  CheckRow check(String check) {
    long id = row().orElseThrow().id();
    return stores.catalog().inspect(rows -> CheckTable.CHECKS.get(rows, id, check)).orElseThrow();
  }

  void pin() throws Unavailable {
    stores.catalog().execute(new Pin(Call.at(stores.catalog().position()), name, true));
  }

  void delete() throws InterruptedException {
    reports.clear();
    persist(
        node ->
            attempt(
                node,
                () -> {
                  node.catalog().execute(new DeleteRun(Call.at(node.catalog().barrier()), name));
                  return true;
                }));
  }

  /** Its logs and every acknowledged report, through every node that runs. */
  void assertReadable() throws IOException, InterruptedException {
    FileSlice slice = row().orElseThrow().logs();
    assertThat(slice).as("the logs of " + name).isNotNull();
    for (SimulatedNode node : cluster.nodes().stream().filter(stores::isReady).toList()) {
      RunStore store = stores.of(node);
      assertThat(node.call(() -> store.bytes(slice))).isEqualTo(logs);
      if (store.scratch().freeBytes() > 0) {
        assertThat(node.call(() -> store.read(slice, Files::readAllBytes))).isEqualTo(logs);
      }
      for (var report : reports.entrySet()) {
        FileSlice stored = check(report.getKey()).report();
        assertThat(stored).as("a report of " + name).isNotNull();
        assertThat(node.call(() -> store.bytes(stored))).isEqualTo(report.getValue());
      }
    }
  }

  private interface Attempt {
    boolean on(SimulatedNode node) throws InterruptedException;
  }

  private void persist(Attempt attempt) throws InterruptedException {
    for (int i = 0; !attempt.on(stores.anyNode()); i++) {
      assertThat(i).as("attempts for " + name).isLessThan(ATTEMPTS);
      cluster.clock().sleep(Duration.ofMillis(500));
    }
  }

  private boolean attempt(SimulatedNode node, Callable<Boolean> work) throws InterruptedException {
    try {
      return stores.isReady(node) && node.call(work);
    } catch (IOException e) {
      return false;
    }
  }
}
