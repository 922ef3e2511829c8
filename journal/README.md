# The journal

One file for each key decision: the problem, what was tried, the numbers, and the wrong guesses. Older entries use the names that
classes had at the time; [the note on names](names.md) gives the present ones. The developers, testers, reviewers and readers in these files were all models.

| | |
|---|---|
| The whole | [three layers](three-layers.md), [one requester](requester.md), [ready and verified](ready-and-verified.md), [lanes and the bound](lanes.md), [its rules in full](rules-of-the-bound.md), [three replicas](three-replicas.md), [the first upgrade](first-upgrade.md), [the code for old releases](old-releases.md), [the waits that still miss](remaining-waits.md), [machines and ports](ports.md), [the runtime](runtime.md), [proxies, names and the release](surroundings.md), [receipts](receipts.md), [metering](metering.md), [what is written by hand](written-by-hand.md) |
| Arithmetic | [the signature rule](signature-rule.md), [batch verification](batch-verification.md), [the field in doubles](field-in-doubles.md), [hashing in groups](hashing-in-groups.md), [square roots as hints](signature-hints.md), [lists or BLS](certificate-signatures.md), [the erasure code](erasure-code.md) |
| Storage | [the batch budget](batch-budget.md), [batch size](batch-size.md), [healing](healing.md), [fetching in bulk](bulk-fetching.md), [the cost of a batch](cost-of-a-batch.md), [chosen forwarders](chosen-forwarders.md), [the onset of a flood](onset.md), [missed pieces](missed-pieces.md), [lanes with a backlog](backlogged-lanes.md), [joint signatures](joint-signatures.md), [packs](packs.md), [linking packs to the chain](linked-packs.md), [manifests and pruning](manifests.md), [salvage](salvage.md), [one history store](one-history-store.md), [measuring age](measuring-age.md) |
| Ordering | [Simplex](simplex.md), [collecting votes](vote-collection.md), [and doing so again](collected-votes.md), [large blocks in pieces](coded-proposals.md), [the deadline on a crowded machine](crowded-deadline.md), [late blocks](late-blocks.md), [dead leaders, backlogs and the spare](leaders-and-backlogs.md), [where an attack's time goes](withheld-batches.md), [leader timers](leader-timers.md), [the order of leaders](leader-order.md), [the shortcut while executors catch up](shortcut-while-catching-up.md), [early acknowledgements and proposals](early-ticks.md), [the fence](fence.md), [recovery from the executors' logs](recovery-from-logs.md), [recovery as a change of epoch](epoch-recovery.md), [replacing nodes under load](replacing-under-load.md), [epochs](epochs.md), [their design](epochs-design.md), [their verifiers](epoch-verifiers.md), [their links](epoch-links.md), [storage and execution](epoch-data.md), [their ordering and commands](epoch-ordering.md), [members and observers](epoch-members.md), [upgrades](epoch-upgrades.md), [the size of receipts](epoch-receipts.md), [attempts on them](attempts-on-epochs.md) |
| Execution | [the echo](echo.md), [attempts on it](attempts-on-the-echo.md), [the id window](id-window.md), [the key window and logs](key-log.md), [the head start](head-start.md), [the stages of a block](executor-stages.md), [assets, holds and entries](ledger-state.md), [an issuer's powers](issuer-consent.md), [version 3](third-version.md), [lists](lists.md), [the first register](register.md), [one register for every account](one-register.md), [what a transfer costs](executor-cost.md), [checkpoints and snapshots](checkpoints-and-snapshots.md), [statements and the index](statements.md), [the index's layout and repair](index-layout.md), [the flat ledger and joint signatures](flat-ledger.md), [an executor on several cores](executor-pipeline.md), [an executor's start and catching up](executor-start.md), [what a restart costs it](executor-restart-cost.md) |
| Clients | [payment keys](payment-keys.md), [attempts on them](attempts-on-keys.md), [fail-over](client-failover.md), [the wait while machines fail](failover.md), [overload](overload.md), [drafts](drafts.md), and [their deadlines](draft-deadlines.md), [returns](returns.md), [clearing](clearing.md), [the step of a refusal](refused-step.md), [the gateway on payment keys](gateway-keys.md), [paying a file](paying-a-file.md), [quick commands](quick-commands.md), [ISO 20022](bank-files.md), [generated clients](generated-clients.md), [containers](containers.md), [the feed in SQL](sql-feed.md), [paying across banks](paying-across-banks.md), [importing accounts](importing-accounts.md), [the gateway](gateway.md), [access to it](gateway-access.md), [rights and daily limits](daily-limits.md), [one gate for every payment](one-gate.md), [keys in an HSM](key-custody.md), [TypeScript](typescript-client.md), [the speed of the ways in](ways-in.md), [overload without a cliff](no-cliff.md), [a late ledger](late-ledger.md), [how much a flood may queue](excess-traffic.md), [clients that wait](patient-clients.md), [promised parcels](promised-parcels.md), [reservations on the shortcut](reserved-shortcuts.md), [limits that a long round turns into rates](long-rounds.md), [the ceilings outside the executor](ceilings.md) |
| Operating | [trials, governance keys and keys that only read](founding-keys.md), [the console](console.md), [deployment](deployment.md), [metrics, alerts and logs](metrics.md), [separate machines](separate-machines.md), [a day of history](day-of-history.md), [a year, on paper](scaling.md), [closed history in files](closed-history.md), [archivers](archivers.md), [checkpoint files](checkpoint-files.md), [attempts on both](attempts-on-ageing.md), [unreadable data](unreadable-data.md) |
| Testing | [leads](leads.md), [the last record of 0.5.0](final-record.md), [the work that waited](unreleased-controls.md), [the simulator](simulator.md), [one of each thing](one-of-each.md), [simulated links and work](simulated-costs.md), [liars](liars.md), [the search for attacks](attack-search.md), [the independent history check](examination.md), [all the bounds at once](all-bounds.md), [the history checker](history-checker.md), [the record before 0.5.0](record-before-0.5.0.md), [the record of the new messages](record-of-new-messages.md), [the record of pruning](record-of-pruning.md), [the promises on real processes](promise-verdicts.md), [a bank's day](a-banks-day.md), [a newcomer](a-newcomer.md), [attempts on the upgrade](attempts-on-the-upgrade.md), [drills](drills.md), [late transfers](the-tail.md), [new seeds](new-seeds.md), [planted bugs](planted-bugs.md), [rules that close a hole](guarded-rules.md), [runs of the campaign](campaign-runs.md), [fast checks](fast-ci.md), [replaced tests](replaced-tests.md) |
| Speed | [the benchmark](bench.md), [the baseline](baseline.md), [where the time goes](where-the-time-goes.md), [compiling once](compile-once.md), [executors first](executors-first.md), [104 nodes on one machine](one-machine.md), [the half pace](half-pace.md), [deferred acknowledgements](deferred-acknowledgements.md), [the cost of a message](link-cost.md), [cheaper links](link-records.md), [emulated links](emulated-links.md), [figures under faults](figures-under-faults.md), [the cost of 0.4.0's fixes](cost-of-the-fixes.md), [the figures before the cheaper ticks](figures-before-cheaper-ticks.md), [those of 0.3.0](figures-of-0.3.0.md), [of 0.2.0](figures-of-0.2.0.md), [of 4b4f6be1](figures-of-4b4f6be1.md), [figures from before the lanes](before-the-lanes.md) |

## Bugs

Each with its symptom, its cause, its fix, and what found it.

| | |
|---|---|
| By number | [B1 and all after it](bugs/README.md), one file each |
| By release | [the changes of 0.2.0](fixes-of-0.2.0.md), [those of 0.3.0 and 0.4.0](changes-of-0.3.0-and-0.4.0.md) |
| By place | [storage](bugs/storage.md), [ordering](bugs/ordering.md), [execution](bugs/execution.md), [the runtime](bugs/runtime.md), [the client](bugs/client.md), [the gateway](bugs/gateway.md), [the console](bugs/console.md), [the verifiers](bugs/verifiers.md) |
| Found by running | [fuzzing](bugs/decoders.md), [the liars](bugs/liars.md), [the fault campaign](bugs/campaign.md), [separate machines](bugs/separate-machines.md) |
| Found by reading | [an attacker's review](bugs/attack-review.md), [a second](bugs/second-review.md), [a third](bugs/third-review.md), [a fourth](bugs/fourth-review.md), [the ways in](bugs/ways-in-review.md), [one of the register](bugs/register-review.md), [unmetered work](metering.md#what-was-found) |
