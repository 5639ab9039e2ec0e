package io.cutcheck.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.check.Certification;
import io.cutcheck.check.CheckOptions;
import io.cutcheck.check.Checker;
import io.cutcheck.query.Question;
import io.cutcheck.query.Verdict;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Traces;
import org.junit.jupiter.api.Test;

class StrictExitTest {
  @Test
  void aVerdictThatIsNotConfirmedInFullPassesOnlyWithoutStrictOrUncertified() throws Exception {
    var checker = new Checker(Traces.read(RunSource.of(Ran.REPOSITORY.resolve("examples/leases"))));
    Question question = Question.adHoc("possibly count(seq(p) > 0 for p in procs) > 3");
    Verdict confirmed = checker.check(question, CheckOptions.DEFAULT);
    Verdict uncertified = checker.check(question, CheckOptions.DEFAULT.withCertify(false));
    Verdict onTrust = Certification.onTrust(uncertified, "its proof is gone");

    assertThat(ExitCode.of(confirmed, true)).isEqualTo(ExitCode.OK);
    assertThat(ExitCode.of(uncertified, true)).isEqualTo(ExitCode.OK);
    assertThat(ExitCode.of(onTrust, false)).isEqualTo(ExitCode.OK);
    assertThat(ExitCode.of(onTrust, true)).isEqualTo(ExitCode.INVALID);
  }
}
