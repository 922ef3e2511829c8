# B2102: `--json` printed nothing for a usage error, and the JVM's warnings went ahead of it

Found by independent testing of the clients, by a model.

## How it showed

`transfer --json --to 12x` printed no object. With two containers on one `/tmp`, a warning came before the JSON.

## Cause

Each handler of errors printed for itself. The JVM logs to standard output by default.

## Fix

`ExitRule` prints one object for every failure, unless the command has printed already. So do the launchers when Java cannot start. The JVM's log and messages go to standard error.

## Cost

None.

## Tests

`ExitCodeTest.aMistakeWithNoNameIsBadInputAndPrintsItsObject` and `aWarningOfTheJvmStaysOutOfTheAnswer`.
