# Promised parcels: a late ledger makes no copies

## The problem

A client with no receipt after 700 ms dispersed the parcel itself, and moved to its own lane. So any stall or overload sent nearly all transfers into 45 own lanes, whose batches made the ledger later still.
[Reports of ordered parcels](late-ledger.md) helped only when execution alone was late. [Patient clients](patient-clients.md) helped only on the nodes' own machine, and let a silent disperser cost 2.1 s. Both are gone.

## The options

| Evidence that a copy would gain nothing | Verdict |
|---|---|
| The batch's header, the parcel's place in it, and 40 holders' word | Rejected on paper. Twenty of the 40 may keep their acknowledgements from the orderers, the batch may be void, and the disperser can starve its own lane. The client would still need the next row |
| **Seals that are dated well after the parcel was sent** | Built. Alone it cannot tell an idle ledger from a stalled one in time, and it makes a silent disperser cost the whole deadline |
| One probe in the own lane, and copies only if that overtakes | Rejected on paper. A failed disperser then costs two passes through the ledger, and a ledger that stays late gets 45 probes a deadline |
| **The disperser's promise, which the seals then test** | Built. Silence is noticed in 300 ms, and an honest disperser says when its lane is passed over |

## What was built

- A disperser answers each parcel within a tick: promised, best effort, or refused. It keeps a promised parcel until that is ordered, where it used to drop it after 700 ms.
- Silence, a refusal or a broken link moves the member to the next shared disperser. That one takes it as a guest, within its reservation.
- A promised parcel is copied once the *reach* (`OrderingProgress`) has passed it, and five executors have been asked for it. The reach trails the seals by 500 ms of ledger time.
- A disperser withdraws its promises when members' own lanes are ordered and its own is not, or when most of its members exceed their reservations.
- Leaders give the shared lanes up to half a block before members' batches that have no place, oldest first.
- Dispersers advise one lane for each 4,000 transfers a second, and a lane with a backlog cuts in every second or fourth tick.

## Results

RESULTS

## What went wrong on the way

1. **Patience alone made `searched-flood-and-pause` worse:** a longest wait of 5.0 s against 3.2, and 783,000 late in a million against 185,000. Lying members' own lanes starved the shared ones, and clients waited. Withdrawn promises brought it to 3.8 s.
2. **Withdrawing then brought the collapse back.** With `--cores 14` and no fault, a few members left, their batches took the room in the certificates, and every disperser withdrew. Members copied seconds of backlog, so 1.9 times the bytes were dispersed, where the old client had 1.08.
   Real processes showed the same. The cause was in the leaders: shared lanes had only the room that own lanes left, and the lane that had had least went first, so the heaviest waited 14 s. The commit "Keep members on the shortcut while the ledger is overloaded" gave them half a block by usage, and was no better (2.2 times). Oldest first, with a slower reach, cured it.
3. **Guests multiplied a flood.** Three lying members that sent junk to all nine dispersers had 3.2 times the honest bytes dispersed. A guest is now taken only where it has cause to come.
4. **One executor could fake a lag,** and so buy a lying disperser 2 s more. A lag counts only once it has been seen while five executors were watching.
5. **Stalling leaders looked like an idle ledger,** since both give an empty block and then silence. An idle ledger makes only one empty block after its last work, or makes them on time.
6. **A burst after a stall looked like members exceeding their reservations.** That now takes three ticks in a row.
7. **A step from no load put everything in one lane for a second,** because the other dispersers still advised one. Clients keep the highest advice for 2.8 s.

## What it costs

A disperser that promises falsely costs more than one deadline while leaders are slow too, or executors lag. [The bound](../docs/bounded-wait.md#the-shortcut) has the terms. At a light load one disperser serves everybody, so its failure costs every member that wait once.
