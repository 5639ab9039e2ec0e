# `register.toml` was invalid where no write had an answer

**Found by** an independent test of the shipped suites.

**How it showed.** A healthy run in which a delete timed out, and no write was acknowledged, exited 2.

**Cause.** The language kept its old rule of unique values for just that case.

**Fix.** The rule is deleted from the engine, the checker and the reference, and so is the Jepsen importer's way round it. Such keys are searched, like any with repeated values. The warning that no write is acknowledged remains.

**Test.** `SuiteReadingsTest.aRegisterNeedsNoAnsweredWrite`, and `GraphReportsTest`.

**Cost.** Nothing.
