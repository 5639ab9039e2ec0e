package io.cutcheck.cli;

import static io.cutcheck.cli.Ran.cutcheck;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Jepsen's histories, from the file to the verdict. In the tables, "0 ok read 3" is an invocation
 * with its completion, and "0 invoke read nil" and "0 +ok read 3" are one each.
 */
class ImportJepsenTest {
  @TempDir private Path folder;

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '`',
      textBlock =
          """
          0 ok write 4; 0 info write 4; 1 ok write 2; 1 ok read 4; 1 ok read 4       @ @
          0 ok write 4; 0 info write 4; 1 ok write 2; 1 ok read 4; 1 ok read 2       @ @ no order allows read(2)
          0 info write 0; 1 info write 0; 2 ok read 0                                @ @
          0 ok write 0; 1 ok read nil                                                @ @ not linearizable
          0 ok write 1; 0 ok write nil; 1 ok read nil                                @ --initial=1 @
          0 ok read 0; 0 ok cas [0 1]; 0 ok read 1                                   @ --initial=0 @
          0 ok read 0; 0 ok cas [0 1]; 0 ok read nil                                 @ --initial=0 @ not linearizable
          0 ok read 0; 0 ok read nil; 0 ok write 1                                   @ --initial=0 @ not linearizable
          0 ok write 0; 0 ok read nil                                                @ --initial=0 @ not linearizable
          0 ok read nil; 0 ok write 1; 0 ok read 1                                   @ @
          0 ok read nil; 0 ok write 1; 0 ok read 1                                   @ --initial=5 @ not linearizable
          0 invoke write 1; 1 ok read nil; 0 +ok write 1; 1 ok read 1                @ --initial=5 @ not linearizable
          0 ok read nil; 0 ok write 1; 0 ok read 1                                   @ --initial=0 @ not linearizable
          0 invoke write 1; 1 ok read nil; 0 +ok write 1; 1 ok read 1                @ --initial=0 @ not linearizable
          0 ok read nil; 0 ok write 1; 0 ok read nil                                 @ --initial=0 @ not linearizable
          0 ok read nil; 0 ok write 1; 0 ok read 0                                   @ --initial=0 @ not linearizable
          0 ok read nil; 0 fail write 1; 1 ok read nil                               @ --initial=0 @ not linearizable
          0 ok read nil; 1 info write 1; 0 ok read nil                               @ --initial=0 @ not linearizable
          0 ok cas [nil 1]; 0 ok read 1                                              @ --initial=0 @ not linearizable
          0 invoke read [1 nil]; 0 +ok read [1 nil]; 0 ok write [1 2]                @ --initial=0 @ not linearizable
          0 ok read nil; 0 ok cas [0 1]                                              @ --initial=0 @ not linearizable
          0 invoke read [1 nil]; 0 +ok read [1 nil]; 0 ok cas [2 [5 6]]              @ --initial=5 @ not linearizable
          0 invoke read [1 nil]; 0 +ok read [1 nil]; 0 ok write [2 nil]              @ --initial=5 @ not linearizable
          0 ok read 0                                                                @ --workload=cas-register @ not linearizable
          0 invoke write nil; 0 +ok write 3; 1 ok read 3                             @ @
          0 invoke write [1 nil]; 0 +ok write [1 5]; 1 invoke read [1 nil]; 1 +ok read [1 5]   @ @
          0 invoke write [1 nil]; 0 +ok write [1 5]; 1 invoke read [1 nil]; 1 +ok read [1 nil] @ @ not linearizable
          0 ok write 1; 1 invoke write nil; 1 +info write 2; 0 ok read 2             @ @
          0 ok write 1; 1 invoke write nil; 1 +info write 2; 0 ok read nil           @ @ not linearizable
          0 invoke write 1; 0 +info write :timed-out; 1 ok read 1                    @ @
          0 invoke write 1; 0 +info write "timed-out"; 1 ok read 1                   @ @
          0 ok write 1 :key 1; 1 invoke read nil; 1 +ok read nil :key 1              @ @ not linearizable
          0 ok write [0 1]; 0 ok write [1 2]; 1 invoke read [0 nil]; 1 +ok read [0 1]; 2 fail read nil @ @
          0 ok write [0 1]; 0 ok write [1 2]; 1 invoke read 0; 1 +ok read [0 1]      @ @
          0 ok write [0 1]; 0 ok write [1 2]; 1 ok read [0 1]                        @ @ not linearizable
          0 ok write [[:w 0 1] [:w 1 1]]; 1 invoke read [[:r 0 nil] [:r 1 nil]]; 1 +ok read [[:r 0 1] [:r 1 1]] @ @
          0 ok write [[:w 0 1]]; 1 invoke read [[:r 0 nil]]; 1 +ok read [[:r 0 nil]] @ @ cause: cyclic-versions
          0 ok write 1; 1 fail cas [1 2] :error :mismatch-of-terms                   @ @
          0 ok write 1; 1 fail cas [1 2] :error "mismatch of ids"                    @ @
          0 ok write #inst "2024-01-01T00:00:00.100Z"; 0 ok write #inst "2024-01-01T00:00:00.300Z"; 1 ok read #inst "2024-01-01T00:00:00.100Z" @ @ not linearizable
          0 ok write #inst "2024-01-01T00:00:00.100-00:00"; 1 ok read #inst "2024-01-01T01:00:00.1+01:00" @ @
          0 ok write #a/b 1; 1 ok read #a/c 1                                        @ @ not linearizable
          0 ok write [1.50M -0.0 #:a{:b 1}]; 1 ok read (1.5M 0.0 {:a/b 1N})          @ @
          0 ok write 1 :data [:50ms :25% 1/2 ##Inf ##NaN \\) #"a\\"]" #'a/b {:a b c} #object[a.B 0x1f "c"] #<D e> #_ 1] @ @
          0 ok txn [[:append 1 1]]; 1 ok txn [[:r 1 [1N]]]                           @ @
          0 ok txn [[:append 1N 1]]; 1 ok txn [[:r 1 []]]                            @ @ cause: G-single-item-realtime
          0 ok add 1; 1 invoke read nil; 2 ok read [1]; 1 +ok read []                @ @ cause: lost
          0 ok add 1; 1 invoke read nil; 2 ok read []; 1 +ok read [1]                @ @ cause: lost
          0 ok add 1; 1 invoke read nil; 2 ok read [1]; 1 +ok read [1]               @ @
          0 invoke txn [[:append 0 1] [:append 1 1]]; 1 ok txn [[:r 0 [1]]]; 2 ok txn [[:append 0 2] [:append 1 2]]; 1 ok txn [[:r 1 [2]]] @ --level=read-uncommitted @
          0 fail write 3; 1 ok read 3                                                @ @ not linearizable
          0 ok write 1; 1 fail cas [1 2]                                             @ @
          0 ok write 1; 1 fail cas [1 2] :error [:precondition-failed "no"]          @ @ no order allows differs(1)
          0 invoke write 1; 1 ok read 1; 1 ok write "1"; 1 ok read 1                 @ @ not linearizable
          0 ok write [:a 1]; 0 ok cas [:b [nil 2]]; 1 invoke read [:a nil]; 1 +ok read [:a 1] @ @
          0 ok write [:a 1]; 1 invoke read [:b nil]; 1 +ok read [:b 1]               @ @ The key ":b"
          0 ok append "a" :key 1; 0 ok append "a" :key 1; 1 ok get "aa" :key 1; 1 ok delete nil :key 1; 0 ok get nil :key 1 @ @
          0 ok append "a" :key 1; 0 ok append "b" :key 1; 1 ok get "ba" :key 1       @ @ no order allows read("ba")
          0 ok acquire nil; 1 info release nil; 2 ok acquire nil                     @ @
          0 ok acquire nil; :nemesis +info start "cut"; 2 ok acquire nil             @ @ The last fault before it: "nemesis start"
          0 ok enqueue 0; 0 ok enqueue 1; 0 ok enqueue 2; 1 info dequeue nil; 0 ok drain [1 2] @ @
          0 ok enqueue 0; 0 ok enqueue 1; 0 ok drain [1 0]                           @ @ not linearizable
          0 ok enqueue 0; 0 ok enqueue 1; 0 ok drain [0]                             @ @ not linearizable
          0 ok enqueue 0; 0 ok enqueue 1; 1 info drain nil; 0 ok drain []            @ @
          0 ok add 1; 0 info add 2; 0 info add 3; 1 ok read []; 1 ok read #{1 2}     @ @
          0 ok add 1; 0 ok add 2; 1 ok read [2]                                      @ @ cause: lost
          0 ok add 1; 0 fail add 2; 1 ok read [1 2]                                  @ @ cause: unexpected
          0 ok add 2; 1 info add 3; 2 info add -1; 0 ok read 1; 0 ok read 5          @ @
          0 ok add 2; 1 fail add 3; 0 ok read 5                                      @ @ cause: too high
          0 ok add 2; 0 ok read 1                                                    @ @ cause: too low
          0 ok read {0 5, 1 5}; 0 ok transfer {:from 0}; 0 ok read {0 0, 1 10N}      @ --initial=10 @
          0 ok read {0 5, 1 5}; 0 ok read {0 4, 1 5}; 0 fail transfer {}             @ --accept=guessed-value @ cause: wrong-total
          0 ok read {0 5, 1 5}; 0 fail transfer {}                                   @ --initial=11 @ cause: wrong-total
          0 ok read {0 10, 1 0}; 0 ok read {0 10, 1 nil}; 0 fail transfer {}         @ --initial=10 @ cause: nil-balance
          0 ok read {0 11, 1 -1}; 0 fail transfer {}                                 @ --initial=10 @ cause: negative-value
          0 ok generate 1; 1 ok generate "1"; 1 info generate nil; 1 fail generate nil @ @
          0 ok generate [1 "a"]; 1 ok generate [1 "a"]                               @ @ cause: duplicated
          0 info txn [[:append 1 1]]; 1 ok txn [[:r 1 []]]; 1 ok txn [[:r 1 [1]]]    @ @
          0 fail txn [[:append 1 1]]; 1 ok txn [[:r 1 [1]]]                          @ --level=read-committed @ cause: G1a
          0 fail txn [[:append 1 1]]; 1 ok txn [[:r 1 [1]]]                          @ --level=read-uncommitted @
          0 ok txn [[:w 0 1] [:w 1 2]]; 1 ok txn [[:r 0 1] [:w 1 3]]; 2 ok txn [[:r 1 2] [:w 0 4]] @ --level=serializable @ cause: G2-item
          0 ok txn [[:w 0 1] [:w 1 2]]; 1 ok txn [[:r 0 1] [:w 1 3]]; 2 ok txn [[:r 1 2] [:w 0 4]] @ --level=snapshot-isolation @
          0 ok txn [[:w 0 1] [:w 1 2]]; 1 ok txn [[:r 0 1] [:w 0 3] [:w 1 4]]; 2 ok txn [[:r 0 3] [:r 1 2]] @ --level=snapshot-isolation @ cause: G-single-item
          0 ok txn [[:w 0 1] [:w 1 2]]; 1 ok txn [[:w 0 3] [:w 1 4]]; 2 ok txn [[:r 0 3] [:r 1 2]] @ --level=snapshot-isolation @ cause: G-
          0 ok txn [[:w 1 1] [:w 1 2]]; 1 ok txn [[:r 1 1]]                          @ --level=read-committed @ cause: G1b
          0 ok txn [[:w 1 1]]; 1 ok txn [[:r 1 7]]                                   @ --level=read-uncommitted @ cause: garbage-read
          0 ok txn [[:append 1 1] [:append 1 2]]; 1 ok txn [[:r 1 [2 1]]]            @ @ cause: incompatible-order
          0 ok txn [[:append 1 1] [:append 2 1]]; 1 ok txn [[:append 1 2] [:append 2 2]]; 2 ok txn [[:r 1 [1 2]] [:r 2 [2 1]]] @ @ cause: G0
          0 ok txn [[:w 1 1] [:r 2 1]]; 1 ok txn [[:w 2 1] [:r 1 1]]                 @ --level=read-committed @ cause: G1c
          0 ok txn [[:append 1 1] [:append 2 1]]; 1 ok txn [[:r 1 [1]] [:r 2 nil]]   @ --level=snapshot-isolation @ cause: G-single-item
          0 ok txn [[:w 1 1]]; 1 ok txn [[:w 2 1]]; 2 ok txn [[:r 1 1] [:r 2 nil]]; 3 ok txn [[:r 1 nil] [:r 2 1]] @ --level=snapshot-isolation @ cause: G-nonadjacent-item
          0 ok txn [[:r 1 nil] [:w 2 1]]; 1 ok txn [[:r 2 nil] [:w 1 1]]             @ --level=snapshot-isolation @
          0 ok txn [[:r 1 nil] [:w 2 1]]; 1 ok txn [[:r 2 nil] [:w 1 1]]             @ --level=serializable @ cause: G2-item
          0 ok txn [[:r 1 nil] [:w 1 1]]; 1 ok txn [[:r 1 nil] [:w 1 2]]             @ --level=snapshot-isolation @ cause: lost-update
          0 ok txn [[:append 1 1]]; 1 ok txn [[:r 1 []]]                             @ --level=strong-session-serializable @
          0 ok txn [[:append 1 1]]; 0 ok txn [[:r 1 []]]                             @ --level=strong-session-serializable @ cause: G-single-item-process
          0 ok txn [[:append 1 1]]; 1 ok txn [[:r 1 []]]                             @ @ cause: G-single-item-realtime
          0 ok txn [[:w 1 1]]; 0 ok txn [[:w 1 2]]; 1 ok txn [[:r 1 1]]              @ @ cause: cyclic-versions
          """)
  void aHistoryPassesOrFailsForItsReason(String history, String option, String failure)
      throws IOException {
    Ran imported =
        importing(Files.writeString(folder.resolve("history.edn"), edn(history)), option);
    assertThat(imported.exit()).as(imported.err()).isZero();
    Ran checked = check();
    assertThat(checked.exit()).as(checked.out() + checked.err()).isEqualTo(failure == null ? 0 : 1);
    assertThat(checked.out())
        .contains(failure == null ? "as expected" : failure)
        .doesNotContain("warning");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '`',
      textBlock =
          """
          0 ok write 1; 0 ok incr 1                        @ @ no workload has the functions [incr, write]
          0 ok write 1; 0 ok incr 1                        @ --workload=cas-register @ entry 3, a incr of process 0
          0 ok add 1                                       @ @ name it with --workload
          0 ok add 1                                       @ --workload=set @ never read
          0 ok add 1                                       @ --workload=sets @ --workload is one of
          0 info add 1; 1 info read nil                    @ --workload=set @ no read is ok
          0 invoke write 1; 0 +ok write 2                  @ @ invoked with 1, but completed with 2
          0 invoke write 1; 0 +info write 2                @ @ invoked with 1, but completed with 2
          0 invoke write 1 :key 1; 0 +ok write 1 :key 2    @ @ another :key
          0 ok write 1 :key 1; 0 ok read nil               @ @ it has no :key
          0 ok write 1; 0 invoke read [1 nil]; 0 +ok read [1 1] @ @ values are [key value]
          0 invoke txn [[:append 1 1] [:append 2 1]]; 0 +ok txn [[:append 1 1]] @ @ but completed with
          0 invoke txn [[:w 1 1] [:r 1 nil]]; 0 +ok txn [[:w 1 1] [:r 2 nil]]   @ @ but completed with
          0 invoke read nil :index 2; 0 +ok read nil :index 3; 1 invoke write 5 :index 0 @ @ its :index is 0, after 3
          0 ok cas 1                                       @ @ must be [old new]
          0 invoke read nil; 0 invoke read nil             @ @ invokes again
          0 invoke read nil; 0 +ok write 1                 @ @ completed as a write
          "c1" ok write 1                                  @ @ a client's is an integer
          0 +done write 1                                  @ @ a type of invoke, ok, fail or info
          0 ok write [1                                    @ @ history.edn:1: this is not EDN
          0 ok write 1                                     @ --level=serializable @ --level is for
          0 ok write 1                                     @ --initial=[ @ --initial is not EDN
          0 ok enqueue nil                                 @ @ enqueues nil
          0 ok txn [[:w 1 1]]; 1 ok txn [[:w 1 1]]         @ @ only if each value is written once
          0 ok txn [[:append 1 1] [:r 1 1]]                @ @ which is no list
          0 ok txn [[:append 1 1] [:rp 1 1]]               @ @ is neither
          0 fail txn [[:w 1 1]]                            @ @ nothing to judge
          0 ok txn [[:w 1 1]]                              @ --level=causal @ --level is strict-serializable
          """)
  void aHistoryThatBreaksAPremiseIsRefusedAndLeavesNothing(
      String history, String option, String cause) throws IOException {
    Ran imported =
        importing(Files.writeString(folder.resolve("history.edn"), edn(history)), option);
    assertThat(imported.exit()).isEqualTo(2);
    assertThat(imported.err()).contains(cause);
    assertThat(Files.createDirectories(folder.resolve("run"))).isEmptyDirectory();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      textBlock =
          """
          1 ok read []; 0 ok add 1; 1 info read nil                     @ unjudged-calls
          0 ok add 1 :key 1; 0 ok add 1 :key 2; 1 ok read 1 :key 1      @ unjudged-calls
          0 ok transfer {}; 1 ok read {0 45, 1 50}                      @ guessed-value
          0 invoke write nil; 0 +ok write 1; 1 info write nil; 0 ok read nil @ guessed-value
          0 ok write 1; 1 +ok read 1                                    @ missing-invocations
          0 invoke read nil :time 3; 0 +ok read nil :time 4; 1 invoke write 5 :time 1; 1 +ok write 5 :time 2 @ odd-times
          """)
  void aGuessPassesStrictlyOnlyOnceItIsAccepted(String history, String doubt) throws IOException {
    Path file = Files.writeString(folder.resolve("history.edn"), edn(history));
    assertThat(importing(file, null).err()).contains("warning: ", "(" + doubt + ")");
    assertThat(check().out()).contains("the import has a doubt (" + doubt + ")");
    assertThat(strictly(folder.resolve("run"))).isEqualTo(2);
    Path accepted = folder.resolve("accepted");
    cutcheck("import", "jepsen", file, "--out", accepted, "--accept", doubt);
    assertThat(strictly(accepted)).isZero();
  }

  @ParameterizedTest
  @CsvSource({
    "0 info write 1; 1 info read nil, --initial=1",
    "0 ok add 1; 1 info read nil, --workload=counter"
  })
  void aHistoryWithNothingToJudgeHasADoubt(String history, String option) throws IOException {
    Path file = Files.writeString(folder.resolve("history.edn"), edn(history));
    assertThat(importing(file, option).err()).contains("(unjudged-calls)");
    assertThat(strictly(folder.resolve("run"))).isEqualTo(2);
  }

  /** The register holds 125, and the last line is that of the table. A tilde is a line break. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '`',
      textBlock =
          """
          read nil    @ :ok :read 125~                                      @ @ 0
          read nil    @ :ok :read 12                                        @ @ refused
          read nil    @ :ok :read 125                                       @ --accept=unended-line @ 0
          read nil    @ :ok :read nil                                       @ @ 1
          read nil    @ :o                                                  @ @ 2
          cas [125 2] @ :fail :cas [125 2] [:precondition-failed "no"]~     @ @ 1
          cas [125 2] @ :fail :cas [125 2] mismatch of ids~                 @ @ 0
          """)
  void theLastLineOfALogIsReadWholeOrNotTrusted(
      String call, String end, String option, String outcome) throws IOException {
    String lines = "0 :invoke :write 125~0 :ok :write 125~1 :invoke :" + call + "~1 " + end;
    Ran imported =
        importing(
            Files.writeString(folder.resolve("history.txt"), lines.replace('~', '\n')), option);
    assertThat(imported.exit() == 2 ? "refused" : String.valueOf(strictly(folder.resolve("run"))))
        .as(imported.err())
        .isEqualTo(outcome);
  }

  private static int strictly(Path run) {
    return cutcheck("check", run, "--suite", run.resolve("suite.toml"), "--strict").exit();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\uFEFF; a comment\r\n"
            + "({:type :invoke :f :write :value 1 :process 0}\r\n"
            + "{:type :ok :f :write :value 1 :process 0}{:type :invoke :f :read :process 1} {:type"
            + " :ok :f :read :value # :process 1})",
        "#jepsen.history.Op{:index 0, :type :invoke, :process 0, :f :write, :value 1}\n"
            + "#jepsen.history.Op{:index 1, :type :ok, :process 1, :f :read, :value #, :time 2.5}",
        "[{'type':'invoke','f':'write','value':1,'process':0},\n"
            + "{'type':'ok','f':'read','value':#,'process':1,'id':18446744073709551615}]\n",
        "{'type':'invoke','f':'write','value':1,'process':0}\n"
            + "{'type':'ok','f':'read','value':#,'process':1}",
        "0\t:invoke\t:write\t1\n"
            + ":nemesis\t:info\t:start\tCut off {n1\n"
            + "0\t:info\t:write\t1\ttimed out\n"
            + "1\t:ok\t:read\t#\n",
        "2024-01-02 10:00:00,100{GMT}\tINFO\t[jepsen test runner] jepsen.core: Running test\n"
            + "2024-01-02 10:00:01,100{GMT}\tINFO\t[jepsen worker 0] jepsen.util: 0\t:invoke"
            + "\t:write\t1\n"
            + "INFO  jepsen.util - 1   :ok   :read   #\n"
      })
  void everyFormatIsReadFromAStore(String history) throws IOException {
    for (int found = 1; found <= 2; found++) {
      Path store = Files.createDirectories(folder.resolve("store" + found));
      try (OutputStream out =
          new GZIPOutputStream(Files.newOutputStream(store.resolve("history.edn.gz")))) {
        out.write(
            history
                .replaceAll("#(?!j)", "" + found)
                .replace('\'', '"')
                .getBytes(StandardCharsets.UTF_8));
      }
      Path run = store.resolve("run");
      Ran imported = cutcheck("import", "jepsen", store, "--out", run);
      assertThat(imported.exit()).as(imported.err()).isZero();
      assertThat(cutcheck("check", run, "--suite", run.resolve("suite.toml")).exit())
          .isEqualTo(found - 1);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "hello\n",
        "[{\"type\":\"invoke\",\"f\":\"write\",\"value\":1,\"process\":0},",
        "[{\"type\":\"invoke\",\"f\":\"write\",\"value\":1,\"process\":0}",
        "[{\"type\":\"invoke\",\"f\":\"write\",\"value\":1,\"process\":0}] [1]",
        "[{:type :invoke :f :write :value 1 :process 0}",
        "[{:type :invoke :f :write :value 1 :process 0}] [{:type :ok :f :write :value 1 :process"
            + " 0}]",
        "0\t:invoke\t:cas\t[1"
      })
  void aFileThatIsNoWholeHistoryIsRefused(String text) throws IOException {
    Ran imported = importing(Files.writeString(folder.resolve("history"), text), null);
    assertThat(imported.exit()).isEqualTo(2);
    assertThat(imported.err()).contains("history");
  }

  /** It is read in pieces, unless a value or the whole goes on over a line's end. */
  @ParameterizedTest
  @CsvSource({"'', nil, ''", "'', '\"}\\n\"', ''", "[, nil, ]"})
  void aLongHistoryHasEachEntryOnce(String opening, String error, String closing)
      throws IOException {
    StringBuilder text = new StringBuilder(opening);
    for (int index = 0; index < 20_000; index++) {
      text.append(
          "{:index %d, :process 0, :type :%s, :f :write, :value 1, :error %s}\n"
              .formatted(index, index % 2 == 0 ? "invoke" : "ok", error.replace("\\n", "\n"))
              .repeat(3));
    }
    Ran imported =
        importing(Files.writeString(folder.resolve("history.edn"), text + closing), null);
    assertThat(imported.out() + imported.err()).contains("10000 operations").doesNotContain("note");
  }

  @Test
  void theReportOfAModelIsVerifiedWithoutItsSuite() throws IOException {
    importing(
        Files.writeString(folder.resolve("history.edn"), edn("0 ok acquire nil; 1 ok acquire nil")),
        null);
    Path run = folder.resolve("run");
    Path report =
        Files.writeString(
            folder.resolve("report.json"),
            cutcheck("check", run, "--suite", run.resolve("suite.toml"), "--json", "--proofs")
                .out());
    Ran verified = cutcheck("verify", run, report);
    assertThat(verified.exit()).as(verified.out() + verified.err()).isZero();
    assertThat(verified.out()).contains("confirmed in full");
  }

  private Ran importing(Path input, String option) {
    return cutcheck(
        Stream.<Object>of("import", "jepsen", input, "--out", folder.resolve("run"), option)
            .filter(it -> it != null)
            .toArray());
  }

  private Ran check() {
    return cutcheck("check", folder.resolve("run"), "--suite", folder.resolve("run/suite.toml"));
  }

  private static String edn(String history) {
    return Stream.of(history.split("; "))
        .map(it -> it.split(" ", 4))
        .flatMap(
            it ->
                (it[1].matches("invoke|\\+.*")
                        ? Stream.of(it[1].replace("+", ""))
                        : Stream.of("invoke", it[1]))
                    .map(
                        type ->
                            "{:process %s, :type :%s, :f :%s, :value %s}\n"
                                .formatted(
                                    it[0],
                                    type,
                                    it[2],
                                    it[1].endsWith(type) || !it[2].matches("read|generate|drain")
                                        ? it[3]
                                        : "nil")))
        .collect(Collectors.joining());
  }
}
