# An executor's start, and its catching up

The drill restarts an executor about every 6 s. One that is loading or catching up is missing from the five that must sign, and its work takes cores from the others.
After a power cut no transfer is saved until executors have loaded. The targets were 5 s on a cold disk with 2 million accounts and full windows, and 10 s with 20 million.

**All real times here are from four cores of a virtual machine whose load average was 85 to 120, on 32 cores.** They are single runs unless a range is given.
Processor time was inflated too: one profile took 11 s where the run before it took 17. No quiet run on eight cores was made.

## Loading

`StartCost` fills a real database with 310 s of keyed transfers at 40,000 a second, and restores it. That is 12 million ids, 12 million keys and 2.7 GB to read.

### The roofline

| Part | Bytes read | Least processor time, estimated |
|---|---:|---:|
| Key logs, 112 bytes an entry | 1.35 GB | 0.3 s to link the keys |
| Results, 57 bytes each | 0.7 GB | 0.4 s to index them |
| The register's deltas | 0.6 GB | 0.6 s to patch, hash and index |
| RocksDB's copies and checksums for all three | | 2.5 s |

The disk read those files in sequence in 1.7 s. So the floor is about 2 s, and 4 s of processor time. The old restorer was far from both, because it made 300,000 reads one at a time, and RocksDB had told the system never to read ahead.

### The designs

- **Start with the last 15 s of the windows, and load the rest later.** This was rejected on paper. It adds a state to both windows, to the rules and to the watches. One old id or claim from any member would make every restarted executor wait for the rest, so its worst case is the whole load anyway.
- **Look old ids up in the id index on disk.** A member could then cause a read for each transaction by repeating old ones, and the keys have no such index.
- **Store each block's keys a second time, in 18 bytes each.** That would save 1.1 GB of reading. Snapshots and older databases lack such rows, so the present path would stay beside it. It was not built, and is the next step if 5 s is not enough.
- **Load everything, near the roofline.** This was chosen. It has no new state and no new format, and the ledger is whole before a block runs. So roots cannot depend on what is loaded, and a liar has no slower path to choose.

The restorer is now one task that forks and joins. Deltas are read 32 at a time and applied by ranges of slots. The tree and the two indexes are built side by side.
Ids are appended in 16 stretches of blocks, joined, and indexed once. Each key log is read in 16 rounds of parallel reads, so one member's log loads as quickly as 45, and a sixteenth of the window waits in memory.

### Each step's gain

| Cold disk, 2 million accounts, full windows | Seconds | Processor seconds |
|---|---:|---:|
| `d21de96e` | 77 | 51 |
| The same, in an earlier measurement | 48 | |
| Only the system's reading ahead | 19 to 21 | 23 to 26 |
| Only the parallel restorer, in its first form | 30 | 31 |
| Both | 12.6 | 20 |
| Also keys taken straight from their bytes and linked a page at a time, and ids indexed once | **5.8 to 10.4,** in six runs | 17 to 20 |
| The same with 20 million accounts | **22** | 37 |

The three small changes of the last step were not timed apart. In the profiles, linking fell from 2.0 to 0.5 s, decoding keys from 1.5 to under 0.1, and building the ids from 1.9 to about 0.8. Opening the database adds 0.3 s.

**Neither target was shown.** The first may well be met on eight idle cores. The second will not be: one thread reads the founding accounts, and one fills the table of accounts, for 2 to 3 s each.
These registers were also young, so their checkpoints began at genesis. An old one's deltas are three to six times its size, which is 7 to 14 GB for 20 million accounts. That needs a checkpoint of whole pages, or a quicker sweep.

### A wrong guess: the drill's start did not become cheaper

The drill's windows are small. With 1.5 million ids and keys, a warm disk and a shared machine's JVM options:

| | Seconds | Processor seconds |
|---|---:|---:|
| `d21de96e` | 4.6 to 5.1 | 6.2 to 6.7 |
| The new restorer | 2.6 to 2.8 | 7.8 to 8.8 |
| The same on one thread | 3.5 to 3.7 | 4.9 |
| The new restorer, with patches read by plain shifts, beside other tests | 2.7 to 4.4 | 5.8 to 6.6 |
| The same with only its three large parts side by side | 2.7 to 4.4 | 4.9 to 5.3 |

