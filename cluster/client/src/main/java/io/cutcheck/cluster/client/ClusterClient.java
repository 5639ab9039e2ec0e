package io.cutcheck.cluster.client;

import static java.net.http.HttpRequest.BodyPublishers.noBody;
import static java.net.http.HttpRequest.BodyPublishers.ofFile;
import static java.net.http.HttpRequest.BodyPublishers.ofString;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutcheck.cluster.client.BatchUploader.NamedResult;
import io.cutcheck.cluster.common.ApiHeaders;
import io.cutcheck.cluster.common.S3Location;
import io.cutcheck.trace.IgnoredFiles;
import io.cutcheck.trace.RejectedRun;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import javax.net.ssl.SSLContext;

/**
 * The HTTP API as methods. Safe for many threads. Each call goes to the next node in turn, and is
 * repeated on others through crashes, pauses and overload.
 */
public final class ClusterClient implements AutoCloseable {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final int POLL_SECONDS = 30;

  private final RetryingSender servers;

  /** A client of a cluster without credentials. */
  public ClusterClient(List<URI> servers) {
    this(servers, null, null, Duration.ofMinutes(2));
  }

  /**
   * @param token the bearer token, or null
   * @param tls whom to trust, or null for the system's authorities
   * @param patience how long to keep trying while the cluster serves nothing at all
   */
  public ClusterClient(List<URI> servers, String token, SSLContext tls, Duration patience) {
    this(servers, token, tls, patience, ReceiptStore.inMemory());
  }

  /** The same, with receipts that may outlast this client, as in a {@link ReceiptFolder}. */
  public ClusterClient(
      List<URI> servers, String token, SSLContext tls, Duration patience, ReceiptStore receipts) {
    this.servers =
        new RetryingSender(servers, token, tls, patience, RetryingSender.FIRST_DEADLINE, receipts);
  }

  public void putSuite(String suite, String toml) throws IOException, InterruptedException {
    json(servers.send("PUT", "/v1/suites/" + escape(suite), ofString(toml)));
  }

  /**
   * Stores the text as a version of the suite, and returns that version's name. What the bare name
   * means to others does not change.
   */
  public String draftSuite(String suite, String toml) throws IOException, InterruptedException {
    return json(servers.send("POST", "/v1/suites/" + escape(suite) + "/drafts", ofString(toml)))
        .path("suite")
        .asText();
  }

  /**
   * Uploads a folder or a tar, and waits until it is validated. The suite and the batch may be
   * null.
   */
  public UploadResult upload(String run, Path logs, String suite, String batch)
      throws IOException, InterruptedException {
    return upload(run, logs, new UploadOptions(suite, batch, Map.of(), false, IgnoredFiles.NONE));
  }

  public UploadResult upload(String run, Path logs, UploadOptions options)
      throws IOException, InterruptedException {
    return validated(run, store(run, logs, options));
  }

  /** Returns as soon as the run is stored. It may yet be rejected, which its report then tells. */
  public UploadResult store(String run, Path logs, UploadOptions options)
      throws IOException, InterruptedException {
    try (PackedRun packed = PackedRun.of(logs, options.ignored())) {
      QueryString parameters = options.parameters(false).add("origin", Origins.of(logs));
      return put(run, packed.body(), parameters, options.batch(), true).result();
    } catch (RejectedRun e) {
      return UploadResult.rejected(run, e);
    }
  }

  /**
   * The names in a folder of a bucket that the cluster may read. Those of folders end with a slash.
   */
  public List<String> listSource(S3Location folder) throws IOException, InterruptedException {
    return get("/v1/sources?folder=" + escape(folder.toString()))
        .path("entries")
        .valueStream()
        .map(JsonNode::asText)
        .toList();
  }

  /** What an upload has come to once its run is validated, however long that waits for a core. */
  public UploadResult validated(String run, UploadResult upload)
      throws IOException, InterruptedException {
    while (upload instanceof UploadResult.Stored stored) {
      ObjectNode state = validation(run, stored.sha256(), POLL_SECONDS);
      if (state.has("rejected")) {
        return new UploadResult.Rejected(state);
      }
      if (state.path("validated").asBoolean()) {
        break;
      }
    }
    return upload;
  }

  /** Whether the run with that hash, or else any, is {@code validated}; or its rejection. */
  private ObjectNode validation(String run, String sha256, int waitSeconds)
      throws IOException, InterruptedException {
    var parameters = new QueryString().add("wait", waitSeconds).add("sha256", sha256);
    var response = servers.send("GET", runPath(run) + "/validation" + parameters, noBody());
    if (response.statusCode() == 404 && sha256 != null) {
      throw new ClusterException(
          0, "it was deleted after its upload, and its name may now have other logs");
    }
    return response.statusCode() == 422
        ? rejection(run, JSON.readTree(response.body()))
        : json(response);
  }

