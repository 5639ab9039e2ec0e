# The appended tape

## The problem

4.0 kept a log's last events in a mapped file that it rewrote in place. Copying tools saw no change in it, an old copy could hide the rest of its log, and nothing kept two sealers or resumers apart.
Seven entries in [bugs](bugs) have that cause, beginning with [the folder that was gathered twice](bugs/synced-folder-loses-last-events.md).

## Options

| option | why not, or why |
| --- | --- |
| a lock and a generation for the mapped tape | copies would still miss its stores, and Java 11 can't unmap |
| write JSON again | simplest, but 17 times the disk |
| append each event's block to the log itself | 12 times the disk, and slow to check |
| **append to the tape** | chosen. Logs keep their size and format |

## Decisions

- **A tape is never reused.** Cutting it back would let a forked copy, or a copying tool, see the same size with other bytes.
- **Taking a tape appends a byte.** The system orders that with the writer's appends, so one look at the size tells a writer whether its event came in time. An event takes no lock.
- **A record has its length twice, and brackets.** Otherwise one flipped bit would make the rest look torn, and the taking byte could complete a torn record.
- **The lock is on the log.** A `.lock` file would need an inode, and the rights of whichever user made it. The price is that a program loses the lock when it closes the log anywhere, so each library closes it only under a mutex.
- **An open log always has a tape.** It was first started only for an event. An independent test then renamed the folder, or dropped its rights: the event failed, no mark could be left, and the log looked whole. Now such a writer spoils its tape. The same test showed that closing passed over files that were deleted or put back, which now marks the log (`test_a_writer_that_loses_its_files_has_its_run_rejected`).
- **An old tape rejects the run.** Reading the longer log instead was built, and passed the same tests. The rule that was kept admits only what a kill can leave, and needs no walk of the file.
- **A JSON line that looks torn may still be under way.** Before cutting it off, a sealer writes its last byte again, which waits for the other write, and looks at the size.

## What it costs

Microseconds for an event, timed alternately three times on four cores of a machine with a load of 100 to 200. So only the differences mean much.

| | set a variable, mapped | appended | receive, set and send, mapped | appended |
| --- | --- | --- | --- | --- |
| Java | 0.7, 0.8, 1.0 | 4.0, 4.0, 6.8 | 1.9, 2.5, 3.1 | 6.1, 6.4, 10.0 |
| Python | 22.5, 22.5, 22.9 | 23.3, 27.4, 33.1 | 57.4, 57.4, 59.9 | 58.5, 69.4, 71.4 |
| Go | 0.8, 0.8, 1.0 | 2.7, 3.1, 5.4 | 3.5, 3.5, 5.2 | 5.9, 8.3, 8.9 |
| Rust | 0.4, 0.5, 0.5 | 1.7, 2.3, 3.1 | 2.0, 2.4, 2.5 | 4.0, 4.7, 5.3 |

A log needs a spare descriptor and inode at each flush, and gets its run rejected without them. A tape that a copy has cut short can no longer be told from one whose writer was killed.

## The test

`conformance/test_no_loss.py` plays random kills, forks, simultaneous resumes, seals, copies and a lack of descriptors with each pair of languages. With 4.0 all ten pairs failed.
