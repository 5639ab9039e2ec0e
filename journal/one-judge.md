# One judge, and one list of promises

The promises stood in three places: the manual's 54 rows with their tests, the races' 124 numbered ones, and the audit's table of its own checks. Together they had 12,100 words.
The numbered list was frozen, so four of its lines were true only with a footnote. And only the races said which promises a run had tried: the audit printed the names of its functions, and `alone` and `large` each had a way of their own.

## The list

| option | |
| --- | --- |
| keep the manual's rows, and drop the numbers | it has nothing on logs, queries or the command line, and every past run is recorded by number |
| keep the frozen list, and link to it from the manual | users would read what 2.0 promised, with corrections |
| **number the manual's list** | chosen: 6,500 words |

Each row of the manual went to the number that it belongs to, and where it promised more, its words were kept. The footnotes were worked in. [The exceptions](exceptions.md#as-the-documents-had-them) moved to the journal.
Which rule tries which promise now stands only beside the rule, and a test holds those numbers against the list.

## The judge

| option | |
| --- | --- |
| judge the audit's records by the races' registers | not built. Those know only a few small runs, and nothing of proofs, `submit`, retention or overload |
| judge the races by the audit's rules | they take a name to be used once, which is just what the races don't do |
| **one judge over several files of rules** | chosen |

`judge.py` alone decides what is kept, untried or broken, for `run`, `race`, `recover`, `large` and `alone`, and `audit check` takes a race's record too. No rule was changed or dropped, and each still fails on its doctored records.
Two earlier records, one of them broken, were judged again with the same result.

It costs this: about twenty rules are still written twice, once for names that are used once and once for contended ones. To write them once, both kinds of client would have to record their calls alike.
