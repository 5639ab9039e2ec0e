package io.cutcheck.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutcheck.query.Question;
import io.cutcheck.query.Verdict;
import io.cutcheck.query.proof.Proof;
import io.cutcheck.testkit.RandomRun;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * False claims that once showed a planted bug which all other tests had missed. Each is a text file
 * with its verdict, its proof and its logs, so it stays false however the engine and the generators
 * change.
 */
final class KeptClaims {
  private static final Path FOLDER = Path.of("src/test/false-claims");

  /** A line that starts one part of a file. The parts that are not named below are logs. */
  private static final Pattern HEADING = Pattern.compile("^-- (.+) --\n", Pattern.MULTILINE);

  private static final String RECIPE = "recipe";
  private static final String VERDICT = "verdict";
  private static final String PROOF = "proof";
  private static final String READER = "reader";
  private static final String CHECKERS_OWN = "the checker's own";

  private KeptClaims() {}

  static List<Claim> readAll(Path scratch) throws IOException {
    List<Claim> claims = new ArrayList<>();
    for (Path file : files()) {
      try {
        claims.add(read(file, scratch));
      } catch (IOException e) {
        throw new IOException(file + " is in a form that is no longer read; delete it", e);
      }
    }
    return claims;
  }

  /** Deletes those whose proof has a step that no longer exists. */
  static void deleteUnreadable(Path scratch) throws IOException {
    for (Path file : files()) {
      try {
        read(file, scratch);
      } catch (IOException _) {
        Files.delete(file);
      }
    }
  }

  private static List<Path> files() throws IOException {
    try (Stream<Path> files = Files.list(FOLDER)) {
      return files.sorted().toList();
    }
  }

  /**
   * @param bug what the claim showed, for the file's first line
   */
  static void write(Claim claim, String bug) throws IOException {
    var text = new StringBuilder();
    append(text, RECIPE, claim.run().recipe());
    append(text, READER, claim.logs().isPresent() ? CHECKERS_OWN : "the engine's");
    append(text, VERDICT, Verdict.of(claim.question(), claim.outcome(), List.of()).toJson());
    append(text, PROOF, claim.proof().toJson());
    new TreeMap<>(claim.run().logs()).forEach((file, log) -> append(text, file, log));
    Files.writeString(
        FOLDER.resolve("%08x.txt".formatted(text.toString().hashCode())),
        "Confirmed by a checker with the planted bug " + bug + "\n" + text);
  }

  private static void append(StringBuilder text, String heading, String part) {
    text.append("-- ").append(heading).append(" --\n").append(part).append('\n');
  }

  private static Claim read(Path file, Path scratch) throws IOException {
    Map<String, String> parts = partsOf(Files.readString(file));
    String recipe = parts.remove(RECIPE) + ", kept in " + file;
    boolean isFromLogs = parts.remove(READER).equals(CHECKERS_OWN);
    Verdict verdict = Verdict.parse(parts.remove(VERDICT).getBytes(UTF_8));
    Proof proof = Proof.parse(parts.remove(PROOF).getBytes(UTF_8));
    var run = new RandomRun(recipe, parts);
    return new Claim(
        run,
        run.trace(),
        isFromLogs
            ? Optional.of(run.writeTo(scratch.resolve(file.getFileName())))
            : Optional.empty(),
        Question.adHoc(verdict.query()).withSkew(verdict.skew()),
        verdict.outcome(),
        proof,
        false);
  }

  private static Map<String, String> partsOf(String text) {
    Map<String, String> parts = new TreeMap<>();
    var headings = HEADING.matcher(text).results().toList();
    for (int i = 0; i < headings.size(); i++) {
      int end = i + 1 < headings.size() ? headings.get(i + 1).start() : text.length();
      parts.put(headings.get(i).group(1), text.substring(headings.get(i).end(), end - 1));
    }
    return parts;
  }
}
