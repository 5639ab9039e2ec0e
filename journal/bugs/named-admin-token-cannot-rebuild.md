# Named admin token cannot rebuild

**Found by** an independent test of the operator's tools.

**How it showed.** With a named admin token, the rebuild of a stopped cluster exited with 4, and advised a rebuild.

**Cause.** Named tokens are looked up in the catalog, whose refusal was passed on.

**Fix.** The refusal and the manual say that this takes `admin.token`. A catalog that has gone back can't vouch for a token, since it may lack its revocation.

**Test.** `NamedTokensRefusalTest`.

**Cost.** The exit code is still 4.
