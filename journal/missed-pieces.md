# Dispersers send the pieces that a holder missed

## The problem

A holder that restarts misses about ten seconds of pieces. It rebuilt each from twenty others, so it fetched twenty times the bytes that it needed, decoded them, and coded and hashed all sixty again.
In the drill's restarts on 32 cores holders rebuilt 39,000 pieces with 150,000 requests, and their workers took 1.3 cores. The disperser had had each piece in its hand, and had dropped it because the link was down.

## The options

| Option | Verdict |
|---|---|
| The holder asks the disperser | Rejected on paper. Gaps wait for up to 30 s on a crowded machine, so a disperser would keep all sixty pieces of 40 s of batches, about 140 MB. In the drill it is itself restarted meanwhile half of the time |
| The disperser sends an ordinary `Store` again | Rejected on paper. A holder that has yet to follow the chain would sync, acknowledge and forward it, and charge it to the lane's quota |
| One holder rebuilds a batch for all that lack it | Not built. It would cover a site that falls silent, but the holders must divide the batches among themselves, and a liar would take its share and do nothing |
| **The disperser keeps what it could not send, and sends it once the link is idle** | Built |

## The design

`UnsentPieces` keeps a piece whose link was down or full. Four times a second it sends each holder whose link is drained about 192 KiB of them, in `MissedPieces`. Clients do the same in their own lanes.

The holder only keeps them in memory. Its repairer goes through the gaps at the usual pace, and looks there before it fetches. It checks the piece's number and its path against the certified header, and then stores it as it would a rebuilt one.
So there is no new way onto the disk, nothing is signed, and a false or lost piece costs what it did before. A `Store` that comes after its block is kept likewise, and so is one that a holder defers while it is over 3 s behind the chain.

Both ends use `PieceBacklog`, which holds 16 MiB for 90 s. The peer with the most gives way, so a flooder pushes out only its own. A storage node that disperses has two, which raises its worst case by 32 MiB of a heap of 384.

The first version reused `Forwarded`. A test says that only executors decode that message, so this has one of its own.

## What it gains

These are single runs of the simulator at 31/60/13 with 15,000 transfers a second. The drill's first three rounds kill 26 nodes for 5 s each, and the run lasts 45 s.

| | Before | After |
|---|---:|---:|
| Pieces rebuilt from twenty others | 3,535, and about 5,800 still missing | 306 |
| Pieces from their dispersers | 0 | 8,964 |
| Requests in bulk, with the executors' | 22,076 | 12,397 |

In one run of the drill's restarts on real processes, 13,000 of 16,000 repaired pieces came from their dispersers. That run had other changes too, so the cores that this saves were not measured alone.

## What it leaves

- A holder that falls silent with its connections open, as in the drill's lost site, is sent its pieces as usual until its link is closed after 24 s. It rebuilds those.
- A disperser that restarts loses what it had kept.
- A holder is `ready` no sooner, since the gaps keep their pace.
