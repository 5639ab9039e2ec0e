import io.cutcheck.check.Certification;
import io.cutcheck.check.CheckOptions;
import io.cutcheck.check.Checker;
import io.cutcheck.query.Question;
import io.cutcheck.query.Suite;
import io.cutcheck.query.SuiteReader;
import io.cutcheck.query.Verdict;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.Traces;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The CPU time of each question of a suite, in a warm process, beside the rows that it reads.
 *
 * <pre>java -cp "$JAR" bench/SuiteCosts.java RUN SUITE ROUNDS [REGEX]</pre>
 *
 * Each round reads the run again, so whatever questions share is charged to the first that needs
 * it. A question's time is the least of the rounds. With {@code -Dengine=true} every other round
 * goes without certification, which gives the engine's part.
 */
public final class SuiteCosts {
  private static final Set<String> MESSAGE_WORDS = Set.of("messages", "inflight", "received");

  private SuiteCosts() {}

  private static final class Cost {
    private final Question question;
    private double millis = Double.MAX_VALUE;
    private double engineMillis = Double.NaN;
    private double lastMillis;
    private long rows;
    private Verdict verdict;

    Cost(Question question) {
      this.question = question;
    }

    @Override
    public String toString() {
      return "%-36s %7.1f %7.1f %7d %7d %7d  %s, %s"
          .formatted(
              question.name(),
              millis,
              engineMillis,
              rows / 1000,
              verdict.stats().getOrDefault("steps", 0L) / 1000,
              verdict.stats().getOrDefault("checker_steps", 0L) / 1000,
              Certification.isPartial(verdict) ? "UNCONFIRMED" : verdict.status().word(),
              verdict.status().isDecided() ? verdict.outcome().method() : "-");
    }
  }

  public static void main(String[] args) throws Exception {
    List<Cost> costs = new ArrayList<>();
    Path file = Path.of(args[1]);
    Suite suite = new SuiteReader(Suite.Overrides.NONE).read(Files.readString(file), file);
    for (Question question : suite.questions()) {
      if (args.length < 4 || question.name().matches(args[3])) {
        costs.add(new Cost(question));
      }
    }
    List<Long> totals = new ArrayList<>();
    for (int round = 0; round < Integer.parseInt(args[2]); round++) {
      boolean certify = round % 2 == 0 || !Boolean.getBoolean("engine");
      double total = answerAll(Traces.read(RunSource.of(Path.of(args[0]))), costs, certify);
      if (certify) {
        totals.add(Math.round(total));
      }
    }
    costs.sort(Comparator.comparingDouble(it -> -it.millis));
    IO.println("question, ms, engine's ms, and in thousands: rows, engine's and checker's steps");
    costs.forEach(IO::println);
    IO.println(
        "TOTAL %.0f ms; rounds %s"
            .formatted(costs.stream().mapToDouble(it -> it.millis).sum(), totals));
  }

  /** Each question has a thread of its name, so that a profiler can tell them apart. */
  private static double answerAll(Trace trace, List<Cost> costs, boolean certify)
      throws InterruptedException {
    Checker checker = new Checker(trace);
    double total = 0;
    for (Cost cost : costs) {
      Thread.ofPlatform()
          .name(cost.question.name())
          .start(() -> answer(checker, cost, certify))
          .join();
      cost.rows = rowsRead(cost.question, trace);
      total += cost.lastMillis;
    }
    return total;
  }

  private static void answer(Checker checker, Cost cost, boolean certify) {
    Verdict verdict = checker.check(cost.question, CheckOptions.DEFAULT.withCertify(certify));
    cost.lastMillis = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() / 1e6;
    if (certify) {
      cost.millis = Math.min(cost.millis, cost.lastMillis);
      cost.verdict = verdict;
    } else if (!(cost.engineMillis < cost.lastMillis)) {
      cost.engineMillis = cost.lastMillis;
    }
  }

  /** The changes of each variable and map that the query names, and the messages if it has any. */
  private static long rowsRead(Question question, Trace trace) {
    Set<String> words =
        Arrays.stream(question.query().text().split("\\W+")).collect(Collectors.toSet());
    long rows = words.stream().anyMatch(MESSAGE_WORDS::contains) ? trace.messages().count() : 0;
    for (String word : words) {
      if (trace.variables().containsKey(word)) {
        rows += trace.variables().get(word).first(trace.processNames().size());
      } else if (trace.maps().containsKey(word)) {
        rows += trace.maps().get(word).changeCount();
      }
    }
    return rows;
  }
}
