# A worker judged runs by a former cluster's suite

**Found by** three independent tests of workers, which outlived a cluster that was founded anew or restored.

**How it showed.** A run with two leases got `never_held` for the former text of its suite, and the gate passed.

**Cause.** Suites were cached, and results accepted, by ids and names. Ids are positions in the catalog, so a new or restored cluster gives them out again.
`Validate` compared the tar only when it accepted a run, so a late rejection could erase a sound namesake.

**Fix.** A job's record has its `JobInputs`: the hashes of the tar and of the questions' text. The machine caches a suite by that hash, checks the text against it, and names both in its result.
`Publish` and `Validate` drop what names others, for nodes and workers alike, and the job is leased again. A checkpoint's key had both hashes already.
A cluster's id would not have done, since a restore keeps it.

**Tests.** `SuiteCacheTest.aMachineThatOutlivesItsClusterAsksTheNewClustersQuestions`, `VerdictPublisherTest.aResultCountsOnlyForItsOwnLogsAndQuestions`
and `UnvalidatedRunsTest.whatWasFoundOfANamesakeNeitherRejectsARunNorDecidesItsCheck`.

**Cost.** About 200 bytes in each grant and result. A suite that an earlier release stored is hashed for each job until its first result.
While a keeper of 4.0 answers, each job reads its suite's text; a result of a node of 4.0 names nothing, and is taken as before.
