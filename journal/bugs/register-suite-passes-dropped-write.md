# register-suite-passes-dropped-write

## Who found it

An independent test of the shipped suites, against a brute-force check of linearizability.

## How it showed

`suites/register.toml` passed, also under `--strict`, a put that was answered with the old value, a compare-and-set that was refused although it matched, and one that was refused and yet applied.

## Cause

The suite listed each request as a write that may take effect at any later time or never, and each answer only as a read of the answer's value. So it never said that an acknowledged write must happen, or that a refused one must not. The cookbook's recipe had the first gap.

## Fix

A request that is answered, but never with its own value, is no write. An answered put, and a compare-and-set whose answer is its `old`, must also find their own value. Both are in the generators, so they hold with `--only` one question too.

Two premises became questions: requests and replies are of known kinds, and no two events send one id.

## Test

`SimulatedSuitesTest.registers`: a seeded store with ten planted bugs, lost messages and restarts, against a search of all orders. With the old generators it missed four of the bugs. With the new ones, 500 seeds of each bug and 1,500 healthy ones had no miss and no false alarm. Five new fixtures are in `fails_on`.

## Cost

On 100,000 operations, each of the two questions took 2.9 s instead of 1.8 s, and the new ones 1.6 s together (one run each, on a busy machine). A server that answers a put with another value than the put's now fails, and so does a retry under the same id.
