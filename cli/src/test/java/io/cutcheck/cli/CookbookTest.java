package io.cutcheck.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.check.CheckOptions;
import io.cutcheck.check.Checker;
import io.cutcheck.query.Question;
import io.cutcheck.query.Suite;
import io.cutcheck.query.Verdict;
import io.cutcheck.testkit.BruteForce;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.Traces;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Each recipe in a block tagged {@code example=NAME} passes on {@code examples/NAME}, and fails
 * once its bug is planted there.
 */
class CookbookTest {
  /** Each line is an edit: the recipe, the process, a text in its log, and what replaces it. */
  private static final String BUGS =
      """
      election_safety       | n3 | "label":"restart" | "set":{"role":"leader"}
      leader_append_only    | n2 | "set":{"applied":2, | "set":{"log_hash":{"1":null},"applied":2,
      log_matching          | n3 | "1":101 | "1":666
      leader_completeness   | n2 | "set":{"role":"leader"} | "set":{"role":"leader","log_term":null,"log_hash":null}
      state_machine_safety  | n1 | "state_hash":71 | "state_hash":66
      term_goes_back        | n3 | "label":"restart" | "set":{"term":0}
      votes_twice           | n3 | "label":"restart" | "set":{"voted_for":"n1"}
      atomicity             | bank-b | "t2":"aborted" | "t2":"committed"
      commit_without_votes  | coordinator | ["yes1a","yes1b"] | ["yes1a"]
      decision_changes      | coordinator | "label":"restart" | "set":{"decision":null}
      left_in_doubt         | bank-b | "t2":"aborted" | "t2":"prepared"
      applied_twice         | bank-b | "ignore duplicate" | "apply"
      acknowledged_but_lost | bank-a | {"t2":"aborted"} | {"t1":null,"t2":"aborted"}
      declined_but_applied  | bank-b | "t2":"aborted" | "t2":"committed"
      duplicates_were_tried | bank-b | "recv_again":["commit1b"], | "meta":0,
      bank_total            | bank-b | "label":"ignore duplicate" | "set":{"balance":160}
      answered_late         | client | "ts":180 | "ts":1141
      never_answered        | client | "recv":["result2"] | "label":"gave up"
      in_doubt_too_long     | bank-b | "ts":165 | "ts":1152
      two_timed_leases      | backup | "ts":270 | "ts":260
      stale_read            | primary | "r1","key":"x","version":1 | "r1","key":"x","version":0
      reads_go_back         | backup | "version":1 | "version":0
      """;

  /** The same bugs in forms that a recipe once missed. A line may have several edits. */
  private static final String DISGUISED_BUGS =
      """
      election_safety      | n3 | "role":"follower","term":0 | "role":"leader","term":1 | "set":{"term":2, | "set":{"role":"follower","term":2,
      leader_append_only   | n2 | "set":{"applied":2, | "set":{"log_term":{"1":2},"applied":2,
      log_matching         | n3 | "state_hash":0} | "state_hash":0,"log_term":{"2":2},"log_hash":{"2":666}} | "set":{"term":2, | "set":{"log_term":null,"log_hash":null,"term":2,
      leader_completeness  | n3 | "commit":0 | "commit":1,"log_term":{"1":0},"log_hash":{"1":666}
      leader_completeness  | n1 | "role":"follower","term":2, | "role":"leader","term":3,"commit":2,"applied":2,
      log_matching         | n3 | "log_term":{"1":1,"2":2},"log_hash":{"1":101 | "log_hash":{"1":666
      state_machine_safety | n3 | "applied":0,"state_hash":0 | "applied":1,"state_hash":66 | "set":{"term":2, | "set":{"applied":0,"state_hash":0,"term":2,
      atomicity            | bank-a | {"t2":"aborted"} | {"t1":null,"t2":"aborted"} | bank-b | "t2":"aborted" | "t1":"aborted","t2":"aborted"
      state_machine_safety | n1 | "commit":1,"applied":1,"state_hash":71 | "log_term":{"1":0},"log_hash":{"1":666},"applied":1,"state_hash":66 | n2 | "commit":2,"applied":1,"state_hash":71 | "commit":2
      acknowledged_but_lost | bank-a | "set":{"txn":{"t2":"aborted"} | "label":"forget","set":{"balance":100,"txn":{"t1":null,"t2":"aborted"}
      acknowledged_but_lost | bank-b | "label":"ignore duplicate" | "label":"forget","set":{"txn":{"t1":null}} | "t2":"aborted" | "t1":"aborted","t2":"aborted"
      stale_read           | writer | "recv":["written1"] | "label":"gave up" | backup | "version":1 | "version":0
      bank_total           | bank-b | "t2":"aborted"} | "t2":"committed"},"amount":{"t2":5},"balance":135
      commit_without_votes | bank-b | "kind":"yes","txn":"t1" | "kind":"no","txn":"t1" | bank-a | "send":[{"id":"yes1a" | "send":[{"id":"again","to":"coordinator","data":{"kind":"yes","txn":"t1"}},{"id":"yes1a" | coordinator | ["yes1a", | ["again","yes1a",
      """;

