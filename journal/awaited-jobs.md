# A job that a client waits for

## The problem

Since [an upload is only stored](early-answers.md), its job validates it. So a plain `PUT` waited behind its batch's backlog, and got 503 after 75 s. 3.1 had promised that an acknowledgement waits for no check (P72).

| option | |
| --- | --- |
| validate on the node that takes it, as before | two paths for one thing, and every run that is checked elsewhere is read twice |
| go first within the batch's line | the job still waits for room on a machine, and there for two checks, each of which may take minutes |
| an origin of its own, with the usual room of two jobs a core | the third upload waits for the first one's check |
| **an origin of its own, with room for eleven, that pauses checks until the run is valid** | 3.1's rule, and its limit of about ten. The scheduler still had the means |

A small run stays ahead for 300 ms, so that its validation mostly goes with its verdicts, in one command. Without that, four nodes decided 69 plain uploads a second and 107 with 202; it was not timed again.
A client that comes to wait for a stored run brings its job forward (`AwaitValidation`), which also gives one that was set aside two more attempts. An attempt that is counted records the validation before any question, so a suite that kills its machines does not keep a valid run hidden.

**It costs** what it cost in 3.1. Large runs that are validated ahead of their turn may lose their memory and be read again, and a night of plain uploads gets more than its share.

## What the loosened tests had hidden

| test | cause | now |
| --- | --- | --- |
| `SchedulingRulesTest`: the leader's time included long work | a question's time ran on while copying had the core, so a short one came to count as long, and lost its share | it counts only what serving leaves (`WorkShare`) |
| `LeaseQueueTest`: duplicates meant "finished twice" | a job that had waited was granted to an idle machine at once, and its holder could begin it before it heard | it is asked back first, unless its holder is slow |
| the same: no order of starts | machines fetch ahead, over different links, so starts have no exact order | grants must be in exact order, and no start may be 60 places out |
| the same: jobs begun twice when workers die | | exactly those that the dead had begun |
| `JobHistoriesTest`: pauses of 0.8 s, for 1.5 | a lease ended after 1.5 s, of which a parked call takes 0.5 | 2.1 s. A killed worker's worst job takes 2.3 to 2.8 s more, from 1.5 to 1.9 |
| `SpreadSearchTest`: progress was not looked at | only the leader knew it | a node answers for its own jobs, and otherwise waits until a new leader has heard the holders |
| `JobFaultsTest`: up to five runs for a crash point; the audit's `hung_disk` | the test could not choose who gets the job | `CUTCHECK_NO_JOBS_WHILE`; the audit pauses the workers |
| `SearchBoardTest`; the pull request's lower bound | nothing | as they were |

Those changes moved two other simulations over their limits, and both showed a waste:

- In a burst of 20 uploads **every run got a fourth copy,** since each copy looked late. A sender now has eight times the patience while it has another large upload open. Copying fell from 28 s a node to 21, and the last verdict from 120 s to 116. Four times was not enough.
- A job that ran alone as a precaution kept all the memory once it was long, so the next job threw its 30 s of work away. It now gives the surplus back, and of two long jobs an idle machine takes the one that has less to lose. My first two guesses, each of these by itself, changed nothing: the newcomer also had to be let in beside it.
