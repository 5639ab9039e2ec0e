# Surviving a catalog that goes back in time

**The problem.** In 1.0 a node removed every file that the catalog did not name. That is safe against any race with a writer, but it
assumes that the catalog never forgets. Restoring a backup deleted 12 later, acknowledged runs within 30 s. With every ZooKeeper
folder lost, nodes refused to start, though all logs were on their disks, and nothing but a folder's name said what they were.

## When may a file be removed?

| option | why not, or why |
| --- | --- |
| Notice the restore, by an epoch or counter that each node remembers | A backup taken between a file's arrival and its commit passes any such test and still lacks the run. Under load there is always such a run |
| Adopt every unknown file at once | Abandoned uploads become runs, and a node that returns with an old disk brings deleted runs back, with nobody having asked |
| **Remove only on positive evidence, and set the rest aside** | Needs no detection at all. It costs one znode for each deleted run, kept for the retention time, and the space of abandoned uploads |

The evidence is a tombstone, or a catalog that has all that the node's own manifest has.

## What describes a run?

A manifest is a copy of the run's records and of its suites' texts, on each replica. It is written after the commit, so it never
describes an upload that lost a race, and before the acknowledgement. Sending a description along with the trace would have saved a
round trip, but a rebuild could not have told the winner of a name from the loser. The writer pushes it. Had replicas read it from the
catalog, each would have needed a read barrier, which is a write.

Manifests need no version numbers, which a restore would reset. A run only gains batches, checks and verdicts, so one manifest replaces
another only if it covers it. A backup is the same records in one file, and a restore is a rebuild with one more source.

## What the simulation found

`StoreSimulationTest` plays faults, restores and rebuilds in virtual time. Its first few thousand histories showed:

- A replica that had missed a deletion could win the name in a rebuild, against the later run. A manifest now lists the earlier runs of
  its name that were deleted.
- A manifest whose node restarted before its files arrived was never removed.
- A damaged file that was later superseded stayed on the disk until its run was deleted. 1.0 had that too.
- Two threads could both rename the file that ties a disk to its catalog.

A wrong guess: that histories could run side by side in one JVM. One failure would not repeat alone. Threads of different histories can
wait for each other in libraries' locks, and virtual time then moves on without them. Reading the code for that failure still found a
hole: a late manifest of a deleted run could replace that of a new run with the same logs. Histories now run one after the other, at 8
to 19 ms each.

## On real processes

The audit on disks passed with the new clean-up (824ed9b, seed 43: 46 faults and `--expiry`). Four nodes of 1.0, with TLS and under load, were
upgraded one by one. All 140 runs were decided rightly, and every replica had its manifests afterwards. With all ZooKeeper folders then deleted,
the rebuild took 2 s and gave the same batch summary, byte for byte. No rebuild of a full catalog has been timed.

Two relatives turned up later. A node kept a suite's old text in its cache through a restore, and a pin that a restore had lost was not noticed.

## A rebuild must leave manifests behind

An outside check lost the catalog twice in a row. The first rebuild restored a pin and a verdict, and let go of the set-aside manifest because
*the catalog* now covered it. The manifest in use was still the old one, until the next scan, and the second rebuild forgot both. The catalog is
the one thing that this design may not rely on, so a set-aside manifest now goes only once the manifest *on the same disk* covers it.

Looking for relatives found two. What came from a backup, or from another node, reached no manifest at all, on either store: a rebuild now has
a step that renews them. And two set-aside manifests that differed only in pins or tags had one file name.

Writing the manifest after each of the rebuild's transactions, as an upload does, would not do. A run with many checks is restored in several,
and a replica takes a manifest that has less than its own for a sign that the catalog went back.

## A backup is not evidence

An edited backup could attach a run's stored verdict to another question, and so give a false `never_held`, "confirmed in full". Comparing the stored report with the question
(on paper) is not enough, since a verdict does not record its budget or parameters. So a backup now supplies no verdicts at all: they come from the manifests, or the run is checked again.
Rebuilding and draining need an admin token.

## Pins beside a node of 1.0

A node of 1.0 rewrote a run's record without the fields that it did not know, which dropped pins and tags during an upgrade. Refusing pins while such a node is a member (on paper) would
miss one that is down. So they are also kept in a znode that 1.0 does not rewrite. With a real 1.0 both now survive, and `scripts/test-upgrade` passed with 180 runs.
