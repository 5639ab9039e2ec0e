package io.cutcheck.cluster.gate;

import io.cutcheck.cluster.catalog.CatalogCodec;
import io.cutcheck.cluster.catalog.gate.*;
import io.cutcheck.view.issues.Fingerprint;
import java.io.*;
import java.util.*;

/**
 * Compile it with each version's jar, PlayedCatalog and MemoryCatalog. With 3.1, `record FILE FROM TO` stores
 * random lines and their answers. With 4.0, `replay FILE FROM TO` judges the same pull requests on those records.
 */
class Differential {
  static final double[] RATES = {0, .02, .05, .15, .45};
  static final Baseline MAIN = PlayedCatalog.MAIN, PULL = new Baseline(null, "main", null);

  public static void main(String[] args) throws Exception {
    boolean old = args[0].equals("record");
    var out = old ? new PrintWriter(args[1]) : null;
    var in = old ? null : new BufferedReader(new FileReader(args[1]));
    var json = CatalogCodec.MAPPER;
    var table = new TreeMap<String, Integer>();
    for (int seed = Integer.parseInt(args[2]); seed < Integer.parseInt(args[3]); seed++) {
      var dice = new SplittableRandom(seed);
      var played = new PlayedCatalog();
      int runs = new int[] {20, 60, 200}[dice.nextInt(3)], nights = 2 + dice.nextInt(20);
      int muteAt = dice.nextInt(3) == 0 ? dice.nextInt(nights) : -1;
      boolean mutesPull = dice.nextBoolean();
      int[] ways = new int[3];
      double[] rates = new double[3];
      for (int bug = 0; bug < 3; bug++) {
        ways[bug] = new int[] {1, 3, 8}[dice.nextInt(3)];
        rates[bug] = RATES[dice.nextInt(5)];
      }
      for (int night = 0; night < nights; night++) {
        if (dice.nextInt(5) == 0) rates[dice.nextInt(3)] = RATES[dice.nextInt(5)];
        if (night == muteAt && mutesPull) {
          played.add("m", runs, "xy", draw(dice, runs, ways, rates)).batches.declare(played.now(), "m", PULL, runs);
          played.gate("m", PULL);
        }
        String name = "n" + night;
        if (night == muteAt) {
          if (old) {
            try {
              played.batches.issues().mute(played.now(), "s", new Fingerprint("x", "0-0").id(), null);
            } catch (GateProblem absent) {
            }
            out.println(json.writeValueAsString(played.catalog.read(new ReadRecords("s", null, 0)).issues()));
          } else {
            for (IssueRow row : json.readValue(in.readLine(), IssueRow[].class)) {
              if (row.mute().value() != null) {
                played.catalog.execute(new MuteIssue(played.now(), "s", row.id(), Map.of(row.id(), row.fingerprints()), row.mute().value()));
              }
            }
          }
        }
        played.add(name, runs, "xy", draw(dice, runs, ways, rates)).batches.declare(played.now(), name, MAIN, runs);
        if (old) {
          played.gate(name, MAIN);
          var line = played.catalog.read(new ReadRecords("s", "main", 0));
          out.println(json.writeValueAsString(line.nights().getLast()));
        } else {
          var night31 = (com.fasterxml.jackson.databind.node.ObjectNode) json.readTree(in.readLine());
          night31.put("batchId", played.batches.digests().report(name, "s", MAIN, 0, "").night().batchId());
          var call = json.createObjectNode().put("suite", "s");
          call.set("call", json.valueToTree(played.now()));
          call.set("night", night31);
          call.putArray("mutes");
          played.catalog.execute(json.treeToValue(call, RecordNight.class));
        }
      }
      for (int pull = 0; pull < 6; pull++) {
        double[] its = rates.clone();
        its[dice.nextInt(3)] = RATES[dice.nextInt(5)];
        String name = "p" + pull;
        played.add(name, runs, "xy", draw(dice, runs, ways, its)).batches.declare(played.now(), name, PULL, runs);
        int exit = played.gate(name, PULL);
        if (old) {
          out.println(exit);
        } else {
          String key = (muteAt < 0 ? "nights" : "mute") + ", 3.1 exits " + in.readLine() + ", 4.0 exits " + exit;
          if (table.merge(key, 1, Integer::sum) < 4 && key.endsWith("1, 4.0 exits 0")) System.out.println(seed + " " + name + " " + key);
        }
      }
    }
    if (old) out.close();
    table.forEach((key, count) -> System.out.println(key + ": " + count));
    System.exit(0);
  }

  static Map<Fingerprint, Integer> draw(SplittableRandom dice, int runs, int[] ways, double[] rates) {
    var counts = new HashMap<Fingerprint, Integer>();
    for (int run = 0; run < runs; run++) {
      double roll = dice.nextDouble();
      int bug = roll < rates[0] ? 0 : roll < rates[0] + rates[1] ? 1 : -1;
      if (bug >= 0) counts.merge(new Fingerprint("x", bug + "-" + dice.nextInt(ways[bug])), 1, Integer::sum);
      if (dice.nextDouble() < rates[2]) counts.merge(new Fingerprint("y", "2-" + dice.nextInt(ways[2])), 1, Integer::sum);
    }
    return counts;
  }
}