  record Entry(String example, Question question) {
    @Override
    public String toString() {
      return question.name();
    }
  }

  static List<Entry> recipes() throws Exception {
    List<Entry> recipes = new ArrayList<>();
    for (Document.Block block : Document.read("docs/cookbook.md").blocks()) {
      if (block.value("example").orElse(null) instanceof String example) {
        Suite.parse(block.text()).questions().forEach(it -> recipes.add(new Entry(example, it)));
      }
    }
    assertThat(recipes).hasSize((int) BUGS.lines().count());
    return recipes;
  }

  @ParameterizedTest
  @MethodSource("recipes")
  void theExamplePassesWithoutAWarning(Entry recipe) throws Exception {
    Verdict verdict = check(logsOf(recipe), recipe.question);
    assertThat(verdict.status()).matches(recipe.question.expect()::isMetBy);
    assertThat(verdict.warnings()).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("recipes")
  void aPlantedBugIsFound(Entry recipe) throws Exception {
    String[] bug =
        BUGS.lines()
            .filter(line -> line.startsWith(recipe + " "))
            .findAny()
            .orElseThrow()
            .split(" *\\| ");
    Map<String, String> logs = logsOf(recipe);
    logs.compute(bug[1] + ".jsonl", (_, log) -> log.replace(bug[2], bug[3]));
    assertThat(check(logs, recipe.question).isUnexpected()).isTrue();
  }

  static Stream<String> disguisedBugs() {
    return DISGUISED_BUGS.lines();
  }

  @ParameterizedTest
  @MethodSource("disguisedBugs")
  void aDisguisedBugIsFound(String line) throws Exception {
    Iterator<String> bug = List.of(line.split(" *\\| ")).iterator();
    Entry recipe = recipe(bug.next());
    Map<String, String> logs = logsOf(recipe);
    String file = null;
    while (bug.hasNext()) {
      String next = bug.next();
      if (logs.containsKey(next + ".jsonl")) {
        file = next + ".jsonl";
      } else {
        assertThat(logs.get(file)).contains(next);
        logs.put(file, logs.get(file).replace(next, bug.next()));
      }
    }
    assertThat(check(logs, recipe.question).isUnexpected()).isTrue();
  }

  @Test
  void aReadIsStaleThoughItIsSentByTheEventThatHearsOfTheWrite() throws Exception {
    String client =
        """
        {"ts":2,"recv":["w"],"send":[{"id":"r","to":"server","data":{"kind":"read","key":"x","request":1}}]}
        {"ts":4,"recv":["v"]}
        """;
    String server =
        """
        {"ts":1,"send":[{"id":"w","to":"client","data":{"kind":"written","key":"x","version":1}}]}
        {"ts":3,"recv":["r"],"send":[{"id":"v","to":"client","data":{"kind":"value","request":1,"version":0}}]}
        """;
    Map<String, String> logs = Map.of("client.jsonl", client, "server.jsonl", server);
    assertThat(check(logs, recipe("stale_read").question).isUnexpected()).isTrue();
  }

  @Test
  void clientsMayNumberTheirOwnRequestsAndOverlapTheirReads() throws Exception {
    String read = "{'id':'%s','to':'server','data':{'kind':'read','key':'x','request':%d}}";
    String value =
        "{'id':'%s','to':'%s','data':{'kind':'value','key':'x','request':%d,'version':%d}}";
    Map<String, String> logs =
        logs(
            "early",
            "{'ts':1,'send':[%s,%s]}\n{'ts':200,'recv':['v2']}\n{'ts':201,'recv':['v1']}"
                .formatted(read.formatted("r1", 1), read.formatted("r2", 2)),
            "late",
            "{'ts':300,'send':[%s]}\n{'ts':302,'recv':['v3']}".formatted(read.formatted("r3", 1)),
            "server",
            "{'ts':2,'recv':['r1'],'send':[%s]}\n".formatted(value.formatted("v1", "early", 1, 0))
                + "{'ts':100,'recv':['r2'],'send':[%s]}\n"
                    .formatted(value.formatted("v2", "early", 2, 1))
                + "{'ts':301,'recv':['r3'],'send':[%s]}"
                    .formatted(value.formatted("v3", "late", 1, 1)));
    assertThat(check(logs, recipe("stale_read").question).isUnexpected()).isFalse();
    assertThat(check(logs, recipe("reads_go_back").question).isUnexpected()).isFalse();
  }

  @Test
  void anAnswerCountsOnceAndOnlyForItsOwnClient() throws Exception {
    String message = "{'id':'%s','to':'%s','data':{'kind':'%s','txn':1}}";
    Map<String, String> logs =
        logs(
            "answered",
            "{'ts':1,'send':[%s]}\n{'ts':3,'recv':['a']}\n{'ts':5000,'recv':['again']}"
                .formatted(message.formatted("p", "server", "pay")),
            "forgotten",
            "{'ts':1,'send':[%s]}".formatted(message.formatted("q", "server", "pay")),
            "server",
            "{'ts':2,'recv':['p','q'],'send':[%s,%s]}"
                .formatted(
                    message.formatted("a", "answered", "paid"),
                    message.formatted("again", "answered", "paid")));
    assertThat(check(logs, recipe("answered_late").question).isUnexpected()).isFalse();
    assertThat(check(logs, recipe("never_answered").question).isUnexpected()).isTrue();
  }

  @Test
  void theTimeInDoubtIsNotCountedFromBeforeTheFirstEvent() throws Exception {
    String log =
        "{'init':{'txn':{'t':'prepared'}}}\n"
            + "{'ts':5000}\n"
            + "{'ts':5001,'set':{'txn':{'t':'committed'}}}";
    assertThat(check(logs("bank-a", log), recipe("in_doubt_too_long").question).isUnexpected())
        .isFalse();
  }

  /** Processes and their logs in turn, with single quotes for double ones. */
  private static Map<String, String> logs(String... namesAndTexts) {
    Map<String, String> logs = new TreeMap<>();
    for (int at = 0; at < namesAndTexts.length; at += 2) {
      logs.put(namesAndTexts[at] + ".jsonl", namesAndTexts[at + 1].replace('\'', '"'));
    }
    return logs;
  }

  /** One run has all that the recipes of the first group describe, and lacks what they require. */
  @Test
  void eachFastRecipeFailsOnARunWithItsBug() throws Exception {
    String init =
        """
        {"init":{"role":"%s","zone":"a","term":%d,"committed":%d,"balance":-1,"busy":true,\
        "holds_lease":true,"down":true,"paused":false}}
        """;
    String pause = "{\"set\":{\"paused\":true}}\n{\"set\":{\"paused\":false}}\n";
    String message = "{\"id\":\"%s\",\"to\":\"n1\",\"data\":{\"kind\":\"%s\",\"credits\":400}}";
    List<String> ids = IntStream.range(0, 33).mapToObj(id -> "m" + id).toList();
    String sends =
        ids.stream().map(id -> message.formatted(id, "lease")).collect(Collectors.joining(","));
    Map<String, String> logs =
        Map.of(
            "n0.jsonl",
            init.formatted("client", 0, 9)
                + "{\"send\":[%s,%s]}\n".formatted(sends, message.formatted("lost", "pay")),
            "n1.jsonl",
            init.formatted("replica", 1, 0)
                + pause
                + "{\"recv\":[\"%s\"]}\n".formatted(String.join("\",\"", ids)),
            "n2.jsonl",
            init.formatted("replica", 1, 4) + pause);

    List<Question> fast = new ArrayList<>();
    for (Document.Block block : Document.read("docs/cookbook.md").blocks()) {
      if (block.tags().contains("fast")) {
        fast.addAll(Suite.parse(block.text()).questions());
      }
    }
    assertThat(fast).hasSizeGreaterThan(20);
    for (Question question : fast) {
      assertThat(check(logs, question).isUnexpected()).as(question.name()).isTrue();
    }
  }

  private static Entry recipe(String name) throws Exception {
    return recipes().stream().filter(it -> it.toString().equals(name)).findAny().orElseThrow();
  }

  private static Verdict check(Map<String, String> logs, Question question) throws Exception {
    Trace trace = Traces.read(RunSource.ofLogs("example", logs));
    Verdict verdict = new Checker(trace).check(question, CheckOptions.DEFAULT);
    assertThat(verdict.status())
        .isEqualTo(new BruteForce(trace, question.skew()).status(question.query()));
    return verdict;
  }

  private static Map<String, String> logsOf(Entry recipe) throws IOException {
    Map<String, String> logs = new TreeMap<>();
    try (Stream<Path> files =
        Files.list(Ran.REPOSITORY.resolve("examples").resolve(recipe.example))) {
      for (Path file : files.toList()) {
        logs.put(file.getFileName().toString(), Files.readString(file));
      }
    }
    return logs;
  }
}
