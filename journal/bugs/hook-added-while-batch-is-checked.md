# A first hook that is added while a full batch is checked gets no `batch.ended`

## Who found it

An independent test of the fixes.

## How it showed

A batch had its declared size and a running search. A hook was added, and the search cancelled. No event came.

## Cause

`BatchEnds.await` is called only when the batch is sent something. Adding a hook watches no open batch.

## Fix

Open. None has been tried. Sending one of the batch's runs again before it ends brings the event.

## Test

None in the repository yet.

## Cost

None.
