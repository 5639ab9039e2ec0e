# A pin revived a deleted run of the same logs

## How it showed

A tester of the operator's tools found it. A run went with its batch. The same logs were uploaded under its name again, with another tag, and pinned, and an older catalog was restored.
After the rebuild the deleted batch was back, and the run had the deleted one's tag and check.

## Cause

A node that the restored record does not name [puts a lost pin back](lost-pin-on-other-replicas-expires.md). It went by the logs alone, and pinned the deleted run's record. The batch's deletion then spared that, and the two runs were merged.

## Fix

A manifest gives no pin to a record that it names as deleted (`RunManifest.hasPinThatIsLostIn`). It is set aside, where a pinned one stays for good, until the rebuild puts it in that record's place.

## Test

`RetentionAfterLossTest.aPinIsNotPutOnTheRecordOfADeletedRunWithTheSameLogs`.

## Cost

None.

## Review

The change was read, the first case passes on real nodes, and the test fails without the fix. Nothing was found. No other case was built for it.
