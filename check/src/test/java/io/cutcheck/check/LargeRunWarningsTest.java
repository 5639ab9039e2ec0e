package io.cutcheck.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutcheck.query.Query;
import io.cutcheck.query.Question;
import io.cutcheck.query.fit.Decider;
import io.cutcheck.query.fit.Fitter;
import io.cutcheck.query.meter.SafePoint;
import io.cutcheck.testkit.RandomRun;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A slip earns its warning however much work the run, or the rest of the query, takes. */
class LargeRunWarningsTest {
  private static final int PAYMENTS = 50_000;
  private static final Checker CHECKER = new Checker(payments().trace());

  /** Its filter selects a single pair, which a search through all pairs is slow to find. */
  private static final String JOIN =
      "any(m.amount < 0 for m in sent for n in sent if n.txn == m.txn and n.shard > m.shard)";

  /** One payment, in the middle, is committed to another shard than it was prepared on. */
  private static RandomRun payments() {
    var log = new StringBuilder();
    String send =
        "{\"send\":[{\"id\":\"%s%d\",\"to\":\"shard\",\"data\":{\"kind\":\"%1$s\",\"txn\":%2$d,\"shard\":%d,\"amount\":1}}]}\n";
    for (int txn = 0; txn < PAYMENTS; txn++) {
      log.append(send.formatted("prepare", txn, txn % 8));
      log.append(send.formatted("commit", txn, txn == PAYMENTS / 2 ? 9 : txn % 8));
    }
    return new RandomRun(
        "payments",
        Map.of(
            "gw.jsonl",
            log.toString(),
            "shard.jsonl",
            "{\"init\":{\"balance\":1,\"open\":true}}\n"));
  }

  private static List<String> warnings(String predicate) {
    return CHECKER.check(Question.adHoc("possibly " + predicate), CheckOptions.DEFAULT).warnings();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      textBlock =
          """
          any(m.amount < 0 for m in sent for n in sent if n.txn == m.txn and n.shard < m.shard - 9) @ never selects
          any(m.amount < 0 for m in sent for n in sent if n.txn == m.txn and n.shard == m.shard + 1) @ never selects
          JOIN or any(p.balance < 0 for p in procs("gw*")) @ reads as 0 for gw
          JOIN or any(p.open for p in procs("gw*")) @ is read only on processes
          JOIN or any(m.amount < 0 for m in sent if m.shard == 9 and m.kind == "prepare") @ never selects
          any(sender(m).balance < 0 for m in sent for n in sent if n.txn == m.txn and n.shard > m.shard) @ reads as 0 for gw
          """)
  void aSlipIsNoticed(String predicate, String warning) {
    assertThat(warnings(predicate.replace("JOIN", JOIN)))
        .anyMatch(it -> it.contains(warning))
        .noneMatch(it -> it.contains("too much work"));
  }

  @Test
  void aLongFilterOnOneMessageIsJudgedExactly() {
    String filter = "m.amount + m.shard > 0 and ".repeat(20) + "m.txn % 8 == 3 and m.shard == 4";
    assertThat(warnings("any(m.amount < 0 for m in sent if " + filter + ")"))
        .singleElement()
        .asString()
        .contains("never selects");
  }

  @Test
  void aLongQueryTakesWorkInProportionAndCanBeStopped() {
    String reads = "p.balance > 0 and ".repeat(10_000);
    assertThat(warnings("any(" + reads + "true for p in procs)"))
        .satisfiesExactly(
            first -> assertThat(first).contains("reads as 0 for gw"),
            second -> assertThat(second).contains("too much work"));
    SafePoint cancelled =
        () -> {
          throw new CancellationException();
        };
    assertThatThrownBy(
            () -> new Fitter(payments().trace()).fit(Question.adHoc("possibly " + JOIN), cancelled))
        .isInstanceOf(CancellationException.class);
  }

  @Test
  void eachOfManyStringsIsLookedFor() {
    String kinds = "\"commit\", ".repeat(5_000);
    assertThat(
            warnings(
                "any(m.amount < 0 and m.kind in ["
                    + kinds
                    + "\"amount\", \"prepare\"] for m in sent)"))
        .singleElement()
        .asString()
        .contains("is never \"amount\"");
  }

  @Test
  void aFilterThatSeldomSelectsEarnsNoWarning() {
    assertThat(warnings(JOIN)).isEmpty();
  }

  @Test
  void hasteLeavesToTheEngineWhatAPatientSearchFinds() {
    String early = "any(m.amount < 0 for m in sent for n in sent if m.txn + 49999 == n.txn)";
    Question question = Question.adHoc("possibly " + early);
    var fitter = new Fitter(payments().trace());
    var asked = new ArrayList<Query>();
    Decider denying =
        query -> {
          asked.add(query);
          return Optional.of(false);
        };
    assertThat(fitter.fit(question, denying, SafePoint.ON_INTERRUPT).warnings()).isEmpty();
    assertThat(asked).hasSize(1);
    assertThat(warnings(early)).isEmpty();
  }

  @Test
  void whatIsNotWorkedOutIsSaid() {
    assertThat(warnings((JOIN + " or ").repeat(17) + "false"))
        .singleElement()
        .asString()
        .contains("too much work");
  }
}
