# Attempts on epochs

A model that had written none of step 1 read it for ways to lose a transfer or a piece, to get a wrong answer or a second payment, to have a forged proof accepted, or to halt the ledger for good.
It then tried the likeliest, in the simulator and on one small network of real processes, which went through nine epochs.

**Nothing was lost, paid twice or wrongly answered.** The boundary itself held. All seven bugs lay around it, mostly in older code that still took genesis for the present.

| Bug | What happened |
|---|---|
| [B950](bugs/B950-recovery-under-the-founders-committees.md) | After an expulsion or a resizing, halted ordering could never be recovered |
| [B951](bugs/B951-charter-for-an-ended-epoch.md) | A member could sign a charter for an epoch that had begun |
| [B952](bugs/B952-draft-that-could-never-be-pending.md) | An urgent draft could not overtake a long-lived amendment |
| [B953](bugs/B953-index-setting-in-the-leavers-folder.md) | A setting went to the leaver's folder |
| [B954](bugs/B954-local-network-without-its-directory.md) | A local network was unusable without its `directory` |
| [B955](bugs/B955-handovers-outgrow-the-gateways-limits.md) | Handovers outgrew the gateway's limits |
| [B956](bugs/B956-amend-waits-for-larger-heaps.md) | `amend` never finished adding an executor |

## What held on real processes

| Attempt | Result |
|---|---|
| Replace all storage nodes at once, and delete the leavers | `audit` replays everything |
| Pause `pay` of 30,000 rows and the gateway, while two epochs replace every orderer and executor and three storage nodes | Both go on. The payee gets exactly 30,000, and a second run sends nothing |
| Wipe all five orderers in epoch 4, with two of seven executors down | Recovered, once B950 was fixed. The next amendment is enacted seconds later |
| Kill `amend` at its start, and just after a handover. Then `down` and `up` | The leavers start again and retire. The next amendment leaves no stray key or process |
| Lower the capacity to 45, and raise it again | Transfers settle in both epochs |
| Too many vacancies, a fifth storage node, a gap in the seats, capacities of 0 and 44, a lapsed charter, one for a past epoch | Each is refused with its reason |
| An amendment's file cut short, altered, or padded to 80 MB | Each is refused with its reason |
| `verify` of receipts from epochs 0 and 9, with genesis alone and with the directory | Genuine. The directory makes the first historic |

## What held in the simulator

`UnluckyAmendmentTest` has what the chaos runs leave out. Each case runs under load, deletes the leavers as they retire, and ends by replaying the ledger from storage. All but the first passed with twelve seeds, of which the test keeps three.

- A rival amendment comes in the last milliseconds before the first one's opening block is final. The first two versions of this case proved little, since the same rival always won.
- Every newcomer loses power as the opening block becomes final. One leaver of each layer is lost for good, and the others lose power too.
- Every node is replaced three times without a pause, and one of each layer is then wiped.
- A whole machine goes back two epochs, with its vote mark and its directory.

## Retired keys

These were only read, and no new forgery was run. `docs/vectors/epochs.csv` and `FalseHistoryTest` already hold each one that came to mind.

| Guess | Why it fails |
|---|---|
| A statement's later entry has a seal of its own, which might escape the check of the epoch | The Java client refuses such a page, and a file is as historic as its oldest seal |
| A false key log, or a false floor, from before the handover | Both wait for the same check of the epoch as an outcome does |
| An expiry signed by executors whose epoch ended within the id's window | It waits for a sign that the epoch outlasted the window. TypeScript in epoch 0 cannot tell, as `SECURITY.md` says |
| A false snapshot or chain for a newcomer or the audit | Snapshots need a present seal, and old blocks hang from the next opening block |
| An old seal that makes holders delete pieces | Only the present executors count |

## Left as it is

- **Each single payment's answer from a gateway grows by about 28 kB with every epoch,** because its `receipt` carries all the handovers. That keeps it checkable with genesis alone, and will cost much of the gateway's rate.
  Bulks do not grow. A caller that has the handovers should be able to say so.
- A node that has once said *complete* says so until it restarts, even if its scrubber then finds a loss. It counts as one of the f faults meanwhile.
- A thief of a node's key can sign an address with the highest serial number, after which `node move` has no effect. The cure for a stolen key is to expel it.

