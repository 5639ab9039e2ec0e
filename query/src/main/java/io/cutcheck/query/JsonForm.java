package io.cutcheck.query;

import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;

/** The ways in which a type may differ from the usual form that {@link RecordJson} gives it. */
public interface JsonForm {
  /** A component whose key is not its name. */
  @Retention(RetentionPolicy.RUNTIME)
  @interface Key {
    String value();
  }

  /** A record component whose own keys stand among those of its owner, after this prefix. */
  @Retention(RetentionPolicy.RUNTIME)
  @interface Inline {
    String value() default "";
  }

  /** A record of integers that is written as an array. */
  @Retention(RetentionPolicy.RUNTIME)
  @interface Tuple {}

  /** A sealed interface of records. Their first key, this one, has the record's name. */
  @Retention(RetentionPolicy.RUNTIME)
  @interface Tagged {
    String value();
  }
}
