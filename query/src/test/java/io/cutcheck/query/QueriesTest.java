package io.cutcheck.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.util.Collections;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class QueriesTest {
  @ParameterizedTest
  @CsvSource(
      delimiterString = " means ",
      quoteCharacter = '`',
      textBlock =
          """
          1 + 2 * 3 means 1 + (2 * 3)
          1 - 2 - 3 means (1 - 2) - 3
          7 // 2 * 3 % 4 means ((7 // 2) * 3) % 4
          -proc("a").x // 2 means (-(proc("a").x)) // 2
          - 7 // (2) means (-7) // 2
          1 - -1 means 1-(-1)
          1_000 means 1000
          true or false and true means true or (false and true)
          not true and false means (not true) and false
          not 1 == 2 means not (1 == 2)
          not 1 in [2] means not (1 in [2])
          1 + 1 not in [-2, (3),] means (1 + 1) not in ([-2, 3])
          1 if true or false else 2 + 3 means 1 if (true or false) else (2 + 3)
          1if true else 2 if false else 3 means 1 if true else (2 if false else 3)
          max(1, 2,) + abs(3,) means max(1, 2) + abs(3)
          "\\u0041" means "A"
          (proc(("a"))) . x means proc("a")["x"]
          ((proc("a",)).x) means proc("a").x
          any((p).x for (p) in (procs)) means any(p.x for p in procs("*"))
          any(((p.x for p in procs)),) means any(p.x for p in procs)
          sum([p.x for p in procs]) means sum(p.x for p in procs)
          any((p.x) for p in procs if p.a if p.b) means any(p.x for p in procs if p.a and p.b)
          any(p.x for (p, q,) in pairs((procs),)) means any(p.x for p, q in pairs(procs))
          sum(1 if p.a else 0 for p in procs if p.b) means sum((1 if p.a else 0) for p in procs if (p.b))
          any((p["a"])[(k)] for p in procs for k in ((p).a)) means any(p.a[k] for p in procs for k in p.a)
          any(not 1 + 1 in (prev((p)).a) for p in procs) means any(not ((1 + 1) in prev(p).a) for p in procs)
          any(not (sender(m)) != (p) for p in procs for m in (sent)) means any(not (sender(m) != p) for p in procs for m in sent)
          any(ended.x for ended in procs) and (ended) means any(ended["x"] for ended in procs) and ended
          any(k == 1 for keys in procs for k in keys.a) means any((k) == 1 for keys in procs for k in keys["a"])
          max((1), (2)) means max(1, 2)
          max((sum(p.x for p in procs)), 2) means max(sum(p.x for p in procs), 2)
          any(proc.count > count(true for name in procs) for proc in procs) means any(proc["count"] > count(true for name in procs) for proc in procs)
          """)
  void spellingsAgree(String one, String other) {
    assertThat(shape(one)).isEqualTo(shape(other));
  }

  @Test
  void layoutIsFree() {
    Query query =
        Queries.parse("\n definitely(\r\n\ttrue # a comment with \" and (\n and \\\n false)\n");
    assertThat(query.modality()).isEqualTo(Modality.DEFINITELY);
    assertThat(query.predicate().span().in(query.text())).startsWith("true").endsWith("false");
  }

  @Test
  void anInnerNameHidesAnOuterOne() {
    assertThat(shape("any(any(x.a for x in inflight) and x.b for x in procs)"))
        .contains("FieldOf[message=x, field=a", "VariableOf[state=Bound[name=x], variable=b");
  }

  @Test
  void theLeastLongIsALiteral() {
    assertThat(shape("-9223372036854775808")).contains("value=" + Long.MIN_VALUE);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '`',
      textBlock =
          """
          perhaps true                                   @ perhaps  @ starts with
          possibly                                       @ ``       @ expected a value
          possibly 1 < 2 <= 3                            @ <=       @ don't chain
          possibly 1 == 2 in [true]                      @ in       @ don't chain
          possibly 'a' == "a"                            @ '        @ double quotes
          possibly True                                  @ True     @ write true
          possibly true && false                         @ &&       @ write "and"
          possibly !true                                 @ !        @ write "not"
          possibly 1 = 1                                 @ =        @ write "=="
          possibly 4 / 2 > 1                             @ /        @ write "//"
          possibly 2 ** 2 > 1                            @ **       @ product
          possibly 4 // 0 > 1                            @ 0        @ positive literal
          possibly 4 % -2 > 1                            @ -2       @ positive literal
          possibly 4 % proc("a").x > 1                   @ proc("a").x @ positive literal
          possibly 1.5 > 1                               @ 1.5      @ decimal integer
          possibly 0x10 > 1                              @ 0x10     @ decimal integer
          possibly 007 > 1                               @ 007      @ start with 0
          possibly 9223372036854775808 > 1               @ 9223372036854775808 @ 64 bits
          possibly "a\\x" == "a"                         @ "a\\x"   @ JSON's escapes
          possibly "a                                    @ "a       @ never closed
          possibly (true                                 @ (        @ never closed
          possibly (true]                                @ ]        @ closes nothing
          possibly true false                            @ false    @ expected an operator
          possibly 1 in (1, 2)                           @ 1        @ list of literals
          possibly 1 in [1 + 1]                          @ 1 + 1    @ only literals
          possibly 1 if true                             @ ``       @ expected "else"
          possibly p.x                                   @ p        @ not bound
          possibly any(true for p in procs) and p.x      @ p        @ not bound
          possibly any(m.from == "a" for m in inflight)  @ from     @ ["from"]
          possibly any(p == "n1" for p in procs)         @ p        @ name(p)
          possibly any(p < q for p, q in pairs(procs))   @ p        @ name(p)
          possibly any(p == m for p in procs for m in sent) @ p     @ only a state
          possibly any(m == p for p in procs for m in sent) @ m     @ only a message
          possibly any((p if true else p).x for p in procs) @ p     @ not a value
          possibly any(before(m, m) for m in sent)       @ m        @ use sender(m)
          possibly any(seq(k) > 0 for k in keys("a"))    @ k        @ this is a key
          possibly any(k.x for k in keys("a"))           @ k        @ p.txn[k]
          possibly any(sender(p).x for p in procs)       @ p        @ takes a message
          possibly any(m.a["k"] for m in sent)           @ m.a      @ no maps
          possibly any(p.a["k"]["j"] for p in procs)     @ p.a["k"] @ only a map
          possibly len("abc") > 1                        @ "abc"    @ takes a map
          possibly any(true for sent in procs for m in sent) @ sent @ hides
          possibly any(true for s in history(p) for p in procs) @ p @ not bound
          possibly "a" in keys("a")                      @ keys     @ list of literals
          possibly any(lost(p) for p in procs)           @ p        @ takes a message
          possibly any(name(m) == "" for m in inflight)  @ m        @ takes a process
          possibly any(p.x for p in procs for p in procs) @ p in procs @ twice
          possibly any(p.x for p, p in pairs(procs))     @ p        @ different names
          possibly any(p.x for p in pairs(procs))        @ pairs    @ two names
          possibly any(p.x for p, q in procs)            @ procs    @ two names
          possibly any(true for p, q in pairs(inflight)) @ inflight @ expected procs
          possibly any(p.x for p in nodes)               @ nodes    @ expected procs
          possibly cuont(true for p in procs) > 1        @ cuont    @ did you mean "count"?
          possibly max(1) > 1                            @ max      @ needs a "for"
          possibly any()                                 @ any      @ needs a "for"
          possibly max(p.x for p in procs, 1) > 1        @ ,        @ expected ")"
          """)
  void errorsPointAtThePlaceAndSayWhatToDo(String text, String place, String advice) {
    QueryError error = catchThrowableOfType(QueryError.class, () -> Queries.parse(text));
    assertThat(error).hasMessageContaining(advice);
    assertThat(error.span().in(text)).isEqualTo(place);
  }

  @ParameterizedTest
  @ValueSource(strings = {"(", "not ", "- ", "abs(", "2 * ", "1 if true else ", "max(1, "})
  void deepNestingIsRefused(String level) {
    String closers = level.contains("(") ? ")".repeat(10_000) : "";
    assertThatThrownBy(() -> Queries.parse("possibly " + level.repeat(10_000) + "1" + closers))
        .hasMessageContaining("nests");
  }

  @Test
  void aHugeQueryIsRefused() {
    assertThatThrownBy(() -> Queries.parse("possibly true" + " ".repeat(Queries.MAX_LENGTH)))
        .hasMessageContaining("longer than");
  }

  @ParameterizedTest
  @ValueSource(strings = {" and ", " or "})
  void longChainsStayFlat(String operator) {
    String chain = String.join(operator, Collections.nCopies(5_000, "true"));
    assertThat(Queries.parse("possibly " + chain).predicate().children()).hasSize(5_000);
  }

  @Test
  void regroupingKeepsTheValueOfALongSum() {
    Random random = new Random(1);
    StringBuilder text = new StringBuilder("possibly 0");
    long sum = 0;
    for (int terms = 1; terms <= 5_000; terms++) {
      int term = random.nextInt(-1000, 1000);
      text.append(term < 0 ? " - " : " + ").append(Math.abs(term));
      sum += term;
      if (terms < 50 || terms % 1000 == 0) {
        assertThat(value(Queries.parse(text.toString()).predicate())).isEqualTo(sum);
      }
    }
  }

  @Test
  void underliningShowsOnlyTheLineAtFault() {
    assertThat(new Span(8, 11).underline("one\ntwo bad\nthree")).isEqualTo("  two bad\n      ^^^");
  }

  private static long value(Expr expr) {
    return expr instanceof Expr.Arithmetic sum
        ? value(sum.left()) + (sum.operator() == Expr.Operator.ADD ? 1 : -1) * value(sum.right())
        : ((Expr.IntegerLiteral) expr).value();
  }

  private static String shape(String predicate) {
    return Queries.parse("possibly " + predicate)
        .predicate()
        .toString()
        .replaceAll("Span\\[.*?]", "");
  }
}
