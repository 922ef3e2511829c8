# A second attacker's reading: the changes for speed and deployment

Read by somebody who wrote none of it, as the attacker of [SECURITY.md](../../SECURITY.md): all changes to code that a node or a
client runs since the ledger first held its promises, the ceremony, and the merging of load records. The changes to tests are in
[replaced tests](../replaced-tests.md).

## Fixed

**One member could run every executor but the largest out of memory.** An executor's appetite had been made to follow its own
heap, which is half of its machine's memory. Storage stops only when fewer than five executors want more, so the fifth
*largest* heap set the pace, and with four liars the largest honest one. While all limits were one constant, that had been the
same thing. Found by reading. In `GreedyMemberTest`, with two small heaps and two large, a flood put 62,000 ids into a
window whose bound was 10,500.

| Option | Why not |
|---|---|
| Storage stops when five executors are sated | The word of one that then dies either lapses, and the next four are overrun, or stands, and four liars stop the ledger |
| A full executor waits | Ids leave the window by ledger time, so it would wait for ever, or for a snapshot that is too large as well |
| Tell operators to give all the same heap | They are competitors, and the default depends on the machine |

Executors now tell each other their limits, and each keeps to the fifth smallest, or to its own if that is less
(`Capacities`). Liars can move that between the smallest honest heap and the fifth smallest. So the four smallest can still
be overrun, which with four liars leaves the five that a seal needs. Equal heaps behave as before.

## Tests that had stopped guarding something

- Executors now judge a batch's coding with `BatchCode.decode`, and healers still with `rebuild`. The tests of wrong coding and
  padding followed the first, and left the second. `BatchVerifierTest` now demands that they agree, from any pieces.
- No test showed a rollback to a node whose lost votes only a collector holds. `CollectorTest` does now, and it passed at once.

## Found and left

- **A short rollback is easier to hide.** A vote now goes to one collector, and reaches the others only if it is among the 21
  of the certificate. The fence itself does not rest on that, but noticing an old disk does: see [the fence](../fence.md).
- **Whoever gathers the genesis signatures can change addresses,** which are not signed. `join` tells a member only about its
  own nodes. A false address cannot forge anything, but it can cut a link, or pass it through a machine that delays it.
- **A link's key is vouched for without a date or a network.** Whoever copies it out of a process can open links as that node or
  member for ever, though it can sign nothing. The same memory holds the genesis key, which cannot be replaced either.
- **A flooding stand-in shrinks the preferred dispersers' claim.** With all four stand-ins faulty, each claim is a ninth of
  the 60 batches a second and not a fifth: under the 10 of the beat, so batches wait longer (computed). Full ones are exempt.
- **The 64 MB of direct memory** on a shared machine now holds decrypted reads and unwritten slices too: by reading, about 26 MB
  for one member's 64 connections. It has not been tried against a real limit.
- **An orderer's scrubber sets its disk aside if an old finalization fails to verify.** No peer can bring that about, since all
  that is stored was verified by the same code. But a release with a broken verifier would make every orderer do so, and more
  than ten lost disks halt ordering. The old data is kept, so upgrade a few at a time. [Since fixed](../unreadable-data.md).
- **A starting node on a shared machine gives way for 30 s** only if it may raise its priority again. The systemd unit grants
  no such right, and without it `GivingWayTest` passes having shown nothing.
- **Merged records trust the nodes' clocks** to bound the skew between load machines. A node that lied about its clock could make
  the bound too small, which gives false violations and hides none. A bound over the limit makes `merge` refuse.

## Suspected, and not so

- That one-byte TLS records would each take a buffer of their own. 2,827 of them in one read took one buffer of 16 KB.
- That the unsigned limbs overflow. The largest product is of magnitudes 3 and 2, where 7 is allowed.
- That a vote could leave before the certificate that opened its view is durable. Deferred writes keep their order, and ride in the
  vote's own sync.
