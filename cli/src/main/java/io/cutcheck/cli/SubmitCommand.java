package io.cutcheck.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutcheck.cluster.catalog.suite.SuiteVersion;
import io.cutcheck.cluster.client.BatchUploader;
import io.cutcheck.cluster.client.BatchUploader.NamedResult;
import io.cutcheck.cluster.client.ClusterClient;
import io.cutcheck.cluster.client.ClusterException;
import io.cutcheck.cluster.client.GateClient;
import io.cutcheck.cluster.client.UploadOptions;
import io.cutcheck.cluster.client.UploadResult;
import io.cutcheck.cluster.common.NameRule;
import io.cutcheck.cluster.common.S3Location;
import io.cutcheck.cluster.jobs.TraceLoader;
import io.cutcheck.query.Rejection;
import io.cutcheck.query.RunResult;
import io.cutcheck.query.Suite;
import io.cutcheck.trace.RunSource;
import io.cutcheck.view.SavedPage;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadPoolExecutor;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "submit",
    description = "Upload runs to a cluster and have them checked there.",
    customSynopsis = "cutcheck submit RUN... --server URL[,URL...] --suite FILE [OPTIONS]",
    sortOptions = false,
    footerHeading = "%nExamples:%n",
    footer = {
      "  cutcheck submit night/* --server http://a:7700,http://b:7700 --suite suite.toml \\",
      "    --batch 2027-01-04 --wait",
      "  cutcheck submit --server http://a:7700 --suite new.toml --batch 2027-01-04 --wait",
      "",
      "With no RUN, the suite is asked of the runs that the batch already has."
    })
final class SubmitCommand implements Callable<Integer> {
  private static final int MOST_UPLOADS = 64;
  private static final int REPORTS_AT_ONCE = 16;

  /** A run on its way. Its logs are absent, and its path null, unless it is on this machine. */
  private record Item(String name, Path path, Optional<RunSource> logs, Future<RunResult> result) {}

  @Spec private CommandSpec spec;

  @Parameters(
      paramLabel = "RUN",
      description =
          "A folder of logs, or a tar of one. With s3://BUCKET/PATH, whose last part may have a *,"
              + " the cluster fetches it.")
  private List<String> runs = List.of();

  @Mixin private ServerOptions servers;

  @Option(
      names = "--suite",
      required = true,
      paramLabel = "FILE",
      description =
          "A TOML file of queries. It is stored under the file's name, as a draft if that name"
              + " has other questions or an option alters them.")
  private Path suiteFile;

  @Mixin private SuiteOverrideOptions suiteOptions;

  @Option(
      names = "--batch",
      paramLabel = "NAME",
      description =
          "The batch that the runs join. A run whose name another batch has is stored as RUN@NAME.")
  private String batch;

  @Option(
      names = "--runs",
      paramLabel = "N",
      description = "How many runs the batch will have in all. Until it has, it can't pass a gate.")
  private Integer declaredRuns;

  @Mixin private TagOption tags;

  // Gains the verdicts and their exit code (not measured). Off so that an uploader can leave once
  // its runs are safe; exit 0 then says only that. Turn it on wherever the exit code gates
  // something. No journal entry covers it.
  @Option(names = "--wait", description = "Wait for the verdicts, and exit as check does.")
  private boolean await;

  @Mixin private GateOptions gateOptions;

  @Mixin private FailureLimit failureLimit;

  @Mixin private ResultOptions output;

  // Gains a report that `verify` replays without the engine. Off because it is large and slow: 16 s
  // on a full-size run. Turn it on to keep or hand over the evidence. See journal/proofs.md.
  @Option(names = "--proofs", description = "Add each verdict's full evidence to the JSON.")
  private boolean proofs;

  @Option(
      names = "--parallel",
      paramLabel = "N",
      description = "Uploads at once (default: twice the cluster's cores, at most 64).")
  private int parallel;

  @Option(
      names = "--patience",
      paramLabel = "TIME",
      defaultValue = "60s",
      converter = NodeCommand.Time.class,
      description = "Give up when the cluster has served nothing for this long (default: 60s).")
  private Duration patience;

  private ClusterClient cluster;
  private String suite;

