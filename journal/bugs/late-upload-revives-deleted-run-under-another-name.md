# Late upload revives deleted run under another name

**Found by** an independent test of late calls.

**How it showed.** A late copy of an upload brought a deleted run back as `RUN@BATCH`.

**Cause.** Only the name that the node had picked was held against the call's position.

**Fix.** `Call` carries the name as sent, and `UploadNames` holds the call against the deletion of that name, of each qualified one, and of a member from the same place.

**Test.** `LateCallsRuleTest.anUploadDoesNotBringADeletedRunBackUnderAnyOtherName`.

**Cost.** Three more lookups for each upload to a batch; not measured.
