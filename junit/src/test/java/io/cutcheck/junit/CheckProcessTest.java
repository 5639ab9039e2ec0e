package io.cutcheck.junit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CheckProcessTest {
  /** Passes a parameter to a program that accepts anything. */
  @Cutcheck
  static final class Caller {
    public static void main(String[] folder) throws Exception {
      new CheckProcess(Optional.of("true"), Path.of(folder[0], "run"))
          .failure(
              Path.of("suite.toml"),
              List.of("--param=zone=Z\u00fcrich"),
              Caller.class.getAnnotation(Cutcheck.class),
              1);
    }
  }

  @Test
  void aParameterThatTheLocaleWouldGarbleIsRefused(@TempDir Path folder) throws Exception {
    assertThat(outputUnder("C.UTF-8", folder)).doesNotContain("Exception");
    assertThat(outputUnder("C", folder)).contains("can't pass --param=zone=Z");
  }

  private static String outputUnder(String locale, Path folder) throws Exception {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    var command =
        new ProcessBuilder(
            java,
            "-cp",
            System.getProperty("java.class.path"),
            Caller.class.getName(),
            folder.toString());
    command.environment().put("LC_ALL", locale);
    return new String(
        command.redirectErrorStream(true).start().getInputStream().readAllBytes(), UTF_8);
  }
}
