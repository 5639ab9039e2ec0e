package io.cutcheck.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TomlTest {
  @Test
  void readsWhatVersion11Adds() throws Exception {
    String newer =
        """
        a = { # it's a table, with a } in its comment
          b = "\\e\\x41\\\\e", \r
          c = [{d = 1,},
               {e = '\\e',}],
        }
        f = 0.10000000000000000001
        """;
    String older =
        """
        a = {b = "\\u001bA\\\\e", c = [{d = 1}, {e = '\\e'}]}
        f = 0.10000000000000000001
        """;
    assertThat(Toml.parse(newer)).isEqualTo(Toml.parse(older));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a = '{'\nb = \"\\\"{\"\n# {\nc = [1,\n2,]\n",
        "a = {b = '''x,}\n#\\e'''', c = \"\"\"\n,}\"\"\"\"}\r\n[d]\r\n",
        "a = ''\nb = \"\"\n[[c]]\n"
      })
  void leavesVersion10AsItIs(String text) throws Exception {
    assertThat(Toml.parse(text).entries()).containsKey("a");
    assertThat(TomlRespelling.inVersion10(text)).isEqualTo(text);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a = {,}",
        "a = {b = 1,,}",
        "a = {b = 1\nc = 2}",
        "a = \"\\x4\"",
        "a = {",
        "a = \"\\"
      })
  void refusesWhatNeitherHas(String text) {
    assertThatThrownBy(() -> Toml.parse(text)).hasMessageContaining("not TOML");
  }

  @Test
  void linesAfterALongTableKeepTheirNumbers() {
    assertThatThrownBy(() -> Toml.parse("a = {\nb = 1,\n}\nc = ?\n"))
        .hasMessageStartingWith("line 4:");
  }
}
