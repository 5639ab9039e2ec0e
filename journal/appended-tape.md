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

Microseconds for an event, with 4.0's mapped tape and then with this one. They are medians of three runs in turns, on one core of a machine with a load of 50 to 65.

| | set a variable | put a key | receive, set and send |
| --- | --- | --- | --- |
| Java | 0.8, 4.9 | 0.9, 5.0 | 1.9, 6.0 |
| Python | 19.5, 22.7 | 32.7, 31.0 | 54.0, 57.8 |
| Go | 0.8, 2.7 | 1.0, 3.0 | 3.0, 4.7 |
| Rust | 0.5, 1.9 | 0.6, 2.2 | 2.0, 3.7 |

Of Java's 4 µs more, 1.4 are the price of [asking for the size by path](bugs/java-logs-need-a-descriptor-more.md), which saves a descriptor. A first try with shorter Java runs gave 2.6 µs and more for 4.0, probably before its code was compiled.

A log needs a spare descriptor and inode at each flush, and gets its run rejected without them. A tape that a copy has cut short can no longer be told from one whose writer was killed.

## The test

`conformance/test_no_loss.py` plays random kills, forks, simultaneous resumes, seals, copies and a lack of descriptors with each pair of languages. With 4.0 all ten pairs failed.