  /** As a report has it. */
  static ObjectNode rejection(String run, JsonNode problem) {
    return JSON.createObjectNode().put("run", run).set("rejected", problem.get("rejected"));
  }

  /**
   * Sends one upload. The batch may be null.
   *
   * @param early whether it is to be answered before it is validated
   */
  NamedResult put(
      String run, BodyPublisher tar, QueryString parameters, String batch, boolean early)
      throws IOException, InterruptedException {
    String path = runPath(run) + parameters.add("batch", batch);
    var response = early ? servers.sendEarly("PUT", path, tar) : servers.send("PUT", path, tar);
    int status = response.statusCode();
    JsonNode body = status == 409 || status == 422 ? problem(response) : json(response);
    return NamedResult.of(
        body.path("run").asText(run), status, body, detail(response), sha256(response));
  }

  /** A gateway may use the statuses with which a node refuses logs. */
  private static JsonNode problem(HttpResponse<byte[]> response) throws IOException {
    JsonNode problem = JSON.readTree(response.body());
    return isFromANode(response) || problem.has("rejected") ? problem : json(response);
  }

  /** Sends a tar of runs, which is answered before they are validated. */
  ObjectNode postRuns(String path, BodyPublisher tar) throws IOException, InterruptedException {
    return json(servers.sendEarly("POST", path, tar));
  }

  /** Any POST that answers with a JSON object. */
  ObjectNode post(String path, BodyPublisher body) throws IOException, InterruptedException {
    return json(servers.send("POST", path, body));
  }

  /**
   * The report as it stands when nothing in it is running, or after so many seconds. That of a run
   * which was stored and then rejected has {@code rejected}, and no verdicts.
   */
  public ObjectNode report(String run, String suite, int waitSeconds, boolean proofs)
      throws IOException, InterruptedException {
    return report(run, null, suite, waitSeconds, proofs);
  }

  private ObjectNode report(
      String run, String sha256, String suite, int waitSeconds, boolean proofs)
      throws IOException, InterruptedException {
    String path = runPath(run) + "/checks/" + escape(suite) + "?wait=" + waitSeconds;
    var response = servers.send("GET", proofs ? path + "&proofs=true" : path, noBody());
    if (response.statusCode() == 422
        || sha256 != null && sha256(response) instanceof String found && !found.equals(sha256)) {
      ObjectNode state = validation(run, sha256, 0);
      if (state.has("rejected")) {
        return state;
      }
      throw new ClusterException(0, "its name has passed to another run after its upload");
    }
    return json(response);
  }

  /**
   * The reports of some of these runs, as they stand. Any other must be asked for by itself.
   *
   * @param runs by their names, the hashes that they must have; null for any
   */
  public Map<String, ObjectNode> reports(Map<String, String> runs, String suite)
      throws IOException, InterruptedException {
    String body = JSON.writeValueAsString(Map.of("runs", runs.keySet()));
    var reports = new HashMap<String, ObjectNode>();
    for (JsonNode entry :
        post("/v1/suites/" + escape(suite) + "/reports", ofString(body)).path("reports")) {
      String run = entry.path("run").asText();
      if (runs.get(run) == null || runs.get(run).equals(entry.path("sha256").asText())) {
        reports.put(run, (ObjectNode) entry.get("report"));
      }
    }
    return reports;
  }

  /** Whether no verdict of the report is running. */
  public static boolean hasEnded(JsonNode report) {
    return report.path("verdicts").valueStream().noneMatch(ClusterClient::isRunning);
  }

  /** Null unless the call has succeeded. */
  private static String sha256(HttpResponse<?> response) {
    return response.headers().firstValue("Cutcheck-Run-Sha256").orElse(null);
  }

  /** Waits for the final report, however long its searches take, unless the job is set aside. */
  public ObjectNode awaitReport(String run, String suite, boolean proofs)
      throws IOException, InterruptedException {
    return awaitReport(run, null, suite, proofs);
  }

  /** The same, but fails if the name has passed from the run with that hash to another. */
  public ObjectNode awaitReport(String run, String sha256, String suite, boolean proofs)
      throws IOException, InterruptedException {
    // A job whose nodes were merely killed gets out of being set aside between two polls.
    for (int setAside = 0; ; ) {
      ObjectNode report = report(run, sha256, suite, POLL_SECONDS, proofs);
      if (hasEnded(report)) {
        return report;
      }
      var why = report.findValuesAsText("progress").stream().filter(p -> p.startsWith("set aside"));
      String reason = why.findAny().orElse(null);
      setAside = reason == null ? 0 : setAside + 1;
      if (setAside == 2) {
        throw new ClusterException(0, "the check is " + reason);
      }
    }
  }

