package io.cutcheck.cli.submit;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutcheck.cli.ExitCode;
import io.cutcheck.cli.UsageError;
import io.cutcheck.cli.gate.BatchGate;
import io.cutcheck.cli.gate.GateOptions;
import io.cutcheck.cli.options.DurationConverter;
import io.cutcheck.cli.options.IgnoreOption;
import io.cutcheck.cli.options.ServerOptions;
import io.cutcheck.cli.options.SuiteFile;
import io.cutcheck.cli.options.SuiteOverrideOptions;
import io.cutcheck.cli.options.TagOption;
import io.cutcheck.cli.output.ExitTally;
import io.cutcheck.cli.output.GateAnswer;
import io.cutcheck.cli.output.ResultOptions;
import io.cutcheck.cli.output.ResultPrinter;
import io.cutcheck.cli.output.RunLabels;
import io.cutcheck.cli.output.TagSource;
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
import io.cutcheck.view.issues.Issue;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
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
      "  cutcheck submit night/* --server http://a:7700,http://b:7700 \\",
      "    --suite suite.toml --batch 2027-01-04 --wait",
      "  cutcheck submit --server http://a:7700 --suite new.toml --batch mon --wait",
      "",
      "With no RUN, the suite is asked of the runs that the batch already has."
    })
public final class SubmitCommand implements Callable<Integer> {
  private static final int MOST_UPLOADS = 64;

  /** A token with prefixes is not shown the cluster's size. */
  private static final int UPLOADS_OF_A_TEAM = 16;

  @Spec private CommandSpec spec;

  @Parameters(
      paramLabel = "RUN",
      description =
          "A folder of logs, or a tar of one. 'FOLDER/*', quoted, takes each run in a folder."
              + " With s3://BUCKET/PATH, whose last"
              + " part may have a *, the cluster fetches it.")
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

  @Option(
      names = "--run-prefix",
      paramLabel = "TEXT",
      description = "Put this before each run's name, as a token with a prefix needs.")
  private String runPrefix = "";

  @Mixin private TagOption tags;

