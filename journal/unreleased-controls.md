# The work that waited in `c653abc9`

CI refused the work that followed `936464d3`, because of [B2150](bugs/B2150-warm-up-with-four-seconds-to-spare.md). Only its last tree survived, and that is commit `c653abc9`. The next commit restored `936464d3`.
Release 0.4.0 took back a few parts, and fixed over two hundred bugs. Release 0.5.0 has the rest, by a cherry-pick with 102 conflicts.
The entries that came with it give figures and commits of that lost line of work, and were not measured again.

| Part | State |
|---|---|
| [Issuers' consent](issuer-consent.md), [drafts' deadlines](draft-deadlines.md), [returns](returns.md), [lists and assets' feeds](lists.md), [tokens' rights and daily limits](daily-limits.md), [containers](containers.md), the speed work, and the drills | In 0.5.0. The new rules are [version 3](third-version.md) |
| B1184's [salvage](salvage.md), B1260 to B1262, B1295 to B1300, [the generated clients](generated-clients.md) and `forced.pml` | In 0.4.0, in newer forms, which were kept. B1299 is fixed in the nodes, so that commit's change to the simulator was dropped |
| `CheckpointCutTest`, a test of a client's first seal, and four changes to planted bugs | Dropped. 0.4.0 had closed the same gaps with tests of its own |
| Tables that it moved from the manual and `SECURITY.md` to the journal | Dropped. They describe the product, and stay where they were |

Some files merged without a conflict and were wrong all the same. `FinalizedChain` had three methods twice, a planted bug had its lines twice, and `check-typescript` called a script that 0.4.0 had replaced.

## The bugs fixed since, asked of the new features

| Kind | Did it apply? |
|---|---|
| A read misses a saved payment ([B2040](bugs/B2040-reads-missed-saved-payments.md)) | Yes. Lists and assets' feeds merged cleanly, and so still read at the client's floor. They now find the present first |
| Retired keys forge a proof in a draft (B2640) | Yes, once a lender relies on an asset's powers. They are now among the facts that the present must bear out |
| A drafter chooses a bystander's origin (B2008) | The newer check covers all the bodies of a draft with a deadline, since they share one origin |
| Retired keys in a rule | No. A return counts only the executors of its block's epoch |
| State that outlives an epoch (B2453) | No. The readers and the server of lists are made anew in each epoch |
| Abandoned requests fill a quota, and its member is blamed (B2331) | No. A list's request lapses after 10 s, and a full quota blames nobody |
| What a message costs | The three new requests have their bounds and their rows in `SECURITY.md`, and `ExtremeMessagesTest`, which came later and lacked them, now sends them |
| An answer says "unpaid" without proof (B2032) | Yes. The gateway took every route under `/v1/drafts` for one that sends nothing, which `submit` and `cancel` made false |
| Exit code 2 for what another try has paid (B2035) | Yes. `return`, `asset consent`, `asset restrict`, `trade status` and `trade cancel` now end as repeatable commands do |
| A limited token reads others' records (B2009) | Yes. The proofs of an unused ticket, of a token's counters and of a list of holds could show another customer's record |
| A token that only sends fills the gateway (B2005) | Yes. A draft's submission and look-ups now take their caller's places |
| A wrong clock makes drafts that cannot run (B2376, B2545) | Yes. A deadline is now reckoned from the ledger's time |
| A running reader skips entries after a forced recovery, or keeps a scale (B2541, B2644) | Yes, in all three readers of an asset's feed |
| One owner's absence wastes the others' signatures (B2377) | Yes. Asking for eight signatures at once undid that fix, as `InterbankIT` showed. Only one route's owner is now asked at a time |
| A file in another order (B2098) | Yes. That fix notes each position in two bytes, and a file may now have 100,000 payments. Files of over 65,536 take three |

## Findings that hold without it

- Nemesis's *ready-is-whole* counted packs and trusted their checksums, so a sound pack with a piece missing would have passed. It has since been made to check each piece.
- `InterruptedRecoveryTest`'s replacements were read case by case, and accepted. Two of its cases swapped real files, which no replacement does. `RestoredFolderReportTest` tested a report that is gone.
- Executors paused for up to 2 s, together, while their heaps grew. Starting with the whole heap ended that.
- Seed 2000395 of the size `mixed` enacted no amendment within a minute. That was not traced, and looks like B2151.
- `RetiredLinksTest` failed once on a starved machine. It must open 64 links within the 30 s for which a node keeps each. That commit repeated a slow attempt, which a second reader found weaker, so it was not brought back.
  We could not make the test fail: at a load average of about 150 on 32 cores, the links took 10 s. Making their keys beforehand gained nothing clear, so it is unchanged.
- `ChaosRunTest` demands that its fixed seeds meet every kind of fault. It gives one result for one commit, so it can fail after an unrelated change, but never on a repeat.
