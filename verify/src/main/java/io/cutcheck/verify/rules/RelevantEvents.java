package io.cutcheck.verify.rules;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.term.Term;
import io.cutcheck.verify.term.Term.Local;
import io.cutcheck.verify.term.Term.Traffic;
import it.unimi.dsi.fastutil.ints.Int2IntAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2IntSortedMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;

/** The events that can change a term within the box to which it has been restricted. */
final class RelevantEvents {
  private final CutInterval box;
  private final Run run;
  private final Meter meter;
  private final Set<Term> seen = Collections.newSetFromMap(new IdentityHashMap<>(4));
  private final IntArrayList events = new IntArrayList();
  private final Int2IntSortedMap mentions = new Int2IntAVLTreeMap();

  RelevantEvents(Term term, CutInterval box, Meter meter) {
    this.box = box;
    this.run = box.run();
    this.meter = meter;
    visit(term);
    meter.charge(events.size());
  }

  /** The processes that have such events, in order. */
  static List<Integer> processes(Term term, CutInterval box, Meter meter) {
    return List.copyOf(new RelevantEvents(term, box, meter).mentions.keySet());
  }

  /** In no order, and perhaps with repeats. */
  IntArrayList events() {
    return events;
  }

  /** For each process, how many locals and messages of the term involve it. */
  Int2IntSortedMap mentions() {
    return mentions;
  }

  private void visit(Term term) {
    meter.charge(10);
    if (term instanceof Local local) {
      mentions.mergeInt(local.process(), 1, Integer::sum);
    }
    if (!seen.add(term)) {
      return;
    }
    switch (term) {
      case Local local -> {
        for (int piece = local.first() + 1; piece <= local.last(); piece++) {
          events.add(run.first(local.process()) + local.states()[piece] - 1);
        }
      }
      case Traffic traffic -> {
        meter.charge(10L * traffic.messages().length);
        for (int message : traffic.messages()) {
          addIfOpen(run.send(message));
          addIfOpen(run.receive(message));
        }
      }
      default -> term.operands().forEach(this::visit);
    }
  }

  private void addIfOpen(int event) {
    if (event != Run.LOST && run.isIn(event, box.upper()) && !run.isIn(event, box.lower())) {
      events.add(event);
      mentions.mergeInt(run.processOf(event), 1, Integer::sum);
    }
  }
}
