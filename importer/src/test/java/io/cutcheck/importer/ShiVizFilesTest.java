package io.cutcheck.importer;

import static io.cutcheck.importer.ShiVizImporterTest.trace;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A file's own settings, several files, and GoVector's marks of executions. */
class ShiVizFilesTest {
  private static final String TEXT_FIRST = "(?<event>.*)\\n(?<host>\\S*) (?<clock>{.*})";
  private static final String EVENTS = "enter\na {'a':1}\nleave\nb {'b':1}\n";
  private static final String MARK = " \n=== Execution #Fri Jan  8 10:00:00 UTC 2027  ===\n";
  private static final String A = "a {'a':1}\nenter\n";
  private static final String B = "b {'b':1}\nleave\n";

  @ParameterizedTest
  @ValueSource(
      strings = {
        TEXT_FIRST + "\n\n" + EVENTS,
        "\uFEFF" + TEXT_FIRST + "\r\n\r\nenter\r\na {'a':1} \r\nleave\r\nb {'b':1} \r\n",
        TEXT_FIRST + "\n" + EVENTS,
        "\n\n" + EVENTS,
        EVENTS,
        "(?<host>\\w) (?<clock>{.*}) (?<event>.*?)\n\na {'a':1} enter\nb {'b':1} leave\n",
        "(?<host>\\w) (?<event>.*) (?<clock>{.*})\n\na enter {'a':1}\nb leave {'b':1}",
        "enter\na {'a':1}\nleave\nb {'b':1}",
        "a {'a':1}\r\nenter\r\nb {'b':1}\r\nleave\r",
        A + B + "  ",
        "a {'a':1}\n\033[1men\033[m\017ter\nb {'b':1}\nleave\u00a0\n",
        "a {'a':1}\n\033]8;;file:///a\033\\enter\033]8;;\033\\\nb {'b':1}\n\033]0;b\007leave\n",
        "(?:\\x1b\\[1m)?(?<host>\\w) (?<clock>{.*}) (?<event>.*)\n\n"
            + "a {'a':1} enter\n\033[1mb {'b':1} leave\033[0m\n",
        "a {'a':1}\nenter \t\nb {'b':1}\n  leave\n",
        "\033[32ma {'a':1}\033[0m\n\033[1;31menter\033(B\033[m \nb {'b':1}\nleave\033[K\n",
        "(?<host>\\w) (?<clock>{.*}) \\x1b\\[1m(?<event>.*)\n\n"
            + "a {'a':1} \033[1menter\nb {'b':1} \033[1mleave\n",
        "17 a {'a':1}\nenter\n18 b {'b':1}\nleave\n",
        "a {'a':1}\n#033[32menter#033[0m\nb {'b':1}\n^[[1;31mleave^[(B^[[m\n",
        "a {'a':1}\n\\x1b[32menter\\033[0m\nb {'b':1}\n\\e[1mleave\\e[0m\n",
        MARK + A + MARK + B,
        "a {'a':1} \renter\rb {'b':1}\rleave\r",
        "16 " + MARK + "17 " + A + "18 " + MARK + "19 " + B,
        ShiVizImporter.GOVECTOR_PATTERN + "\n\n=== a ===\n" + A + "=== b ===\n" + B
      })
  void eachEventGetsItsOwnText(String file) throws Exception {
    ImportResult imported = read(file);
    assertThat(labels(imported)).containsExactly("enter leave");
    assertThat(trace(imported).warnings()).isEmpty();
  }

  @Test
  void theSecondLineDividesExecutions() throws Exception {
    for (String first : List.of(TEXT_FIRST, "")) {
      ImportResult imported =
          read(first + "\n# (?<trace>.*)\n# one\n" + EVENTS + "# two\n" + EVENTS);
      assertThat(imported.runs())
          .extracting(ImportResult.ImportedRun::name)
          .containsExactly("one", "two");
      assertThat(imported.warnings()).isEmpty();
    }
  }

  @Test
  void theUsersPatternWinsAndAnyPackingWillDo() throws Exception {
    String text = (ShiVizImporter.GOVECTOR_PATTERN + "\n\n" + EVENTS).replace('\'', '"');
    for (byte[] file : List.of(text.getBytes(UTF_16), Zstd.compress(text.getBytes(UTF_8)))) {
      ShiVizImporter importer = new ShiVizImporter(Optional.of(TEXT_FIRST), Optional.empty());
      importer.add("app.log", file);
      assertThat(labels(importer.finish(ImportOptions.NONE))).containsExactly("enter leave");
    }
  }

