package io.cutcheck.cli;

import java.util.Comparator;
import org.junit.jupiter.api.ClassDescriptor;
import org.junit.jupiter.api.ClassOrderer;
import org.junit.jupiter.api.ClassOrdererContext;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/**
 * Starts the classes whose tests run one after the other before the rest. Started last, one of them
 * would hold up the build for minutes while the other threads have nothing to do.
 */
public final class SequentialClassesFirst implements ClassOrderer {
  public SequentialClassesFirst() {}

  @Override
  public void orderClasses(ClassOrdererContext context) {
    context.getClassDescriptors().sort(Comparator.comparing(SequentialClassesFirst::isConcurrent));
  }

  private static boolean isConcurrent(ClassDescriptor type) {
    return type.findAnnotation(Execution.class)
        .filter(execution -> execution.value() == ExecutionMode.CONCURRENT)
        .isPresent();
  }
}
