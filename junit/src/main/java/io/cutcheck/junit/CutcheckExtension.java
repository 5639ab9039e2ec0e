package io.cutcheck.junit;

import static org.junit.platform.commons.support.AnnotationSupport.findAnnotatedMethods;
import static org.junit.platform.commons.support.AnnotationSupport.findAnnotation;
import static org.junit.platform.commons.support.HierarchyTraversalMode.TOP_DOWN;

import io.cutcheck.log.RunLog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.annotation.Annotation;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.GenericArrayType;
import java.lang.reflect.Method;
import java.lang.reflect.Parameter;
import java.lang.reflect.Type;
import java.lang.reflect.TypeVariable;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.ExtensionConfigurationException;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.ParameterResolver;
import org.opentest4j.AssertionFailedError;
import org.opentest4j.TestAbortedException;

/**
 * Implements {@link Cutcheck}: makes a run for each test, and has it checked afterwards. It is
 * public only so that JUnit can load it as a service.
 */
public final class CutcheckExtension implements ParameterResolver, AfterEachCallback {
  private static final Pattern INVOCATION_NUMBER = Pattern.compile("#(\\d+)]");

  @Override
  public boolean supportsParameter(ParameterContext parameter, ExtensionContext test) {
    // As a service it sees every test, and another resolver may serve those without the annotation.
    return parameter.getParameter().getType() == RunLog.class
        && test.getTestMethod().isPresent()
        && (test.getTestInstances().isEmpty() || !annotations(test).isEmpty());
  }

  @Override
  public RunLog resolveParameter(ParameterContext parameter, ExtensionContext test) {
    return store(test)
        .getOrComputeIfAbsent(
            RunLog.class, key -> RunLog.create(emptyFolder(test).resolve("run")), RunLog.class);
  }

