# A busy run that is also uploaded again and again waits for its third copy

It cost time, during which the run had two copies.

## How it showed

The tester of [a fix](busy-run-is-not-repaired.md#review) found it, on five real nodes. A run with up to 1,000 verdicts kept getting more, and was uploaded again every 3 s. It had not left a lost replica after 60 s, in two runs of two, and did so soon after that load had stopped. The machine's load was 130 to 180.

## Cause

By reading, and in simulation: each upload changes the record, which makes a move begin anew, and that takes longer than the time between two uploads.

## Fix

Each file now has [its own replicas](../clean-up.md), which no upload or verdict changes.

## Test

`RepairTest.aBusyRunThatIsUploadedAgainAndAgainGetsItsThirdCopiesAsSoonAsAny`, in simulation. It was not tried again on real nodes.

## Cost

None.
