package io.cutcheck.cluster.catalog.batch;

import io.cutcheck.cluster.catalog.Row;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Table;
import io.cutcheck.cluster.common.NameRule;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Within a batch, {@code RUN} and {@code RUN@BATCH} mean one run. Which of them {@code submit} gets
 * depends on what other batches have just then.
 */
final class OtherNames {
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
        bare.filter(name -> NameRule.qualified(name, batch.name()).equals(run)),
        Stream.of(NameRule.qualified(run, batch.name())));
  }
}
