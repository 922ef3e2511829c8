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

## A late retry was told the wrong place

- **Symptom:** a body that had its own result was reported, on a retry after its window, as a conflict at the height and
  position of the body that used its id. No node had to lie.
- **Cause:** the client was watching both bodies. It took each executor's answer about the first for "the second has no result",
  and a quorum of those for proof.
- **Fix:** executors say that outright, with `Displaced`, and only that counts toward the quorum. Guarded by `RivalBodiesTest`.
- **Found by:** the simulator's `RightAnswers`, small seed 926, once in 2,000 runs.

## A client went round two silent dispersers for ever

- **Symptom:** with 3 of 11 storage nodes silent and all else healthy, 15 transfers in a row expired.
- **Cause:** a storm had stretched the client's patience to 5 s. The batch lifetime, which genesis set to 4 s, ran out first, and
  that path sent the parcel again without a strike against the disperser. The standard 30 s hides it.
- **Fix:** that path now strikes too. Guarded by `ShortLifetimeTest`.
- **Found by:** the simulator's demand for progress after a storm, seed 95 at 9/11/5.

## A client stayed with a busy disperser after the orderers' clocks were set back

- **Symptom:** for over two minutes on a healthy ledger, every transfer of one client expired. It had sent all 421 of its offers
  to one faulty disperser, which only said `Busy`. No answer was wrong.
- **Cause:** the client sets ledger time against its steady clock by the seal that came quickest, and lets that drift by only
  1%. The orderers' clocks had been 3 s ahead. Once they were right, each fresh seal looked 3 s old, so the ledger seemed to
  stand still, and then `Busy` is nobody's fault. Logging the estimate showed 2,948 ms for a seal that was 57 ms old.
- **Fix:** a seal whose time is within a second of the client's wall clock corrects the estimate at once. Drifting faster was
  rejected unmeasured: executors that lag would then look fresh, and their lag would be blamed on dispersers. A client whose own
  clock is wrong as well still recovers at 1%. Guarded by `ClocksSetBackTest`.
- **Found by:** the simulator's demand for progress, mixed seed 5085976, once in 500,000 runs.

## One lying executor had every transfer watched at all thirteen

- **Symptom:** under `false-root`, each parcel was watched everywhere a few milliseconds after it was sent.
- **Cause:** one signed absence made the client ask all executors, to gather a quorum, although the id's window had minutes to run.
- **Fix:** such a word is followed up only near the window's end, and otherwise once in 2 s. A receipt for the same transfer
  then proves the lie, and the executor is ignored.
- **Found by:** reading one client's messages in the simulator, in search of something else.

## Leaving an executor could take one parcel at a time

- **Symptom:** behind a lying executor, results came at one parcel in 50 ms, slower than parcels were made.
- **Cause:** parcels followed to a better executor only 100 ms after the last change of choice, and each race changed it again.
- **Fix:** the wait runs from when the old executor first needed rivals, whoever wins after that.
- **Found by:** the same trace.

## After an outage, clients left dispersers that had done nothing wrong

- **Symptom:** 300 ms after ordering returned, clients moved to their stand-ins.
- **Cause:** a rival's fresh transfer was compared with the usual wait, which the outage had just stretched to 5 s.
- **Fix:** it is compared with the parcel that left next. Guarded by `WaitUnderFaultsTest`, which found it.

## With lanes, slow results made themselves slower without end

- **Symptom:** when results came at 125 a second against a load of 200, transfers were still unanswered after two minutes.
- **Cause:** every late parcel was sampled at five executors at every deadline, so the answers to samples soon filled the queue.
- **Fix:** samples have a token bucket: one deadline's parcels at once, and then two a second, newest first. A later parcel's
  receipt makes the client ask for the earlier ones. Executors that go on hiding results can now cost half a second more.
- **Found by:** `FailOverTest.resultsThatComeSlowerThanTheLoadAreNotAskedForAgain`, unchanged.

## With lanes, a client asked the same five executors for ever

- **Symptom:** with those five paused or mute, no transfer was answered, although the other eight could seal.
- **Fix:** each deadline asks the next five. Any five include an honest one, so the bound is the same.
- **Found by:** the port of `FailOverTest.loneTransferFindsTheLastHonestDisperserAndExecutor`.

## A copy that lay in two batches was repeated twice

- **Cause:** each batch's expiry ended the parcel's copy, and the second could come after the next copy had been made.
- **Fix:** a copy ends once. Found by reading, and shown by `FailOverTest.aCopyThatLayInTwoBatchesIsRepeatedOnceAndNotForEachOfThem`.

## An idle client dated its batch in the future

- **Symptom:** after the orderers' clocks were set back by 10 s, a transfer in its member's own lane expired.
- **Cause:** the client worked the ledger's time out from a seal that it had heard before the change.
- **Fix:** it cuts a batch only within 2.5 s of a new seal. An executor sends a seal to any client that had no watch open, and not
  only to a new one. A client also cuts less in an outage now.
- **Found by:** `WrongClocksTest.clientUsesItsOwnLaneAfterTheOrderersClocksWereSetBack`.
