# Epochs: the formats and the verifiers

## The problem

Every client and every file trusted the committees of genesis. [The design](epochs-design.md) says what a verifier must do once those change. It was written for a new
ledger, and what release 0.2.0 signed and stored had to keep its bytes. The options below were judged by reading, and only the chosen ones were built.

## The formats

| Question | Chosen | Not chosen |
|---|---|---|
| How 154 files that named `Genesis` learn of epochs | `Genesis` is an `Epoch`, and the layers take the base type. One mechanical commit changed 137 files, and no test | A mutable genesis. A check on a worker thread could then begin in one epoch and end in the next |
| Where a later seal has its header | At its end. The finalization's view already says whether there is one | A tag in front, which needs a value that no old height begins with |
| Under which epoch *ready*, consent and echoes are signed | Genesis. Each statement holds a hash that binds it to one charter | The new charter. A newcomer would need to sign under an epoch that does not exist yet |
| Parameters of later versions | Capacity and observers stay first, and a version adds bytes after them | Wholly opaque bytes. A release that lacked the version could then not build the epoch, even to say so |
| The epoch of two conflicting roots | The one under which the signatures hold, newest first | The height's. A liar can sign any height, so stored evidence would stop verifying at the next boundary |

The rules against late dates apply only once a verifier knows a handover. Before that nothing bounds a seal's own time, so they would gain nothing, and the published verdicts of 0.2.0 stay as they were.

## The live client

**At a boundary the client starts afresh.** It closes the scope of all its parts, builds them for the new epoch, and makes each open call again. The other way was an `enter` in each of
fifteen parts, every one with tallies and selectors sized by the old committee. Starting afresh needed two additions. Requests are numbered apart in each epoch, since an executor may still answer an old one.
And the floor begins above the opening block, so executors hold a read until they have a new seal. A long statement begins again from its first page.

**One gate stands for the design's rules 3 and 6.** The design trusted a fresh seal, which [is not safe in epoch 0](bugs/B860-fresh-seal-from-retired-keys.md).

| A sign that the epoch goes on | Verdict |
|---|---|
| Always wait for 40 storage nodes | No. Reads would fail while storage is down, and a command that dials three nodes would need 42 |
| Only a recent final header | No. A client whose clock is ahead, or whose ledger stands still, would get no outcome |
| Either | **Chosen.** In epoch 0 it costs a request to each executor and one finalization to check, every 15 s while calls are made. The request leaves before the call's own |

The floor that callers see rises only behind that gate. Otherwise a forged height would be stored, and no true read would ever reach it.

## What remains open

- Within 30 s of an epoch's end, its executors' keys can still fool a client that no honest node has reached.
- The TypeScript client hears only its gateway, which can hide a handover. [B2370](bugs/B2370-retired-executors-fooled-typescript.md) says what that allows.
- A draft keeps the proofs with which it was made, so that its signatures outlive a boundary. Retired keys could forge those, and so misdescribe an account. A signer who knows that the epoch has ended is warned.
- The console's explorer checks an old block against its own epoch's orderers only. With 21 of their keys, a present liar can show it another block of that epoch.
