package io.cutcheck.junit;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.ExtensionConfigurationException;

/** Runs {@code cutcheck check} on one run. */
final class CheckProcess {
  /** The higher exit codes mean that the program failed, and say nothing about the run. */
  private static final int HIGHEST_VERDICT_EXIT = 3;

  /** Until then the default character set was also that of arguments. */
  private static final int FIRST_JAVA_WITH_UTF8 = 18;

  /** As in " ok most_credits measured 1,200 (sum)". */
  private static final Pattern PEAK = Pattern.compile("(?m)^  \\S+ +(.+?) +measured (-?[0-9,]+)");

  private final Map<String, String> peaks = new LinkedHashMap<>();
  private final String command;
  private final Path run;

  CheckProcess(Optional<String> configuredCommand, Path run) throws IOException {
    Optional<String> named =
        configuredCommand.or(() -> Optional.ofNullable(System.getenv("CUTCHECK")));
    this.command = named.isPresent() ? named.get() : findProgram();
    this.run = run;
  }

  /** Returns what to tell the user, unless every verdict is as expected. */
  Optional<String> failure(Path suite, List<String> suiteOptions, Cutcheck annotation, int number)
      throws IOException, InterruptedException {
    String name = number == 1 ? "report" : "report-" + number;
    Path page = run.resolveSibling(name + ".html");
    Path output = run.resolveSibling(name + ".txt");
    List<String> words = new ArrayList<>(List.of(command, "check", run.toString()));
    words.addAll(List.of("--suite", suite.toString(), "--html", page.toString()));
    words.addAll(suiteOptions);
    words.addAll(List.of(annotation.options()));
    if (annotation.strict()) {
      words.add("--strict");
    }
    words.forEach(CheckProcess::requirePassable);
    Process process =
        new ProcessBuilder(words).redirectErrorStream(true).redirectOutput(output.toFile()).start();
    int exit;
    try {
      exit = process.waitFor();
    } finally {
      process.destroy();
    }
    String text = new String(Files.readAllBytes(output), UTF_8).strip();
    if (exit > HIGHEST_VERDICT_EXIT) {
      throw new IOException(command + " failed with exit code " + exit + ":\n" + text);
    }
    PEAK.matcher(text)
        .results()
        .forEach(peak -> peaks.put(peak.group(1), peak.group(2).replace(",", "")));
    String pageLine = Files.exists(page) ? "\npage: " + page.toUri() : "";
    return exit == 0 ? Optional.empty() : Optional.of(text + pageLine + "\nlogs: " + run);
  }

  /** The values of the peaks that its checks have measured, by name. */
  Map<String, String> peaks() {
    return peaks;
  }

  /** Java passes arguments in the locale's character set, with a "?" for whatever that lacks. */
  private static void requirePassable(String word) {
    String charset =
        Runtime.version().feature() < FIRST_JAVA_WITH_UTF8
            ? Charset.defaultCharset().name()
            : System.getProperty("sun.jnu.encoding");
    if (!UTF_8.name().equals(charset) && !US_ASCII.newEncoder().canEncode(word)) {
      throw new ExtensionConfigurationException(
          "can't pass "
              + word
              + " to cutcheck in the character set "
              + charset
              + "; run the tests with LC_ALL=C.UTF-8");
    }
  }

  private static String findProgram() throws IOException {
    String builtFrom;
    try (InputStream in = CheckProcess.class.getResourceAsStream("built-from.txt")) {
      builtFrom = new String(in.readAllBytes(), UTF_8).strip();
    }
    Stream<Path> onPath =
        Stream.of(System.getenv().getOrDefault("PATH", "").split(File.pathSeparator))
            .map(folder -> Path.of(folder, "cutcheck"));
    return Stream.concat(onPath, Stream.of(Path.of(builtFrom)))
        .filter(file -> Files.isRegularFile(file) && Files.isExecutable(file))
        .map(file -> file.toAbsolutePath().toString())
        .findFirst()
        .orElseThrow(
            () ->
                new ExtensionConfigurationException(
                    "can't find the cutcheck program; put it on the PATH, or set CUTCHECK to it"));
  }
}
