# Plain upload replaces a tag

**Found by** an independent test of late calls.

**How it showed.** An upload without a position waited at a paused node, and then set a tag back.

**Cause.** `Tags.with` counted any tag as an addition.

**Fix.** Such an upload only fills in missing tags, and warns if it has kept another value. A 428 would have broken scripts that repeat an upload.

**Test.** `LateCallsRuleTest.anUploadWithoutAPositionOnlyFillsInMissingTags`.

**Cost.** A script that changes a tag must send `Cutcheck-Sent-At`. A late upload without it can still bring back a deleted run, since it equals a new one.
