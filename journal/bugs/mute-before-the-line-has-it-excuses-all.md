# A mute that was set on a pull request kept its rate on main

## Who found it

An independent test of the gate's new rule.

## How it showed

Main had 2 of 40 on six nights, and then 40 of 40 passed.

## Cause

Only nights from before the mute gave a line its rate.

## Fix

A line that gets the issue later is held to its first night's rate, if that is lower.

## Test

`RegressionsTest.aLineThatGetsAMutedIssueIsHeldToItsFirstRate`, which fails without the fix.

## Cost

A first night that is low by luck makes the mute stricter, until it is set again.
