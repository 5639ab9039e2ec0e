# A Java log removed the mark of another's lost event

## Who found it

An independent test of the logging libraries.

## How it showed

A nested event of a second life deleted the mark that the first had left, and the run passed. Python's mark for an interrupted event had the same fault, as had the mark of a log that two programs could not start.

## Cause

Marks that may be removed had fixed names.

## Fix

Such a mark has a random token in its name, which only its maker knows. That of an unstarted log gets one if the plain name is taken.

## Test

`ProcessLogTest.butThatRemovesNoMarkOfAnEarlierLife`; `test_logging.py`: `test_a_later_life_removes_no_mark_of_an_event_that_was_interrupted`; `test_no_loss.py`: `test_a_program_takes_back_its_own_mark_of_a_failed_start_and_no_other`.

## Cost

A log whose earlier life died with an event unended can now be resumed. Its run is still rejected.
