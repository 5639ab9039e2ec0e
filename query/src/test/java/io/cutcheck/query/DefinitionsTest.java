package io.cutcheck.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutcheck.query.fit.Fitter;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A suite's parameters and definitions, and the way back from their expansion. */
class DefinitionsTest {
  private static final String SHARED =
      """
      [params]
      cap = 10_000
      floor = -5
      same_cap = 10_000
      on = true
      replicas = "r*"
      first = "r1"
      column = "committed"
      kinds = ["pay", "ping"]

      [define]
      credits = 'sum(m.credits for m in inflight)  # all of them'
      two = '1 + 1'
      boss = 'proc(first)'
      fleet = 'procs(replicas)'
      "one()" = '1'
      "leads(p)" = 'p.holds_lease and p.role == "replica"'
      "follows(p)" = 'not leads(p)'
      "pays(m)" = 'm.kind in kinds'
      "ahead(q)" = 'any(p.x > q.x for p in procs)'
      "over(x, limit)" = 'x > limit'
      "total(map)" = 'sum(map[k] for k in map)'
      "named(p)" = 'label(p) == name(p)'
      "typo(p)" = 'p.comitted > 0'
      "via(p)" = 'p.x > 0 and typo(p)'
      "slip(p)" = 'p.x != p.x'
      """;

  private static Question question(String query) throws SuiteError {
    return Suite.parse(SHARED + "[q]\nquery = '''" + query + "'''").questions().getFirst();
  }

