package io.cutcheck.cli;

import io.cutcheck.query.Rejection;
import io.cutcheck.query.Report;
import io.cutcheck.query.RunResult;
import io.cutcheck.query.Status;
import io.cutcheck.query.Verdict;
import io.cutcheck.trace.Problem;
import io.cutcheck.trace.RunSource;
import java.io.IOException;
import java.io.Writer;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import javax.xml.stream.XMLOutputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamWriter;

/**
 * Results for CI servers: a test suite for each run, a test case for each query. Whatever would not
 * exit 0 is a failure or an error, never a skipped test.
 */
final class JUnitXmlOutput implements ResultPrinter.Sink {
  private record Case(String name, long millis, ExitCode code, String message, List<String> text) {}

  private final Writer file;
  private final boolean strict;
  private boolean allPassed = true;

  JUnitXmlOutput(Path path, boolean strict) throws IOException {
    this.file = Files.newBufferedWriter(path);
    this.strict = strict;
    file.write("<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n<testsuites name=\"cutcheck\">\n");
  }

  /** Leaves a file that says that no run was checked. */
  static void writeUnchecked(Path path) throws IOException {
    var output = new JUnitXmlOutput(path, false);
    output.writeError("not checked", ExitCode.FAILED, "cutcheck stopped before its first run");
    output.end(ExitCode.FAILED);
  }

  private void writeError(String message, ExitCode code, String text) throws IOException {
    write("all runs", List.of(new Case("cutcheck", 0, code, message, List.of(text))));
  }

  @Override
  public void add(RunResult result, Optional<RunSource> logs) throws IOException {
    List<Case> cases = new ArrayList<>();
    switch (result) {
      case Rejection rejection -> {
        List<String> problems = rejection.problems().stream().map(Problem::toString).toList();
        cases.add(new Case("logs", 0, ExitCode.INVALID, "rejected", problems));
      }
      case Report report -> {
        if (!report.warnings().isEmpty()) {
          ExitCode code = strict ? ExitCode.INVALID : ExitCode.OK;
          cases.add(new Case("logs", 0, code, "warnings", report.warnings()));
        }
        report.verdicts().forEach(verdict -> cases.add(caseOf(verdict)));
      }
    }
    write(result.run(), cases);
  }

  @Override
  public void addFailure(String run, Throwable failure) throws IOException {
    write(
        run,
        List.of(new Case("logs", 0, ExitCode.FAILED, "not checked", List.of(failure.toString()))));
  }

  @Override
  public void addCoverage(List<Coverage.Count> counts) throws IOException {
    write("all runs", counts.stream().map(JUnitXmlOutput::caseOf).toList());
  }

  private static Case caseOf(Coverage.Count count) {
    ExitCode code = count.isMissed() ? ExitCode.UNEXPECTED : ExitCode.OK;
    return new Case(
        count.question(), 0, code, "never held, expected sometimes", List.of(count.inWords()));
  }

  private Case caseOf(Verdict verdict) {
    List<String> text = new ArrayList<>(VerdictText.of(verdict, LogExcerpts.NONE));
    verdict.warnings().forEach(warning -> text.add("warning: " + warning));
    if (verdict.status() == Status.MEASURED) {
      text.addFirst(VerdictText.status(verdict));
    }
    String message = VerdictText.status(verdict) + ", expected " + verdict.expect().word();
    long millis = verdict.stats().getOrDefault("millis", 0L);
    return new Case(verdict.name(), millis, ExitCode.of(verdict, strict), message, text);
  }

  private void write(String run, List<Case> cases) throws IOException {
    long failures = cases.stream().filter(one -> one.code() == ExitCode.UNEXPECTED).count();
    long errors = cases.stream().filter(one -> one.code() != ExitCode.OK).count() - failures;
    allPassed &= failures + errors == 0;
    try {
      XMLStreamWriter xml = XMLOutputFactory.newDefaultFactory().createXMLStreamWriter(file);
      xml.writeStartElement("testsuite");
      xml.writeAttribute("name", legal(run));
      xml.writeAttribute("tests", Integer.toString(cases.size()));
      xml.writeAttribute("failures", Long.toString(failures));
      xml.writeAttribute("errors", Long.toString(errors));
      for (Case one : cases) {
        write(run, one, xml);
      }
      xml.writeEndElement();
      xml.writeCharacters("\n");
      xml.flush();
    } catch (XMLStreamException e) {
      throw new IOException("could not write the JUnit file: " + e.getMessage(), e);
    }
  }

  private static void write(String run, Case one, XMLStreamWriter xml) throws XMLStreamException {
    xml.writeCharacters("\n  ");
    xml.writeStartElement("testcase");
    xml.writeAttribute("classname", legal(run));
    xml.writeAttribute("name", legal(one.name()));
    xml.writeAttribute("time", BigDecimal.valueOf(one.millis(), 3).toPlainString());
    if (one.code() != ExitCode.OK || !one.text().isEmpty()) {
      if (one.code() == ExitCode.OK) {
        xml.writeStartElement("system-out");
      } else {
        xml.writeStartElement(one.code() == ExitCode.UNEXPECTED ? "failure" : "error");
        xml.writeAttribute("message", one.message());
      }
      xml.writeCharacters(legal(String.join("\n", one.text())));
      xml.writeEndElement();
    }
    xml.writeEndElement();
  }

  /** XML has no way at all to spell some characters. */
  private static String legal(String text) {
    return TextFormat.printable(text).replaceAll("[\\uFFFE\\uFFFF\\p{Cs}]", "\uFFFD");
  }

  @Override
  public void end(ExitCode code) throws IOException {
    try (file) {
      if (allPassed && code != ExitCode.OK) {
        writeError("exit code " + code.number(), code, "the reason is on standard error");
      }
      file.write("</testsuites>\n");
    }
  }
}
