# A leader of 3.0 could let runs expire after a restore

## Who found it

A review of the fixes to restores.

## How it showed

In a simulated cluster, a forced rebuild went ahead beside a keeper of the older format level, which could then lead. That 3.0 expires runs despite the doubt was read in its source, and not run.

## Cause

Only 3.1 knows that nothing may expire until the operator has set the lost pins again.

## Fix

A forced rebuild raises the format level, so no older node serves those rows. It refuses while one is a member.

## Test

`RebuildTest.noOlderNodeCanLeadACatalogThatIsInDoubt`. It was also tried beside a real node of 3.0.

## Cost

A restore ends an upgrade, and no node can be taken back. If a keeper of 3.0 leads when the rebuild is asked for, it is still that version's rebuild.