## Members, upgrades and recovery

Another model, which had written none of steps 2 to 4, read them and tried them on three real networks of 4/4/4. Sixteen callers paid under keys through gateways.
Each run compared the payee's balance with the answers, and repeated over 1,000 keys. All 39,458 payments settled once, and no repeat differed.

| Bug | What happened |
|---|---|
| [B1160](bugs/B1160-recovery-retires-needed-leavers.md) | **Saved transfers' batches were lost** in the simulator, since a recovery retired leavers that were still needed |
| [B1161](bugs/B1161-up-waits-for-lost-orderers.md) | `up` waited for lost orderers, and named no way out |
| [B1162](bugs/B1162-repeated-plan-claims-a-proof.md) | A plan that repeated a forced one was called proven |
| [B1163](bugs/B1163-new-member-cannot-offer-a-node.md) | A new member was told that it was none |
| [B1164](bugs/B1164-enacted-charter-called-stale.md) | `charter submit` called a charter refused that it had just enacted |

Once, a real executor that was killed 16 s after a member's rotation came back with other roots, and was convicted. That fits [B1021](bugs/B1021-claims-judged-by-a-later-epoch.md), which chaos runs found at the same time.
Its disk was not replayed under the fix. Executors that were killed after the fix all signed the right roots.
B1021 needs a checkpoint from before the rotation, with a claim of that member in the very next block. Checkpoints were 64 to 96 blocks apart, so it fits only if the executor made at most about six blocks a second in those 16 s, or its checkpoint was late.
That is likely on a crowded machine, but was not recorded, so the cause remains unproven. A later reading of the restored id and key windows, the holds' queues, batch verdicts and the rules' other uses of the epoch found no second way to diverge.

| Attempt | Result |
|---|---|
| A ledger of 9fc37213: wipe all orderers and `amend --recover`, twice running. Admit a member and rekey two. Wipe them again, with half of storage and execution killed | Each recovery took 25 to 30 s, on a crowded machine |
| The same ledger: activate version 3, and kill seven nodes about a second after the charter is published. Then wipe all orderers | Both epochs begin, and `audit` passes |
| Rotate a member's key under two gateways, and leave one on the old key | That one answers only 503, also about a key that the other has used. With no payment secret, or another member's, a gateway does not start |
| A replaced key, a removed member's and a removed observer's | Payments and reads get no answer. The members' old keys cannot sign a charter |
| An observer with a member's account key pays, runs a gateway, signs, and delivers a valid stop | The commands refuse, and executors ignore the stop |
| Replace all twelve nodes, and start a backup of the old ones, with their keys, at their old addresses | They learn of the handover. A client with only genesis is led to the true ledger, and pays there |
| An admitted member takes a seat in each layer. All orderers are wiped, two with their marks, and another charter becomes pending. Members recover step by step, with six nodes killed before the plan and six before `enact` | Recovered. The pending charter and the old stop are refused, and the observer's `audit` passes |
| Wipe all orderers while a node of each layer lies, and kill the first `amend --recover` | The second recovers, and `audit` names only the lying executor |
| A plan cut short or altered, a charter in its place, keys of zeros, removing a member that has seats, a recovery that changes anything but ordering | Each is refused with its reason |

Not tried: liars during an upgrade, kills while releases are mixed, retired nodes that are kept from hearing of the handover, and 255 members.

### The wait during a rolling restart

The runbook's slowest payment had taken 6 to 9 s. All of these are single runs on one shared machine of 32 cores.

| Restarted in turn | The machine's load | The slowest payment |
|---|---|---|
| Each member's three nodes, on the same release | Between 66 and 145 | 1.14 s of 6,530 |
| Both gateways | About 66 | 0.87 s of 1,157 |
| The whole runbook | 33 to 70 | 1.0 s of 32,310 |
| The runbook, cut short at its second member | 240 to 350 | 6.1 s |

In the last run, payments took 2 to 4 s also while every node was up and ready. By the kernel's `schedstat`, the network's threads had run for 205 s and had waited 3,860 s for a core.
So the machine was at fault, and nothing was changed.
