package io.cutcheck.verify.term;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.order.CutInterval;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.term.GroundTerm.Local;
import io.cutcheck.verify.term.GroundTerm.Traffic;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;

/** The events that can change a term within the interval to which it has been restricted. */
public final class RelevantEvents {
  private final CutInterval cuts;
  private final Run run;
  private final Meter meter;
  private final Set<GroundTerm> seen = Collections.newSetFromMap(new IdentityHashMap<>(4));
  private final IntArrayList events = new IntArrayList();
  private final Int2IntOpenHashMap mentions = new Int2IntOpenHashMap(4);

  public RelevantEvents(GroundTerm term, CutInterval cuts, Meter meter) {
    this.cuts = cuts;
    this.run = cuts.run();
    this.meter = meter;
    visit(term);
  }

  /** In no order, and perhaps with repeats. */
  public IntArrayList events() {
    return events;
  }

  public BitSet asSet() {
    BitSet set = new BitSet();
    for (int i = 0; i < events.size(); i++) {
      set.set(events.getInt(i));
    }
    return set;
  }

  /** The processes that have such events, in order. */
  public int[] processes() {
    int[] processes = mentions.keySet().toIntArray();
    Arrays.sort(processes);
    return processes;
  }

  /** The process that the most locals and messages of the term involve. */
  public int mostMentioned() {
    int[] processes = processes();
    int most = processes[0];
    for (int process : processes) {
      most = mentions.get(process) > mentions.get(most) ? process : most;
    }
    return most;
  }

  private void visit(GroundTerm term) {
    meter.charge(10);
    if (term instanceof Local local) {
      mentions.addTo(local.process(), 1);
    }
    if (!seen.add(term)) {
      return;
    }
    switch (term) {
      case Local local -> {
        meter.charge(local.pieces());
        int before = run.first(local.process()) - 1;
        for (int piece = local.first() + 1; piece <= local.last(); piece++) {
          events.add(before + local.states()[piece]);
        }
      }
      case Traffic traffic -> {
        meter.charge(10L * traffic.messages().length);
        addOpenEnds(traffic.messages(), true);
        addOpenEnds(traffic.messages(), false);
      }

      default -> term.operands().forEach(this::visit);
    }
  }

  /**
   * Neighbouring messages tend to have one sender or one receiver, which is then looked up once.
   */
  private void addOpenEnds(int[] messages, boolean areSends) {

    int last = 0;
    int count = 0;
    for (int message : messages) {
      int event = areSends ? run.send(message) : run.receive(message);
      int process = areSends ? run.processOf(event) : run.destination(message);
      int state = event - run.first(process) + 1;
      if (state > cuts.lower()[process] && state <= cuts.upper()[process]) {
        events.add(event);
        if (process != last && count > 0) {
          mentions.addTo(last, count);
          count = 0;
        }
        last = process;
        count++;
      }
    }
    if (count > 0) {
      mentions.addTo(last, count);
    }
  }
}
