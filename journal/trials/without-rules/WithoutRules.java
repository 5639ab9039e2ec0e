import io.cutcheck.check.*;
import io.cutcheck.detect.plan.Switches;
import io.cutcheck.query.*;
import io.cutcheck.trace.*;
import java.lang.management.ManagementFactory;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.CancellationException;

/** Answers each question, and then again without each rule that answered a goal of it. Arguments: LABEL RUN SUITE... */
public final class WithoutRules {
  static final String KEPT = "(join|relational|write_out|cases|local|bounds|ends|induction|balance|never_true|alternatives)\\d|schedule[12]|sum[12]|linear1";
  static final String CANDIDATES = "boxes|pivot1|staircase1|weaken1|lockstep1|anneal";
  static final long CAP = Long.getLong("cap", 15_000);

  record Answer(String status, String method, long millis, long steps) {
    boolean isGood() { return !status.matches("cancelled|incomplete|failed|unconfirmed|invalid"); }
    public String toString() { return status + "\t" + method + "\t" + millis + "\t" + steps / 1_000_000; }
  }

  public static void main(String[] args) throws Exception {
    Checker checker = new Checker(Traces.read(RunSource.of(Path.of(args[1]))));
    for (int at = 2; at < args.length; at++) {
      Path file = Path.of(args[at]);
      Map<String, Integer> losses = new HashMap<>();
      for (Question question : new SuiteReader(Suite.Overrides.NONE).read(Files.readString(file), file).questions()) {
        if (!question.name().matches(System.getProperty("only", ".*"))) continue;
        String head = args[0] + "\t" + file.getFileName() + "\t" + question.name() + "\t";
        Switches.off = Set.of();
        Switches.ANSWERED.clear();
        Answer base = answer(checker, question, CAP);
        List<String> rules = Switches.ANSWERED.stream().filter(it -> !it.matches(KEPT)).sorted().toList();
        IO.println(head + "-\t" + base + "\t" + String.join(",", new TreeSet<>(Switches.ANSWERED)));
        for (String rule : base.isGood() ? rules : List.<String>of()) {
          Path lost = Path.of(System.getProperty("lost", "lost"), rule);
          if (Files.exists(lost) && (!rule.matches(CANDIDATES) || losses.containsKey(rule))) continue;
          Switches.off = Set.of(rule);
          Answer without = answer(checker, question, CAP + base.millis());
          IO.println(head + rule + "\t" + without);
          if (!without.isGood()) {
            losses.merge(rule, 1, Integer::sum);
            Files.writeString(lost, head);
          }
        }
      }
    }
  }

  static Answer answer(Checker checker, Question question, long cap) {
    long start = cpu();
    try {
      Verdict verdict = checker.check(question, CheckOptions.DEFAULT.withSafePoint(() -> {
        if (cpu() - start > cap) throw new CancellationException();
      }));
      return new Answer(Certification.isPartial(verdict) ? "unconfirmed" : verdict.status().word(),
          verdict.status().isDecided() ? verdict.outcome().method() : "-", cpu() - start,
          verdict.stats().getOrDefault("steps", 0L) + verdict.stats().getOrDefault("checker_steps", 0L));
    } catch (CancellationException _) {
      return new Answer("cancelled", "-", cap, 0);
    } catch (RuntimeException e) {
      e.printStackTrace();
      return new Answer("failed", "-", cpu() - start, 0);
    }
  }

  static long cpu() { return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() / 1_000_000; }
}