The profile shows much of the time in code that the one optimising compiler has not reached yet, and more threads run more of that code meanwhile. Splitting less on a crowded machine would save about a second.
It was left out, because the gauge of crowding has no reading yet at a start, and one thread took 27 s when its cores were taken.

Fetching the table of accounts' places in groups of 256 gained nothing: 2.8 s against 2.9 for 20 million.

## The order of a start

**The signature kernel.** Its warm-up began when the node listened, rested for up to 2 s between rounds, and waited behind all else that a start compiles. Meanwhile the backlog was checked one signature at a time.
An executor now begins it before it opens its disk, with rests of 20 ms. The compiler takes the busiest code first. One executor of 4/4/4 was killed six times at 4,000 a second, with the two ways by turns:

| | Batches approved after | The warm-up thread's processor time |
|---|---|---|
| Before | 11.8 s, 18.5 s, and not before the next kill | 0.4 to 0.7 s |
| Now | 1.4, 1.7 and 3.5 s, each before the node listened | about 0.5 s |

So catching up needs no gate that waits for the kernel. The workers' saving could not be measured, since the starved executor did not reach the tip between kills.

**Replay.** A checkpoint is now due after 32 blocks and not 64, which halves the replay to about 2 s of load. Under Zipf traffic, checkpoints should grow by about an eighth. Both figures are estimates.

**Forwarded pieces** used to be dropped until the executor was at the tip. They are now kept from the first, within the same quotas, which hold about 7 s of the drill's load. That gain was not measured apart.

## Catching up on a busy link

[B2712](bugs/B2712-lagging-executor-received-everything-twice.md) had three causes, and each showed only once the one before was gone. These runs are of 4/4/4 in the simulator, and nobody was late in any.

| Transfers a second; link; pause | Code | Lag in blocks |
|---|---|---|
| 40,000; 240 Mbit/s; 3 s | `d21de96e` | 35, and 21 after 16 s |
| | A holder is paused while its quota is full | Fell to 7, and stayed: a third of the link carried copies |
| | Also while all its pieces come after their blocks | At the tip after 10 s |
| 9,500; 50 Mbit/s; 30 s | Both pauses, or neither | Over 600, with a snapshot every minute |
| | Also a patient fetcher for missed blocks | Fell from 316 to about 70 |
| 18,200; 100 Mbit/s; 30 s | The same | Fell to about 45, and stayed: new blocks' requests timed out behind the old ones |
| | The patient fetcher serves until the backlog has gone | **At the tip after 135 s,** with nothing fetched afterwards |

In the last run the load was 77% of what the link carried, so 100 s is the least possible.

At 31/60/13, with 45,000 a second on 300 Mbit/s, an executor that was paused for 5 s was at the tip 15 s later. **With 7,500 a second on 56 Mbit/s it still never caught up,** because of a fourth cause, [B2750](bugs/B2750-blocks-fetched-many-times-on-a-thin-link.md), which has since been fixed.

`PauseForwarding` has no fields. A holder pauses for 600 ms, and the executor repeats it four times a second. So a lost message costs some copies, a dead executor needs no cleaning up, and a liar can pause only its own pieces.
Each holder is judged alone, so a lying holder cannot have the others paused. A lying disperser whose batches are the only traffic can make honest holders late. The next 2.6 s of batches then cost one more round trip.

Holders could have inferred the lag from requests for old pieces, with no new message. But an executor at the tip makes such requests too, when it replays history.
The link's budget for repair was not used for the backlog, since it shrinks whenever answers are slow, as they always are on a crowded machine.

One oddity remains. With no delay at all and a link that is 80% full, blocks outrun their pieces even without a fault. Such an executor then alternates between the two ways, up to 8 blocks behind, where the old one was 15 behind after 16 s. With 40 ms between nodes, neither fetches anything.
