package io.cutcheck.query.proof;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import io.cutcheck.query.Json;
import java.io.IOException;

/**
 * What the checker is told beyond the logs and the query.
 *
 * @param derivation the steps that decided the verdict; null where there are none
 * @param gap null, unless the proof is known not to be whole
 */
public record Proof(Derivation derivation, Gap gap) implements Json {
  /** No hints at all. The checker then looks for a proof by itself. */
  public static final Proof UNAIDED = new Proof(null, null);

  public static Proof of(Derivation derivation) {
    return new Proof(derivation, null);
  }

  public Proof admitting(Gap gap) {
    return new Proof(derivation, gap);
  }

  /** Reads the object at whose first token the parser stands. */
  public static Proof read(JsonParser json) throws IOException {
    return ProofJson.read(json);
  }

  @Override
  public void write(JsonGenerator json) throws IOException {
    ProofJson.write(this, json);
  }
}