  @Override
  public Integer call() throws IOException, InterruptedException {
    checkUsage();
    SuiteFile asked = SuiteFile.read(suiteFile, suiteOptions.overrides());
    PrintWriter err = spec.commandLine().getErr();
    ThreadPoolExecutor uploaders = null;
    ExecutorService readers = pool(REPORTS_AT_ONCE);
    try (ClusterClient client = servers.connect(servers.urls(), patience)) {
      cluster = client;
      declare();
      suite = store(asked.toml());
      err.println("cutcheck: the suite is stored under the name \"" + suite + "\"");
      uploaders = pool(parallel > 0 ? parallel : usualParallel());
      failureLimit.watch(cluster, batch, suite, runs.isEmpty() ? null : stopper(uploaders));
      return print(asked.suite(), runs.isEmpty() ? recheck(readers) : upload(uploaders, readers));
    } catch (ClusterException e) {
      if (e.isRefusal()) {
        throw new UsageError("cutcheck: " + e.getMessage());
      }
      throw e;
    } finally {
      readers.shutdownNow();
      Optional.ofNullable(uploaders).ifPresent(ExecutorService::shutdownNow);
    }
  }

  /**
   * Stores the questions, and returns the name of their version. The file as written may become the
   * meaning of a free name. What the command line has altered is nobody else's idea of that file,
   * so it is always a draft.
   */
  private String store(String toml) throws IOException, InterruptedException {
    if (!suiteOptions.anyGiven()) {
      return cluster.draftSuite(SuiteFile.nameOf(suiteFile), toml);
    }
    String draft = SuiteVersion.draft(SuiteFile.nameOf(suiteFile), toml).exactName();
    cluster.putSuite(draft, toml);
    return draft;
  }

  /** It comes before the uploads, so that a batch is short if they never all happen. */
  private void declare() throws IOException, InterruptedException {
    if (batch == null) {
      return;
    }
    GateClient.Reference reference = gateOptions.reference();
    if (reference.namesALine() || declaredRuns != null) {
      var gate = new GateClient(cluster, batch);
      if (runs.isEmpty()) {
        gate.describe(); // A misspelt name must not make a batch.
      }
      gate.declare(reference, declaredRuns);
    }
  }

  private Queue<Item> upload(ExecutorService uploaders, ExecutorService readers)
      throws IOException, InterruptedException {
    var uploader =
        new BatchUploader(
            cluster, new UploadOptions(suite, batch, tags.tags(), suiteOptions.anyGiven()));
    var items = new ArrayDeque<Item>();
    for (String argument : runs) {
      if (S3Location.isOne(argument)) {
        for (S3Location run : BucketRuns.expand(argument, cluster)) {
          items.add(
              item(
                  run.name(),
                  null,
                  Optional.empty(),
                  uploaders.submit(() -> uploader.upload(run)),
                  readers));
        }
      } else {
        Path path = Path.of(argument);
        RunSource logs = InputFiles.run(path);
        items.add(
            item(
                logs.name(),
                path,
                Optional.of(logs),
                uploaders.submit(() -> uploader.upload(logs.name(), path)),
                readers));
      }
    }
    return items;
  }

  private Queue<Item> recheck(ExecutorService readers) throws IOException, InterruptedException {
    JsonNode members = cluster.get("/v1/batches/" + batch);
    cluster.checkBatch(batch, suite, suiteOptions.anyGiven());
    var items = new ArrayDeque<Item>();
    for (JsonNode name : members.path("runs")) {
      List<String> warnings =
          members.path("warnings").path(name.asText()).valueStream().map(JsonNode::asText).toList();
      var stored = new NamedResult(name.asText(), new UploadResult.Stored(false, warnings, null));
      items.add(
          item(
              stored.run(),
              null,
              Optional.empty(),
              CompletableFuture.completedFuture(stored),
              readers));
    }
    for (JsonNode upload : members.path("rejected")) {
      String run = upload.path("run").asText();
      var rejected = new NamedResult(run, UploadResult.refused(run, upload.path("problem")));
      items.add(
          item(run, null, Optional.empty(), CompletableFuture.completedFuture(rejected), readers));
    }
    return items;
  }

  private void checkUsage() {
    if (runs.isEmpty() && batch == null) {
      throw new UsageError("cutcheck: give runs to upload, or the --batch to ask");
    }
    if (!tags.tags().isEmpty() && runs.isEmpty()) {
      throw new UsageError("cutcheck: --tag needs runs to upload");
    }
    if (gateOptions.failOnNew()
        ? !await || batch == null
        : gateOptions.reference().since() != null) {
      throw new UsageError("cutcheck: --since needs --fail-on-new, which needs --batch and --wait");
    }
    if (batch == null && (declaredRuns != null || gateOptions.namesALine())) {
      throw new UsageError("cutcheck: --runs, --line and --base need --batch");
    }
    if (declaredRuns != null && declaredRuns < 1) {
      throw new UsageError("cutcheck: --runs must be 1 or more");
    }
    gateOptions.check(batch);
    failureLimit.check(await && batch != null);
    List<String> names =
        runs.stream()
            .filter(run -> !S3Location.isOne(run))
            .map(run -> InputFiles.run(Path.of(run)).name())
            .toList();
    // In a batch, a run with an illegal name is rejected like any other, so that it is missed.
    for (String name : batch == null ? names : List.of(batch)) {
      if (!NameRule.isValid(name)) {
        throw new UsageError(name + ": on a cluster, a name must match " + NameRule.RULE);
      }
    }
  }

