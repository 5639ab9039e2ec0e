import io.cutcheck.query.Expr;
import io.cutcheck.query.Question;
import io.cutcheck.query.Suite;
import io.cutcheck.query.SuiteReader;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.Traces;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntToLongFunction;
import java.util.function.LongSupplier;

/**
 * Counts the rows and bytes that a suite names, and measures how fast one core can read them.
 *
 * <pre>java -cp "$JAR" SuiteFloor.java RUN SUITE</pre>
 */
public final class SuiteFloor {
  private record Column(long rows, long bytes) {}

  private static long sink;

  public static void main(String[] args) throws Exception {
    Trace trace = Traces.read(RunSource.of(Path.of(args[0])));
    Path file = Path.of(args[1]);
    Suite suite = new SuiteReader(Suite.Overrides.NONE).read(Files.readString(file), file);
    Map<String, Column> all = new HashMap<>();
    long rows = 0;
    long bytes = 0;
    for (Question question : suite.questions()) {
      Map<String, Column> own = new HashMap<>();
      question.query().predicate().descendants().forEach(it -> note(it, trace, own));
      rows += own.values().stream().mapToLong(Column::rows).sum();
      bytes += own.values().stream().mapToLong(Column::bytes).sum();
      all.putAll(own);
    }
    IO.println("%d events, %d messages, %d questions, %d orders".formatted(
        trace.events().count(), trace.messages().count(), suite.questions().size(),
        suite.questions().stream().map(Question::skew).distinct().count()));
    IO.println("each question by itself: %d rows, %d bytes".formatted(rows, bytes));
    IO.println("each of %d columns once: %d rows, %d bytes".formatted(all.size(),
        all.values().stream().mapToLong(Column::rows).sum(),
        all.values().stream().mapToLong(Column::bytes).sum()));

    long[] words = new long[32 << 20];
    Arrays.setAll(words, at -> at);
    time("streaming, a byte", 8L * words.length, () -> sum(words));
    int changes = trace.processNames().size();
    time("unpacking and comparing, a row",
        trace.variables().values().stream().mapToLong(it -> it.first(changes)).sum(),
        () -> trace.variables().values().stream().mapToLong(it -> falls(it, changes)).sum());
    int[] labels = new int[trace.events().count()];
    time("a pass in causal order, an event", labels.length, () -> lamport(trace, labels));
  }

  private static void note(Expr expr, Trace trace, Map<String, Column> read) {
    int events = trace.events().count();
    int messages = trace.messages().count();
    switch (expr) {
      case Expr.VariableOf it when trace.variables().containsKey(it.variable()) -> {
        var variable = trace.variables().get(it.variable());
        read.put(it.variable(), column(variable.first(trace.processNames().size()), variable::value, 4));
      }
      case Expr.FieldOf it when trace.fields().containsKey(it.field()) -> {
        var field = trace.fields().get(it.field());
        Column values = column(field.size(), field::value, 0);
        read.put("m." + it.field(), new Column(values.rows, values.bytes + messages / 8));
      }
      case Expr.MapEntry it -> noteMap(it.map().map(), trace, read);
      case Expr.HasKey it -> noteMap(it.map().map(), trace, read);
      case Expr.MapSize it -> noteMap(it.map().map(), trace, read);
      case Expr.StateProperty it when it.property() == Expr.Property.TS ->
          read.put("(ts)", column(events, trace.timestamps()::floorOf, 0));
      case Expr.StateProperty it when it.property() == Expr.Property.LABEL ->
          read.put("(label)", new Column(events, events));
      case Expr.Aggregate it -> {
        if (it.clauses().stream().anyMatch(c -> c.domain() instanceof Expr.Domain.MessageSet)) {
          read.put("(ends)", new Column(messages, 8L * messages));
        }
      }
      default -> {}
    }
  }

  private static void noteMap(String name, Trace trace, Map<String, Column> read) {
    var map = trace.maps().get(name);
    if (map != null) {
      read.put(name, column(map.changeCount(), map::value, 8));
    }
  }

  /** Values take the bits that their range needs; a state and a key take four bytes each. */
  private static Column column(int rows, IntToLongFunction value, int otherBytes) {
    var range = java.util.stream.IntStream.range(0, rows).mapToLong(value).summaryStatistics();
    int bits = Long.SIZE - Long.numberOfLeadingZeros(range.getMax() - range.getMin());
    return new Column(rows, (long) rows * (bits + 8 * otherBytes) / 8);
  }

  private static long sum(long[] words) {
    long sum = 0;
    for (long word : words) {
      sum += word;
    }
    return sum;
  }

  private static long falls(io.cutcheck.trace.Variable variable, int processes) {
    long falls = 0;
    long last = 0;
    for (int at = 0, end = variable.first(processes); at < end; at++) {
      long value = variable.value(at);
      falls += variable.state(at) & value - last >> 63;
      last = value;
    }
    return falls;
  }

  private static long lamport(Trace trace, int[] labels) {
    int[] receipts = trace.messages().firstReceipts();
    int[] sends = trace.messages().sendsReceived();
    for (int event : trace.order()) {
      int label = labels[Math.max(0, event - 1)];
      for (int slot = receipts[event]; slot < receipts[event + 1]; slot++) {
        label = Math.max(label, labels[sends[slot]]);
      }
      labels[event] = label + 1;
    }
    return labels[0];
  }

  private static void time(String what, long units, LongSupplier work) {
    double[] nanos = new double[41];
    for (int round = 0; round < nanos.length; round++) {
      long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      sink += work.getAsLong();
      nanos[round] = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start;
    }
    Arrays.sort(nanos);
    IO.println("%s: %.3f ns at best, %.3f in the median".formatted(what, nanos[0] / units, nanos[20] / units));
  }
}
