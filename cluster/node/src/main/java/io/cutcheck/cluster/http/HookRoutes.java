package io.cutcheck.cluster.http;

import static io.cutcheck.cluster.http.TeamRoutes.require;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.team.HookEvent;
import io.cutcheck.cluster.catalog.team.HookRow;
import io.cutcheck.cluster.catalog.team.Outbox;
import io.cutcheck.cluster.common.NameRule;
import io.cutcheck.cluster.common.WebhookSecret;
import io.cutcheck.cluster.security.Role;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * {@code /v1/hooks}. Nodes post to a hook's URL from inside their network, so only an admin sets
 * one.
 */
record HookRoutes(Catalog catalog) {
  private record Wanted(
      URI url,
      String secret,
      String format,
      List<String> events,
      List<String> prefixes,
      String line) {}

  /** It has only the URL's host, since a chat's path is its password. */
  private record Listed(
      String name,
      String host,
      String format,
      List<String> events,
      List<String> prefixes,
      String line,
      int waiting,
      long dropped,
      String failure) {}

  void addTo(Routes routes) {
    routes.add("GET", "/v1/hooks", Role.ADMIN, this::list);
    routes.add("PUT", "/v1/hooks/{hook}", Role.ADMIN, this::create);
    routes.add("DELETE", "/v1/hooks/{hook}", Role.ADMIN, this::remove);
  }

  private void list(HttpCall call) throws IOException {
    call.reply(
        200,
        Map.of(
            "hooks", catalog.read(new Outbox.Queues()).stream().map(HookRoutes::listed).toList()));
  }

  private void create(HttpCall call) throws IOException {
    String name = call.name("hook");
    Wanted wanted = TeamRoutes.body(call, Wanted.class);
    String format = Objects.requireNonNullElse(wanted.format, "json");
    List<String> events = Objects.requireNonNullElse(wanted.events, HookEvent.TYPES);
    require(
        isPostable(wanted.url),
        "the url must be like https://chat.example/path, with no user or password");
    require(
        wanted.secret != null && WebhookSecret.isValid(wanted.secret),
        "the secret must be " + WebhookSecret.RULE);
    require(format.matches("json|slack"), "the format must be json or slack");
    require(
        !events.isEmpty()
            && events.stream().allMatch(it -> it != null && HookEvent.TYPES.contains(it)),
        "the events are " + String.join(", ", HookEvent.TYPES));
    require(
        wanted.line == null || NameRule.isValid(wanted.line),
        "the line must match " + NameRule.RULE);
    var hook =
        new HookRow(
            name,
            wanted.url,
            format,
            wanted.secret,
            events,
            TeamRoutes.prefixes(wanted.prefixes),
            wanted.line);
    call.reply(
        TeamRoutes.status(catalog.execute(new HookRow.Create(call.asSent(), hook)), "hook"),
        Map.of("name", name));
  }

  private void remove(HttpCall call) throws IOException {
    String name = call.name("hook");
    catalog.execute(new HookRow.Remove(call.asSent(), name));
    call.replyEmpty();
  }

  private static boolean isPostable(URI url) {
    return url != null
        && url.getHost() != null
        && url.getUserInfo() == null
        && url.getPort() <= 65_535
        && String.valueOf(url.getScheme()).matches("https?");
  }

  private static Listed listed(Outbox.Queue queue) {
    HookRow hook = queue.hook();
    Outbox.State state = queue.state();
    return new Listed(
        hook.name(),
        hook.url().getHost(),
        hook.format(),
        hook.events(),
        TeamRoutes.shown(hook.prefixes()),
        hook.line(),
        state.waiting(),
        state.dropped(),
        state.failure());
  }
}
