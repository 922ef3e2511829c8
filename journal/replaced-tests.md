# Replaced fault tests, checked by somebody who did not replace them

A fault test that is itself wrong may be replaced only by one as strict. Neither first version below was ever committed, so
each was reconstructed from the journal, and the replacement was tried against planted bugs.

## Catch-up, with expired batches served 1.5 s late

**As strict, and one gap is now closed.** With the delay set to zero, exactly eight of `CatchUpTest`'s scenarios fail, as
[the record](bugs/execution.md) says. Every one fails because no snapshot happened: none was adopted, none was asked for, or
`refilling` never came. None shows a wrong root or receipt. The other five, and `TurmoilTest`, pass with and without the
delay, so it hides nothing there. It also gives a replay less time within the same deadline.

What the delay makes rare is a replay that overtakes a snapshot. A planted bug that adopts a snapshot which the ledger has
already reached passed all of those tests. `snapshotThatArrivesAfterTheReplayHasWonIsNotAdopted` now catches it. Its own first
two drafts did not: no download happened to be under way when the replay ended.

## `bad-snapshot`, with storage kept from the learner

**Stricter than the first version, which never met the lie.** Without pieces the learner cannot fall back on a replay, so it
must get a true snapshot from among the liars, and the lie must be both told and blamed.

It was weaker than the test of every other lie in one way: it never ended the lie. It now does, wipes the learner again, and
demands that nothing more is told.

It does not show that every kind of chunk is checked, because the liars spoil only what they happen to be asked for. With
the check of account pages removed it still passed. `CatchUpTest.peerThatLiesIsBlamedWhicheverChunkItSpoils` caught that.
