# Names, suite versions and deletion

The contract says that a run's name and a suite's name are each written once. A nightly job reuses both. These choices were reasoned
out, and only the chosen ones built.

**Run names.** Names scoped by batch would change every URL, and always adding the batch would break tools that submit `r17` and then ask
for `r17`. So `submit` keeps the plain name where it can, and uses `NAME@BATCH` where other logs have it. It looks before it uploads,
since waiting for the 409 would send every run twice from the second night on.

**Suite versions.** A report is a list of verdicts by position, and nodes cache suites by name. If a name could come to mean another text,
a job that raced with the change could publish verdicts under the wrong questions. So each version is an ordinary immutable suite,
`NAME@vN`, and only the HTTP layer resolves a bare name. For the same reason deletion adds an empty version, as an object store adds a
delete marker, and removes nothing. Backups and rebuilds needed no change. The cost is that a suite's text never leaves the catalog.

**Deleting a batch** is a conditional change for each run, so one that is pinned or joins another batch meanwhile survives. A run remembers
the batches that it has left. Without that, its older manifests would look like evidence that the catalog had lost something.
