# raft-suite-fails-on-restart

## Who found it

An independent test of the shipped suites.

## How it showed

A correct run failed `raft_state_machine_safety` if a replica restarted with the hash of an empty machine, and `init` left that hash out, as the suite allows.

## Cause

The suite excused only state 0, but a hash that is not yet set reads as 0 in each state before the first apply.

## Fix

The suite and the cookbook's recipe compare only states that have applied something.

## Test

`SimulatedSuitesTest.raft` leaves the hash out at the start, and restarts replicas. The old question raises false alarms in it.

## Cost

Machines that differ before anything is applied show only once something is.
