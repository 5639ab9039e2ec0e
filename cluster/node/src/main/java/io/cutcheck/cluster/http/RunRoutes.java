package io.cutcheck.cluster.http;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.file.FileSlice;
import io.cutcheck.cluster.catalog.lifecycle.DeleteRun;
import io.cutcheck.cluster.catalog.lifecycle.Pin;
import io.cutcheck.cluster.catalog.lookup.DescribeRun;
import io.cutcheck.cluster.catalog.lookup.ListRuns;
import io.cutcheck.cluster.catalog.lookup.RunFilter;
import io.cutcheck.cluster.catalog.lookup.RunOutline;
import io.cutcheck.cluster.catalog.run.RunFacts;
import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.cluster.peer.HttpJson;
import io.cutcheck.cluster.queue.QueueRelay;
import io.cutcheck.cluster.queue.QueueView;
import io.cutcheck.cluster.store.RunStore;
import io.cutcheck.convert.Conversions;
import io.cutcheck.trace.Limits;
import io.cutcheck.trace.RejectedRun;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Traces;
import io.cutcheck.trace.files.TarCompression;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Optional;

/** {@code /v1/runs}: listing, describing, fetching, pinning and deleting stored runs. */
public record RunRoutes(Catalog catalog, ResourceLookup lookup, RunStore store, QueueRelay queue) {
  private static final String TAR = "application/x-tar";
  private static final int PAGE = 1000;

  /** In one listing. Sixteen are made at once, and each holds them about four times. */
  private static final long MOST_TAG_BYTES =
      Math.max(2 << 20, Runtime.getRuntime().maxMemory() / 256);

  /**
   * Column logs that would come to more JSON than this, and than a run may have, stay as they are.
   */
  private static final long MOST_TEXT_A_BYTE = 200;

  private static final long MOST_BYTES_A_BLOCK = 128 << 20;

  public void addTo(Routes routes) {
    routes.listing("/v1/runs", this::list);
    routes.walk("/v1/runs/{run}", this::describe);
    routes.delete("/v1/runs/{run}", this::delete);
    routes.get("/v1/runs/{run}/logs", this::logs);
    routes.put("/v1/runs/{run}/pin", call -> pin(call, true));
    routes.delete("/v1/runs/{run}/pin", call -> pin(call, false));
  }

  private void list(HttpCall call) throws IOException {
    var filter =
        new RunFilter(
            call.nameParameter("batch").orElse(null),
            call.listedPrefixes(),
            call.tags(),
            call.parameter("pinned").map(_ -> call.flag("pinned")).orElse(null));
    int limit = call.limit(PAGE);
    boolean detailed = call.flag("details");
    String after = call.parameter("after").orElse("");
    ListRuns.Page page = catalog.read(new ListRuns(filter, after, limit, detailed, true));
    ObjectNode answer = HttpJson.MAPPER.createObjectNode().put("count", page.count());
    var names = new ArrayList<String>();
    answer.putPOJO("runs", names);
    ArrayNode details = detailed ? answer.putArray("details") : null;
    for (long tagBytes = 0; ; ) {
      names.addAll(page.names());
      for (RunOutline run : page.outlines()) {
        tagBytes += HttpJson.MAPPER.writeValueAsBytes(run.tags()).length;
        if (tagBytes > MOST_TAG_BYTES && !details.isEmpty()) {
          throw new HttpProblem(
              400, "these runs' tags are too long for one answer; set limit to " + details.size());
        }
        details.add(outline(run));
      }
      if (!page.cut()) {
        call.reply(200, answer);
        return;
      }
      page =
          catalog.read(
              new ListRuns(filter, names.getLast(), limit - names.size(), detailed, false));
    }
  }

  private static ObjectNode outline(RunOutline run) {
    RunFacts facts = run.facts();
    return HttpJson.MAPPER
        .createObjectNode()
        .put("run", run.name())
        .put("uploaded", run.uploaded())
        .put("processes", facts.processes())
        .put("events", facts.isValidated() ? facts.events() : 0)
        .put("sealed", facts.sealed())
        .put("validated", facts.isValidated())
        .put("bytes", facts.tar().bytes())
        .put("sha256", facts.tar().hash())
        .putPOJO("holders", run.holders())
        .putPOJO("batches", run.batches())
        .putPOJO("tags", run.tags())
        .put("pinned", run.pinned());
  }

  private void describe(HttpCall call) throws IOException {
    String name = call.name("run");
    DescribeRun.Description found =
        catalog.read(new DescribeRun(name)).orElseThrow(() -> ResourceLookup.noRun(name));
    ObjectNode answer = outline(found.run());
    var checks = answer.putArray("checks");
    for (DescribeRun.CheckState check : found.checks()) {
      var json = checks.addObject().put("suite", check.suite());
      json.put("finished", check.finished()).put("cancelled", check.cancelled());
      if (check.job() != null) {
        json.put("owner", queue.view(check.job()).map(QueueView::holder).orElse(""));
      }
    }
    call.reply(200, answer.putPOJO("running_queries", found.runningQueries()));
  }

  private void delete(HttpCall call) throws IOException {
    String run = call.name("run");
    catalog.execute(new DeleteRun(call.asSent(), run));
    call.replyEmpty();
  }

  private void pin(HttpCall call, boolean pinned) throws IOException {
    String run = call.name("run");
    if (!catalog.execute(new Pin(call.asSent(), run, pinned))) {
      throw ResourceLookup.noRun(run);
    }
    call.replyEmpty();
  }

  private void logs(HttpCall call) throws IOException {
    FileSlice logs = lookup.run(call).logs();
    Blob tar = logs.blob();
    boolean asStored = call.flag("stored");
    store.readOnce(
        logs,
        file -> {
          Optional<RunSource> json = asStored ? Optional.empty() : beforeSubmit(file, tar);
          if (json.isPresent()) {
            call.stream(
                TAR,
                -1,
                out -> {
                  writeTar(json.get(), out);
                  Sha256.copyChecked(file, tar, OutputStream.nullOutputStream());
                });
            return null;
          }
          // Each compressed frame has a checksum of its own, which is checked before it is sent.
          if (!TarCompression.decompress(
              file, (size, in) -> call.stream(TAR, size, in::transferTo))) {
            call.stream(TAR, tar.bytes(), out -> Sha256.copyChecked(file, tar, out));
          }
          return null;
        });
  }

  private static Optional<RunSource> beforeSubmit(Path file, Blob tar) throws IOException {
    Limits limits =
        Limits.forHeap(MOST_TEXT_A_BYTE * tar.bytes()).withMemoryBytes(MOST_BYTES_A_BLOCK);
    return Conversions.beforeUpload(RunSource.of(file).asAccepted(), limits);
  }

  private static void writeTar(RunSource run, OutputStream out) throws IOException {
    try {
      Traces.writeTar(run, out);
    } catch (RejectedRun e) {
      throw new IOException("the stored logs changed while they were read", e);
    }
  }
}
