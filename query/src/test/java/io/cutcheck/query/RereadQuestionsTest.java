package io.cutcheck.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class RereadQuestionsTest {
  @Test
  void aQuestionThatWasCollectedIsParsedAgainAsItWas() throws SuiteError {
    var toml = new StringBuilder("skew = 5\nunset.u = 0\n[define]\ne0 = '1'\n");
    for (int power = 0; power < 4; power++) {
      toml.append("e%d = '%s1'\n".formatted(power + 1, ("e" + power + "+").repeat(9)));
    }
    for (int at = 0; at < 10; at++) {
      toml.append("[q%d]\nquery = 'possibly e4 < %1$d'\nunset.own%1$d = 0\n".formatted(at));
    }
    List<Question> questions =
        new SuiteReader(Suite.Overrides.NONE)
            .keeping(100_000)
            .read(toml.toString(), null)
            .questions();
    Question first = questions.getFirst();
    Question last = questions.getLast();

    ((RereadQuestions) questions).forgetOthers();

    assertThat(questions.getFirst() == first).isTrue();
    assertThat(questions.getLast() == last).isFalse();
    assertThat(questions.getLast().equals(last)).isTrue();
    assertThat(questions.getLast().unset()).containsOnlyKeys("u", "own9");
  }
}
