package io.cutcheck.query.proof;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class ProofTest {
  @Test
  void theDeepestProofsThatJsonAllowsAreReadWithoutOverflowingTheStack() throws IOException {
    assertThat(nested("{'step':'factoring','rest':", "}", 990))
        .isInstanceOf(Derivation.Factoring.class);
    assertThat(nested("{'step':'alternatives','children':[", "]}", 495))
        .isInstanceOf(Derivation.Alternatives.class);
  }

  private static Derivation nested(String opening, String closing, int depth) throws IOException {
    String steps = opening.repeat(depth) + "{'step':'bounds'}" + closing.repeat(depth);
    String proof = "{'derivation':" + steps + "}";
    return Proof.parse(proof.replace('\'', '"').getBytes(UTF_8)).derivation();
  }
}
