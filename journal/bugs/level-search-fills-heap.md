# A `definitely` search takes heap in proportion to its frontier

Status: open

## How it showed

With the budget that it suggested itself, a search on 128 processes ran out of a heap of 200 MB, and was `failed`. No verdict was wrong.

## Cause

`LevelStore` keeps two unpacked rows for every chunk of two levels, and `LevelSearch` has 128 units in flight whatever their size.

## Fix

Not attempted yet. Bound the units by bytes, and end as `incomplete` at a fixed size of the index, which the scheduler reserves.

## Test

`open-bugs/level-search-fills-heap/reproduce`, which is expected to fail.
