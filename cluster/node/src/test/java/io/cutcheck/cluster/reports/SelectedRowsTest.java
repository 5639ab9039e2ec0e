package io.cutcheck.cluster.reports;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.check.CheckOptions;
import io.cutcheck.check.Checker;
import io.cutcheck.query.SelectRequest;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.Traces;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SelectedRowsTest {
  @Test
  void oneWideRowCountsAgainstTheLimitBeforeItIsWritten() throws Exception {
    String log = "{\"init\":{\"s\":\"" + "x".repeat(100_000) + "\"}}\n";
    Trace trace = Traces.read(RunSource.ofLogs("run", Map.of("a.jsonl", log)));
    var select = new SelectRequest("(" + "p.s,".repeat(99) + "p.s) for p in procs", null);

    SelectedRows found = SelectedRows.of(trace, select.question(1_000_000), CheckOptions.DEFAULT);

    assertThat(found.rows().length()).isEqualTo("[]".length());
    assertThat(found.incomplete()).isPresent();

    var rows = new ArrayList<List<Object>>();
    new Checker(trace).select(select.question(1_000_000), CheckOptions.DEFAULT, rows::add);
    assertThat(rows.getFirst().stream().map(System::identityHashCode).distinct())
        .as("copies of the string")
        .hasSize(1);
  }
}
