package io.cutcheck.cli;

import static io.cutcheck.cli.Ran.cutcheck;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The user of one suite, whose questions x and y fail in the runs that set those variables. Its
 * batches' names begin with its own.
 *
 * @param access the options by which a command reaches the cluster
 */
record Team(String name, Path folder, List<String> access) {
  private static final String QUESTION = "[%s]\nquery = 'possibly any(p.%1$s for p in procs)'\n";

  Path suite() throws IOException {
    Path file = folder.resolve(name + ".toml");
    return Files.exists(file)
        ? file
        : Files.writeString(file, QUESTION.formatted("x") + QUESTION.formatted("y"));
  }

  /** A run for each letter: x and y fail those questions, "." passes, and "!" is rejected. */
  List<Path> runs(String letters) throws IOException {
    var runs = new ArrayList<Path>();
    for (char letter : letters.toCharArray()) {
      runs.add(Files.createTempDirectory(folder, name + "-"));
      String event =
          letter == '!'
              ? "{\"recv\":[\"never-sent\"]}"
              : "{\"set\":{\"%s\":true}}".formatted(letter == '.' ? 'w' : letter);
      Files.writeString(
          runs.getLast().resolve("a.jsonl"),
          "{\"init\":{\"x\":false,\"y\":false}}\n" + event + "\n{\"end\":1}\n");
    }
    return runs;
  }

  String batch(String day) {
    return name + "-" + day;
  }

  List<Object> submitWords(String day, String letters, Object... more) throws IOException {
    var words = new ArrayList<Object>(List.of("submit", "--wait", "--suite", suite()));
    words.addAll(List.of("--batch", batch(day)));
    words.addAll(access);
    words.addAll(runs(letters));
    words.addAll(List.of(more));
    return words;
  }

  Ran submit(String day, String letters, Object... more) throws IOException {
    return cutcheck(submitWords(day, letters, more).toArray());
  }

  /** A night of the line main. */
  Ran night(String day, String letters, Object... more) throws IOException {
    return submit(
        day,
        letters,
        Stream.concat(Stream.of("--fail-on-new", "--line=main"), Stream.of(more)).toArray());
  }

  Ran command(Object... words) {
    return cutcheck(Stream.concat(Stream.of(words), access.stream()).toArray());
  }

  /** The first issue that a gate has named. */
  static String issueOf(Ran gate) {
    return gate.err().split("cutcheck: issue ")[1].split(" ")[0];
  }
}
