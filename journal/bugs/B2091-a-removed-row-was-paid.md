# B2091: a row that an edit had removed was paid when the old file was retried (fixed in part)

Found by independent testing of the back office and its connectors, by a model. Independent testing of the first fix, by a model, showed what that had missed.

## How it showed

A scheduler's `pay` was killed. A clerk removed a disputed row and finished the run. The scheduler repeated its command, which paid that row and ended with 0.
After the first fix the same still happened, with no fault, if the first try had failed its check for lack of funds.

## Cause

Any file but the last version's was taken for a new edit. An edit that only removed refused rows was not recorded at all, so `--retry-refused` on the old file paid them.
The first fix knew only the files that had opened a version.

## Fix

Every edit opens a version, and a file is an edit only if it is later than the last version's file in all three ways:

| It | Known from | Covers an old file that |
|---|---|---|
| Has opened no earlier version | the ledger | had begun to pay |
| Was not saved earlier | its time of change, which each version records | never got as far as running, or is retried in another folder |
| Was first tried later | a note in `DIR/tried-files`, in ledger time, which each version records too | is saved anew after it failed its check, or copied anew after it met an outage |

Any other file still gets its answer if it has nothing left to pay, and otherwise stops. The note is written before the ledger is asked anything, so a file that fails its check still sends nothing.
A time of change counts as no later than its version's opening, or a file from another zone would block every edit for hours.
That testing also had the edit fail its check. So a file that the run has never had stops too if the folder has a note of one that was both saved and tried after it. `touch` overrides that. `anEditThatFailedItsCheckTooStillStopsTheOldFile` failed without this rule.
A version that 936464d3 opened counts as saved and tried at its opening.

These were rejected:

- An option to go back. A scheduler's command would soon have it.
- A note on the ledger for a file that fails its check. Such a file is promised to send nothing.
- The folder's notes alone, with their digests in the next version. They miss a process that is killed as it starts, and an edit and a retry that are both made in other folders.
- Times of change alone. A new export has a new one, two files can have the same, and a fast clock would make an old file look new.

## Still open

Independent testing of this fix, by a model, showed the first. In each, the old file never opened a version, and pays the removed row.

- The first try met an outage, so its note is of the bytes, and the new export differs by a byte. A digest of the sorted cells has not been tried.
- The edit only takes back what a failed file added. Letting it open a version was built and removed again, since a plain copy of the finished file then ended a real edit for good. `RacingRuns.anEditThatOnlyTakesBackAFailedAdditionStopsIt` is expected to fail.
- A third round of such testing showed two more. The edit failed for a typing error, and `CsvRun` dropped its note. Or both failed their check, and the old file is dated ahead. No fix has been tried.
- By reading: the old file had begun to pay, and its edit failed its check.

That round also showed a cost. If a run goes from `{A}` to `{A, B}`, and B is refused, a new copy of `{A}` counts as removing B, and so does `{A}` itself if it is dated ahead. B then needs a new run.
We took that rule out, and put it back: `aRefusedRowCanBeRemovedThoughThatLeavesAnEarlierFile` needs it, and a copy cannot be told from that edit.

## What cannot be told from an edit

Take a run that has paid `{A}`, and a file `{A, B}` that was saved after that one, in a folder with no note of it. A clerk who adds B brings about exactly that, and B must be paid.
So does a scheduler whose first try left no trace here, if it then exports its old rows anew. The ledger, the folder, the file and the command are the same in both, so no program can pay in one and stop in the other.
Likewise, `{A}` in a folder that never saw a failed `{A, B}` is the same as a renamed copy of a finished file, which must send nothing. `payment cancel` ends a run against any file.

## Cost

- An edit cannot be undone by paying the earlier file. The removed row is paid in a new run.
- A longer file that was saved before the run's present one, or on a slower clock, is refused until it is saved again or touched. The refusal gives the time.
- An edit whose first try did not reach the ledger is dated by the local clock. If that was slow, its new rows may need a new run.
- A named `pay` reads its file once more, and syncs two small notes. A file that never opens a version leaves its note of 16 bytes.

## Tests

In `RacingRuns`, all but one of which failed without their fix: `aFileThatAnEditHasReplacedPaysNothingWhenItIsRetried`, `anEditThatOnlyRemovesARefusedRowCountsToo`,
`aFileThatWasEditedBeforeItHadWrittenAnythingPaysNothingWhenItIsRetried`, `aFileThatFailedItsCheckPaysNothingAfterAnEditThoughItIsSavedAnew`,
`aFileThatWasNeverTriedIsAnEditOnlyIfItWasSavedLater` and `neitherAFirstFileThatIsDatedAheadNorItsCopyStopsAnEdit`. The last was not run without its fix: the independent scripts showed its two cases.
