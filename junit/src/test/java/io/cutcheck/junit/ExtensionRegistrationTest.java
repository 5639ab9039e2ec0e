package io.cutcheck.junit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.platform.engine.discovery.DiscoverySelectors.selectClass;

import io.cutcheck.log.RunLog;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.support.TypeBasedParameterResolver;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;
import org.junit.platform.launcher.listeners.SummaryGeneratingListener;
import org.junit.platform.launcher.listeners.TestExecutionSummary;

/** Runs a user's tests through JUnit's launcher, as a build does. */
class ExtensionRegistrationTest {
  private static final String ONE = "possibly any(p.x == 1 for p in procs)";

  @TempDir private Path folder;

  /** Another library's service, which the user has not asked for. */
  public static final class Uninvited implements BeforeEachCallback {
    @Override
    public void beforeEach(ExtensionContext test) {
      throw new IllegalStateException("this extension was not to be loaded");
    }
  }

  @Test
  void anAnnotationThatJUnitDoesNotSeeIsCheckedAllTheSame() {
    for (Class<?> tests : List.of(OnlyOnSetUp.class, OnlyOnTheOverridden.class)) {
      TestExecutionSummary summary = run(tests);
      assertThat(summary.getTestsSucceededCount()).isOne();
      assertThat(summary.getFailures())
          .singleElement()
          .satisfies(failure -> assertThat(failure.getException()).hasMessageContaining("x == 1"));
    }
  }

  @Test
  void aTestWithoutTheAnnotationKeepsItsOwnResolver() {
    assertThat(run(WithItsOwnResolver.class).getTestsSucceededCount()).isOne();
  }

  private TestExecutionSummary run(Class<?> tests) {
    var listener = new SummaryGeneratingListener();
    LauncherFactory.create()
        .execute(
            LauncherDiscoveryRequestBuilder.request()
                .selectors(selectClass(tests))
                .configurationParameter("cutcheck.folder", folder.toString())
                .configurationParameter(
                    "cutcheck.command", Path.of("../cutcheck").toAbsolutePath() + "")
                .build(),
            listener);
    return listener.getSummary();
  }

  static class OnlyOnSetUp {
    @BeforeEach
    @Cutcheck(query = ONE)
    void start(RunLog run) {
      run.process("b").set("x", 0);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void sets(int value, RunLog run) {
      run.process("a").set("x", value);
    }
  }

  interface Contract {
    @Cutcheck(query = ONE)
    void sets(int value, RunLog run);
  }

  static class OnlyOnTheOverridden implements Contract {
    @Override
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    public void sets(int value, RunLog run) {
      run.process("a").set("x", value);
    }
  }

  static class NoRun extends TypeBasedParameterResolver<RunLog> {
    @Override
    public RunLog resolveParameter(ParameterContext parameter, ExtensionContext test) {
      return null;
    }
  }

  @ExtendWith(NoRun.class)
  static class WithItsOwnResolver {
    @Test
    void takes(RunLog run) {
      assertThat(run).isNull();
    }
  }
}