  private static Fit fit(String query) throws SuiteError {
    return new Fitter(FitTest.TRACE).fit(question(query));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      textBlock =
          """
          credits > cap                                @ (sum(m.credits for m in inflight)) > 10000
          3 * two - floor // cap == one()              @ 3 * (1 + 1) - (-5) // 10000 == (1)
          one()in[1]or cap>0                           @ (1)in[1]or 10000>0
          on and 1 in [cap, floor]                     @ true and 1 in [10000, (-5)]
          any(p[column] > 0 for p in procs(replicas))  @ any(p["committed"] > 0 for p in procs("r*"))
          boss.x > 0 and any(true for p, q in pairs(fleet)) @ (proc("r1")).x > 0 and any(true for p, q in pairs((procs("r*"))))
          any(leads(prev(s)) for s in events)          @ any(((prev(s)).holds_lease and (prev(s)).role == "replica") for s in events)
          any(pays(n) for n in sent)                   @ any((n.kind in ["pay", "ping"]) for n in sent)
          over(1 if on else 2, two)                    @ ((1 if true else 2) > (1 + 1))
          any(total(p.txn) > 0 for p in procs)         @ any((sum((p.txn)[k] for k in (p.txn))) > 0 for p in procs)
          any(ahead(p) for p in procs)                 @ any((any(p_2.x > p.x for p_2 in procs)) for p in procs)
          any(ahead(p_2) for p in procs for p_2 in procs) @ any((any(p_3.x > p_2.x for p_3 in procs)) for p in procs for p_2 in procs)
          any(named(label) for label in procs)         @ any((label(label_2) == name(label_2)) for label_2 in procs)
          any(q.x > cap for procs in procs for q in procs) @ any(q.x > 10000 for procs_2 in procs for q in procs)
          any(on for procs in procs for p, q in pairs(procs) for k in (procs).txn for s in history(procs)) @ any(true for procs_2 in procs for p, q in pairs(procs) for k in (procs_2).txn for s in history(procs_2))
          any(any(on for m in inflight) for inflight in sent) @ any(any(true for m in inflight) for inflight_2 in sent)
          any(cap.cap > two for cap in procs)          @ any(cap.cap > (1 + 1) for cap in procs)
          any(credits.x > 0 for credits in procs) and on @ any(credits.x > 0 for credits in procs) and true
          any(true for first in history(proc(first)))  @ any(true for first in history(proc("r1")))
          any(true for p in procs if p.x < cap for cap in procs) @ any(true for p in procs if p.x < 10000 for cap in procs)
          any(any(p.x > 0 for p in procs) for p in procs) @ any(any(p.x > 0 for p in procs) for p in procs)
          """)
  void expands(String written, String expanded) throws SuiteError {
    Query query = question("possibly " + written).query();
    assertThat(query.written()).isEqualTo("possibly " + written);
    assertThat(query.text()).isEqualTo("possibly " + expanded);
    assertThat(Queries.parse(query.text()).predicate()).isEqualTo(query.predicate());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '`',
      textBlock =
          """
          [define];a = 'a + 1'                      @ a uses itself: a -> a
          [define];a = 'b';b = 'c(1)';"c(x)" = 'a'  @ a -> b -> c -> a
          [define];a = 'p.x'                        @ "p" is not bound
          [define];a = '1 +'                        @ the definition of a: expected a value
          [define];a = '1 2'                        @ expected an operator
          [define];a = '1) + (2'                    @ closes nothing
          [define];a = 'p.x for p in procs, 1'      @ the definition of a: expected
          [define];a = ''                           @ expected a value
          [define];a = '1 < 2 < 3'                  @ the definition of a: comparisons don't chain
          [define];"f(p, n)" = '0 < p.x < n'        @ the definition of f(p, n): comparisons don't chain
          [define];"f(a, b, c)" = 'a == b == c'     @ comparisons don't chain
          [define];"f(x)" = 'x if x > 1'            @ expected "else"
          [define];"f(x)" = 'abs(x, 1)'             @ expected ")"
          [define];"f(x)" = 'x // 0'                @ a positive literal
          [define];"f(x)" = 'any(x.a)'              @ needs a "for"
          [define];"f(x)" = 'x in [1 + 1]'          @ only literals
          [define];"f(x)" = 'x.a.values()'          @ no methods
          [define];"f(d)" = 'any(0 < p.x < 2 for p in d)' @ comparisons don't chain
          [define];a = 'any(p for p in procs)'      @ a process is not a value
          [define];a = 'procs("a", "b")'            @ expected ")"
          [define];a = '[1, 2 + 3]'                 @ only literals
          [define];a = 'proc("a")';b = 'a + 1'      @ the definition of b: a process is not a value
          [define];a = '1 < 2 < 3';"f(x)" = 'true';[b];query = 'possibly f(a)' @ don't chain
          [define];a = 5                            @ a value belongs in [params]
          [define];"count(x)" = 'x'                 @ "count" is built in
          [define];ended = 'true'                   @ "ended" is built in
          [define];"f(x, x)" = 'x'                  @ a name of its own
          [define];"f(x" = 'x'                      @ never closed
          [define];f = '1';"f(x)" = 'x'             @ defined twice
          [define];"f(x)" = 'x';g = 'f'             @ defined as f(x)
          [define];"f(x)" = 'x';g = 'f(1, 2)'       @ defined as f(x)
          [params];f = 1;[define];f = '1'           @ a parameter already
          [params];events = 1                       @ "events" is built in
          [params];"a b" = 1                        @ not a name
          [params];a = 1.5                          @ params: a must be
          [params];a = [1, "b"]                     @ params: a must be
          [params];cap = 1;[a];query = 'possibly cpa > 0' @ did you mean "cap"?
          [params];n = 0;[a];query = 'possibly 1 // n > 0' @ a positive literal
          [param];cap = 1                           @ did you mean "params"?
          include = ["a.toml"]                      @ must be self-contained
          [a];query = 'highest 1';expect = "held"   @ expect must be "measured"
          [a];query = 'possibly true';expect = "measured" @ or "sometimes"
          [a];query = 'possibly true';fails_on = "x" @ a list of paths
          [a];query = 'possibly definitely true'    @ can only start a query
          [a];query = 'possibly any(definitely(p.x) for p in procs)' @ can only start a query
          [a];query = 'highest sum(v for v in proc("a").t.values())' @ sum(p.t[k] for k in p.t)
          [a];query = 'possibly any(true for p in procs for k, v in p.t.items())' @ gives only its keys
          """)
  void isRefusedEvenIfUnused(String lines, String message) {
    String toml = lines.replace(';', '\n') + "\n[fine]\nquery = 'possibly true'";
    assertThatThrownBy(() -> Suite.parse(toml))
        .isInstanceOf(SuiteError.class)
        .hasMessageContaining(message);
  }

