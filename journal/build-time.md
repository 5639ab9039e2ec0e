# How long the build takes

## The problem

`mvn verify` took 6m20s on 32 idle cores, for about 45 minutes of CPU. Maven starts a module only when those that it depends on are finished, tests and all, so
the time was the sum of nine: `trace` 28 s, `query` 19, `testkit` 14, `generate` 26, `detect` 75, `check` 50, `view` 14, `node` 32 and `cli` 116.

## What was done

- **PMD runs once**, in the module `lint`, beside the tests of `cli`. It was a JVM of its own in every module, 3 to 6 s each. It needs the types of all the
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
