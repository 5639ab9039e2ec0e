# A misnamed log was left out if its lines were wrapped

## Who found it

A review of [an earlier fix](log-after-other-text-is-left-out.md).

## How it showed

Two leases passed `--strict` when one holder's log was `c.out`, in Docker's `json-file` form, in colours, or behind a prefix with braces.

## Cause

`EmbeddedLines` tried only the text from a line's first brace to its end.

## Fix

A brace that opens no JSON object belongs to the prefix, colours may follow the object, and Docker's lines are unwrapped. Other words may follow if they followed the `init` too.

## Test

`StrayLogsTest`: `b.colour`, `b.context`, `b.suffix` and `b-json.log` failed first.

## Cost

Docker's copy of one log rejects the run unless it is named after its process. Still not seen: lines in other envelopes, such as journald's JSON, and a prefixed log whose lines have only one and the same key, such as `set`, which look like printed messages.
