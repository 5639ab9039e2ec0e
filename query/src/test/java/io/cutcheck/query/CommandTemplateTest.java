package io.cutcheck.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CommandTemplateTest {
  private static final String QUESTION = "[%s]\nquery = 'possibly true'\n";

  @TempDir private Path folder;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "17",
        "",
        "a b",
        "it's",
        "$(echo x)",
        "`echo x`",
        "a\n'; echo é7",
        "*",
        "~",
        "{seed}",
        "$1\\",
        "a,b"
      })
  void aShellReadsEachValueAsOneWord(String value) throws Exception {
    String command =
        CommandTemplate.parse("printf '[%s]' {seed} \"a\\\"\"{seed}")
            .commandFor(Map.of("seed", value))
            .orElseThrow();
    assertThat(command).hasLineCount(1);
    Path script = Files.writeString(folder.resolve("script"), command);
    Process shell = new ProcessBuilder("bash", script.toString()).redirectErrorStream(true).start();
    assertThat(new String(shell.getInputStream().readAllBytes(), UTF_8))
        .isEqualTo("[" + value + "][a\"" + value + "]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a '{seed}'",
        "sh -c \"a {seed}\"",
        "a `b {seed}`",
        "a \"$(b \"{seed}\")\"",
        "a $((1 + {seed}))",
        "a \\{seed}",
        "a\nb",
        " "
      })
  void aTemplateThatWouldUndoTheQuotingIsRefused(String text) {
    assertThatThrownBy(() -> CommandTemplate.parse(text)).hasMessageStartingWith("reproduce");
  }

  @Test
  void thereIsNoCommandWithoutAllItsTags() throws SuiteError {
    CommandTemplate template =
        CommandTemplate.parse("${BIN}/a {1..3} {} \"$(b \"(\")\" {seed} $(c {commit})");
    assertThat(template.missingFrom(Map.of("seed", "1"))).containsExactly("commit");
    assertThat(template.commandFor(Map.of("seed", "1"))).isEmpty();
    assertThat(template.commandFor(Map.of("seed", "1", "commit", "c")))
        .contains("${BIN}/a {1..3} {} \"$(b \"(\")\" 1 $(c c)");
  }

  @Test
  void aQuestionMayStillHaveTheName() throws SuiteError {
    Suite suite = Suite.parse(QUESTION.formatted("reproduce"));
    assertThat(suite.questions()).map(Question::name).containsExactly("reproduce");
    assertThat(suite.reproduce()).isEmpty();
    assertThat(Suite.parse(suite.toToml())).isEqualTo(suite);
  }

  @Test
  void aFileOverridesThoseThatItIncludesAndTheStoredFormKeepsIt() throws Exception {
    Files.writeString(
        folder.resolve("a.toml"), "reproduce = 'a {seed}'\n" + QUESTION.formatted("q"));
    assertThat(including("").reproduce()).contains(new CommandTemplate("a {seed}"));
    Suite own = including("reproduce = 'b \"c\" {seed}'\n[params]\ncap = 1");
    assertThat(own.reproduce()).contains(new CommandTemplate("b \"c\" {seed}"));
    assertThat(Suite.parse(own.toToml())).isEqualTo(own);
    assertThatThrownBy(() -> including(QUESTION.formatted("reproduce")))
        .hasMessageContaining("rename");
  }

  private Suite including(String text) throws SuiteError {
    return new SuiteReader(Suite.Overrides.NONE)
        .read("include = ['a.toml']\n" + text, folder.resolve("b.toml"));
  }
}
