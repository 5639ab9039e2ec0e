package io.cutcheck.cluster.http;

import static io.cutcheck.cluster.http.TeamRoutes.require;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.team.TokenRow;
import io.cutcheck.cluster.security.Role;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/**
 * {@code /v1/tokens}. The client makes a token and sends only its hash, so the call is safe to
 * repeat, and no node ever has a token that it could keep.
 */
record TokenRoutes(Catalog catalog, NamedTokens tokens, boolean secured) {
  private record Wanted(String sha256, String role, List<String> prefixes) {}

  private record Listed(String name, String role, List<String> prefixes) {}

  void addTo(Routes routes) {
    routes.add("GET", "/v1/tokens", Role.ADMIN, this::list);
    routes.add("PUT", "/v1/tokens/{token}", Role.ADMIN, this::create);
    routes.add("DELETE", "/v1/tokens/{token}", Role.ADMIN, this::revoke);
  }

  private void list(HttpCall call) throws IOException {
    List<Listed> all = catalog.read(new TokenRow.All()).stream().map(TokenRoutes::listed).toList();
    call.reply(200, Map.of("tokens", all, "enforced", secured));
  }

  private void create(HttpCall call) throws IOException, InterruptedException {
    String name = call.name("token");
    Wanted wanted = TeamRoutes.body(call, Wanted.class);
    require(
        !name.endsWith(".token"),
        "in the audit trail, a name that ends in .token stands for a token file");
    require(
        wanted.sha256 != null && wanted.sha256.matches("[0-9a-f]{64}"),
        "sha256 must be the token's hash, in 64 lowercase digits");
    require(
        wanted.role != null && wanted.role.matches("read|write|admin|worker"),
        "the role must be read, write, admin or worker");
    require(
        wanted.prefixes == null || !"worker".equals(wanted.role),
        "a worker is given any job, and so can't have prefixes");
    require(
        wanted.prefixes == null || !"admin".equals(wanted.role),
        "an admin can make any token, and so can't have prefixes");
    var token =
        new TokenRow(name, wanted.sha256, wanted.role, TeamRoutes.prefixes(wanted.prefixes));
    int status =
        TeamRoutes.status(catalog.execute(new TokenRow.Create(call.asSent(), token)), "token");
    tokens.outlastCopies();
    call.reply(status, listed(token));
  }

  private void revoke(HttpCall call) throws IOException, InterruptedException {
    String name = call.name("token");
    catalog.execute(new TokenRow.Revoke(call.asSent(), name));
    tokens.outlastCopies();
    call.replyEmpty();
  }

  private static Listed listed(TokenRow token) {
    return new Listed(token.name(), token.role(), TeamRoutes.shown(token.prefixes()));
  }
}
