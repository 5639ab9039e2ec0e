# An upgrade makes old bugs new

This bug is open.

## Who found it

An independent test of what 4.0 had admitted.

## How it showed

After the upgrade from 3.1, a known bug whose event changes its process's role failed the gate once as new.

## Cause

4.0 put the role after the event into the key, and nothing maps the older key to it.

## Why it is not fixed

No fix was built. A mapping would have each verdict carry its older keys, and the gate excuse by those. The older key is the coarser one, so that would also excuse a new bug that 4.0 tells apart.
It errs towards failing, once for each line, and [the upgrade steps](../../docs/upgrading.md) say so.

## Test

`open-bugs/upgrade-makes-old-bugs-new` is expected to fail.