  @Test
  void severalFilesAreOneRun() throws Exception {
    ImportResult imported = read("a {'a':2,'b':1}\nagain\n", B, A);
    assertThat(labels(imported)).containsExactly("enter again leave");
    assertThat(imported.runs().getFirst().logs().get("b.jsonl"))
        .contains("\"source_file\":\"1.log\"");
    assertThatThrownBy(() -> read(A, A)).hasMessageContainingAll("1.log:1:", "0.log:1");
    assertThatThrownBy(() -> read(A, "")).hasMessage("1.log: the pattern matches nothing");
    assertThatThrownBy(() -> read("a {'a':1,'b':1}\nx\n"))
        .hasMessageContaining("name its file too");
  }

  @Test
  void anExecutionIsTheNthOfEveryProcess() throws Exception {
    String a = MARK + A + MARK + "a {'a':1}\nfirst\n" + MARK + "a {'a':2}\ngoes-on\n";
    String b = B + MARK + "b {'b':1}\nsecond\n";
    for (ImportResult imported : List.of(read(a, b), read(a + MARK + b))) {
      assertThat(labels(imported)).containsExactly("enter leave", "first goes-on second");
      assertThat(imported.warnings()).isEmpty();
    }
    assertThatThrownBy(() -> read(a, B)).hasMessageContaining("\"b\" has fewer");
  }

