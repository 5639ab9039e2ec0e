package io.cutcheck.verify.graph;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Json;
import io.cutcheck.query.JsonReader;
import io.cutcheck.query.Tabular;
import io.cutcheck.query.fit.RunSchema;
import io.cutcheck.query.proof.Binding;
import io.cutcheck.verify.run.Run;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Reads the {@code bindings} of an avoidable {@code for}. They give a message by the event that
 * sends it, and a long key by its start, so a name may have several members that fit.
 */
public final class PublishedBinding {
  private static final String CUT_SHORT = "...\"";

  private PublishedBinding() {}

  /**
   * The members that fit, at least one for each name.
   *
   * @param bindings null if the verdict has none
   */
  public static List<Binding> read(Json bindings, Tabular.ForEach form, Run run)
      throws IOException {
    if (bindings == null) {
      throw new IOException("its bindings are missing");
    }
    Iterator<Object> given =
        JsonReader.parse(bindings.toBytes(), json -> json.list(JsonReader::tree)).iterator();
    List<Binding> members = new ArrayList<>();
    for (Expr.Clause clause : form.bindings().clauses()) {
      for (String name : clause.domain().names()) {
        int before = members.size();
        if (given.hasNext()
            && given.next() instanceof Map<?, ?> words
            && name.equals(words.get("name"))) {
          int state =
              words.get("event") instanceof Long it ? Math.clamp(it, -1, Integer.MAX_VALUE) : 0;
          fitting(clause.domain(), words, state, run)
              .forEach(it -> members.add(new Binding(clause.domain().span(), name, it, state)));
        }
        if (members.size() == before) {
          throw new IOException("its bindings give \"" + name + "\" nothing that the run has");
        }
      }
    }
    return members;
  }

  private static IntStream fitting(Expr.Domain domain, Map<?, ?> words, int state, Run run) {
    if (domain instanceof Expr.Domain.AllKeys || domain instanceof Expr.Domain.PresentKeys) {
      String value = String.valueOf(words.get("value"));
      return run.map(RunSchema.mapOf(domain)).stream()
          .flatMapToInt(
              map ->
                  IntStream.range(0, map.keyCount())
                      .filter(key -> spells(value, map.keyText(key))));
    }
    int process = run.names().indexOf(String.valueOf(words.get("process")));
    if (process < 0 || state < 0 || state > run.length(process)) {
      return IntStream.empty();
    } else if (domain instanceof Expr.Domain.MessageSet) {
      int next = run.first(process) + state;
      return IntStream.range(run.firstSent(state == 0 ? next : next - 1), run.firstSent(next));
    }
    return IntStream.of(process);
  }

  private static boolean spells(String value, String key) {
    return value.endsWith(CUT_SHORT)
        ? Json.quote(key).startsWith(value.substring(0, value.length() - CUT_SHORT.length()))
        : value.equals(key) || value.equals(Json.quote(key));
  }
}
