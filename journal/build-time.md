# How long the build takes

First `mvn verify`, then [all of CI](#all-of-ci).

## The problem

`mvn verify` took 6m20s on 32 idle cores, for about 45 minutes of CPU. Maven starts a module only when those that it depends on are finished, tests and all, so
the time was the sum of nine: `trace` 28 s, `query` 19, `testkit` 14, `generate` 26, `detect` 75, `check` 50, `view` 14, `node` 32 and `cli` 116.

## What was done

- **PMD runs once** for the checker, in the module `lint`, beside the tests of `cli`. It was a JVM of its own in every module, 3 to 6 s each. It needs the types of all the
  modules, so it can't run first, and `cli` keeps its own run. A dead field planted in `verify` and in `simulation` fails the build.
- **The methods of a test class run side by side**, on a thread for every two cores. Before, a module took as long as its longest class. The tests of `cluster` and
  `cli` share nodes, so there a class must ask for it. The long profile keeps a thread for every four cores, as its fault tests had.
- **Properties of `CheckerTest` became parallel streams.** jqwik runs on one thread, after all other tests, which added 17 s.
- **Forked compilers** use only the quick JIT compiler and the serial collector.

It now takes **5m18s** on an idle machine of the same kind, in one run of `26b0a420`, with the dependencies already fetched. I had estimated 4m30s; `node` has gained
simulated nodes since, and takes 64 s.

## What was tried and left

- Only the quick JIT compiler for tests: those of `detect` took 587 s of CPU, against 361. The parallel collector took 339, which is within the noise.
- Starting a module as soon as its dependencies are compiled would hide nearly all tests behind those of `cli`. Maven 3 needs an extension for that,
  `maven-turbo-builder`, which could not be had, so it is untried. Maven 4 has such a builder of its own.

## A flaky test that this found

`HelperRecruiterTest` failed at seed 332, on unchanged code, and that seed passes alone. Classes had been made to run side by side, simulated ones too. When
a simulated thread waits for a real lock that another test holds, the scheduler takes it for asleep and lets virtual time run on. With a thread that holds Jackson's
lock for 5 ms in every 25, the test failed five times in five, once at the same assertion; without, never in eleven. Which lock it was on the day is not known.
Simulated classes are now `@Isolated`. That costs `node` about 15 s.

## All of CI

By 2.1, `.ci/run` took 37 minutes on 32 cores, for about 265 minutes of CPU. So three quarters of the machine stood idle: Maven chained the modules' tests,
a JVM ran one simulated class at a time, and the classes that start nodes ran one after the other.

The figures below are single runs on 24 cores that other builds used too. Run A was all of CI with the first three changes, and took **14m01s**. Run B was only the four longest
modules, with the next two as well, and took **9m11s**; it had less beside it, so its gains are upper bounds. "In a row" is the sum of the parts' times in that run, not a run of its own.

| change | before | after |
| --- | --- | --- |
| Build once, into a Maven repository of the run's own. Then run `mvn verify -Plong` for each module, beside the other parts, the longest first | 4,025 s in a row | 775 s (A) |
| Share the classes of a cluster's module among JVMs, one for every five cores | `node`: 809 s in a row | 239 s (B) |
| Move the tests that start nodes to `system-tests`, and let its classes share the threads that one class had | not measured alone | 642 s (A), 499 s (B) |
| Share the seeds of `StoreSimulationTest` among four JVMs | 537 s (A) | 155 to 210 s each (B) |
| Tell the modules that only compute how many processors they have, and start no more parts than there are cores for | `check`: 614 s, at a load of up to 127 (A) | 380 s, at a load of 55 to 65 (B) |
| Replace jqwik with loops over as many fresh seeds | not measured | |
| Start the system tests' sequential classes first | in A, one of 213 s started second to last | not measured |

With the catalog of 2.1 deleted and seven upgrades added, a whole run from a fresh clone took **9m50s** on 32 cores, beside some light work. The load reached 93.

No test or seed was dropped. At any moment the system tests run no more clusters than one of their classes did before.

What lost, and what was left:

- **`nice` for the modules that only compute**, with all processors each (run A). The tests with real nodes passed, but `check` and the simulations starved, and they are the longest parts.
  Some of their tests have time limits too.
- **Several JVMs for the system tests** would multiply the clusters that run at once, since each JVM has its own threads.
- **Two upgrade tests at once** failed on their common port. Each has its own now.
- **The quick JIT compiler alone for the tests' nodes.** The optimising one took a third of their CPU in a sample of 40 s. But it would change the timing of every fault test, and users' nodes have it.
- The modules of the cluster run PMD themselves, so that exactly those in the build are checked. A plain `mvn verify` pays some seconds for each, and still tests one module after another.