  /** Stops what is unfinished of a run's check. Asking for the check again resumes it. */
  public void cancelCheck(String run, String suite) throws IOException, InterruptedException {
    json(servers.send("DELETE", runPath(run) + "/checks/" + escape(suite), noBody()));
  }

  /** The id is the last part of the query's {@code Location}. */
  public void cancelQuery(String run, String id) throws IOException, InterruptedException {
    json(servers.send("DELETE", runPath(run) + "/queries/" + escape(id), noBody()));
  }

  public void cancelBatchCheck(String batch, String suite)
      throws IOException, InterruptedException {
    json(servers.send("DELETE", batchPath(batch, suite), noBody()));
  }

  /** A run's size, batches, checks and unfinished ad-hoc queries. */
  public ObjectNode describeRun(String run) throws IOException, InterruptedException {
    return get(runPath(run));
  }

  /**
   * Checks every run that is now in the batch against the suite, which may be {@linkplain
   * UploadOptions#altered altered}.
   */
  public ObjectNode checkBatch(String batch, String suite, boolean altered)
      throws IOException, InterruptedException {
    var parameters = new QueryString().add("altered", altered ? true : null);
    return json(servers.send("PUT", batchPath(batch, suite) + parameters, noBody()));
  }

  /** The suites that the batch's runs were checked against. */
  public List<String> suitesOf(String batch) throws IOException, InterruptedException {
    JsonNode suites = get("/v1/batches/" + escape(batch)).path("suites");
    return suites.valueStream().map(JsonNode::asText).toList();
  }

  public void delete(String run) throws IOException, InterruptedException {
    json(servers.send("DELETE", runPath(run), noBody()));
  }

  /**
   * Writes a tar of the run's logs as they are stored. Only that has a stated length, by which a
   * cut shows.
   */
  public void downloadLogs(String run, Path file) throws IOException, InterruptedException {
    body(servers.download(runPath(run) + "/logs?stored=true", file));
  }

  /**
   * The {@code rows} that a generator yields at the end of a run. The suite is self-contained, or
   * null.
   */
  public ObjectNode select(String run, String generator, String suite)
      throws IOException, InterruptedException {
    String body = JSON.createObjectNode().put("select", generator).put("suite", suite).toString();
    return json(servers.send("POST", runPath(run) + "/rows", ofString(body)));
  }

  /** Writes a backup of the catalog to the file. */
  public void backUp(Path file) throws IOException, InterruptedException {
    body(servers.download("/v1/cluster/backup", file));
  }

  /** Founds the cluster, unless it exists. Returns once it serves. */
  public ObjectNode init() throws IOException, InterruptedException {
    long nonce = ThreadLocalRandom.current().nextLong(1, 1L << 53);
    return json(servers.send("POST", "/admin/init?nonce=" + nonce, noBody()));
  }

  /** Replays the archive of a catalog that has stopped, or the backup if no archive is left. */
  public ObjectNode rebuild(Optional<Path> backup, boolean force)
      throws IOException, InterruptedException {
    return json(
        servers.send(
            "POST",
            "/admin/rebuild" + (force ? "?force=true" : ""),
            backup.isPresent() ? ofFile(backup.get()) : noBody()));
  }

  /** Lets the batches whose names begin so pass again, after a rebuild by force. */
  public ObjectNode acceptBatches(String prefix) throws IOException, InterruptedException {
    return json(servers.send("POST", "/admin/rebuild?accept=" + escape(prefix), noBody()));
  }

  /** Starts moving all runs off these nodes. */
  public void drain(List<String> nodes) throws IOException, InterruptedException {
    json(
        servers.send(
            "PUT",
            "/v1/cluster/drain",
            ofString(JSON.createObjectNode().putPOJO("nodes", nodes).toString())));
  }

  /** Lets these nodes take runs again or, if none is given, all. */
  public void cancelDrain(List<String> nodes) throws IOException, InterruptedException {
    json(
        servers.send(
            "DELETE",
            "/v1/cluster/drain"
                + (nodes.isEmpty() ? "" : "?nodes=" + escape(String.join(",", nodes))),
            noBody()));
  }

  /**
   * Returns how many runs were {@code deleted}, how many are {@code in_other_batches}, and the
   * {@code pinned} ones.
   */
  public ObjectNode deleteBatch(String batch) throws IOException, InterruptedException {
    return json(servers.send("DELETE", "/v1/batches/" + escape(batch), noBody()));
  }

