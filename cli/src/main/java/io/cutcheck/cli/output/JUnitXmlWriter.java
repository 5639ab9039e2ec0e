package io.cutcheck.cli.output;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.cutcheck.cli.TextFormat;
import java.io.IOException;
import java.io.Writer;
import java.math.BigDecimal;
import java.util.LinkedHashMap;
import java.util.List;
import javax.xml.stream.XMLOutputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamWriter;

/** Writes cases as JUnit XML, with a test suite for each run. */
public final class JUnitXmlWriter {
  private JUnitXmlWriter() {}

  public static void write(List<JUnitCase> cases, Writer file) throws IOException {
    file.write("<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n<testsuites name=\"cutcheck\">\n");
    try {
      XMLStreamWriter xml = XMLOutputFactory.newDefaultFactory().createXMLStreamWriter(file);
      for (List<JUnitCase> ofRun :
          cases.stream()
              .collect(groupingBy(JUnitCase::run, LinkedHashMap::new, toList()))
              .values()) {
        writeSuite(ofRun, xml);
      }
      xml.flush();
    } catch (XMLStreamException e) {
      throw new IOException("could not write the JUnit file: " + e.getMessage(), e);
    }
    file.write("</testsuites>\n");
  }

  private static void writeSuite(List<JUnitCase> cases, XMLStreamWriter xml)
      throws XMLStreamException {
    xml.writeStartElement("testsuite");
    xml.writeAttribute("name", legal(cases.getFirst().run()));
    xml.writeAttribute("tests", Integer.toString(cases.size()));
    xml.writeAttribute("failures", count(cases, "failure"));
    xml.writeAttribute("errors", count(cases, "error"));
    xml.writeAttribute("skipped", count(cases, "skipped"));
    xml.writeAttribute("time", seconds(cases.stream().mapToLong(JUnitCase::millis).sum()));
    for (JUnitCase one : cases) {
      writeCase(one, xml);
    }
    xml.writeEndElement();
    xml.writeCharacters("\n");
  }

  private static void writeCase(JUnitCase one, XMLStreamWriter xml) throws XMLStreamException {
    xml.writeCharacters("\n  ");
    xml.writeStartElement("testcase");
    xml.writeAttribute("classname", legal(one.run()));
    xml.writeAttribute("name", legal(one.name()));
    xml.writeAttribute("time", seconds(one.millis()));
    boolean passes = "system-out".equals(one.outcome());
    if (!passes || !one.text().isEmpty()) {
      xml.writeStartElement(one.outcome());
      if (!passes) {
        xml.writeAttribute("message", legal(one.excuse() == null ? one.message() : one.excuse()));
      }
      xml.writeCharacters(legal(String.join("\n", one.text())));
      xml.writeEndElement();
    }
    xml.writeEndElement();
  }

  private static String count(List<JUnitCase> cases, String outcome) {
    return Long.toString(cases.stream().filter(one -> one.outcome().equals(outcome)).count());
  }

  private static String seconds(long millis) {
    return BigDecimal.valueOf(millis, 3).toPlainString();
  }

  /** XML has no way at all to spell some characters. */
  private static String legal(String text) {
    return TextFormat.printable(text).replaceAll("[\\uFFFE\\uFFFF\\p{Cs}]", "\uFFFD");
  }
}