  @Override
  public void afterEach(ExtensionContext test) throws IOException, InterruptedException {
    // That was meant for the test, which is over.
    boolean wasInterrupted = Thread.interrupted();
    try {
      check(test);
    } finally {
      if (wasInterrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }

  private static void check(ExtensionContext test) throws IOException, InterruptedException {
    RunLog run = store(test).remove(RunLog.class, RunLog.class);
    if (run == null) {
      if (store(test).get(RunLog.class) != null) {
        // Its store is the parent of each invocation's, so they have all been given that run.
        throw new ExtensionConfigurationException(
            "a source of arguments can't take a RunLog, since each test has its own");
      }
      if (findAnnotation(test.getTestMethod(), Cutcheck.class).isPresent()
          && test.getExecutionException().isEmpty()) {
        throw new ExtensionConfigurationException("@Cutcheck needs a parameter of type RunLog");
      }
      return;
    }
    run.close();
    if (test.getExecutionException().orElse(null) instanceof TestAbortedException) {
      return;
    }
    CheckProcess program =
        new CheckProcess(test.getConfigurationParameter("cutcheck.command"), run.folder());
    SuiteFiles suites = new SuiteFiles(test.getRequiredTestClass(), run.folder().getParent());
    List<String> failures = new ArrayList<>();
    int checks = 0;
    for (Cutcheck annotation : annotations(test)) {
      if (annotation.query().length > 0) {
        Path queries = suites.ofQueries(annotation);
        program.failure(queries, List.of(), annotation, ++checks).ifPresent(failures::add);
      } else if (!annotation.expect().isEmpty()) {
        throw new ExtensionConfigurationException(
            "expect of @Cutcheck needs a query; a suite says in its file what each question"
                + " expects");
      }
      List<String> overrides = overrides(annotation);
      for (String name : annotation.suite()) {
        program
            .failure(suites.find(name), overrides, annotation, ++checks)
            .ifPresent(failures::add);
      }
    }
    program.peaks().forEach(test::publishReportEntry);
    if (checks == 0) {
      throw new ExtensionConfigurationException("@Cutcheck needs a query or a suite");
    }
    if (!failures.isEmpty()) {
      throw new AssertionFailedError(String.join("\n", failures));
    }
  }

  private static List<String> overrides(Cutcheck annotation) {
    List<String> words = new ArrayList<>();
    Stream.of(annotation.params()).forEach(parameter -> words.add("--param=" + parameter));
    Stream.of(annotation.only()).forEach(glob -> words.add("--only=" + glob));
    if (!words.isEmpty() && annotation.suite().length == 0) {
      throw new ExtensionConfigurationException("params and only of @Cutcheck need a suite");
    }
    return words;
  }

  /**
   * Those of the method, of its class, of the classes around that, and of their methods that run
   * before or after it, each once.
   */
  private static Set<Cutcheck> annotations(ExtensionContext test) {
    Set<Cutcheck> found = ofMethod(test.getRequiredTestMethod(), test.getRequiredTestClass());
    Set<AnnotatedElement> visited = new HashSet<>();
    for (Object instance : test.getRequiredTestInstances().getAllInstances()) {
      collect(instance.getClass(), visited, found);
      for (Class<? extends Annotation> around :
          List.of(BeforeAll.class, BeforeEach.class, AfterEach.class, AfterAll.class)) {
        findAnnotatedMethods(instance.getClass(), around, TOP_DOWN)
            .forEach(method -> found.addAll(ofMethod(method, instance.getClass())));
      }
    }
    return found;
  }

  /** Its own or, if it has none, those of the nearest methods that it overrides in that type. */
  private static Set<Cutcheck> ofMethod(Method method, Class<?> type) {
    Set<Cutcheck> found = new LinkedHashSet<>();
    for (Method same : type.getDeclaredMethods()) {
      if (same.getName().equals(method.getName()) && takesTheSame(same, method)) {
        collect(same, new HashSet<>(), found);
      }
    }
    if (found.isEmpty()) {
      Stream.concat(Stream.ofNullable(type.getSuperclass()), Stream.of(type.getInterfaces()))
          .forEach(above -> found.addAll(ofMethod(method, above)));
    }
    return found;
  }

  private static boolean takesTheSame(Method one, Method other) {
    Parameter[] these = one.getParameters();
    Parameter[] those = other.getParameters();
    return these.length == those.length
        && IntStream.range(0, these.length)
            .allMatch(at -> standsFor(these[at], those[at]) || standsFor(those[at], these[at]));
  }

  /** One whose type is a variable takes whatever a subclass has put for that. */
  private static boolean standsFor(Parameter general, Parameter special) {
    Type type = general.getParameterizedType();
    return type instanceof TypeVariable || type instanceof GenericArrayType
        ? general.getType().isAssignableFrom(special.getType())
        : general.getType() == special.getType();
  }

  /** JUnit's own search would stop at the nearest. */
  private static void collect(
      AnnotatedElement element, Set<AnnotatedElement> visited, Set<Cutcheck> found) {
    if (element == null || !visited.add(element)) {
      return;
    }
    for (Annotation annotation : element.getDeclaredAnnotations()) {
      if (annotation instanceof Cutcheck) {
        found.add((Cutcheck) annotation);
      }
      collect(annotation.annotationType(), visited, found);
    }
    if (element instanceof Class) {
      Class<?> type = (Class<?>) element;
      Stream.of(type.getInterfaces()).forEach(it -> collect(it, visited, found));
      collect(type.getSuperclass(), visited, found);
    }
  }

  private static Path emptyFolder(ExtensionContext test) {
    boolean gradle = System.getProperty("org.gradle.test.worker") != null;
    String name =
        INVOCATION_NUMBER
            .matcher(test.getUniqueId())
            .results()
            .map(number -> "-" + number.group(1))
            .collect(Collectors.joining("", test.getRequiredTestMethod().getName(), ""));
    Path usual =
        Path.of(
            test.getConfigurationParameter("cutcheck.folder")
                .orElse(gradle ? "build/cutcheck" : "target/cutcheck"),
            className(test),
            name);
    // Overloaded methods have one name, and may run at the same time.
    int uses =
        store(test.getRoot())
            .getOrComputeIfAbsent(usual, key -> new AtomicInteger(), AtomicInteger.class)
            .incrementAndGet();
    Path folder = uses == 1 ? usual : usual.resolveSibling(name + "." + uses);
    if (Files.exists(folder)) {
      try (Stream<Path> old = Files.walk(folder)) {
        for (Path file : old.sorted(Comparator.reverseOrder()).collect(Collectors.toList())) {
          Files.delete(file);
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return folder.toAbsolutePath();
  }

  /** A nested class may be inherited, and run for two subclasses in two JVMs at once. */
  private static String className(ExtensionContext context) {
    ExtensionContext outer = context.getParent().orElseThrow();
    if (outer.getTestClass().isEmpty()) {
      return context.getRequiredTestClass().getName();
    }
    return outer.getTestClass().equals(context.getTestClass())
        ? className(outer)
        : className(outer) + "$" + context.getRequiredTestClass().getSimpleName();
  }

  private static ExtensionContext.Store store(ExtensionContext test) {
    return test.getStore(ExtensionContext.Namespace.create(CutcheckExtension.class));
  }
}
