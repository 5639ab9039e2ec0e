# The upgrade bound a batch to what `--only` had left of its suite

## Who found it

A review of the source of 3.0.

## How it showed

A batch of 2.1 had been asked only a draft with one of two questions. In the imported rows, a call that names the suite asked that one question. In 2.1 it asked both.

## Cause

The import bound the bare name to the draft as if that were the whole file.

## Fix

A draft that the old version had not bound under the bare name counts as altered. Readers still get it, until the suite itself is asked.

## Test

`TreeImportTest.aDraftThatMayLackQuestionsDoesNotBecomeWhatABatchAsksByTheBareName`.

## Cost

None. Batches that 3.0 has imported stay as they are.
