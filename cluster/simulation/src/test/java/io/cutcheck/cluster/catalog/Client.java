package io.cutcheck.cluster.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutcheck.cluster.catalog.batch.BatchRow;
import io.cutcheck.cluster.catalog.batch.BatchTable;
import io.cutcheck.cluster.catalog.batch.Rejections;
import io.cutcheck.cluster.catalog.call.Call;
import io.cutcheck.cluster.catalog.check.CheckRow;
import io.cutcheck.cluster.catalog.check.Failure;
import io.cutcheck.cluster.catalog.check.Findings;
import io.cutcheck.cluster.catalog.check.Results;
import io.cutcheck.cluster.catalog.cluster.ClusterState;
import io.cutcheck.cluster.catalog.cluster.Tick;
import io.cutcheck.cluster.catalog.file.StoredFile;
import io.cutcheck.cluster.catalog.job.Publish;
import io.cutcheck.cluster.catalog.lifecycle.Reject;
import io.cutcheck.cluster.catalog.lifecycle.Upload;
import io.cutcheck.cluster.catalog.lifecycle.UploadOutcome;
import io.cutcheck.cluster.catalog.lookup.ClusterOverview;
import io.cutcheck.cluster.catalog.node.Join;
import io.cutcheck.cluster.catalog.node.NodeLimits;
import io.cutcheck.cluster.catalog.node.NodeRow;
import io.cutcheck.cluster.catalog.order.DueWork;
import io.cutcheck.cluster.catalog.order.OrderRow;
import io.cutcheck.cluster.catalog.order.StartOrder;
import io.cutcheck.cluster.catalog.queue.CheckTable;
import io.cutcheck.cluster.catalog.run.RunFacts;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.catalog.run.RunTable;
import io.cutcheck.cluster.catalog.run.RunUpload;
import io.cutcheck.cluster.catalog.run.Unvalidated;
import io.cutcheck.cluster.catalog.suite.StoreSuite;
import io.cutcheck.cluster.catalog.suite.SuiteChoice;
import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.common.Prefixes;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.simulation.Recount;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Makes the commands that nodes would, with as little to say as a test can get by on. */
public final class Client {
  public static final List<String> NODES = List.of("n1", "n2", "n3");
  public static final int QUESTIONS = 2;

  /** At the end of some logs, it makes another tar of them. */
  public static final String ANEW = " in another tar";

  public static final Duration RETENTION = Duration.ofMinutes(3);

  public static final NodeLimits LIMITS = new NodeLimits(10, 10, 10, 10, 1000);

  public final MemoryCatalog catalog;
  public boolean certifies = true;
  private long serial;

  public Client() {
    this(new MemoryCatalog());
  }

  public Client(MemoryCatalog catalog) {
    this.catalog = catalog;
    NODES.forEach(
        node ->
            run(new Join(new NodeRow(node, 1, URI.create("http://" + node), "", true, 1, true))));
    catalog.commit(
        tx -> {
          ClusterState.setRetention(tx, RETENTION);
          return null;
        });
    run(edit("first"));
  }

  public <R> R run(Command<R> command) {
    try {
      return catalog.execute(command);
    } catch (Unavailable e) {
      throw (Refusal) e.getCause();
    }
  }

  /** Leaves what is due undone. */
  public <R> R runAlone(Command<R> command) {
    return catalog.commit(command::apply);
  }

  /** One step of what is due. */
  public void workOff() {
    catalog.commit(
        tx -> {
          DueWork.step(tx);
          return null;
        });
  }

  /** With a token that has these prefixes. */
  public Call as(String... prefixes) {
    return now().by("team", new Prefixes(List.of(prefixes)), Instant.EPOCH);
  }

  public Call now() {
    return Call.at(catalog.position());
  }

  public StoreSuite edit(String text) {
    return new StoreSuite(now(), StoreSuite.Mode.EDIT, "s", text, QUESTIONS, 1 << 30);
  }

  public StoredFile file(String content) {
    return new StoredFile("f" + ++serial, blob(content), NODES, catalog.position());
  }

  public static Blob blob(String content) {
    return Sha256.of(content.getBytes(UTF_8));
  }

