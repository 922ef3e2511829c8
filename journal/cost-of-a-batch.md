# What a batch costs a holder and an executor

## The problem

A batch cost the network about 40 ms of processor time, however thin it was. The aim was a cost that follows ticks and bytes, and not batches.

## The profile

This is a real network of 4/30/7 on four busy cores, with a tick of 200 ms and 500 transfers a second in nine lanes. Five holders and two executors were sampled for 20 s. The figures are shares of all of a process's time, without its compilers, and include their callees.

| A holder | % | An executor | % |
|---|---:|---|---:|
| The disk's thread | 18 | Rebuilding and checking forwarded batches | 15 |
| Taking pieces, in all | 14 | Of that, transactions' signatures | 6 |
| Of that, headers' signatures | 5 | Of that, decoding | 4 |
| Flushing its links | 10 | Decoding all messages | 6 |
| Decoding messages | 5 | Keeping forwarded pieces | 3 |
| Signing and sending acknowledgements | 4 | Checking a block's certificate | 3 |
| Checking finalizations | 2 | | |

The profiles are flat, and most of the rest is the transport and waking up. So a batch is dear for its messages, and the work went into having fewer: see [chosen forwarders](chosen-forwarders.md) and [lanes with a backlog](backlogged-lanes.md).

## What was left alone

| Idea | Why not |
|---|---|
| Holders check no header's signature | It would save 5% of a holder. But orderers rely on that check when they blame a holder for a false header |
| One row for a tick's pieces | A tick's rows already share one write and one sync. All of RocksDB's writing is 7.5% of a holder, and a second layout would have to be read for ever |
| Follow the chain less often | Holders already check one finalization for each half second, which is 2% |
| Stop reading a flooding member's link | Flooders send 120 MB/s that holders refuse, which costs an estimated 0.7 cores. It needs a rate of its own in the links, and was not built |
| An orderer that calls off its deferral names the batches that are final | Acknowledgements would fall from 6.8 MB/s to an estimated 4.9 in the simulator, where the aim is 4. Reaching that also needs less notice than four views, which costs time when leaders are skipped. Not built |