  public void deleteSuite(String suite) throws IOException, InterruptedException {
    json(servers.send("DELETE", "/v1/suites/" + escape(suite), noBody()));
  }

  /** The suite's {@code issues}, as of its latest batch. */
  public ObjectNode issues(String suite) throws IOException, InterruptedException {
    return get(issuesPath(suite) + "?limit=" + Integer.MAX_VALUE);
  }

  /** An issue's last good and first bad night, and its failing runs. */
  public ObjectNode issueOrigin(String suite, String issue)
      throws IOException, InterruptedException {
    return get(issuesPath(suite) + "/" + escape(issue) + "/origin");
  }

  /** The note may be null. */
  public void setMuted(String suite, String issue, boolean muted, String note)
      throws IOException, InterruptedException {
    triage(suite, issue, "mute", muted ? JSON.createObjectNode().put("note", note) : null);
  }

  /** Mutes every failure of the issue's questions. The note may be null. */
  public void muteAnyCause(String suite, String issue, String note)
      throws IOException, InterruptedException {
    triage(suite, issue, "mute", JSON.createObjectNode().put("note", note).put("any_cause", true));
  }

  /** Closes the issue on that line or, if that is null, on every line. */
  public void resolve(String suite, String issue, String line)
      throws IOException, InterruptedException {
    triage(suite, issue, "resolve", JSON.createObjectNode().put("line", line));
  }

  /** Merges the issue into another or, if that is null, takes it out again. */
  public void setMerged(String suite, String issue, String into, String note)
      throws IOException, InterruptedException {
    triage(
        suite,
        issue,
        "merge",
        into == null ? null : JSON.createObjectNode().put("into", into).put("note", note));
  }

  private void triage(String suite, String issue, String action, ObjectNode body)
      throws IOException, InterruptedException {
    String path = issuesPath(suite) + "/" + escape(issue) + "/" + action;
    json(
        body == null
            ? servers.send("DELETE", path, noBody())
            : servers.send("PUT", path, ofString(body.toString())));
  }

  private static String issuesPath(String suite) {
    return "/v1/suites/" + escape(suite) + "/issues";
  }

  /** A pinned run is kept beyond the retention time. */
  public void setPinned(String run, boolean pinned) throws IOException, InterruptedException {
    json(servers.send(pinned ? "PUT" : "DELETE", runPath(run) + "/pin", noBody()));
  }

  /** The cluster's nodes. Empty for a token with prefixes, which is not shown them. */
  public Optional<JsonNode> nodes() throws IOException, InterruptedException {
    var response = servers.send("GET", "/v1/cluster", noBody());
    return response.statusCode() == 403
        ? Optional.empty()
        : Optional.of(json(response).path("nodes"));
  }

  /** Any call that answers with a JSON object, such as {@code /v1/cluster}. */
  public ObjectNode get(String path) throws IOException, InterruptedException {
    return json(servers.send("GET", path, noBody()));
  }

  void remove(String path) throws IOException, InterruptedException {
    json(servers.send("DELETE", path, noBody()));
  }

  JsonNode put(String path, JsonNode body) throws IOException, InterruptedException {
    return json(servers.send("PUT", path, ofString(body.toString())));
  }

  @Override
  public void close() {
    servers.close();
  }

  private static boolean isRunning(JsonNode verdict) {
    return verdict.path("status").asText().equals("running");
  }

  private static String runPath(String run) {
    return "/v1/runs/" + escape(run);
  }

  private static String batchPath(String batch, String suite) {
    return "/v1/batches/" + escape(batch) + "/checks/" + escape(suite);
  }

  static String escape(String name) {
    return URLEncoder.encode(name, UTF_8).replace("+", "%20");
  }

  private static byte[] body(HttpResponse<byte[]> response) throws IOException {
    if (response.statusCode() >= 300) {
      throw new ClusterException(response.statusCode(), detail(response), isFromANode(response));
    }
    return response.body();
  }

  private static boolean isFromANode(HttpResponse<?> response) {
    return response.headers().firstValue(ApiHeaders.API).isPresent();
  }

  private static ObjectNode json(HttpResponse<byte[]> response) throws IOException {
    return JSON.readTree(body(response)) instanceof ObjectNode object
        ? object
        : JSON.createObjectNode();
  }

  static String detail(HttpResponse<byte[]> response) {
    String fallback = "HTTP " + response.statusCode();
    try {
      return JSON.readTree(response.body()).path("detail").asText(fallback);
    } catch (IOException notJson) {
      return fallback;
    }
  }
}