  private int usualParallel() throws IOException, InterruptedException {
    var nodes = cluster.get("/v1/cluster").path("nodes").valueStream();
    return Math.clamp(2L * nodes.mapToInt(n -> n.path("cores").asInt()).sum(), 4, MOST_UPLOADS);
  }

  private Item item(
      String name,
      Path path,
      Optional<RunSource> logs,
      Future<NamedResult> upload,
      ExecutorService readers) {
    return new Item(
        name, path, logs, readers.submit(() -> result(upload.get().run(), upload.get().result())));
  }

  private RunResult result(String run, UploadResult upload)
      throws IOException, InterruptedException {
    JsonNode json =
        switch (upload) {
          case UploadResult.Rejected rejected -> rejected.report();
          case UploadResult.Conflict(String message) when runs.isEmpty() ->
              throw new UsageError(run + ": " + message);
          case UploadResult.Conflict _ ->
              throw new UsageError(run + ": the cluster has other logs under this name");
          case UploadResult.Stored stored ->
              withWarnings(
                  await
                      ? cluster.awaitReport(run, stored.sha256(), suite, proofs)
                      : cluster.report(run, suite, 0, false),
                  stored.warnings());
        };
    return RunResult.parse(json.toString().getBytes(UTF_8));
  }

  /** The cluster's report is about the first upload of these logs. */
  private static ObjectNode withWarnings(ObjectNode report, List<String> ofThisUpload) {
    ArrayNode warnings = report.withArrayProperty("warnings");
    List<String> known = warnings.valueStream().map(JsonNode::asText).toList();
    ofThisUpload.stream().filter(warning -> !known.contains(warning)).forEach(warnings::add);
    return report;
  }

  /** In the order given, as check does. Lets go of each report, since a night has many. */
  private int print(Suite questions, Queue<Item> items) throws IOException, InterruptedException {
    PrintWriter out = spec.commandLine().getOut();
    var page = new SavedPage(questions, TraceLoader.ADMITTED);
    page.describe(batch, suite, tags.tags());
    RunLabels labels = RunLabels.of(items.stream().map(Item::path).toList());
    ResultPrinter results = output.open(out, spec.commandLine().getErr(), labels, questions, page);
    if (runs.isEmpty()) {
      results.judgeAsBatch();
    }
    while (!items.isEmpty()) {
      Item item = items.remove();
      try {
        RunResult result = failureLimit.await(item.result());
        if (await || result instanceof Rejection) {
          results.add(result, item.logs());
        } else {
          results.addStored(result);
        }
      } catch (ExecutionException e) {
        if (e.getCause() instanceof CancellationException) {
          break; // Neither it nor any later run was sent.
        }
        results.addFailure(item.name(), e);
      }
    }
    var gate = new BatchGate(cluster, batch, spec.commandLine().getErr());
    int code = results.finish(exit -> judge(gate, exit));
    gate.record(ExitCode.numbered(code), out);
    return code;
  }

  private Optional<GateAnswer> judge(BatchGate gate, ExitTally exit)
      throws IOException, InterruptedException {
    if (exit.code() == ExitCode.FAILED) {
      return Optional.empty();
    }
    failureLimit.finish(exit, spec.commandLine().getErr());
    if (gateOptions.failOnNew()) {
      return Optional.of(gate.judge(suite, gateOptions.reference(), output.strict(), exit));
    }
    if (runs.isEmpty() && await) {
      return Optional.of(GateAnswer.ungated(gate.addUnlisted(suite, output.strict(), exit)));
    }
    return batch != null && output.writesFiles()
        ? Optional.of(GateAnswer.ungated(gate.describe()))
        : Optional.empty();
  }

  private static FailureLimit.UploadStopper stopper(ThreadPoolExecutor uploaders) {
    return () -> {
      var waiting = new ArrayList<Runnable>();
      uploaders.getQueue().drainTo(waiting);
      waiting.forEach(upload -> ((Future<?>) upload).cancel(false));
      uploaders.close();
    };
  }

  private static ThreadPoolExecutor pool(int threads) {
    return (ThreadPoolExecutor) Executors.newFixedThreadPool(threads, Thread.ofVirtual().factory());
  }
}
