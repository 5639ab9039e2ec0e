package io.cutcheck.cli;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.stream.Stream;

/** What one command line did. */
record Ran(int exit, String out, String err) {
  static final Path REPOSITORY = Path.of("..").toAbsolutePath().normalize();

  /** Runs cutcheck in this process. */
  static Ran cutcheck(Object... arguments) {
    StringWriter out = new StringWriter();
    StringWriter err = new StringWriter();
    String[] words = Stream.of(arguments).map(Object::toString).toArray(String[]::new);
    int exit = Main.run(new PrintWriter(out), new PrintWriter(err), words);
    return new Ran(exit, out.toString(), err.toString());
  }
}
