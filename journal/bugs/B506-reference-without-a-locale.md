# B506: with no locale, a reference was garbled and signed

Found by a tester of the clients and connectors, on real processes.

## How it showed

With no `LANG`, as under cron, `transfer --reference` settled with U+FFFD for each byte beyond ASCII. The same command with its `--id`, from a terminal, then said `refused:conflict`. That broke P40 and P41.

## Cause

The JVM decodes arguments by the locale, and replaces what it cannot decode.

## Fix

The launcher uses `C.UTF-8` if the locale has only ASCII. Every command refuses an argument with U+FFFD.

## Cost

The launcher runs `locale` once. U+FFFD itself cannot be given on a command line.

## Tests

`LaunchTest.withNoLocaleAnArgumentIsReadAsUtf8OrRefused`.
It failed without the fix, and a second tester's attempts on real processes held.
