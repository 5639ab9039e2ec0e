package io.cutcheck.cluster.catalog.batch;

import io.cutcheck.cluster.catalog.Row;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Table;
import io.cutcheck.cluster.common.NameRule;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Within a batch, {@code RUN}, {@code RUN@BATCH} and that qualified again mean one run. Which of
 * them {@code submit} gets depends on what other batches have just then.
 */
public final class OtherNames {
  private OtherNames() {}

  /** The other names that the run may have in a table whose keys are the batch's id and a name. */
  static Stream<String> in(Rows rows, Table<?> table, BatchRow batch, String run) {
    Stream<String> bare =
        IntStream.range(1, run.length())
            .filter(at -> run.charAt(at) == '@')
            .mapToObj(at -> run.substring(0, at));
    if (run.length() == NameRule.LONGEST) {
      // It may have been shortened, and then tells only how the bare name begins.
      String kept = run.substring(0, NameRule.KEPT_IF_SHORTENED);
      Stream<Row> alike =
          rows.stream(table.key(batch.id(), kept), table.key(batch.id(), kept + NameRule.BEYOND));
      bare = Stream.concat(bare, alike.map(row -> (String) row.key().parts().getLast()));
    }
    return Stream.concat(
        bare.filter(name -> NameRule.allQualified(name, batch.name()).anyMatch(run::equals)),
        longer(rows, table, batch, run));
  }

  /** Those of them that qualify this name, and that the table has. */
  public static Stream<String> longer(Rows rows, Table<?> table, BatchRow batch, String run) {
    String first = NameRule.qualified(run, batch.name());
    String common = first.substring(0, Math.min(first.length(), NameRule.KEPT_IF_SHORTENED));
    return rows.scan(
                table.key(batch.id(), common), table.key(batch.id(), common + NameRule.BEYOND), 1)
            .isEmpty()
        ? Stream.empty()
        : NameRule.allQualified(run, batch.name())
            .filter(name -> table.has(rows, batch.id(), name));
  }
}
