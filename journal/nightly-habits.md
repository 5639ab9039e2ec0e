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

**Drafts.** At first `submit` made its file the newest version. Then anybody's `suite.toml` replaced the questions of a night that
uploaded with `?suite=suite`, and buggy runs passed on a stranger's query. Now `submit` stores a draft, which the bare name never means.
A flag beside a numbered version would have had to reach every manifest and backup, and a rebuild that lost it would have brought the
defect back. So a draft has a name of its own kind, made from its text. `PUT` of an unused `NAME@v9` was a second way to edit, and is refused.
A free name still went to the first `submit`, even one with `--param` or `--only`, whose altered questions the night would then have been asked. Such a suite is now always a draft.
A batch also records the version that a bare name first had there, so an edit at midnight does not split a night in two.

**Deleting a batch** is a conditional change for each run, so one that is pinned or joins another batch meanwhile survives. A run remembers
the batches that it has left. Without that, its older manifests would look like evidence that the catalog had lost something.
