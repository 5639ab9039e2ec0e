# In Go and Rust, an emptied map that never got a key rejected the run

## Who found it

An independent test of the logging libraries.

## How it showed

`Declare("locks").Clear("locks")` gave "is null, but is nowhere in the run a map".

## Cause

The emptying replaced the declaration.

## Fix

To empty a map that is known to have no key writes `{}`: in `init`, and in a first life that has put none. A later life can't know, and writes `null`.

## Test

`conformance/test_cases.py`: `test_a_map_may_be_emptied_though_it_never_gets_a_key`.

## Cost

None.
