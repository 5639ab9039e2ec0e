package io.cutcheck.verify;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.Domain;
import io.cutcheck.trace.Trace;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/** The variables, maps and fields that a predicate names. */
final class NamesRead {
  final SortedSet<String> variables = new TreeSet<>();
  final SortedSet<String> maps = new TreeSet<>();
  final SortedSet<String> fields = new TreeSet<>();

  /** Whether it reads a label, a timestamp, an event's number or a count of deliveries. */
  boolean readsEvents;

  NamesRead(Expr predicate) {
    visit(predicate);
  }

  /** The names that the run lacks, which only a suite's {@code unset} can excuse. */
  List<String> absentFrom(Trace trace) {
    List<String> absent = new ArrayList<>();
    variables.stream().filter(name -> !trace.variables().containsKey(name)).forEach(absent::add);
    maps.stream().filter(name -> !trace.maps().containsKey(name)).forEach(absent::add);
    fields.stream().filter(name -> !trace.fields().containsKey(name)).forEach(absent::add);
    return absent;
  }

  private void visit(Expr expr) {
    switch (expr) {
      case Expr.VariableOf it -> variables.add(it.variable());
      case Expr.FieldOf it -> fields.add(it.field());
      case Expr.StateProperty _ -> readsEvents = true;
      case Expr.EnvelopeOf it -> readsEvents |= it.part() == Expr.Envelope.DELIVERIES;
      case Expr.MapEntry it -> maps.add(it.map().map());
      case Expr.HasKey it -> maps.add(it.map().map());
      case Expr.MapSize it -> maps.add(it.map().map());
      case Expr.Aggregate it -> it.clauses().forEach(clause -> visit(clause.domain()));
      default -> {}
    }
    expr.children().forEach(this::visit);
  }

  private void visit(Domain domain) {
    switch (domain) {
      case Domain.PresentKeys it -> maps.add(it.map().map());
      case Domain.AllKeys it -> maps.add(it.map());
      default -> {}
    }
  }
}