  @ParameterizedTest
  @CsvSource({"p for p in procs", "m for m in sent", "k for k in proc(\"a\").t"})
  void oneThatTakesItsArgumentForTwoKindsOfThingIsRefusedByAnyUse(String use) {
    String toml =
        "[define]\n\"f(p)\" = 'p.x + p'\n[q]\nquery = 'possibly any(f(%c) > 0%s)'"
            .formatted(use.charAt(0), use.substring(1));
    assertThatThrownBy(() -> Suite.parse(toml)).isInstanceOf(SuiteError.class);
  }

  /** Each is first shown to have a use. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      textBlock =
          """
          f          @ proc("a")                        @ f.x
          f          @ (procs("a*"))                    @ any(p.x for p in f)
          f          @ pairs(procs)                     @ any(p.x for p, q in f)
          f          @ inflight                         @ any(m.x for m in f)
          f          @ [1, -2]                          @ 1 in f
          f          @ [p.x for p in procs]             @ any(f)
          f(m)       @ m                                @ any(lost(f(m)) for m in sent)
          f(m)       @ sender(m)                        @ any(f(m).x for m in sent)
          f(p)       @ history(prev(p))                 @ any(s.x for p in procs for s in f(p))
          f(a, b)    @ a == b and (a) != (b) and src(a) == "" @ any(f(m, m) for m in sent)
          f(a)       @ any(a == p or p != (a) for p in procs) @ f(proc("a"))
          f(a)       @ any(a == m or m != a for m in sent) @ any(f(m) for m in sent)
          f(a)       @ a == proc("b").x or proc("b").x == a @ f(1)
          f(a, b)    @ before(a, b) and a.x == b["x"]   @ f(proc("a"), proc("b"))
          f(p, v, k) @ p[v][k] > len(p[v]) or k in p[v] @ f(proc("a"), "m", 1)
          f(p, v)    @ any(p[v][k] for k in p[v])       @ f(proc("a"), "m")
          f(m, k)    @ m[k + 1] + m["a"] + (m)[k] + len(m) > 0 and k in m @ f(proc("a").m, 1)
          f(n)       @ 7 // n + 7 % (n) in [n, -n, 3]   @ f(2)
          f(s)       @ any(proc(s).x for p in procs(s) for k in keys(s)) @ f("a")
          f(list)    @ 1 not in list                    @ f([1])
          f(d)       @ any(lost(m) and m.x for m in d)  @ f(sent)
          f(d)       @ any(k > 1 for k in d)            @ f(proc("a").m)
          f(d)       @ any(p.x for p, q in pairs(d))    @ f(procs)
          f(d)       @ any(name(p) == "" for p, q in d) @ f(pairs(procs))
          f(g)       @ g(p.x for p in procs)            @ f(any)
          f(g)       @ any(g(p).x for p in procs)       @ f(prev)
          f(g)       @ any(s.x for s in g("a"))         @ f(events)
          f(each)    @ any(each)                        @ f([p.x for p in procs])
          f(p, sent) @ p.x > sent and any(p.x for p in procs) @ f(proc("a"), 1)
          """)
  void aDefinitionThatCanBeUsedNeedNotBe(String title, String body, String use) throws SuiteError {
    String suite = "[define]\n\"%s\" = '%s'\n[q]\nquery = 'possibly %s'";
    Suite.parse(suite.formatted(title, body, use));
    Suite.parse(suite.formatted(title, body, "true"));
  }

  @Test
  void aSuiteThatIsStoredStaysUsableWithAnErrorInAnUnusedDefinition() throws SuiteError {
    String toml = "[define]\nbroken = '1 < 2 < 3'\n[q]\nquery = 'possibly true'";
    assertThat(SuiteReader.ofStored().read(toml, null).questions()).hasSize(1);
  }

  @Test
  void anErrorInsideADefinitionShowsItAndEachUse() throws SuiteError {
    String query = "possibly any(via(q) for q in procs)";
    QueryError error = fit(query).error().orElseThrow();
    assertThat(error.span().in(query)).isEqualTo("via(q)");
    assertThat(error)
        .hasMessage(
            """
            no variable "comitted" in this run; did you mean "committed"?
            in the definition of typo(p):
              p.comitted > 0
                ^^^^^^^^
            which is used in the definition of via(p):
              p.x > 0 and typo(p)
                          ^^^^^^^
            which is used in the query:\
            """);
  }

  @Test
  void anErrorInsideAnArgumentIsTheCallers() throws SuiteError {
    String query = "possibly any(over(q.zzz + 1, cap) for q in procs)";
    QueryError error = fit(query).error().orElseThrow();
    assertThat(error.span().in(query)).isEqualTo("zzz");
    assertThat(error).hasMessageNotContaining("definition");
    assertThatThrownBy(() -> question("possibly any(named(m) for m in sent)"))
        .hasMessageContainingAll("this is a message", "definition of named(p)", "named(m) for m");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      textBlock =
          """
          cap > same_cap                               @
          over(cap, cap)                               @
          any(leads(p) and follows(p) for p in procs)  @
          cap > cap                                    @ cap > cap has the same expression
          two != two                                   @ two != two has the same expression
          any(slip(q) for q in procs)                  @ slip(q) has the same expression
          any(follows(p) and not follows(p) for p in procs) @ follows(p) and not follows(p) are never
          any(leads(q) for q in procs("c*") if over(q.x, cap)) @ the filter over(q.x, cap) never selects
          any(leads(q) for q in procs("c*"))           @ p.holds_lease in leads(q) is read only on
          """)
  void warningsGoByWhatIsWritten(String predicate, String warning) throws SuiteError {
    Fit fit = fit("possibly " + predicate);
    assertThat(fit.error()).isEmpty();
    if (warning == null) {
      assertThat(fit.warnings()).isEmpty();
    } else {
      assertThat(fit.warnings()).anyMatch(found -> found.contains(warning));
    }
  }

  private static String chain(int length, String body) {
    return IntStream.range(0, length)
        .mapToObj(at -> "d%d = '%s'\n".formatted(at + 1, body.replace("#", "d" + at)))
        .collect(Collectors.joining("", "[define]\nd0 = '1'\n", ""));
  }

  @Test
  void aSuiteThatExpandsBeyondTheLimitsIsRefused() {
    assertThatThrownBy(() -> Suite.parse(chain(80, "# + #") + "[q]\nquery = 'highest d80'"))
        .hasMessageContaining("expands to more than");
    assertThatThrownBy(() -> Suite.parse(chain(5000, "-#") + "[q]\nquery = 'highest d5000'"))
        .hasMessageContaining("nests more than");
    String many =
        IntStream.range(0, 100)
            .mapToObj("[q%d]\nquery = 'highest d14'\n"::formatted)
            .collect(Collectors.joining());
    assertThatThrownBy(() -> Suite.parse(chain(14, "# + #") + many))
        .hasMessageContaining("the suite expands to more than");
  }

  @Test
  void aTableThatHasAQueryIsAQuestionWhateverItsName() throws SuiteError {
    String toml =
        "[params]\n#[define]\n#[include]\n#[unset]\n#".replace("#", "query = 'possibly true'\n");
    assertThat(Suite.parse(toml).questions())
        .map(Question::name)
        .containsExactly("params", "define", "include", "unset");
  }
}