  public Upload upload(String run, String batch) {
    return upload(run, "logs", batch, SuiteChoice.of("s"), Map.of());
  }

  /** As a node does it, which compares the logs with those that have the name. */
  public Upload upload(
      String run, String logs, String batch, SuiteChoice suite, Map<String, String> tags) {
    RunRow same = stored(run).filter(old -> old.facts().tar().equals(blob(logs))).orElse(null);
    StoredFile file = same == null || same.isLost() ? file(logs) : null;
    var upload =
        new RunUpload(
            now(),
            run,
            ++serial,
            same == null ? 0 : same.id(),
            file == null ? null : file.whole(),
            new RunFacts(blob(logs), 1, 1, 1, true),
            blob(logs).hash(),
            "",
            batch,
            suite,
            tags,
            Map.of(),
            List.of(),
            blob(logs.replace(ANEW, "")).hash(),
            false);
    return new Upload(file, List.of(upload));
  }

  /** The upload as a node sends it that has not read the logs. */
  public static Upload unread(Upload upload, Call call) {
    return unread(upload, call, true);
  }

  public static Upload unread(Upload upload, Call call, boolean early) {
    RunUpload run = upload.runs().getFirst();
    var reading = new Unvalidated(LIMITS, List.of(), run.batch() != null, false, false);
    return new Upload(
        upload.file(),
        List.of(
            new RunUpload(
                call,
                run.run(),
                run.nonce(),
                run.sameAs(),
                run.logs(),
                RunFacts.guess(run.facts().tar(), 1, reading),
                run.receivedHash(),
                "",
                run.batch(),
                run.suite(),
                run.tags(),
                Map.of(),
                List.of(),
                run.sameAs() == 0 ? null : run.digest(),
                early)));
  }

  public UploadOutcome.Kind send(Upload upload) {
    return run(upload).getFirst().kind();
  }

  public Reject reject(String run, String batch) {
    return new Reject(now(), batch, run, null, Rejections.problem("malformed", "bad"), "");
  }

  public StartOrder order(OrderRow.Kind kind, String batch) {
    return order(now(), kind, batch);
  }

  public StartOrder order(Call call, OrderRow.Kind kind, String batch) {
    return new StartOrder(
        call, kind, batch, kind == OrderRow.Kind.DELETE ? null : SuiteChoice.of("s"));
  }

  /** Each {@code h} is a failure. */
  public Publish publish(CheckRow check, String statuses) {
    return publish(check, Results.running(0).withStatuses(statuses));
  }

  public Publish publish(CheckRow check, Results results) {
    String statuses = results.statuses();
    StoredFile file = file(statuses);
    List<Failure> failures =
        IntStream.range(0, statuses.length())
            .filter(at -> statuses.charAt(at) == 'h')
            .mapToObj(
                at -> new Failure(at, "print" + at, "failed", "", null, null, null, null, null))
            .toList();
    var findings = new Findings(results, failures, "e", Map.of(), certifies);
    return new Publish(
        file,
        List.of(
            new Publish.Item(check.id(), check.report(), file.whole(), findings, List.of(3L, 5L))));
  }

  public Optional<RunRow> stored(String run) {
    return catalog.inspect(rows -> RunTable.RUNS.get(rows, run));
  }

  public Optional<BatchRow> batch(String name) {
    return catalog.inspect(rows -> BatchTable.BATCHES.get(rows, name));
  }

  public List<CheckRow> checks() {
    return catalog.inspect(rows -> CheckTable.CHECKS.values(rows).toList());
  }

  public void pass(Duration time) {
    LongStream.range(0, time.toMinutes()).forEach(_ -> run(new Tick(60_000)));
  }

  public List<String> alarms() {
    return catalog.inspect(new ClusterOverview()::read).alarms();
  }

  /** Writes a row behind the commands' backs. Null deletes it. */
  public void overwrite(Key key, String json) {
    catalog.commit(
        tx -> {
          tx.write(key, json == null ? null : json.getBytes(UTF_8));
          return null;
        });
  }

  public List<String> problems() {
    return catalog.inspect(Recount::problems);
  }
}
