package io.cutcheck.junit;

import org.junit.platform.engine.TestEngine;
import org.junit.platform.launcher.TestExecutionListener;
import org.junit.platform.launcher.TestPlan;

/**
 * Has JUnit load {@link CutcheckExtension} as a service, and no other extension, while tests run.
 * By itself JUnit looks for extensions only on a test's own method and classes, and so misses a
 * {@link Cutcheck} on a set-up method or an overridden one. A user's own setting is left as it is.
 */
public final class ExtensionRegistration implements TestExecutionListener {
  private static final String ENABLED = "junit.jupiter.extensions.autodetection.enabled";
  private static final String INCLUDE = "junit.jupiter.extensions.autodetection.include";

  /** It came with JUnit 5.12, as did the filter. Earlier versions would load every extension. */
  private static final String SINCE_THE_FILTER =
      "/org/junit/platform/engine/reporting/FileEntry.class";

  private boolean hasSetProperties;

  @Override
  public void testPlanExecutionStarted(TestPlan plan) {
    hasSetProperties =
        TestEngine.class.getResource(SINCE_THE_FILTER) != null
            && plan.getConfigurationParameters().get(ENABLED).isEmpty();
    if (hasSetProperties) {
      System.setProperty(INCLUDE, CutcheckExtension.class.getName());
      System.setProperty(ENABLED, "true");
    }
  }

  @Override
  public void testPlanExecutionFinished(TestPlan plan) {
    if (hasSetProperties) {
      System.clearProperty(ENABLED);
      System.clearProperty(INCLUDE);
    }
  }
}
