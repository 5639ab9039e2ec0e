package io.cutcheck.cluster.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.query.Question;
import java.util.List;
import org.junit.jupiter.api.Test;

class QuestionMemoryTest {
  private static final Question TRIPLES =
      Question.adHoc(
          "possibly sum(abs(p.x - q.x - r.x) for p, q in pairs(procs) for r in procs) == 7");

  @Test
  void aSuiteWithAGraphGetsRoomForItsRowsOnce() {
    Question graph = Question.adHoc("possibly ended and cycle((src(m), dst(m)) for m in sent)");
    assertThat(QuestionMemory.ofLargest(List.of(TRIPLES), 2_000_000)).isZero();
    Question keys =
        Question.adHoc("highest count(any(k in p.x for p in procs) for k in keys(\"x\"))");
    Question plain = Question.adHoc("highest count(p.busy for p in procs)");
    assertThat(QuestionMemory.ofLargest(List.of(plain, keys), 2_000_000)).isEqualTo(300_000_000);
    assertThat(QuestionMemory.ofLargest(List.of(plain), 2_000_000)).isZero();
    assertThat(QuestionMemory.ofLargest(List.of(TRIPLES, graph, graph), 2_000_000))
        .isEqualTo(400_000_000);
  }

  @Test
  void onlyAQuestionOverManyCasesNeedsMuch() {
    assertThat(QuestionMemory.of(TRIPLES, 512)).isEqualTo(256 << 20);
    assertThat(QuestionMemory.of(TRIPLES, 8)).isLessThan(1 << 20);
    assertThat(QuestionMemory.of(Question.adHoc("possibly sum(p.x for p in procs) == 7"), 512))
        .isLessThan(1 << 20);
  }
}
