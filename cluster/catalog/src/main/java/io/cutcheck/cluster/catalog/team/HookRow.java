package io.cutcheck.cluster.catalog.team;

import io.cutcheck.cluster.catalog.Command;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.batch.BatchRow;
import io.cutcheck.cluster.catalog.call.Call;
import io.cutcheck.cluster.common.Prefixes;
import java.net.URI;
import java.util.List;

/**
 * Where events are sent.
 *
 * @param format {@code json} or {@code slack}
 * @param secret signs each delivery
 * @param events the {@linkplain HookEvent#TYPES types} that it gets
 * @param prefixes it hears only of the batches with such names
 * @param line if not null, it hears only of the batches of that line
 */
public record HookRow(
    String name,
    URI url,
    String format,
    String secret,
    List<String> events,
    Prefixes prefixes,
    String line) {
  static final NamedRows<HookRow> ROWS = new NamedRows<>("hook", HookRow.class, 64);

  boolean wants(String type, BatchRow batch) {
    return events.contains(type)
        && prefixes.cover(batch.name())
        && (line == null || line.equals(batch.declared().line()));
  }

  /** A chat's URL is a secret too. */
  @Override
  public String toString() {
    return "the hook " + name;
  }

  /** Adds a hook, which gets the events from now on. */
  public record Create(Call call, HookRow hook) implements Command<Creation> {
    @Override
    public Creation apply(Transaction tx) {
      Creation creation = ROWS.create(tx, call, hook.name, hook);
      if (creation == Creation.CREATED) {
        BatchEnds.awaitBusy(tx);
      }
      return creation;
    }
  }

  /** Removes a hook, if there is one, and the events that wait for it. */
  public record Remove(Call call, String name) implements Command<Void> {
    @Override
    public Void apply(Transaction tx) {
      ROWS.remove(tx, call, name);
      Outbox.clear(tx, name);
      return null;
    }
  }
}
