package io.cutcheck.cluster.catalog;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A request on its way to a keeper.
 *
 * @param type the name of its class, within the cluster's packages
 */
public record Envelope(String type, JsonNode body) {
  private static final Logger LOG = LoggerFactory.getLogger(Envelope.class);
  private static final String PACKAGES = "io.cutcheck.cluster.";

  public static Envelope of(Request<?> request) {
    String type = request.getClass().getName().substring(PACKAGES.length());
    return new Envelope(type, CatalogCodec.MAPPER.valueToTree(request));
  }

  /** Runs the command. One that is refused, or fails, leaves the transaction as it was. */
  public Answer execute(Transaction tx) {
    return execute(tx, (_, _) -> {});
  }

  /** The same, with a check that sees the rows as the command leaves them, and may refuse it. */
  public Answer execute(Transaction tx, BiConsumer<Command<?>, Rows> check) {
    return answer(
        () ->
            tx.atomically(
                inner -> {
                  Command<?> command = open(Command.class);
                  Answer answer = Answer.of(command.apply(inner));
                  check.accept(command, inner);
                  return answer;
                }));
  }

  public Answer read(Rows rows) {
    return answer(() -> Answer.of(open(Query.class).read(rows)));
  }

  private Answer answer(Supplier<Answer> work) {
    try {
      return work.get();
    } catch (Refusal refusal) {
      return Answer.refused(refusal);
    } catch (DamagedRows damage) {
      throw damage;
    } catch (RuntimeException | OutOfMemoryError e) {
      LOG.error("{} failed", type, e);
      return Answer.refused(new Refusal(Refusal.Kind.FAILED, type + " failed: " + e));
    }
  }

  /**
   * @throws ClassCastException if it is not of that kind
   */
  public <T> T open(Class<T> kind) {
    try {
      Class<?> named = Class.forName(PACKAGES + type, false, Envelope.class.getClassLoader());
      return CatalogCodec.MAPPER.convertValue(body, named.asSubclass(kind));
    } catch (ClassNotFoundException e) {
      throw Refusal.busy("this keeper's version does not know " + type);
    }
  }
}
