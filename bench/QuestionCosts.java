import io.cutcheck.check.Certification;
import io.cutcheck.check.CheckOptions;
import io.cutcheck.check.Checker;
import io.cutcheck.query.Queries;
import io.cutcheck.query.Question;
import io.cutcheck.query.Suite;
import io.cutcheck.query.Verdict;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Traces;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CancellationException;

/**
 * Answers spellings of a suite's questions in one warm process, for spellings.py.
 *
 * <pre>java -cp "$JAR" bench/QuestionCosts.java RUN SUITE SECONDS</pre>
 *
 * It prints each question's name and expanded query, and an empty line. Then, for each such line
 * that it reads, it prints the status, the method, the milliseconds of CPU and the steps. Fields
 * are separated by tabs. A question is cancelled after so many seconds of CPU.
 */
public final class QuestionCosts {
  private QuestionCosts() {}

  public static void main(String[] args) throws Exception {
    Checker checker = new Checker(Traces.read(RunSource.of(Path.of(args[0]))));
    Map<String, Question> questions = new LinkedHashMap<>();
    for (Question question : Suite.parse(Files.readString(Path.of(args[1]))).questions()) {
      questions.put(question.name(), question);
      IO.println(question.name() + "\t" + question.query().text().replace('\n', '\f'));
    }
    IO.println();
    for (String line = IO.readln(); line != null; line = IO.readln()) {
      String[] fields = line.split("\t", 2);
      Question question =
          questions.get(fields[0]).withQuery(Queries.parse(fields[1].replace('\f', '\n')));
      IO.println(answer(checker, question, 1000 * Long.parseLong(args[2])));
    }
  }

  private static String answer(Checker checker, Question question, long mostMillis) {
    long start = cpuMillis();
    CheckOptions options =
        CheckOptions.DEFAULT.withSafePoint(
            () -> {
              if (cpuMillis() - start > mostMillis) {
                throw new CancellationException();
              }
            });
    try {
      Verdict verdict = checker.check(question, options);
      return "%s\t%s\t%d\t%d"
          .formatted(
              Certification.isPartial(verdict) ? "unconfirmed" : verdict.status().word(),
              verdict.status().isDecided() ? verdict.outcome().method() : "-",
              cpuMillis() - start,
              verdict.stats().getOrDefault("steps", 0L)
                  + verdict.stats().getOrDefault("checker_steps", 0L));
    } catch (CancellationException _) {
      return "cancelled\t-\t" + mostMillis + "\t0";
    } catch (RuntimeException e) {
      e.printStackTrace();
      return "failed\t-\t" + (cpuMillis() - start) + "\t0";
    }
  }

  private static long cpuMillis() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() / 1_000_000;
  }
}