  @Mixin private IgnoreOption ignore;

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
      converter = DurationConverter.class,
      description = "Give up when the cluster has served nothing for this long (default: 60s).")
  private Duration patience;

  /** What each argument that is on this machine stands for. */
  private final Map<String, List<Path>> localRuns = new HashMap<>();

  private ClusterClient cluster;
  private String suite;
  private boolean listsWholeBatch;

  @Override
  public Integer call() throws IOException, InterruptedException {
    checkUsage();
    findRuns();
    SuiteFile asked = SuiteFile.read(suiteFile, suiteOptions.overrides());
    PrintWriter err = spec.commandLine().getErr();

    try (ClusterClient client = servers.connect(servers.urls(), patience)) {
      cluster = client;
      declare();
      suite = asked.store(cluster, suiteFile, suiteOptions.anyGiven());
      err.println("cutcheck: the suite is stored under the name \"" + suite + "\"");
      return runs.isEmpty() ? print(asked.suite(), recheck()) : upload(asked.suite());
    } catch (ClusterException e) {
      throw UsageError.unlessRefused(e);
    }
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

  private int upload(Suite questions) throws IOException, InterruptedException {
    var uploader =
        new BatchUploader(
            cluster,
            new UploadOptions(suite, batch, tags.tags(), suiteOptions.anyGiven(), ignore.files()));
    try (var sender = new RunSender(uploader, parallel > 0 ? parallel : usualParallel())) {
      var inBuckets = new ArrayList<S3Location>();
      for (String argument : runs) {
        if (S3Location.isOne(argument)) {
          List<S3Location> named = BucketRuns.expand(argument, cluster);
          if (named.isEmpty() && batch == null) {
            throw new UsageError("cutcheck: nothing matches " + argument);
          }
          sender.add(S3Location.parse(argument), named);
          inBuckets.addAll(named);
        } else {
          localRuns.get(argument).forEach(run -> sender.add(nameOf(run), run));
        }
      }
      if (batch != null) {
        BucketRuns.requireNoCopies(inBuckets);
      }
      failureLimit.watch(cluster, batch, suite, sender::stop);
      return print(questions, sender.start());
    }
  }

  private List<Delivery> recheck() throws IOException, InterruptedException {
    failureLimit.watch(cluster, batch, suite, null);
    JsonNode members = cluster.get("/v1/batches/" + batch);
    cluster.checkBatch(batch, suite, suiteOptions.anyGiven());
    var items = new ArrayList<Delivery>();
    Set<JsonNode> kept = Set.copyOf(members.path("kept").valueStream().toList());
    for (JsonNode name :
        members
            .path("runs")
            .valueStream()
            .filter(it -> !kept.contains(it) && !Issue.HIDDEN.equals(it.asText()))
            .toList()) {
      List<String> warnings =
          members.path("warnings").path(name.asText()).valueStream().map(JsonNode::asText).toList();
      items.add(
          Delivery.done(
              new NamedResult(name.asText(), new UploadResult.Stored(false, warnings, null))));
    }
    listsWholeBatch =
        members.path("expired").asInt() == 0
            && !members.has("short")
            && items.size() + members.path("kept").size() == members.path("runs").size();
    for (JsonNode upload : members.path("rejected")) {
      String run = upload.path("run").asText();
      items.add(
          Delivery.done(new NamedResult(run, UploadResult.refused(run, upload.path("problem")))));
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
      throw new UsageError(
          "cutcheck: --fail-on-new needs --batch and --wait, and --since needs --fail-on-new");
    }
    if (batch == null && (declaredRuns != null || gateOptions.namesALine())) {
      throw new UsageError("cutcheck: --runs, --line and --base need --batch");
    }
    if (!runPrefix.isEmpty() && runs.stream().anyMatch(S3Location::isOne)) {
      throw new UsageError("cutcheck: --run-prefix is only for runs on this machine");
    }
    if (declaredRuns != null && declaredRuns < 1) {
      throw new UsageError("cutcheck: --runs must be 1 or more");
    }
    gateOptions.check(batch);
    failureLimit.check(await && batch != null);
  }

  private void findRuns() throws IOException {
    List<String> local = runs.stream().filter(run -> !S3Location.isOne(run)).toList();
    localRuns.putAll(
        LocalRuns.find(local, batch != null, ignore.files(), spec.commandLine().getErr()));
    List<String> names =
        localRuns.values().stream().flatMap(List::stream).map(this::nameOf).toList();
    // In a batch, a run with an illegal name is rejected like any other, so that it is missed.
    for (String name : batch == null ? names : List.of(batch)) {
      if (!NameRule.isValid(name)) {
        throw new UsageError(name + ": on a cluster, a name must match " + NameRule.RULE);
      }
    }
  }

  private String nameOf(Path run) {
    return runPrefix + RunSource.of(run).name();
  }

  private int usualParallel() throws IOException, InterruptedException {
    return cluster
        .nodes()
        .map(nodes -> nodes.valueStream().mapToLong(node -> node.path("cores").asInt()).sum())
        .map(cores -> Math.clamp(2 * cores, 4, MOST_UPLOADS))
        .orElse(UPLOADS_OF_A_TEAM);
  }

  /** In the order given, as check does. Lets go of each report, since a night has many. */
  private int print(Suite questions, List<Delivery> items)
      throws IOException, InterruptedException {
    PrintWriter out = spec.commandLine().getOut();
    var page = new SavedPage(questions, TraceLoader.ADMITTED);
    page.describe(batch, suite, tags.tags());
    RunLabels labels = RunLabels.of(items.stream().map(Delivery::path).toList());
    ResultPrinter results =
        output.open(out, spec.commandLine().getErr(), labels, questions, () -> page, scope());
    results.showTags(TagSource.ofUploads(cluster, batch, tags.tags(), TraceLoader.ADMITTED));
    if (runs.isEmpty()) {
      results.judgeAsBatch(listsWholeBatch);
    }
    try (var reports =
        new ReportFetcher(cluster, new ReportFetcher.Wanted(suite, await, proofs), items)) {
      for (Delivery item : items) {
        try {
          RunResult result = failureLimit.await(reports.next());
          if (await || result instanceof Rejection) {
            results.add(result, item.logs().map(it -> it.ignoring(ignore.files())));
          } else {
            results.addStored(result);
          }
        } catch (CancellationException neverSent) {
          labels.next(item.name());
        } catch (ExecutionException e) {
          results.addFailure(item.name(), e);
        }
      }
    }
    var gate = new BatchGate(new GateClient(cluster, batch), spec.commandLine().getErr());
    int code = results.finish(exit -> judge(gate, exit));
    gate.explain();
    gate.record(ExitCode.numbered(code), out);
    return code;
  }

  private ResultOptions.Scope scope() {
    if (batch == null) {
      return ResultOptions.Scope.BY_THEMSELVES;
    }
    return gateOptions.failOnNew()
        ? ResultOptions.Scope.IN_A_GATED_BATCH
        : ResultOptions.Scope.IN_A_BATCH;
  }

  private Optional<GateAnswer> judge(BatchGate gate, ExitTally exit)
      throws IOException, InterruptedException {
    if (exit.code() == ExitCode.FAILED) {
      return Optional.empty();
    }
    failureLimit.finish(exit, spec.commandLine().getErr());
    if (gateOptions.failOnNew()) {
      return Optional.of(
          gate.judge(suite, gateOptions.reference(), declaredRuns, output.strict(), exit));
    }
    if (runs.isEmpty() && await) {
      return Optional.of(GateAnswer.ungated(gate.addUnlisted(suite, output.strict(), exit)));
    }
    if (batch != null && (output.writesPage() || !exit.withUnknownStrings().isEmpty())) {
      return Optional.of(GateAnswer.ungated(gate.whole(suite, exit)));
    }
    return batch != null && output.writesFiles()
        ? Optional.of(GateAnswer.ungated(gate.describe()))
        : Optional.empty();
  }
}
