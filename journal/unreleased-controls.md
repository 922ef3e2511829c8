# The work that waits in `c653abc9`

CI refused the work that followed `936464d3`, because of [B2150](bugs/B2150-warm-up-with-four-seconds-to-spare.md). Only its last tree survived, and that is commit `c653abc9`. The next commit restores `936464d3`.

| Part | State |
|---|---|
| B1184's [salvage](salvage.md), B1260 to B1262, B1295 to B1300, and [the generated clients](generated-clients.md) | Brought back. B1299 is now fixed in the nodes, and not in the simulator |
| Issuers' consent, drafts' deadlines, returns, lists, assets' feeds, tokens' separate rights and daily limits, and the guide to containers | Waiting, with their entries in that commit's journal |
| The speed work, and its measurements on separate machines and of an aged ledger | Waiting |
| `forced.pml`, which models B1020's rule | Brought back |
| The audit from two refilled holders in the drill `packs` | Not yet brought back |

## Findings that hold without it

- Nemesis's *ready-is-whole* counted packs and trusted their checksums, so a sound pack with a piece missing would have passed. It has since been made to check each piece.
- `InterruptedRecoveryTest`'s replacements were read case by case, and accepted. Two of its cases swapped real files, which no replacement does. `RestoredFolderReportTest` tested a report that is gone.
- Executors paused for up to 2 s, together, while their heaps grew. Starting with the whole heap ended that.
- Seed 2000395 of the size `mixed` enacted no amendment within a minute. That was not traced, and looks like B2151.
- `RetiredLinksTest` failed once on a starved machine. It must open 64 links within the 30 s for which a node keeps each. That commit repeated a slow attempt, which a second reader found weaker, so it was not brought back.
  We could not make the test fail: at a load average of about 150 on 32 cores, the links took 10 s. Making their keys beforehand gained nothing clear, so it is unchanged.
- `ChaosRunTest` demands that its fixed seeds meet every kind of fault. It gives one result for one commit, so it can fail after an unrelated change, but never on a repeat.
