# B2101: exit code 0 with an old or cut report

Found by independent testing of files, by a model. Two of its cases were first noted by reading.

## How it showed

`pay` could not write its report, standard output was full, or the report's path was a link. Each ended with 0, and the importer read yesterday's file.

## Cause

`pay` and `transfer` only warned. `PrintWriter` and `System.out` swallow errors. An atomic rename replaces a link, and not its target.

## Fix

A report or receipt that cannot be written ends the command with 3, and its one JSON object has both the result and the error. `ExitRule` checks standard output after every command.
A file that the user names is written where its links point, and keeps its mode and group. A pipe or a device is written to, and not replaced.

## Cost

A command whose reader closes the pipe early, as `head` does, may end with 3.

## Tests

`ExitCodeTest.anAnswerThatCouldNotBeWrittenIsNoSuccess` and `aFileIsWrittenWhereItsLinkPointsAndKeepsItsReaders`. A report on a full disk needs a mount, and was tried only on real processes.

## Attempts to break it

Independent testing, by a model, found that `--report /dev/stdout >> log` now replaced the log, by following the link. A file that is the command's own output is written through that stream. No test covers that.
