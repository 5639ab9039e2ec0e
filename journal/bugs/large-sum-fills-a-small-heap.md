# A large sum fills a small heap

Status: open. PROMISE. No verdict is wrong. No fix has been tried.

## How it showed
`possibly sum(p.m[k] * p.x for p in procs for k in p.m) == 77`, on 120,000 events that each change `x` and one key, is `failed` with a heap of 500 MB. With 1 GiB it is `incomplete`.

## Cause
Writing out has one limit on memory for every heap, so that verdicts do not depend on the machine. `Accumulator` also charges an interval 16 bytes, where `LocalIntervals` takes 28, in arrays that grow in leaps.
A truer charge would make some queries `incomplete` that are decided today.

## Test
`open-bugs/large-sum-fills-a-small-heap/reproduce`, expected to fail.
