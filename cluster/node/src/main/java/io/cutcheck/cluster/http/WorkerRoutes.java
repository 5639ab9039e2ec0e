package io.cutcheck.cluster.http;

import com.fasterxml.jackson.core.JacksonException;
import io.cutcheck.cluster.catalog.Answer;
import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.CatalogCodec;
import io.cutcheck.cluster.catalog.Command;
import io.cutcheck.cluster.catalog.Envelope;
import io.cutcheck.cluster.catalog.Query;
import io.cutcheck.cluster.catalog.Refusal;
import io.cutcheck.cluster.catalog.file.FileSlice;
import io.cutcheck.cluster.catalog.job.JobRequest;
import io.cutcheck.cluster.checking.JobServices;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.jobs.JobRecord;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.PeerEndpoint;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.cluster.queue.Capacity;
import io.cutcheck.cluster.queue.Grant;
import io.cutcheck.cluster.queue.QueuePace;
import io.cutcheck.cluster.queue.WorkCall;
import io.cutcheck.cluster.search.Checksummed;
import io.cutcheck.cluster.search.SearchHost;
import io.cutcheck.cluster.security.Credentials;
import io.cutcheck.cluster.security.Role;
import io.cutcheck.cluster.store.Pack;
import io.cutcheck.cluster.store.RunStore;
import io.cutcheck.cluster.worker.WorkApi;
import io.cutcheck.query.Report;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Answers the {@link WorkApi}. All but the call to the queue keep to the job in the caller's pass.
 */
public final class WorkerRoutes {
  private static final int MOST_CALL_BYTES = 8 << 20;
  private static final int MOST_CORES = 4096;
  private static final int MOST_NAME_CHARACTERS = 300;
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(30);
  private static final Duration GRACE = Duration.ofSeconds(5);

  private interface JobHandler {
    void handle(HttpCall call, PassSigner.Scope scope) throws IOException, InterruptedException;
  }

  private final Catalog catalog;
  private final Peers peers;
  private final RunStore store;
  private final JobServices jobs;
  private final PassSigner signer;
  private final Supplier<Optional<String>> obstacle;

  /**
   * @param obstacle why this node is not ready
   */
  public WorkerRoutes(
      Catalog catalog,
      Peers peers,
      RunStore store,
      JobServices jobs,
      Optional<Credentials> credentials,
      Supplier<Optional<String>> obstacle) {
    this.catalog = catalog;
    this.peers = peers;
    this.store = store;
    this.jobs = jobs;
    this.obstacle = obstacle;
    signer = new PassSigner(credentials);
  }

  public void addTo(Routes routes) {
    add(routes, "POST", WorkApi.CALL, this::exchange);
    add(routes, "GET", WorkApi.LOGS, forJob(this::logs));
    add(routes, "GET", WorkApi.REPORT, forJob(this::storedReport));
    add(routes, "POST", WorkApi.REPORT, forJob(this::publish));
    add(routes, "POST", WorkApi.CATALOG, forJob(this::ask));
    add(routes, "POST", WorkApi.SEARCH, forJob(this::search));
    add(routes, "GET", WorkApi.CHECKPOINT + "{key}", forJob(this::loadCheckpoint));
    add(routes, "POST", WorkApi.CHECKPOINT + "{key}", forJob(this::saveCheckpoint));
  }

  private void add(Routes routes, String method, String pattern, Routes.Handler handler) {
    routes.add(
        method,
        pattern,
        Role.WORKER,
        call -> {
          if (!call.requestHeader(WorkApi.ENGINE_HEADER).equals(Optional.of(Report.ENGINE))) {
            throw new HttpProblem(
                409,
                "a worker must run the same version as the nodes, whose engine is "
                    + Report.ENGINE);
          }
          if (obstacle.get().orElse(null) instanceof String reason) {
            throw new HttpProblem(503, reason);
          }
          try {
            handler.handle(call);
          } catch (JacksonException | IllegalArgumentException e) {
            throw new HttpProblem(
                400, "that is no call of a worker: %.200s".formatted(e.getMessage()));
          }
        });
  }

  private Routes.Handler forJob(JobHandler handler) {
    return call ->
        handler.handle(call, signer.open(call.requestHeader(WorkApi.PASS_HEADER).orElse("")));
  }

  private void exchange(HttpCall call) throws IOException, InterruptedException {
    WorkCall asked = CatalogCodec.MAPPER.readValue(call.bytes(MOST_CALL_BYTES), WorkCall.class);
    if (asked == null
        || !asked.worker().startsWith(WorkApi.NAME_PREFIX)
        || asked.worker().length() > MOST_NAME_CHARACTERS
        || asked.capacity().kind() != Capacity.Kind.WORKER
        || asked.capacity().cores() < 0
        || asked.capacity().cores() > MOST_CORES
        || asked.waitMillis() < 0
        || asked.waitMillis() > LONGEST_WAIT.toMillis()) {
      throw new IllegalArgumentException("its name, cores or wait are out of bounds");
    }
    Grant grant =
        jobs.queue()
            .exchange(
                asked,
                GRACE
                    .plusMillis(asked.waitMillis())
                    .plus(QueuePace.oneWay(peers.all().size()).multipliedBy(2)));
    List<WorkApi.Pass> passes = grant.begin().stream().map(it -> passFor(it.job())).toList();
    call.reply(
        200,
        "application/json",
        CatalogCodec.write(
            new WorkApi.Granted(
                grant,
                passes,
                grant.help() == null ? null : passFor(grant.help().job()),
                betterNodeFor(asked.worker()))));
  }

