# Large blocks in pieces

## The problem

A calm ledger's block has about 4 kB. Each tick of backlog adds another 3.9 kB, of which two thirds are a quorum of holders' signatures, and members' copies add more. After three stalled views a block has 19 to 38 kB.

We had taken one flight of TCP to be the initial window of 14 kB. But on a link that loses packets the window shrinks to what the link usually carries, and a leader's links carry one calm block in a lap.
So the block after a stall took five to nine round trips, its honest leader missed the deadline, and the next block was larger still.

## The options

| Option | Verdict |
|---|---|
| Fewer signatures, by one acknowledgement for a whole backlog | Useful, but the headers alone outgrow the window, and junk can still fill a certificate |
| A proposal that only names the acknowledgements, which voters mostly have | Rejected on paper. Twenty lying holders can tell the leader alone, and every voter must then fetch their signatures |
| BBR, or a larger initial window | It rests on the operator's kernel |
| Padding, to keep the windows open | Rejected on paper. It takes 12 MB/s, and a window grows by half a packet for each use |
| Pieces, followed by the whole block | Rejected on paper. The whole block holds up the leader's later votes, and every honest vote is needed while liars abstain |
| **Erasure-coded pieces, which the orderers pass on** | Built |

## The design

A leader cuts a proposal of over 8 kB into one piece for each orderer, of which any f + 1 rebuild it. Each orderer passes its piece on to the others. So no link carries over 4 kB, and the block arrives after two message delays.

- **Pieces are not signed.** Each has a Merkle path, and counts only from the orderer whose piece it is. What they rebuild is kept, and counts as the proposal only with the leader's signature on that very block.
- **A voter also passes on its piece of a large block that came whole.** A notarized block has f + 1 honest voters, so a leader cannot keep it from anybody. Nobody need then relay that parent whole. The first version [had two holes](bugs/B2800-a-large-block-could-still-be-hidden.md).
- **Short links and crowded machines send blocks whole,** since a coded block costs each orderer 58 more messages. So do committees of under ten, and ledgers before version 3. Until an orderer has timed its own turn, it takes the links for short if all turns were quick.

The simulated liars send their own blocks whole, to whom they like, and drop or spoil the pieces of honest leaders.

## What it gains

These are single runs with `sim --load 15000 --links 40:500 --sites 3 --loss 0.1 --weight 8 --drain 8 --duration 8` and seed 1. Clients still copied every late parcel.

| With `--aged-links` | Median, ms | Longest, ms | Late in a million | Voters' timeouts |
|---|---|---|---|---|
| `ten-leaders-in-a-row` | 2,112 to **485** | 4,683 to **2,100** | 548,435 to **7,031** | 588 to 168 |
| `hidden-blocks` | 2,632 to **455** | 5,272 to **1,040** | 628,453 to **0** | 478 to 57 |
| `flood-and-stall` | 5,175 to **838** | 7,264 to **2,198** | 1,000,000 to **25,929** | 603 to 493 |

On young links, with seed 3 and 6 s, the longest wait of `ten-leaders-in-a-row` fell from 2,708 ms to 2,034.

Letting a leader fill its whole certificate after a failed view, since size now matters less, was tried with a switch. It helped none of four attacks, and made two worse.

## What it costs

On a young connection a block of 8 to 14 kB would have arrived one message delay sooner. A ledger whose members all use their own lanes has such blocks all the time, and its simulated median on three sites rose from 322 ms to 347.
Executors and holders still get blocks whole, but no deadline waits for them.
