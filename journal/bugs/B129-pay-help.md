# B129: `pay --help` ended with a stack trace

Found by a developer or a reviewer during the fixes. Which of them was not recorded.

## How it showed

`./granary pay --help` printed a `NullPointerException` and no help.

## Cause

Since [B13](B13-nothing-was-sent.md), a command is asked about earlier tries before anything else, and `pay` then looked at a file that it had not been given.

## Fix

Help is printed first.

## Cost

None.

## Tests

`HelpTest.everyCommandShowsItsHelpWithoutItsArguments`. The failure was seen on the command line, before the test was written.

## Attempts to break it

The change was read, and `hold --help` printed its help through `./granary`.
