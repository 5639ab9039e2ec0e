# Teams upload changes a foreign run

**Found by** an independent test of tokens.

**How it showed.** A team's link to a foreign run's folder revealed that run's name, set its tags and had it checked.

**Cause.** The node replaced the upload's name by that of the batch's same run, and checked prefixes only for the name that was sent.

**Fix.** The node makes that replacement only within the token's prefixes, and `Upload` refuses any run outside them. The link is stored under its own name, and its batch gets the rejection `RUN+twice`, in which foreign names are hidden.

**Test.** `LateCallsRuleTest.anUploadChangesNoRunOutsideItsTokensPrefixes`.

**Cost.** That batch does not pass until the team deletes its duplicate.
