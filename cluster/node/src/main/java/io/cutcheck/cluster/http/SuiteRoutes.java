package io.cutcheck.cluster.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.lookup.ListSuites;
import io.cutcheck.cluster.catalog.lookup.ListVersions;
import io.cutcheck.cluster.catalog.lookup.SuiteByName;
import io.cutcheck.cluster.catalog.suite.DeleteSuite;
import io.cutcheck.cluster.catalog.suite.StoreSuite;
import io.cutcheck.cluster.catalog.suite.SuiteTable;
import io.cutcheck.cluster.catalog.suite.SuiteVersion;
import io.cutcheck.cluster.common.NameRule;
import io.cutcheck.cluster.security.Role;
import io.cutcheck.query.SuiteError;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;

/** {@code /v1/suites}, with their versions. */
public record SuiteRoutes(Catalog catalog, ResourceLookup lookup, long spaceBytes) {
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
    var versions = new TreeMap<String, Integer>();
    for (String prefix : call.listedPrefixes().all()) {
      versions.putAll(catalog.read(new ListSuites(prefix)));
    }
    call.reply(200, Map.of("suites", versions.keySet(), "versions", versions));
  }

  private void put(HttpCall call) throws IOException {
    String name = call.name("suite");
    store(call, StoreSuite.Mode.PUT, name, () -> conflict(name));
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
    store(call, StoreSuite.Mode.EDIT, editableName(call), IllegalStateException::new);
  }

  private void addDraft(HttpCall call) throws IOException {
    store(
        call,
        StoreSuite.Mode.DRAFT,
        editableName(call),
        () -> new HttpProblem(409, "another draft has this one's name; add a comment to it"));
  }

  private void store(
      HttpCall call, StoreSuite.Mode mode, String name, Supplier<RuntimeException> ifTaken)
      throws IOException {
    String text = call.text(SuiteTable.MAX_BYTES);
    int queries = countQueries(text);
    StoreSuite.Stored stored =
        catalog
            .execute(new StoreSuite(call.asSent(), mode, name, text, queries, spaceBytes))
            .orElseThrow(ifTaken);
    String shown = mode == StoreSuite.Mode.PUT ? name : stored.version();
    int number = SuiteVersion.parse(stored.version()).orElseThrow().number();
    call.header("Location", "/v1/suites/" + shown)
        .reply(
            stored.created() ? 201 : 200,
            Map.of("suite", shown, "version", number, "queries", queries));
  }

  private void listVersions(HttpCall call) throws IOException {
    String name = call.name("suite");
    List<String> names = catalog.read(new ListVersions(name));
    if (names.isEmpty()) {
      throw HttpProblem.notFound("suite " + name);
    }
    call.reply(200, Map.of("versions", names));
  }

  private void get(HttpCall call) throws IOException {
    String name = call.name("suite");
    String text =
        catalog
            .read(new SuiteByName(name))
            .orElseThrow(() -> HttpProblem.notFound("suite " + name));
    call.reply(200, "application/toml", text.getBytes(UTF_8));
  }

  private void delete(HttpCall call) throws IOException {
    String name = editableName(call);
    catalog.execute(new DeleteSuite(call.asSent(), name));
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
}
