package io.cutcheck.cluster.catalog.team;

import io.cutcheck.cluster.catalog.Command;
import io.cutcheck.cluster.catalog.Query;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.call.Call;
import io.cutcheck.cluster.common.Prefixes;
import java.util.List;

/**
 * A named token. The token itself is never stored.
 *
 * @param role {@code read}, {@code write} or {@code admin}
 */
public record TokenRow(String name, String sha256, String role, Prefixes prefixes) {
  static final NamedRows<TokenRow> ROWS = new NamedRows<>("token", TokenRow.class, 1000);

  /** Every one, by name. */
  public record All() implements Query<List<TokenRow>> {
    @Override
    public List<TokenRow> read(Rows rows) {
      return ROWS.all(rows);
    }
  }

  /** Makes a token valid. */
  public record Create(Call call, TokenRow token) implements Command<Creation> {
    @Override
    public Creation apply(Transaction tx) {
      boolean hasOtherName =
          ROWS.all(tx).stream()
              .anyMatch(it -> it.sha256.equals(token.sha256) && !it.name.equals(token.name));
      return hasOtherName ? Creation.TAKEN : ROWS.create(tx, call, token.name, token);
    }
  }

  /** Ends a token, if there is one. */
  public record Revoke(Call call, String name) implements Command<Void> {
    @Override
    public Void apply(Transaction tx) {
      ROWS.remove(tx, call, name);
      return null;
    }
  }
}
