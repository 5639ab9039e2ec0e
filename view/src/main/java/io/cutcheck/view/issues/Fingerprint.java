package io.cutcheck.view.issues;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutcheck.query.Cause;
import java.util.UUID;

/** One way in which one question fails: its name, and the key of its reason. */
public record Fingerprint(String question, String key) {
  /** Stands for the further ways in which this question fails, in a night that has thousands. */
  public Fingerprint withOtherReasons() {
    return new Fingerprint(question, Cause.OTHER_REASONS);
  }

  /** Eight hexadecimal digits. An issue takes the id of the fingerprint that founds it. */
  public String id() {
    return UUID.nameUUIDFromBytes((question + "\n" + key).getBytes(UTF_8))
        .toString()
        .substring(0, 8);
  }
}
