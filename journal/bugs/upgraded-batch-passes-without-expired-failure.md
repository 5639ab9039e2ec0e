# A batch whose failing run had expired under 1.0 passed after the upgrade

## Who found it

An independent test of upgrades.

## How it showed

`digest --fail-on-new` exited 0 for a batch of which only the passing runs were left.

## Cause

Versions before 2.1 kept nothing of an expired run, and the import took what was left for the whole.

## Fix

The verdicts are gone, so only doubt is honest. ZooKeeper counts the changes of each znode's children, which shows that a member has gone. Such a batch from before 2.1 is in doubt until `cluster rebuild --accept` names it.
A first form doubted the fixtures' batches from which a client had deleted a run. Runs expire by age, so a batch is spared if an older run is still stored, unpinned, finished and within `--retention`.

## Test

`TreeImportTest.aBatchFromWhichARunMayHaveExpiredUnnotedIsInDoubtUntilItIsAccepted`.

## Cost

The oldest batch is in doubt too if a client had deleted one of its runs. A catalog that 3.0 has already upgraded no longer has those counts.
