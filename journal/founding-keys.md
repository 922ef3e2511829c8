# Trials, governance keys and keys that only read

## The problem

A review of release 0.4.0 found three defaults that were unsafe, each with a remedy that a careful operator could apply and a hurried one would not.

| Default | Harm |
|---|---|
| The ceremony only warned when a member owned more than f nodes of a layer | That member could forge results alone |
| `member.key` governed until a charter named another key, and the guide copied it to the gateway | Whoever broke into gateways collected votes on charters and recoveries |
| `follow` and monitors connected with `member.key` | A reporting machine's key thawed a sanctioned account, and its connections came out of the 64 with which the member pays |

## What was chosen

All of it is version 3. A genesis of version 2 keeps its bytes and its hash, and is never refused.

**A trial is a byte of genesis.** An option on `sign` alone would leave no trace for a member who is admitted later, or for a client. `assemble`, `sign`, every node and both clients refuse an undeclared one. A local network is no trial, since its 45 members take the seats in turn. `trial` always declares one.

**Genesis names a governance key for each member,** as a charter always could. Founding with version 2's layout and enacting a first charter was rejected: client keys would govern epoch 0, and a retired epoch's governance keys can forge its successor for anybody who lacks the true handover. That risk stays on older ledgers.
From version 3 on, no charter may let a client key govern that did not, so an admitted member brings its own key. Activating version 3 does not demand the keys, or one slow member would hold up every upgrade.

Where the key is made was the hard part:

| Place | Verdict |
|---|---|
| In the member's folder | The manual lets a gateway run in that folder, and people copy folders whole |
| There, and the gateway refuses to start beside it | Safe, but it breaks every program that follows the earlier manual |
| Only elsewhere, named by a required option | The same break, for every trial too |
| **Beside the folder, or elsewhere by an option** | No copy of the folder votes, and `charter sign --dir` works until the key is moved |

A member that leaves the file on its gateway's machine, readable by the same user, has gained nothing. `init` and the guides say to move it.
With `--hsm` the key is not made in that token, since the gateway knows its PIN. For the same reason the observer's key is a plain file.
The description carries no proof that the member holds the governance key, which may be offline. A wrong one costs only that member's vote, until a charter replaces it.

**An observer that has a member's name is that member's.** Observers already had numbers, connections and quotas of their own, and `LinkRule` already dropped whatever they wrote. The ledger's rules accept only the client key as a member's signature. So no node's code changed, nor the layout of a charter. A member keeps its name for ever, and the name was refused before, so no old charter changes its meaning.

| Other option | Why not |
|---|---|
| A third key in `Member`, with a flag on `ClientId` | A new layout, and every quota that is kept by member would have to learn of the flag |
| A certificate that `member.key` issues | It needs no charter, but also has no revocation, and a gateway's thief could mint readers without limit |
| Plain observers, with `--member` | It works on version 2, and is the remedy there. But nothing says whose key it is, which restricted reads will need. `Epoch.memberWith` says it now |

**Costs.** A member has one observer, whose key all its readers share, and replacing it takes a charter. Members' observers count towards the limit of 255. Each adds 10 MiB to an executor's heap, by `HeapRequirement`, so a local network founds none, and `amend --observer` names one.
