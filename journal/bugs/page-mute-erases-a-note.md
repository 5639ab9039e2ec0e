# "Mute" on an older screen erased the note of a later mute

## Who found it

An independent test of the page, in Chromium.

## How it showed

One issue was open in two browsers. The first muted it with a note. The second still offered "Mute", which erased the note.

## Cause

The page dated a call by the click, not by what its user had seen.

## Fix

An issue's screen takes the position before it reads, and its mutes and merges carry that. If one is refused as late, the screen is drawn anew, with the refusal.

## Test

`TwoUsersBrowserTest`.

## Cost

One more call for each drawing of that screen.