  /** A large cluster's keepers have no time for workers, and a draining node is about to go. */
  private URI betterNodeFor(String worker) {
    return peers.isWorker()
        ? null
        : Peers.rank(worker, peers.workers()).stream().findFirst().map(Member::url).orElse(null);
  }

  private WorkApi.Pass passFor(JobRecord job) {
    List<String> replicas = job.logs() == null ? List.of() : store.nodesFor(job.logs());
    return new WorkApi.Pass(
        signer.sign(new PassSigner.Scope(job.id(), job.run().logs())),
        peers.live(replicas).stream().map(Member::url).toList());
  }

  /**
   * The worker checks the hash. If that fails everywhere it asks a node to, which starts a repair.
   */
  private void logs(HttpCall call, PassSigner.Scope scope) throws IOException {
    FileSlice logs = scope.logs();
    if (logs == null) {
      throw new Unavailable("every copy of those logs is lost");
    } else if (logs.blob().bytes() <= Pack.MOST_BYTES_A_PART) {
      byte[] bytes = store.bytes(logs);
      call.stream("application/octet-stream", bytes.length, out -> out.write(bytes));
    } else if (call.flag("checked") || store.isShared()) {
      store.readOnce(logs, copy -> send(call, copy));
    } else {
      // A new run's third copy may be on its way, and must not be fetched a second time.
      send(
          call,
          store.uncheckedCopy(logs).orElseThrow(() -> HttpProblem.notFound("such file here")));
    }
  }

  private static Void send(HttpCall call, Path file) throws IOException {
    PeerRoutes.send(call, new PeerEndpoint.Download(file, in -> in));
    return null;
  }

  private void storedReport(HttpCall call, PassSigner.Scope scope) throws IOException {
    Optional<JobRecord> job = catalog.read(new JobRecord.Read(scope.job()));
    Optional<Report> report =
        job.isEmpty() ? Optional.empty() : jobs.verdicts().stored(job.get().check());
    reply(call, report.map(Report::toBytes));
  }

  /** Nothing but the verdicts is taken from the worker. The job is read here. */
  private void publish(HttpCall call, PassSigner.Scope scope)
      throws IOException, InterruptedException {
    WorkApi.Result result = WorkApi.Result.parse(body(call));
    Report report = Report.parse(result.report());
    if (JobRecord.recent(catalog, scope.job())
            .filter(it -> it.mayBeOf(result.inputs()))
            .orElse(null)
        instanceof JobRecord job) {
      if (!report.run().equals(job.run().name())
          || !Report.ENGINE.equals(report.engine())
          || report.verdicts().size() != job.check().statuses().length()
          || result.validation() != null && !scope.job().equals(result.validation().job())) {
        throw new IllegalArgumentException("the report is not of " + scope.job());
      }
      jobs.verdicts().deliverTo(job.with(result.inputs()), report, result.validation());
    }
    reply(call, Optional.empty());
  }

  private void ask(HttpCall call, PassSigner.Scope scope) throws IOException {
    Envelope envelope = CatalogCodec.MAPPER.readValue(call.bytes(MOST_CALL_BYTES), Envelope.class);
    JobRequest request;
    try {
      request = envelope.open(JobRequest.class);
    } catch (ClassCastException | Refusal e) {
      request = _ -> false;
    }
    Object answer =
        switch (request.isAbout(scope.job()) ? request : "") {
          case Command<?> command -> catalog.execute(command);
          case Query<?> query -> catalog.read(query);
          default -> throw new HttpProblem(403, "a worker may ask only about its own job");
        };
    call.reply(200, "application/json", CatalogCodec.write(Answer.of(answer)));
  }

  private void search(HttpCall call, PassSigner.Scope scope)
      throws IOException, InterruptedException {
    SearchHost.Message message =
        CatalogCodec.MAPPER.readValue(
            call.bytes(2 * Checksummed.MOST_BYTES), SearchHost.Message.class);
    if (!scope.job().equals(message.job()) || message.kind() == null || message.search() == null) {
      throw new IllegalArgumentException("it names no search of " + scope.job());
    }
    SearchHost host = jobs.board().at(call.parameter("host").orElse(peers.self().id()));
    call.reply(200, "application/json", CatalogCodec.write(host.send(message)));
  }

  private void loadCheckpoint(HttpCall call, PassSigner.Scope scope) throws IOException {
    reply(call, jobs.checkpoints().load(scope.job(), call.name("key")));
  }

  private void saveCheckpoint(HttpCall call, PassSigner.Scope scope)
      throws IOException, InterruptedException {
    boolean saved =
        jobs.checkpoints()
            .save(
                scope.job(),
                call.name("key"),
                call.number("steps", 0),
                call.number("unreadable", 0),
                body(call));
    reply(call, Optional.of(new byte[saved ? 1 : 0]));
  }

  private static byte[] body(HttpCall call) throws IOException {
    return Checksummed.unwrap(call.bytes(Checksummed.MOST_BYTES));
  }

  private static void reply(HttpCall call, Optional<byte[]> bytes) throws IOException {
    call.reply(200, "application/octet-stream", Checksummed.wrap(bytes.orElse(new byte[0])));
  }
}
