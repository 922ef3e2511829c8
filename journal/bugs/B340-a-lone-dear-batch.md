# B340: junk kept out a lone batch that scattered junk had made dear

Found by a developer who attacked the fix of [B240](B240-room-in-the-certificate.md), in the simulator. It is older than that fix.

## How it showed

In a scenario, each honest holder acknowledged an honest batch together with fourteen junk batches that no other holder had. No other batch shared those signatures.
Fourteen lanes also sent one thin batch each tick. The honest batch was still not ordered after 25 s.

## Cause

A certificate carries every id that its acknowledgements name, so the batch needs 21 kB. A leader first serves all batches whose price is under a third of the certificate, and the thin ones then leave no room.
When many honest batches share a tick, each one's price is a part of that, so the attack needs a quiet ledger or a member that cuts in ticks of its own.
Scattered junk counts against its lane's quota of 64 for a batch's lifetime, so each lying lane can spoil 64 ticks in 30 s.

## Fix

An orderer cannot tell this batch from one that a lying lane made dear on purpose, and serving such batches first lets fourteen liars take half of every block. So the batch is made cheap, and the order of serving stays.

Every orderer prices the oldest waiting batches as if nothing shared their signatures. For one that needs over an eighth of the certificate, it sends the holders `SignAlone` (`DearBatches`).
A holder answers with an ordinary acknowledgement of that batch alone (`LoneAcknowledgements`). It does so only for a batch that it has acknowledged since its start and still holds, and only while it may sign.
Forty honest answers make the batch 2.7 kB. A batch that needs lying holders stays dear, and gains nothing.

## Cost

- One new message. No signed or stored format changed. A storage node of an older release does not understand it, so upgrade those first.
- With nothing faulty, at 15,000 a second on three sites, nobody was asked.
- Liars can make every orderer ask about 80 batches a second, and so get up to 4,800 more acknowledgements a second, where it usually gets 600. A holder then sends up to 2,480 more, and as many as 3,280 if ten orderers lie.
  It signs at most once more for each piece. An orderer keeps up to two signatures of each holder for a batch. None of this was measured on real processes.
- A dear batch still misses a block or two. With every message taking 44 ms more, the longest time from the cut to the final block was 505 ms, and 400 ms without scattered junk.
  Steps 3 to 5 of [the argument](../../docs/bounded-wait.md#the-argument) allow 450 ms for that when no leader is faulty, so the bound then rests on what the other steps leave unused. No whole wait over the bound has been seen.
  To remove that round trip, acknowledgements would have to sign a Merkle root of their ids, which changes a signed format.

## Tests

These fail if nobody asks:

- `CertificateRoomTest.aLoneBatchThatScatteredJunkMakesDearIsOrderedWithinTheBound`, which is the first case. [Its holders now answer](../replaced-tests.md#holders-that-answer).
- Two more cases there: holders that acknowledge late, and thirty lanes of batches that stay dear. The second also fails without the orderer's rate, or without the lanes' turns.
- `ScatteredJunkTest`, with real holders and fifteen batches of one member. Its second case also fails if a leader tries only the quorum that is cheapest when shared.

Three cases of `HoldingTest` ask for a piece that is unknown or not yet synced, for one that has expired, and without end. The last fails without the holder's rate. `AcknowledgementTest` is unchanged.

## Attempts to break it

All were by the fix's author. A first version had no limit on an orderer's questions, and let a lying orderer draw an answer for every held piece three times a second. It also waited a tick before it asked.
The scenario was varied, with 1 to 26 lanes that scatter, up to 16 that share the tick, and other paddings. Censoring leaders now ask for signatures in each of their turns, flooding holders do not answer, and corrupting holders forge their answers.
No search for attacks was made.

On real processes, a tester then tried junk, liars, pauses and kills among 10 and 16 storage nodes. That held, but another found [B569](B569-turns-to-be-signed-alone.md) in the simulator.
