package io.cutcheck.maxsat;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.ortools.Loader;
import com.google.ortools.sat.CpModel;
import com.google.ortools.sat.CpSolver;
import com.google.ortools.sat.CpSolverStatus;
import com.google.ortools.sat.LinearExpr;
import com.google.ortools.sat.Literal;
import io.cutcheck.maxsat.Instance.Weighted;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/**
 * On instances that are shaped like windows, and too large for brute force, the solver's optimum is
 * that of OR-Tools' CP-SAT. The pom takes its native library for one platform only.
 */
@Tag("long")
@EnabledOnOs(value = OS.LINUX, architectures = "amd64")
class AgainstCpSatTest {
  private static final int RUNS = Integer.getInteger("runs", 150);

  @BeforeAll
  static void load() {
    Loader.loadNativeLibraries();
  }

  @Test
  void theOptimumIsTheSame() {
    int withCores = 0;
    int infeasible = 0;
    int seed = 0;
    // Cliques alone settle many instances, so more are drawn until enough have needed cores.
    for (; seed < RUNS || withCores <= RUNS / 2 && seed < 2 * RUNS; seed++) {
      var random = new Random(seed * 7919L);
      Instance instance = window(random);
      long optimum = optimumOf(instance);
      List<Inference> proof = new ArrayList<>();
      Maximiser.Result whole = solve(instance, 0, Long.MAX_VALUE, proof);
      assertThat(whole.bound()).as("seed %d", seed).isEqualTo(optimum);
      withCores += proof.stream().anyMatch(Inference.Core.class::isInstance) ? 1 : 0;
      // Without cliques the cores must do all the work, and some instances would take minutes.
      Exclusions none = Exclusions.none(instance.objective().literals().length);
      assertThat(Maximiser.solve(instance, none, 0, 1_000_000, proof::add, _ -> {}).bound())
          .as("seed %d, with no exclusions", seed)
          .isGreaterThanOrEqualTo(optimum);
      if (optimum == Maximiser.INFEASIBLE) {
        infeasible++;
        continue;
      }
      assertThat(valueOf(instance, whole.best().orElseThrow()))
          .as("seed %d", seed)
          .isEqualTo(optimum);
      assertThat(solve(instance, optimum + 1, Long.MAX_VALUE, proof).bound())
          .as("seed %d, asked for more", seed)
          .isLessThanOrEqualTo(optimum);
      assertThat(solve(instance, 0, random.nextInt(5_000), proof).bound())
          .as("seed %d, cut short", seed)
          .isGreaterThanOrEqualTo(optimum);
    }
    System.out.printf("%d of %d instances have needed cores%n", withCores, seed);
    assertThat(withCores).isGreaterThan(RUNS / 2);
    assertThat(infeasible).isLessThan(RUNS / 4);
  }

  private static Maximiser.Result solve(
      Instance instance, long wanted, long steps, List<Inference> proof) {
    return Maximiser.solve(
        instance, ParallelProbes.of(instance, _ -> {}), wanted, steps, proof::add, _ -> {});
  }

  /**
   * Each event implies the one before it, and some imply an earlier one of another process. A
   * member is true only while one or two processes are between two of their events.
   */
  private static Instance window(Random random) {
    int processes = random.nextInt(8, 30);
    int events = processes * random.nextInt(6, 16);
    List<int[]> clauses = new ArrayList<>();
    for (int event = processes; event < events; event++) {
      clauses.add(new int[] {2 * event + 1, 2 * (event - processes)});
      if (random.nextInt(3) == 0) {
        clauses.add(new int[] {2 * event + 1, 2 * (event - random.nextInt(1, processes))});
      }
    }
    int[] members =
        IntStream.range(0, random.nextInt(30, 140)).map(it -> 2 * (events + it)).toArray();
    for (int member : members) {
      int near = random.nextInt(events - 3 * processes);
      for (int part = random.nextInt(2); part >= 0; part--) {
        int from = near + random.nextInt(processes);
        clauses.add(new int[] {member ^ 1, 2 * from});
        clauses.add(new int[] {member ^ 1, 2 * (from + processes * random.nextInt(1, 3)) + 1});
      }
    }
    List<Instance.AtLeast> rows = new ArrayList<>();
    for (int count = random.nextInt(3); count > 0; count--) {
      int[] literals =
          random
              .ints(0, events)
              .distinct()
              .limit(12)
              .map(it -> 2 * it + random.nextInt(2))
              .toArray();
      var sum = new Weighted(literals, random.longs(literals.length, 1, 6).toArray());
      rows.add(new Instance.AtLeast(sum, sum.total() * random.nextInt(40, 70) / 100));
    }
    long[] weights = random.longs(members.length, 1, random.nextBoolean() ? 2 : 12).toArray();
    return new Instance(events + members.length, clauses, rows, new Weighted(members, weights));
  }

  private static long optimumOf(Instance instance) {
    var model = new CpModel();
    Literal[] literals = new Literal[2 * instance.variables()];
    for (int literal = 0; literal < literals.length; literal += 2) {
      literals[literal] = model.newBoolVar("");
      literals[literal + 1] = literals[literal].not();
    }
    instance.clauses().forEach(it -> model.addBoolOr(chosen(literals, it)));
    instance.rows().forEach(it -> model.addGreaterOrEqual(sumOf(it.sum(), literals), it.bound()));
    model.maximize(sumOf(instance.objective(), literals));
    var solver = new CpSolver();
    solver.getParameters().setNumWorkers(1).setCatchSigintSignal(false);
    CpSolverStatus status = solver.solve(model);
    assertThat(status).isIn(CpSolverStatus.OPTIMAL, CpSolverStatus.INFEASIBLE);
    return status == CpSolverStatus.OPTIMAL
        ? Math.round(solver.objectiveValue())
        : Maximiser.INFEASIBLE;
  }

  private static Literal[] chosen(Literal[] all, int[] literals) {
    return Arrays.stream(literals).mapToObj(it -> all[it]).toArray(Literal[]::new);
  }

  private static LinearExpr sumOf(Weighted sum, Literal[] all) {
    return LinearExpr.weightedSum(chosen(all, sum.literals()), sum.weights());
  }

  /** Fails unless it is a solution. */
  private static long valueOf(Instance instance, BitSet solution) {
    assertThat(instance.clauses())
        .allMatch(clause -> Arrays.stream(clause).anyMatch(it -> isTrue(it, solution)));
    assertThat(instance.rows()).allMatch(row -> weightOf(row.sum(), solution) >= row.bound());
    return weightOf(instance.objective(), solution);
  }

  private static long weightOf(Weighted sum, BitSet solution) {
    return IntStream.range(0, sum.literals().length)
        .filter(at -> isTrue(sum.literals()[at], solution))
        .mapToLong(at -> sum.weights()[at])
        .sum();
  }

  private static boolean isTrue(int literal, BitSet solution) {
    return solution.get(literal >> 1) == (literal % 2 == 0);
  }
}
