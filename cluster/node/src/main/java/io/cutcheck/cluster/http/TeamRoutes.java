package io.cutcheck.cluster.http;

import com.fasterxml.jackson.databind.DeserializationFeature;
import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.call.AuditTrail;
import io.cutcheck.cluster.catalog.team.Creation;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.NameRule;
import io.cutcheck.cluster.common.Prefixes;
import io.cutcheck.cluster.peer.HttpJson;
import java.io.IOException;
import java.util.List;

/** The calls for named tokens, hooks and the audit trail, and what they have in common. */
public final class TeamRoutes {
  private static final int MOST_BYTES = 16 << 10;
  private static final int MOST_PREFIXES = 16;
  private static final int USUAL_DEEDS = 1000;

  private TeamRoutes() {}

  /**
   * @param secured whether the cluster asks for tokens at all
   */
  public static void addTo(Routes routes, Catalog catalog, Clock clock, boolean secured) {
    var tokens = new NamedTokens(catalog, clock);
    routes.admit(tokens);
    new TokenRoutes(catalog, tokens, secured).addTo(routes);
    new HookRoutes(catalog).addTo(routes);
    routes.get(
        "/v1/trail",
        call -> {
          var page =
              new AuditTrail.Read(
                  call.listedPrefixes(), call.number("after", 0), call.limit(USUAL_DEEDS));
          call.reply(200, catalog.read(page));
        });
  }

  /** A misspelt field is refused, since a token would then allow more than was meant. */
  static <T> T body(HttpCall call, Class<T> type) throws IOException {
    return call.json(
        HttpJson.MAPPER.readerFor(type).with(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES),
        MOST_BYTES);
  }

  /** Null stands for every name. */
  static Prefixes prefixes(List<String> given) {
    require(
        given == null
            || !given.isEmpty()
                && given.size() <= MOST_PREFIXES
                && given.stream().allMatch(it -> it != null && NameRule.isValid(it)),
        "give 1 to "
            + MOST_PREFIXES
            + " prefixes that match "
            + NameRule.RULE
            + ", or leave them out");
    return given == null ? Prefixes.ANY : new Prefixes(given);
  }

  /** The other way. */
  static List<String> shown(Prefixes prefixes) {
    return prefixes.equals(Prefixes.ANY) ? null : prefixes.all();
  }

  static void require(boolean sound, String otherwise) {
    if (!sound) {
      throw new HttpProblem(400, otherwise);
    }
  }

  static int status(Creation creation, String kind) {
    return switch (creation) {
      case CREATED -> 201;
      case SAME -> 200;
      case TAKEN ->
          throw new HttpProblem(
              409,
              "another %s has this name or secret; choose a new one, or remove that %1$s"
                  .formatted(kind));
      case FULL ->
          throw new HttpProblem(409, "the cluster has too many %ss; remove one".formatted(kind));
    };
  }
}
