package io.cutcheck.previous.http;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutcheck.previous.catalog.CallIntent;
import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.previous.catalog.CheckEntry;
import io.cutcheck.previous.catalog.CheckRecord;
import io.cutcheck.previous.catalog.RunAnnotations;
import io.cutcheck.previous.catalog.RunEntry;
import io.cutcheck.previous.catalog.RunRecord;
import io.cutcheck.previous.catalog.RunTable;
import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.previous.jobs.PinAndDeleteService;
import io.cutcheck.cluster.peer.HttpJson;
import io.cutcheck.previous.store.RunStore;
import io.cutcheck.trace.TarCompression;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** {@code /v1/runs}: listing, describing, fetching, pinning and deleting stored runs. */
public record RunRoutes(ResourceLookup lookup, RunStore store, PinAndDeleteService housekeeping) {
  private static final String TAR = "application/x-tar";
  private static final int PAGE = 1000;

  /** In one listing. Sixteen are made at once, and each holds them about four times. */
  private static final long MOST_TAG_BYTES =
      Math.max(2 << 20, Runtime.getRuntime().maxMemory() / 256);

  public void addTo(Routes routes) {
    routes.listing("/v1/runs", this::list);
    routes.walk("/v1/runs/{run}", this::describe);
    routes.delete("/v1/runs/{run}", this::delete);
    routes.get("/v1/runs/{run}/logs", this::logs);
    routes.put("/v1/runs/{run}/pin", call -> pin(call, true));
    routes.delete("/v1/runs/{run}/pin", call -> pin(call, false));
  }

  private void list(HttpCall call) throws IOException {
    String after = call.parameter("after").orElse("");
    int limit = call.limit(PAGE);
    List<String> names = matching(call);
    List<String> page =
        names.stream().filter(name -> name.compareTo(after) > 0).limit(limit).toList();
    ObjectNode answer =
        HttpJson.MAPPER.createObjectNode().put("count", names.size()).putPOJO("runs", page);
    if (call.flag("details")) {
      var details = answer.putArray("details");
      long tagBytes = 0;
      for (var scan = lookup.catalog().runs().scan(page); scan.next() instanceof RunEntry run; ) {
        if (run.exists()) {
          tagBytes += run.record().annotations().tagBytes();
          if (tagBytes > MOST_TAG_BYTES && !details.isEmpty()) {
            throw new HttpProblem(
                400,
                "these runs' tags are too long for one answer; set limit to " + details.size());
          }
          details.add(outline(run));
        }
      }
    }
    call.reply(200, answer);
  }

  private List<String> matching(HttpCall call) throws Unavailable {
    Optional<String> batch = call.nameParameter("batch");
    String prefix = call.parameter("prefix").orElse("");
    Map<String, String> tags = call.tags();
    Optional<Boolean> pinned = call.parameter("pinned").map(_ -> call.flag("pinned"));
    Catalog catalog = lookup.catalog();
    catalog.catchUp();
    catalog.missing().requireAllRuns();
    if (batch.isPresent()) {
      lookup.requireNoDeletion(call, batch.get());
    }
    List<String> all =
        batch.isPresent() ? catalog.batches().runs(batch.get()) : catalog.runs().names();
    Stream<String> named = all.stream().filter(name -> name.startsWith(prefix));
    if (tags.isEmpty() && pinned.isEmpty()) {
      return named.toList();
    }
    var found = new ArrayList<String>();
    for (List<String> some : named.gather(Gatherers.windowFixed(RunTable.READS_AT_ONCE)).toList()) {
      for (RunEntry run : catalog.runs().readAll(some)) {
        RunAnnotations has = run.exists() ? run.record().annotations() : null;
        if (has != null
            && has.tags().entrySet().containsAll(tags.entrySet())
            && pinned.orElse(has.pinned()) == has.pinned()) {
          found.add(run.name());
        }
      }
    }
    return found;
  }

  private static ObjectNode outline(RunEntry run) {
    RunRecord record = run.record();
    return HttpJson.MAPPER
        .createObjectNode()
        .put("run", run.name())
        .put("uploaded", record.uploaded())
        .put("processes", record.processes())
        .put("events", record.events())
        .put("sealed", record.sealed())
        .put("bytes", record.trace().bytes())
        .put("sha256", record.trace().hash())
        .putPOJO("holders", record.replicas())
        .putPOJO("batches", record.batches())
        .putPOJO("tags", record.annotations().tags())
        .put("pinned", record.annotations().pinned());
  }

  private void describe(HttpCall call) throws IOException {
    RunEntry run = lookup.wholeRun(call.name("run"));
    ObjectNode answer = outline(run);
    var checks = answer.putArray("checks");
    var queries = answer.putArray("running_queries");
    for (CheckEntry check : lookup.catalog().checks().of(run.name())) {
      CheckRecord state = check.record();
      if (check.id().isSuite()) {
        var json =
            checks.addObject().put("suite", lookup.versions().displayName(check.id().name()));
        json.put("finished", state.isFinal());
        json.put("cancelled", state.hasCancelledVerdicts());
        if (!state.finished()) {
          json.put("owner", state.claim().owner());
        }
      } else if (!state.finished()) {
        queries.add(check.id().key());
      }
    }
    lookup.requireStill(run);
    call.reply(200, answer);
  }

  private void delete(HttpCall call) throws IOException {
    String run = call.name("run");
    call.change(
        CallIntent.deleteRun(run),
        () -> {
          // The rebuild would bring a lost one back.
          lookup.catalog().missing().requireCurrent(lookup.catalog().runs().read(run));
          store.requireLastingDeletions();
          store.delete(run);
          return null;
        });
    call.replyEmpty();
  }

  private void pin(HttpCall call, boolean pinned) throws IOException, InterruptedException {
    String run = lookup.run(call).name();
    if (!call.change(CallIntent.pin(run, pinned), () -> housekeeping.setPinned(run, pinned))) {
      throw HttpProblem.notFound("run " + call.name("run"));
    }
    call.replyEmpty();
  }

  private void logs(HttpCall call) throws IOException {
    RunEntry run = lookup.run(call);
    Blob tar = run.record().trace();
    store.readOnce(
        run,
        tar,
        file -> {
          // Each compressed frame has a checksum of its own, which is checked before it is sent.
          if (!TarCompression.decompress(
              file, (size, in) -> call.stream(TAR, size, in::transferTo))) {
            call.stream(TAR, tar.bytes(), out -> Sha256.copyChecked(file, tar, out));
          }
          return null;
        });
  }
}
