package io.cutcheck.junit;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Gives a test a {@link io.cutcheck.log.RunLog} parameter, and checks what was logged once the test
 * and its {@code AfterEach} methods have ended. The test fails, with the reason and the path of a
 * saved page, unless every verdict is as expected. On a class, it applies to each test that uses a
 * {@code RunLog}, in addition to that test's own annotation.
 *
 * <pre>
 * &#64;Test
 * &#64;Cutcheck(query = "possibly count(p.leader for p in procs) &gt;= 2")
 * void oneLeaderAtATime(RunLog run) { ... }
 * </pre>
 *
 * <p>The check runs in the {@code cutcheck} program, so the test itself may run on Java 11. That is
 * the first found of: the configuration parameter or system property {@code cutcheck.command}, the
 * environment variable {@code CUTCHECK}, {@code cutcheck} on the {@code PATH}, and the clone from
 * which this library was installed. Runs and pages are saved under {@code cutcheck.folder}, by
 * default {@code target/cutcheck}, or {@code build/cutcheck} under Gradle.
 */
@Documented
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.TYPE, ElementType.METHOD, ElementType.ANNOTATION_TYPE})
@ExtendWith(CutcheckExtension.class)
public @interface Cutcheck {
  /**
   * Queries. A {@code possibly} is expected never to hold, and a {@code definitely} to hold. The
   * value of a {@code highest} or {@code lowest} becomes a report entry of the test.
   */
  String[] query() default {};

  /** Another expectation for the queries: {@code held}, {@code never_held} or {@code avoidable}. */
  String expect() default "";

  /** Suites, each a file or a resource on the class path. */
  String[] suite() default {};

  /** Overrides of the suites' parameters, such as {@code "cap=5"}. */
  String[] params() default {};

  /** Globs for the names of the suites' questions to ask. By default, all. */
  String[] only() default {};

  /** Whether a warning, such as that of a likely typo, fails the test. */
  boolean strict() default true;

  /** More options for {@code cutcheck check}, such as {@code {"--skew", "10"}}. */
  String[] options() default {};
}
