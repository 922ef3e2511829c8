# Unreadable data is not damaged data

## The problem

A node gave up its disk whenever it could not make sense of it. That is right for rot, which strikes one disk at a time. But the
code that reads is the same on every node, so its mistakes strike all at once. Orderers that have all lost their disks can get no
fence from each other, and ordering then halts for good. [The second review](bugs/second-review.md) found this in the orderer's
scrubber, by reading. `BadReleaseTest` then showed it in all three layers.

| Relative | What it did | Now |
|---|---|---|
| Any record that a layer could not decode; both scrubbers; an executor's checkpoint, results and indexes | Set the disk aside | Stops the node |
| RocksDB calls a table of a newer format `Corruption` | Set the disk aside | Stops the node |
| RocksDB refuses other options with `InvalidArgument` | Counted as a failing disk, and was tried again every second | Stops the node |
| A first record in another layout | Was reported as another node's, after RocksDB had rewritten its files | Is refused by its format number, and no byte changes |
| A record that the gateway's journal could not decode | Threw what the gateway answers with `bad-request`, although the payment may have run | `journal-failed`: the outcome is unknown |

Another node's or network's data was already refused. It is now refused before the store is opened to write, too.

## The decision

Only the store may declare damage, and `SeparationTest` holds the code to that. A layer throws `UnreadableDataException`. The process
then exits with 65, which the systemd units do not restart, and [the operator](../docs/operations.md#unreadable-data) goes back a release
or sets that one disk aside.

| Option | Why not |
|---|---|
| Ask the peers whether they are well, and give the disk up if so | Scrubbers reach a bad record at different times, so each finds the others well. A refill under the bad release would also fetch what it cannot read |
| Let executors go on giving up their disks, since their data can be computed again | If all do, they replay from genesis, which takes far longer than going back a release |
| List the RocksDB errors that are not damage | A message that the list lacks would cost the disk. With a list of those that are damage, it costs a call to the operator |

The price is that damage with no checksum over it now needs a person. Measured on a small real store, with 40 flipped bits and 40 zeroed
pages for each kind of file: 237 of the 240 in logs, tables and blobs were found as damage, and three stopped the node. One of those, a
blob file's footer, has since joined the list. Most harm to the tiny `CURRENT` file, and a `MANIFEST` that is all zeros, stop the node.

## What is not covered

- A node that has started has written as usual before a scrubber stops it, and RocksDB may have rewritten files. No record is lost.
  A release must not write a new format, its own or RocksDB's, while anybody may still go back.
- A release that looks for a record under the wrong key finds nothing, and cannot know. An orderer that misses its first record, or its
  own votes, fences itself. A test pins the first record's key; the rest depends on raising `FirstRecord.FORMAT`.
- A healer drops a debt whose certificate does not verify, since ordering may have lied. A release that rejects true certificates
  would drop true debts. It deletes no piece.
- Disks from before the format number are refused, with a meaningless number in the message.
