# The least time for a suite's questions

**Problem.** [The night's limit](where-the-time-goes.md) had a guess of 0.2 s for payments' 49 questions, answered and confirmed.

**Counted, it is 0.44 s.** That makes the limit 1.57 s a run, in place of 1.33.

[`SuiteFloor.java`](trials/suite-floor/SuiteFloor.java) counts the rows of each variable, map and field that a question names, and the ends of all messages if it ranges over any.
A value takes the bits that its range needs, and a state or a key four bytes. The run has 2,000,000 events and 1,904,771 messages.

| one core at 2.8 GHz, the best of 41 rounds | ns |
| --- | --- |
| a byte, streamed from memory | 0.12 |
| a row, unpacked and compared with the one before | 2.3 |
| an event, in a pass in causal order | 16 |

Rows bound it, and not bytes. The suite has two orders, with a skew and without, and each takes at least one pass on each side.

| for each side | rows | MB | streaming, s | unpacking, s | two passes, s | both sides, s |
| --- | --- | --- | --- | --- | --- | --- |
| payments: each question reads its own columns | 66.5 million | 309 | 0.038 | 0.153 | 0.065 | **0.44** |
| payments: each of 52 columns is read once for all | 18.1 million | 68 | 0.008 | 0.042 | 0.065 | 0.21 |
| Sluice's 68 questions, each by itself | 68.5 million | 300 | 0.037 | 0.158 | 0.065 | 0.45 |

The first line is the product's limit, since a question has its own budget and does not wait for the others. The guess was nearly the second.
Neither is a strict bound: an index on a message's kind lets a later question skip rows. Nor do they count any hashing, pairing or flow, so no known method comes near them.
