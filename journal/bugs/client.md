# Bugs in the client

## Transfers at a known censor waited out their own timers

- **Symptom:** with the top 19 dispersers censoring, the longest wait was 2,196 ms of simulated time, against a limit of 2 s.
- **Cause:** leaving a disperser moved only the parcels that it had not answered. Those it had called dispersed kept their
  timers, which the first late saves had just stretched.
- **Fix:** once the ledger has passed over one parcel, all that were sent there are sent again. The first fix compared times
  with `<`, missed parcels sent in that same millisecond, and still gave 2,186 ms. With `<=` it is 926 ms.
- **Found by:** `FailOverTest.everyTransferIsSavedWithinTwoSecondsWhenTheTopNineteenAndFourExecutorsFailAtOnce`.

## Dispersers that were always busy were tried one at a time

- **Symptom:** a lone transfer was still unknown after 120 s behind a run of dispersers that only said `Busy`. Under load, a
  run of 20 cost over 80 s.
- **Cause:** `Busy` did not count as a failure of the parcel, so nothing doubled but the patience.
- **Fix:** `Search`, which sends one transaction ever more widely. `../client-failover.md` has the attempts.
- **Found by:** `FailOverTest.loneTransferFindsTheLastHonestDisperserAndExecutor`, and then by a comparison of fall-back
  orders, which became `getsPastTwentyDispersersThatWereChosenKnowingItsOrder`.

## A client short of CPU multiplied its own load

- **Symptom:** in the first full-size benchmark, starved clients resent 96% of their transfers and watched each 15 times.
- **Cause:** results that were queued behind others were taken for missing, and asked for again at ever more executors.
- **Fix:** only the oldest parcel scouts, and only when results have stopped coming. Reads hedge in the same way.
- **Found by:** `bench` on real processes. `FailOverTest.resultsThatComeSlowerThanTheLoadAreNotAskedForAgain` reproduces it.
