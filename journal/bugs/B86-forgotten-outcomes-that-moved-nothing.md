# B86: a restored journal cannot recover a key or a file that moved nothing

**Fixed in 0.3.0.** Whatever a payer reports as final, an expiry or a rejection included, is now a note under the key, so no restore forgets it. Test: `ReplicasIT`. The rest describes the journals of 0.2.0.

Found by a developer, while fixing another bug.

**Fixed for refusals. Open for what never reached the ledger, where no fix is possible.**

## How it showed

By argument, while [B10](B10-restored-gateway-journal.md) was fixed, and then in a test. A key is refused or expires, and the journal goes back to a copy from before it.
A retry of that key is signed anew, and may settle. It pays once, but its outcome has changed, and its caller may have paid under a new key meanwhile.
The same holds for a bulk or a bank file of which nothing settled, and for a row of `pay` that was refused.

## Cause

Only what settles makes an entry. A transaction that expired has left no trace in the ledger, and a refusal can be looked up only by its id, whose time is lost with the journal.

## Fix

**Refusals.** Every executor keeps every result. It now lists the refusals in a span of blocks, in pages whose limits are fixed, so that all honest executors give the same page. A path could not prove that nothing
was left out. So the client believes a page only from more than a third of the executors, as it does a seal (`RefusalReader`). A copy of a journal reads these pages over its gap before it signs anything, and keeps those with its ids (`ForgottenRefusals`).

- A key or a bank file gets its old ids again. The same request so gets the same refusal, with its receipt. Any other cannot run.
- A refusal does not say which row of `pay` it was for. So a run with a forgotten refusal signs no more rows of that payer without `--retry-refused`, and a lost run of which nothing settled resembles every file of its payers.
- A stranger can have a copy of an id refused as `wrong-key`, and can find by trial the same id with another time. So a refusal that its origin signed comes first, and any other counts only once its id has expired.

**Expiry.** No fix is possible while a key is free text. Take two histories. In one the key is signed, the network loses the transaction, the caller is told that it expired, and the whole folder is
restored. In the other the key is never sent, and the folder is restored. The ledger never saw the transaction, so no node differs by a byte, and the gateway must treat the key alike in both. The same holds
of any key that it does not have. To refuse the retry, it must therefore refuse every new key for ever, after every restore and every reboot. A `MsgId` or a row is no different.

A file whose payments were all rejected before anything was signed leaves no trace either.

A caller that does not retry a key after its final answer never meets this. Nor does one that chooses its ids, since [its key names them](B170-forgotten-key-with-its-own-id.md).

## Cost

- There are two new messages, and a new table in the journal. A recovery, as after every reboot, needs five executors that have all the results since the copy.
- Every executor is asked, and reads 57 bytes for each transaction since the copy, within the members' rate. The client gets every member's refusals, from each. The time was not measured.
- The brief check at each start reads refusals too, within its 5 s.
- `pay` asks for `--run` or `--retry-refused` where it cannot tell. Another member can cause the second for an unfinished run that then recovers, with about 4,096 refused transactions.
  With as many it can make up a lost run, once it has seen an id of a true one. That payer's new files then need `--run` until the lost run's name has been used.

## Tests

`JournalRecoveryTest.aForgottenKeyThatWasRefusedKeepsItsOutcome` and `aStrangersRefusalsNeitherHideTheTrueOneNorGiveAKeyAnIdThatCanStillRun` have the journal, `RefusalsTest` the pages, and `RefusalReaderTest` the liars.
The first two failed when no refusal was kept. `RestoredJournalsIT` has a key, a bank file and a run that are refused for lack of funds, and retried on a copy once the funds are there.
`JournalRecoveryTest.aForgottenKeyThatExpiredKeepsItsOutcome` is expected to fail.

## Attempts to break it

Two more readers found no way round the argument for an expiry. A third tried the refusals, and found no second payment and no false page.

- Repeats filled a slow link ([B441](B441-copies-of-refusals-fill-a-slow-link.md)), and a timeout threw away all that had been read ([B442](B442-a-recovery-reads-all-refusals-again.md)). Both are fixed.
- `HiddenRefusalsTest` has four liars that hide a refusal, and nine executors that were wiped in turn and began from a snapshot. The true page arrives.
- A comment said that a stranger cannot give an id a run's first serial number. It can, since that number is in the clear. Such a refusal still counts, because a true run that met a change of its payer's keys looks the same. `ForgottenRunsTest` shows what it costs.
- `GreedyRequests` now asks for refusals too. `scripts/fill-bounds` has not been run with that.
- The journal's format stays 2. An earlier journal has no row in the new table, which is what a journal without forgotten refusals has, and the earlier code reads no such row.

By reading:

- A key that was itself refused as `wrong-key` can be given a stranger's id. Its retry then expires, and moves nothing either.
- A new bank file gets a refused file's time if it repeats one of its payments and shares its 14 bits of serial number. It then expires.
