# B127: a retry that had no evidence said that nothing was sent

Found by a reviewer who was trying to break an earlier fix.

## How it showed

After [B13](B13-nothing-was-sent.md), a retry of what had been paid still ended with 2 if its line was mistyped, its folder was not mounted, its `pain.001` or
draft was cut short or gone, or its record in `sent/` had been removed. If Java could not start, or the system refused it memory at any time, it ended with 1, "refused for good".

## Cause

The absence of a record was taken for proof that there had been no try. A mistyped line and the launcher never reached the rule.

## Fix

A missing folder, any draft and any given `--id` are in doubt, and so is an unreadable file in a folder that has paid or imported. A mistyped line is read as far as it can be, and
is in doubt if the folder has a record for it. For the commands that pay, the launcher ends with 3 if it cannot build or start Java, and has a JVM that crashes abort.

## Cost

More mistakes give 3: among them a `pay` where there is no ledger, and a missing key with a fresh `--id`. Those commands start Java twice, once only to see that it starts, and write no report of a crash.
A Java that starts the first time and not the second still ends with 1, and prints no outcome. A mistyped retry of which this folder has no record still ends with 2.

## Tests

`ExitCodeTest`, `SettlementIT.aRetryIsInDoubtThoughItIsMistypedOrItsRecordOrItsDraftIsGone` and `BankFilesIT.aFileThatWasPaidAndIsNowCutShortOrGoneIsInDoubt`.
`LaunchTest.aJvmThatTheSystemRefusesMemoryAborts` runs a small program under `ulimit -d`. It ends with 1 without the option, and with 134 with it.

## Attempts to break it

Fourteen bad lines of `transfer` were run through `./granary`, in an empty folder and on a running network. A malformed id, an id of version 4, a missing or unknown option and an amount that is no number
ended with 2 in both, and so did a missing ledger without `--id`. With a well-formed `--id` that had never been used, a missing ledger, a receipt that cannot be written and `--timeout -1` ended with 3.
