package io.cutcheck.previous.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutcheck.previous.catalog.CallIntent;
import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.previous.catalog.SuiteTable;
import io.cutcheck.cluster.common.NameRule;
import io.cutcheck.previous.jobs.SuiteVersion;
import io.cutcheck.previous.jobs.SuiteVersionTable;
import io.cutcheck.cluster.security.Role;
import io.cutcheck.query.SuiteError;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** {@code /v1/suites}, with their versions. */
public record SuiteRoutes(Catalog catalog, ResourceLookup lookup) {
  public void addTo(Routes routes) {
    routes.get("/v1/suites", this::list);
    routes.put("/v1/suites/{suite}", this::put);
    routes.get("/v1/suites/{suite}", this::get);
    routes.delete("/v1/suites/{suite}", this::delete);
    routes.add("POST", "/v1/suites/{suite}/versions", Role.WRITE, this::addVersion);
    routes.add("POST", "/v1/suites/{suite}/drafts", Role.WRITE, this::addDraft);
    routes.get("/v1/suites/{suite}/versions", this::listVersions);
  }

  private void list(HttpCall call) throws IOException {
    catalog.catchUp();
    catalog.missing().requireHeard();
    var versions = new TreeMap<String, Integer>();
    lookup
        .versions()
        .current(call.parameter("prefix").orElse(""))
        .forEach(newest -> versions.put(newest.suite(), newest.number()));
    call.reply(200, Map.of("suites", versions.keySet(), "versions", versions));
  }

  private void put(HttpCall call) throws IOException {
    String name = call.name("suite");
    String text = call.text(SuiteTable.MAX_BYTES);
    int queries = countQueries(text);
    var intent = CallIntent.storeSuite(SuiteVersion.bareName(name));
    var stored =
        call.change(intent, () -> lookup.versions().put(name, text))
            .orElseThrow(() -> conflict(name));
    reply(call, name, stored, queries);
  }

  /** A version that is put by its name may not exist at all, and has no /versions of its own. */
  private static HttpProblem conflict(String name) {
    Optional<SuiteVersion> exact = SuiteVersion.parse(name);
    String problem =
        exact.isPresent()
            ? "%s is not a stored version with this content; to add a version".formatted(name)
            : "the suite %s has other content; to edit it".formatted(name);
    String suite = exact.map(SuiteVersion::suite).orElse(name);
    return new HttpProblem(409, "%s, POST to /v1/suites/%s/versions".formatted(problem, suite));
  }

  private void addVersion(HttpCall call) throws IOException {
    String name = editableName(call);
    String text = call.text(SuiteTable.MAX_BYTES);
    int queries = countQueries(text);
    SuiteVersionTable.Stored stored =
        call.change(CallIntent.editSuite(name), () -> lookup.versions().add(name, text));
    reply(call, stored.version().exactName(), stored, queries);
  }

  private void addDraft(HttpCall call) throws IOException {
    String name = editableName(call);
    String text = call.text(SuiteTable.MAX_BYTES);
    int queries = countQueries(text);
    SuiteVersionTable.Stored stored =
        call.change(CallIntent.storeSuite(name), () -> lookup.versions().draft(name, text))
            .orElseThrow(
                () ->
                    new HttpProblem(409, "another draft has this one's name; add a comment to it"));
    reply(call, stored.version().exactName(), stored, queries);
  }

  private void listVersions(HttpCall call) throws IOException {
    String name = call.name("suite");
    catalog.catchUp();
    catalog.missing().requireHeard();
    List<String> names = lookup.versions().exactNames(name);
    if (names.isEmpty()) {
      throw HttpProblem.notFound("suite " + name);
    }
    call.reply(200, Map.of("versions", names));
  }

  private void get(HttpCall call) throws IOException {
    String name = call.name("suite");
    catalog.catchUp();
    catalog.missing().requireHeard();
    Optional<SuiteVersion> version = lookup.versions().meaning(name);
    Optional<String> text =
        version.isEmpty() ? Optional.empty() : lookup.versions().text(version.get());
    call.reply(
        200,
        "application/toml",
        text.orElseThrow(() -> HttpProblem.notFound("suite " + name)).getBytes(UTF_8));
  }

  private void delete(HttpCall call) throws IOException {
    String name = editableName(call);
    call.change(
        CallIntent.deleteSuite(name),
        () -> {
          lookup.versions().delete(name);
          return null;
        });
    call.replyEmpty();
  }

  private static String editableName(HttpCall call) {
    String name = call.name("suite");
    if (SuiteVersion.parse(name).isPresent()) {
      throw new HttpProblem(
          400, "a version never changes; give the suite's name without a version");
    }
    if (!NameRule.isValid(SuiteVersion.draft(name, "").exactName())) {
      throw new HttpProblem(400, "the suite's name is too long to add a version to it");
    }
    return name;
  }

  /** The parsed suite may be large, so it is not kept while the call waits for the catalog. */
  private int countQueries(String text) {
    try {
      return lookup.withinLimit(lookup.questions().parseNew(text)).questions().size();
    } catch (SuiteError e) {
      throw new HttpProblem(422, e.getMessage());
    }
  }

  private static void reply(
      HttpCall call, String name, SuiteVersionTable.Stored stored, int queries) throws IOException {
    call.header("Location", "/v1/suites/" + name)
        .reply(
            stored.created() ? 201 : 200,
            Map.of("suite", name, "version", stored.version().number(), "queries", queries));
  }
}
