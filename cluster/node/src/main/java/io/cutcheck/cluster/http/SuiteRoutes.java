package io.cutcheck.cluster.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.SuiteTable;
import io.cutcheck.query.Suite;
import io.cutcheck.query.SuiteError;
import java.io.IOException;
import java.util.Map;

/** {@code /v1/suites}. */
public record SuiteRoutes(Catalog catalog, ResourceLookup lookup) {
  public void addTo(Routes routes) {
    routes.get("/v1/suites", this::list);
    routes.put("/v1/suites/{suite}", this::put);
    routes.get("/v1/suites/{suite}", this::get);
  }

  private void list(HttpCall call) throws IOException {
    catalog.catchUp();
    call.reply(200, Map.of("suites", catalog.suites().names()));
  }

  private void put(HttpCall call) throws IOException {
    String name = call.name("suite");
    String text = call.text(SuiteTable.MAX_BYTES);
    Suite suite;
    try {
      suite = lookup.withinLimit(Suite.parse(text));
    } catch (SuiteError e) {
      throw new HttpProblem(422, e.getMessage());
    }
    int status =
        switch (catalog.suites().put(name, text)) {
          case CREATED -> 201;
          case SAME -> 200;
          case DIFFERENT ->
              throw new HttpProblem(
                  409,
                  "the suite " + name + " has other content; a changed suite needs a new name");
        };
    call.header("Location", "/v1/suites/" + name)
        .reply(status, Map.of("suite", name, "queries", suite.questions().size()));
  }

  private void get(HttpCall call) throws IOException {
    String name = call.name("suite");
    catalog.catchUp();
    String text =
        catalog.suites().read(name).orElseThrow(() -> HttpProblem.notFound("suite " + name));
    call.reply(200, "application/toml", text.getBytes(UTF_8));
  }
}