  @Test
  void whatIsSkippedCutOffOrPerhapsDividedStaysWithTheRun() throws Exception {
    assertThat(trace(read(A + "a second line\n" + B)).warnings())
        .singleElement()
        .asString()
        .contains("skipped-input", "0.log:3");
    assertThat(trace(read(A + "b {'b':1")).warnings())
        .satisfiesExactly(
            skipped -> assertThat(skipped).contains("skipped-input", "0.log:3"),
            unended -> assertThat(unended).contains("unended-line", "0.log:3"));
    for (String start : List.of("", "\n", MARK)) {
      assertThat(trace(read(start + A + "b {'b':1}\n")).sealed()).isFalse();
    }
    assertThat(trace(read(A + "b {'b':1}\n\n")).sealed()).as("an empty text").isTrue();
    assertThat(trace(read("=== a ===\n" + A + "=== b ===\n" + B)).warnings())
        .singleElement()
        .asString()
        .contains("divided-run");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        A + "b {'b':1}\nlea",
        A + "b {'b':1}\n ",
        "(?<host>\\w) (?<clock>{.*}) (?<event>.*?)\n\na {'a':1} enter\nb {'b':1} lea",
        "(?<host>\\w) (?<clock>{.*}) n=(?<n>\\d+)\n\na {'a':1} n=10\nb {'b':1} n=1",
        "(?<host>\\w) (?<clock>{.*})( (?<event>.+))?\n\na {'a':1} enter\nb {'b':1}",
        "- (?<host>\\w) (?<event>.*) (?<clock>{.*})\n\n- a enter {'a':1}\n-"
      })
  void aLastLineThatMayBeCutShortIsDoubted(String file) throws Exception {
    assertThat(trace(read(file)).warnings())
        .singleElement()
        .asString()
        .contains("unended-line", "0.log:4", "no line break");
  }

  @Test
  void aTextThatThePatternClosesNeedsNoLineBreak() throws Exception {
    ShiVizImporter importer =
        new ShiVizImporter(
            Optional.of("(?<host>\\w) (?<clock>{[^}]*}) <(?<event>[^>]*)>"), Optional.empty());
    importer.add("app.log", "a {\"a\":1} <enter>\nb {\"b\":1} <leave>".getBytes(UTF_8));
    assertThat(importer.finish(ImportOptions.NONE).warnings()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {EVENTS + "done\n", "a banner\n" + A + B + "more\n"})
  void aFileThatTwoLayoutsReadAlikeWellIsRefused(String file) {
    assertThatThrownBy(() -> read(file))
        .hasMessageContainingAll(TEXT_FIRST, ShiVizImporter.GOVECTOR_PATTERN);
  }

  @Test
  void partsGoTogetherByTheirNamesThoughSomeAreEmptyOrInAnotherOrder() throws Exception {
    String a = "=== 1 ===\na {'a':1}\nread\n=== 2 ===\n" + A + "=== 3 ===\n";
    String third = "=== 3 ===\nb {'b':1}\nwrite\n";

    for (String b :
        List.of("=== 1 ===\n=== 2 ===\n" + B + third, third + "=== 2 ===\n" + B + "=== 1 ===\n")) {
      assertThat(labels(read(a, b))).containsExactly("read", "enter leave", "write");
    }
  }

  @Test
  void phasesOfOneRunStayTogether() throws Exception {
    String a = "=== 1 ===\n" + A + "=== 2 ===\n";

    assertThat(labels(read(a, "=== 1 ===\n=== 2 ===\n" + B))).containsExactly("enter leave");
  }

  @Test
  void partsThatMayNotBelongTogetherAreRefused() {
    assertThatThrownBy(
            () ->
                read("=== 1 ===\n" + A + "=== 2 ===\n" + A, "=== 2 ===\n" + B + "=== 3 ===\n" + B))
        .hasMessageContaining("not by their names");
    String a = MARK + MARK + A + MARK + A;
    String b = MARK + B + MARK + B + MARK;
    assertThatThrownBy(() -> read(a, b)).hasMessageContaining("some parts have no events");
    assertThatThrownBy(() -> read(a + b)).hasMessageContaining("some parts have no events");
  }

  @Test
  void settingsAreNoClockUnlessTheyCountAHost() throws Exception {
    String header = ShiVizImporter.GOVECTOR_PATTERN + "\n\n{'seed':41,'nodes':1}\n";
    assertThat(labels(read(header + A + B))).containsExactly("enter leave");

    for (String lost : List.of("{'a':2}", "c:{'c':1}")) {
      assertThatThrownBy(() -> read(header + lost + "\n" + A + B))
          .hasMessageContaining("which has a clock");
    }
  }

  @Test
  void aTextThatLooksLikeAnEmptyClockIsNoHost() throws Exception {
    for (String header : List.of("", TEXT_FIRST + "\n\n")) {
      ImportResult imported = read(header + EVENTS + "queue {}\nb {'b':2} \n");

      assertThat(labels(imported)).containsExactly("enter leave queue {}");
      assertThat(trace(imported).processNames()).containsExactly("a", "b");
    }
    assertThat(trace(read(EVENTS + "term {'term':1}\nb {'b':2}\n")).processNames())
        .containsExactly("a", "b");
    assertThat(read(A + "queue {}\nmore\n" + B).warnings())
        .singleElement()
        .asString()
        .contains("no clock names the host");
  }

  @Test
  void executionsStayApartThoughEachHasHostsOfItsOwn() throws Exception {
    String a = "=== one ===\n@1 {'@1':1}\nwait\n=== two ===\n@2 {'@2':1}\ndone\n".replace('@', 'p');
    String b = a.replace('p', 'q');

    assertThat(labels(read(a, b))).containsExactly("wait wait", "done done");
    assertThatThrownBy(() -> read(a, b.replace("two", "2"))).hasMessageContaining("--delimiter ''");
  }

  @Test
  void zeroBytesStandWhereEventsWereLost() throws Exception {
    for (String end : List.of("\0".repeat(16), "b {'b':1}\n" + "\0".repeat(16))) {
      assertThat(trace(read(A + end)).sealed()).isFalse();
    }
  }

  @Test
  void aClockThatNamesAHostTwiceIsRefused() {
    assertThatThrownBy(() -> read("a {'a':2,'a':1}\nx\n")).hasMessageContaining("Duplicate field");
  }

  /** Of each run, in the order of its processes. */
  private static List<String> labels(ImportResult imported) {
    Pattern label = Pattern.compile("\"label\":\"([^\"]*)");
    return imported.runs().stream()
        .map(run -> label.matcher(String.join("", run.logs().values())).results())
        .map(found -> String.join(" ", found.map(it -> it.group(1)).toList()))
        .toList();
  }

  private static ImportResult read(String... files) throws Exception {
    ShiVizImporter importer = new ShiVizImporter(Optional.empty(), Optional.empty());
    for (int index = 0; index < files.length; index++) {
      importer.add(index + ".log", files[index].replace('\'', '"').getBytes(UTF_8));
    }
    return importer.finish(ImportOptions.NONE);
  }
}
