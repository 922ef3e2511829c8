# Numbered bugs

Each file says how its bug showed, what caused it, how it was fixed, what that cost, and which test shows it. The numbers have gaps.
[The known issues](../../README.md#known-issues) list every bug that is open.

| | Bug | State |
|---|---|---|
| [B1](B1-restored-holder-ready-too-soon.md) | A storage node on an old copy of its disk said `ready` at once | fixed |
| [B2](B2-wiped-holder-trusts-its-clock.md) | A wiped storage node's `ready` depended on its clock | fixed |
| [B3](B3-late-mount.md) | A node wiped the disk that was mounted while it ran | fixed |
| [B4](B4-hole-in-the-store.md) | One flipped bit in a MANIFEST dropped synced writes unnoticed | fixed |
| [B5](B5-truncated-manifest.md) | A truncated MANIFEST or CURRENT stopped a node, which blamed the release | fixed |
| [B6](B6-torn-write-taken-for-damage.md) | An ordinary power cut on ext4 was taken for damage | fixed |
| [B7](B7-old-disk-fork.md) | An orderer on an old disk voted again, and forked the chain beside a third of liars | fixed |
| [B8](B8-refill-from-a-liar.md) | A liar's true history left a refilled orderer unable to serve the chain | fixed |
| [B9](B9-long-run-unserved.md) | A long run of blocks without a finalization could never be served | fixed |
| [B10](B10-restored-gateway-journal.md) | A gateway on an older copy of its folder paid a retried key twice | fixed |
| [B11](B11-restored-payment-journal.md) | `pay` paid a finished file again from a journal that was restored as it advised | fixed |
| [B12](B12-stuck-hold.md) | A hold could be left with no way out | fixed |
| [B13](B13-nothing-was-sent.md) | A command said that nothing was sent after it had paid | fixed |
| [B14](B14-strangers-refusal.md) | A stranger's receipt could show a settled payment as refused | fixed |
| [B15](B15-partial-receipt.md) | A payee's receipt could show a credit and hide the debit | fixed |
| [B16](B16-conflict-advised-a-new-key.md) | A conflict advised a new key, and showed its rival's place as its own | fixed |
| [B17](B17-receipt-floor.md) | In TypeScript, a read after `receipt()` could lack that payment | fixed |
| [B18](B18-receipt-kind.md) | A reference could make a true receipt fail | fixed |
| [B19](B19-netting-takes-an-id.md) | A netting could take the id of somebody's trade | fixed |
| [B20](B20-route-pays-both-legs.md) | A route's owner could be made to pay both legs | fixed |
| [B21](B21-empty-list-of-accounts.md) | An empty list of accounts made a token for all accounts | fixed |
| [B22](B22-false-readiness.md) | `/ready` could be made to fail, and `HEAD /ready` was always 200 | fixed |
| [B23](B23-bulk-signed-with-old-keys.md) | A bulk was signed with keys that the gateway only remembered | fixed |
| [B24](B24-private-finalization.md) | A finalization shown to one orderer halted ordering | fixed |
| [B25](B25-dear-void-batches.md) | A void batch cost 270 times its weight | fixed |
| [B26](B26-accusations-add-up.md) | Accusations of void batches added up | fixed |
| [B27](B27-replay-turns.md) | Four liars made eight honest executors delete their checkpoints at once | fixed |
| [B28](B28-two-snapshots.md) | After three partitions every honest executor was refilling for ever | fixed |
| [B29](B29-slow-snapshot.md) | Liars drip-fed a snapshot, and nothing was saved meanwhile | fixed |
| [B30](B30-stale-offer.md) | One old offer made a wiped executor replay all history | fixed |
| [B31](B31-flooded-snapshot.md) | One member's flood kept a snapshot from ever arriving | fixed |
| [B32](B32-slow-indexer.md) | A lying indexer put off an honest one's repair | fixed |
| [B33](B33-replay-memory.md) | A replay from genesis kept every batch in memory | fixed |
| [B34](B34-repair-outrun.md) | One member, or peers' claims, kept storage nodes from ever being `ready` | fixed |
| [B35](B35-starved-reads.md) | Three executors starved a member's reads | fixed |
| [B36](B36-crowded-lane.md) | One restart of a disperser stopped a member with many processes | fixed |
| [B37](B37-partly-suspended-lane.md) | A partly suspended lane stranded its member | fixed |
| [B38](B38-reads-behind-a-backlog.md) | A backlog's results were fetched many times over, and reads timed out behind them | fixed |
| [B39](B39-slow-network.md) | Nothing was saved once messages took two seconds | fixed |
| [B40](B40-restore-from-backups.md) | Restoring more than a third of the orderers halted ordering for ever | fixed |
| [B41](B41-slow-certificate.md) | A stranger froze a node with a certificate that is slow to parse | fixed |
| [B42](B42-relayed-handshake.md) | One faulty node relayed handshakes, locked a member out and cut honest links | fixed |
| [B43](B43-half-closed-links.md) | Members that hung up full connections froze a node | fixed |
| [B44](B44-pending-blocks-memory.md) | Blocks that were not final filled every orderer's heap | fixed |
| [B45](B45-heavy-replies.md) | One executor's replies ran a client out of memory, and any member's frame stalled a node | fixed |
| [B46](B46-unchecked-segments.md) | Unchecked segments filled a repairing storage node's heap | fixed |
| [B47](B47-replaced-ledger.md) | A peer that did not read kept each replaced ledger in memory | fixed |
| [B48](B48-link-credential-for-ever.md) | One signature from an HSM connected for ever, and to any network | fixed |
| [B49](B49-statement-memory.md) | A token that only reads killed the gateway with four statements | fixed |
| [B50](B50-long-attribute.md) | Two payment files with a long attribute killed the gateway | fixed |
| [B51](B51-slow-route.md) | Another bank's slow gateway held up every bank file, and had payments expire | fixed |
| [B52](B52-outcome-lookups.md) | One reader stopped every caller's look-ups of outcomes | fixed |
| [B53](B53-route-token-fills-disk.md) | A route's token could fill the disk that the journal is on | fixed |
| [B54](B54-foreign-page-signs-a-route.md) | Another site's page could have a route's leg signed | fixed |
| [B55](B55-follower-ends.md) | `follow` ended on the documented repair, and would have locked an HSM | fixed |
| [B56](B56-valid-files-refused.md) | Three kinds of valid `pain.001` were refused | fixed |
| [B57](B57-totals-and-false-acknowledgements.md) | Serving pieces had no total, and false acknowledgements went unblamed | fixed |
| [B58](B58-hoarding-members.md) | Hoarding members held an honest member for twice the bound | fixed |
| [B59](B59-voters-ignore-back-pressure.md) | Voters did not enforce back-pressure | fixed |
| [B60](B60-liars-stretch-the-deadline.md) | Liars alone stretched the view's deadline | fixed |
| [B61](B61-old-seal.md) | A new client that was shown an old seal paid its deadline twice | fixed |
| [B62](B62-billed-padding.md) | A lying leader billed its padding to an honest lane | fixed |
| [B63](B63-documented-limits.md) | The page of formats gave other limits for a certificate than the code | fixed |
| [B64](B64-fast-clocks-end-holds.md) | Orderers that shared a fast clock ended holds early | fixed |
| [B70](B70-new-journal-of-files-on-a-bare-mount-point.md) | A running gateway made a new journal of bank files while its disk was away | fixed |
| [B75](B75-machine-snapshot.md) | An orderer whose whole machine goes back to a snapshot may vote twice | its harm is fixed |
| [B76](B76-unsent-vote-resent.md) | A fenced orderer sent a stored vote that contradicted one that it had sent | fixed |
| [B80](B80-memory-for-each-view.md) | An orderer's memory grew with the views since the last finalization | fixed |
| [B85](B85-snapshot-of-a-payers-disk.md) | A payer on a snapshot can sign again what the feeds have not shown it | fixed |
| [B86](B86-forgotten-outcomes-that-moved-nothing.md) | A restored journal cannot recover a key or a file that moved nothing | fixed |
| [B95](B95-paid-payment-rejected-for-another-reason.md) | A payment that had been made was rejected as if it had not | fixed |
| [B96](B96-description-forbids-a-members-lane.md) | The gateway's description forbade a batch from a member's own lane | fixed |
| [B110](B110-report-used-twice.md) | The reports of a joint recovery could be used again, to fence an orderer too low | fixed |
| [B111](B111-recovered-passed-for-whole.md) | An orderer passed for whole after a joint recovery that was abandoned | fixed |
| [B125](B125-moved-iban-paid-twice.md) | A payment was made twice after its debtor's IBAN had moved | fixed |
| [B126](B126-names-and-references-fill-the-heap.md) | Payment files could still fill the gateway's heap | fixed |
| [B127](B127-retry-without-evidence.md) | A retry that had no evidence said that nothing was sent | fixed |
| [B128](B128-flood-of-probes.md) | A flood of probes used up the gateway's file descriptors | fixed |
| [B129](B129-pay-help.md) | `pay --help` ended with a stack trace | fixed |
| [B135](B135-replay-met-by-backfill.md) | A backfill that met the background replay left the executor refilling for ever | fixed |
| [B136](B136-snapshot-disowns-blocks.md) | A snapshot disowned the blocks that ran while it was downloaded | fixed |
| [B145](B145-passing-failure-taken-for-damage.md) | A file that failed to open once made a node set a sound disk aside | fixed |
| [B146](B146-absent-piece-stops-node.md) | A storage node that lacked one piece stopped, and waited for its operator | fixed |
| [B147](B147-stranger-floods-a-handshake.md) | A stranger's bytes piled up behind its handshake | fixed |
| [B148](B148-key-store-for-each-node.md) | A client spent a second of its main thread on TLS contexts | fixed |
| [B155](B155-one-account-takes-half.md) | One customer could take half of its member's places for holds | fixed |
| [B156](B156-console-hides-a-post.md) | The console showed a credit, and showed the debit as 0 | fixed |
| [B165](B165-copied-id-passes-for-a-payment.md) | A stranger's copy of an id made a restored gateway say that a key had paid | fixed |
| [B166](B166-another-memo-passes-for-paid.md) | After a restore, `pay` reported next month's file as paid | fixed |
| [B167](B167-restored-read-floor.md) | A restored gateway could show an older state than it had shown before | fixed |
| [B168](B168-restore-unrevokes-tokens.md) | A restore of `gateway/` made revoked tokens valid again | fixed |
| [B169](B169-whole-folder-unrevokes-tokens.md) | A restore of a member's whole folder makes revoked tokens valid again | fixed |
| [B170](B170-forgotten-key-with-its-own-id.md) | A forgotten key whose caller chose the id could pay again under another id | fixed |
| [B175](B175-failed-write-swallowed.md) | The XML writer went on after a failed write | fixed |
| [B180](B180-resumed-from-memory.md) | A storage node that was resumed from a snapshot of its memory stayed `ready` | fixed |
| [B181](B181-ready-before-links-break.md) | A storage node that is resumed from memory says `ready` until its links break | fixed |
| [B185](B185-busy-readers-blamed.md) | A member whose honest processes read at once was said to misbehave | fixed |
| [B190](B190-abandoned-recovery-beside-a-quorum.md) | After an abandoned recovery, the command advised starting an orderer that was fenced too low | fixed |
| [B195](B195-chance-id-passes-for-a-run.md) | `pay` took an ordinary transfer for a run that it had forgotten | fixed |
| [B196](B196-minted-ids-fill-the-journal.md) | Any member could fill another's journal of `pay` | fixed |
| [B197](B197-restored-floor-file.md) | The commands' floor went back with a restore | fixed |
| [B198](B198-another-user-takes-the-count.md) | Another user could keep a journal from noticing a snapshot | fixed |
| [B200](B200-ready-misses-its-five-seconds.md) | `/ready` misses its five seconds | fixed |
| [B220](B220-memory-after-outage.md) | The clients' process grew to tens of gigabytes after an outage | fixed |
| [B221](B221-crowded-lane-without-disperser.md) | A member with many processes got almost nothing saved while its disperser was down | fixed |
| [B240](B240-room-in-the-certificate.md) | Room in the certificate was not reserved, and attacks broke the bound on the wait | fixed |
| [B260](B260-reads-make-the-gateway-unready.md) | One caller's flood of reads made `/ready` say 503 | fixed |
| [B261](B261-large-trees-stall-the-probe.md) | A flood of large JSON trees stalled `/ready` for 7 s | fixed |
| [B270](B270-recovery-outlives-its-gateway.md) | A closed gateway's recovery could open the journal of files again | fixed |
| [B280](B280-unwanted-frames.md) | Replies that nobody had asked for took a client's thread | fixed |
| [B281](B281-watched-backlog.md) | The outcomes of others' transactions filled a slow link with copies | fixed |
| [B282](B282-reads-queue-behind-a-liar.md) | An executor that was never quite late starved a busy reader | fixed |
| [B285](B285-moved-mark-seems-old.md) | A vote mark that came back from elsewhere seemed old | fixed |
| [B286](B286-signer-trouble-costs-links.md) | Trouble with a member's signer cost more links than it had to | fixed |
| [B287](B287-slow-clock-flickers.md) | An executor with a slow clock was `ready` only now and then | fixed |
| [B295](B295-thin-link.md) | A snapshot never arrived over a thin link | fixed |
| [B296](B296-crowded-follower.md) | Timed junk kept a follower from catching up | fixed |
| [B297](B297-repairers-total.md) | The repairers' total was below the chain's pace | fixed |
| [B298](B298-empty-class-cache.md) | The class cache was never made | fixed |
| [B300](B300-restore-to-before-the-first-journal.md) | A folder that went back to before its first journal could pay again | fixed |
| [B301](B301-roots-note-counts-for-nobody.md) | One command by another user made a folder's reads wait until the next boot | fixed |
| [B305](B305-void-proofs-on-a-slow-network.md) | Proofs of void batches were lost on a slow network | fixed |
| [B306](B306-no-snapshot-on-a-slow-network.md) | An executor never took a snapshot once messages took over a second | fixed |
| [B307](B307-seals-too-old-on-a-slow-network.md) | A busy ledger cannot be read when messages take nearly four seconds and storage nodes are down | fixed |
| [B308](B308-liars-spoil-two-turns.md) | Liars still stretched the view's deadline, by spoiling two honest turns each | fixed |
| [B310](B310-one-caller-holds-a-route.md) | One caller could keep every other from a route | fixed |
| [B311](B311-three-tokens-hold-every-place.md) | Three tokens that kept asking held every place for files | fixed |
| [B312](B312-refusals-take-the-processors.md) | Refusals took the processors, and `/ready` missed its five seconds | fixed |
| [B313](B313-disk-of-unknown-size.md) | A disk that tells no size was taken for full | fixed |
| [B315](B315-restarted-voters-refuse-honest-leaders.md) | Voters that restarted while execution was out refused honest leaders | fixed |
| [B316](B316-queue-under-empty-blocks.md) | Restarted orderers overlooked a queue that lay under many empty blocks | fixed |
| [B325](B325-copies-of-pages-fill-a-slow-link.md) | Copies of feeds' pages fill a slow link | fixed |
| [B326](B326-ready-is-late-beside-strangers.md) | `/ready` misses its five seconds beside strangers on a starved machine | fixed |
| [B330](B330-killed-command-still-holds-the-folder.md) | A killed `pay` makes the gateway report a failed journal | fixed |
| [B331](B331-stack-trace-on-sigterm.md) | A node that is probed while it stops logs a stack trace | fixed |
| [B340](B340-a-lone-dear-batch.md) | Junk kept out a lone batch that scattered junk had made dear | fixed |
| [B341](B341-a-burst-stretches-the-deadline.md) | A burst makes honest leaders late, and ten stalling leaders then get a stretched deadline | fixed |
| [B350](B350-leader-waits-for-a-nullified-block.md) | A leader waited for a block that it did not have to extend | fixed |
| [B351](B351-voters-fetch-a-liars-block.md) | Honest turns failed while a liar's block was fetched | fixed |
| [B360](B360-another-user-takes-a-note.md) | Another user could keep an orderer from noticing a restore, and nothing said so | fixed |
| [B380](B380-copies-fill-an-audits-link.md) | Copies of blocks and pieces filled an audit's slow link | fixed |
| [B381](B381-the-console-fills-a-slow-link.md) | The console's requests for blocks filled a slow link | fixed |
| [B382](B382-heavy-lane-on-a-slow-network.md) | One heavy lane stops reads when messages take nearly four seconds | fixed |
| [B383](B383-reads-behind-results-on-a-narrow-link.md) | On a narrow link, some reads behind a backlog still time out | fixed |
| [B390](B390-one-caller-with-two-routes.md) | One caller with several routes could keep every other from one | fixed |
| [B391](B391-file-with-many-routes.md) | A file that needed five routes' owners was refused for ever | fixed |
| [B392](B392-probes-beside-reads.md) | Strangers' probes beside a flood of reads made `/ready` say 503 | fixed |
| [B393](B393-reads-keep-the-thread.md) | Members' reads could keep an executor's thread for a second at a time | fixed |
| [B400](B400-copies-of-native-code.md) | Every killed gateway or command left 17 MB in the temporary folder | fixed |
| [B401](B401-quick-old-offer.md) | One quick liar kept an executor from its snapshot on a slow network | fixed |
| [B402](B402-fast-clock-after-an-outage.md) | After a short outage, a client with a fast clock dated its batches up to 24 s ahead | fixed |
| [B403](B403-floods-of-outcomes.md) | Floods of `Outcomes` or `PiecesWanted` were read as fast as they came | fixed |
| [B404](B404-runs-read-again.md) | Lying leaders could have a run of nullified views read from disk again and again | fixed |
| [B405](B405-fast-clock-hides-outcomes.md) | A fast clock let liars hide an outcome for most of a minute | fixed |
| [B420](B420-recovered-orderers-name-an-old-tip.md) | After a joint recovery, a quorum of orderers named the tip of their backups | fixed |
| [B421](B421-resumed-executor-in-a-survey.md) | An executor that was resumed from memory passes for caught up in a survey | fixed within the fault model |
| [B422](B422-disk-from-before-a-recovery.md) | An orderer's disk from before a recovery served a rival final block | fixed |
| [B430](B430-slow-checks-did-not-stretch-the-deadline.md) | Slow checks of signatures no longer stretched the deadline | fixed |
| [B431](B431-dropped-read-never-asked-again.md) | A read that every executor had dropped was not asked again in time | fixed |
| [B440](B440-an-earlier-word-outlasts-the-first-journal.md) | An earlier word that a folder is new outlasted its first journal | fixed |
| [B441](B441-copies-of-refusals-fill-a-slow-link.md) | Copies of pages of refusals filled a slow link | fixed |
| [B442](B442-a-recovery-reads-all-refusals-again.md) | After each timeout a recovery read all the refusals again, and more | fixed |
| [B450](B450-a-forgery-wastes-forwarded-pieces.md) | One forged piece wasted the true ones that were forwarded with it | fixed |
| [B451](B451-an-old-total-makes-pages-short.md) | An old total of a feed made long pages count as short | fixed |
| [B452](B452-heavy-lanes-on-a-slow-network.md) | Several heavy lanes stop reads when messages take nearly four seconds | fixed |
| [B453](B453-reads-in-a-full-queue.md) | On 1 Mbit/s, reads behind a backlog time out in the link's own queue | fixed |
| [B460](B460-liars-starve-a-pin.md) | On a slow disk, liars' pins kept a snapshot from ever arriving | fixed |
| [B461](B461-copies-that-were-asked-for.md) | A client slowed an honest executor's link for copies that it had asked for | fixed |
| [B470](B470-full-blocks-never-final.md) | Full blocks were neither finalized nor nullified, turn after turn | fixed |
| [B490](B490-probe-joins-a-dying-read.md) | A probe got 503 at once if the read that it joined timed out | fixed |
| [B491](B491-strangers-refuse-preflights.md) | A stranger could lock out pages that had a good token, and probes of `/ready/` | fixed |
| [B500](B500-a-run-with-no-manifest.md) | `pay` paid a file again if the journal had its run and the run's manifest was missing | fixed |
| [B501](B501-an-edited-payer-after-a-restore.md) | After a restore, `pay` paid a row again if its payer was edited | fixed |
| [B502](B502-a-journal-that-was-stood-in-for.md) | A journal that came back after another had stood in for it paid again | fixed |
| [B503](B503-restore-to-before-the-gateways-first-start.md) | A folder that went back to before its gateway's first start paid a key twice | fixed |
| [B504](B504-a-settled-transaction-with-no-entry.md) | After a restore, a key that had defined an asset was answered `refused:already-exists` | fixed |
| [B505](B505-two-routes-with-one-key.md) | A file that took two routes of one owner could never be paid | fixed |
| [B506](B506-reference-without-a-locale.md) | With no locale, a reference was garbled and signed | fixed |
| [B507](B507-a-repeat-dated-ahead.md) | A repeat of a paid payment was called another payment | fixed |
| [B508](B508-the-word-for-a-journal-that-exists.md) | The word that a folder is new vouched for the loss of a journal that existed | fixed |
| [B509](B509-no-note-under-systemd.md) | Under the shipped systemd unit an orderer kept no note of its vote mark, and restored folders forked the chain | fixed |
| [B510](B510-named-block-passed-over.md) | A joint recovery replaced a final block that the survey had named | fixed |
| [B511](B511-nothing-sent-for-a-lost-run.md) | After a restore, `pay` said "nothing sent" of a run that had been sent and refused | fixed |
| [B512](B512-a-refusal-becomes-a-repeat.md) | After a restore, a forgotten file's `AM04` became `AM05` | fixed |
| [B513](B513-a-copy-at-another-path.md) | A copy of an orderer's folder that was started from another path passed for current | fixed |
| [B514](B514-vouching-for-an-old-mark.md) | An operator could vouch for a folder whose vote mark the machine knew to be old | fixed |
| [B515](B515-up-deletes-a-folder.md) | `up` deleted a folder named `example` that it had not made | fixed |
| [B516](B516-emptied-disk-stays-ready.md) | A node whose files were deleted under it stayed `ready` | fixed |
| [B517](B517-mounted-disk-not-noticed.md) | Orderers never noticed that their disk had been mounted | fixed |
| [B518](B518-an-audit-waits-for-dropped-answers.md) | `audit` failed on a healthy ledger of full batches | fixed |
| [B519](B519-a-forgotten-msgid.md) | After a restore, another file took a forgotten `MsgId`, and the file that had paid was rejected | fixed |
| [B525](B525-bridged-finalization-forgotten.md) | A node left out of a survey a block that it had seen final | fixed |
| [B526](B526-interrupted-recover.md) | An interrupted `node recover` refused good data | fixed |
| [B540](B540-a-repeat-raises-no-floor.md) | A report that rejected a repeat raised no floor | fixed |
| [B550](B550-abandoned-recovery-left-a-quorum-armed.md) | An abandoned recovery left a quorum ready to fork the chain | fixed |
| [B551](B551-given-up-blocks-in-other-layers.md) | An honest executor was convicted for a block that a recovery gave up | fixed |
| [B552](B552-a-log-cut-under-load.md) | A log that was cut under load went on taking confirmed writes | fixed |
| [B553](B553-a-close-drops-a-lost-log.md) | An orderly stop threw away what a deleted log had held | fixed |
| [B554](B554-short-pages-queue-after-a-pause.md) | After a pause, short pages of many feeds queued one behind another | fixed |
| [B555](B555-an-earlier-journal-of-keys-comes-back.md) | A journal of keys that came back after a new one was made paid a key twice | fixed |
| [B556](B556-one-run-name-in-two-folders.md) | A member's second folder could not pay under a run's name that the first had used | fixed |
| [B557](B557-a-stand-in-behind-a-link.md) | A stand-in behind a symbolic link, or of another user, went unnoticed | fixed |
| [B558](B558-a-postponed-payment-was-sent.md) | A file that put off a pending payment had it paid at once | fixed |
| [B559](B559-a-file-named-unfinished.md) | Any file named `unfinished` let `up` delete a user's files | fixed |
| [B565](B565-payers-wait-in-the-read-queue.md) | On a slow network, two bulks keep a gateway from signing anything | fixed |
| [B566](B566-report-on-a-backup-without-a-mark.md) | A report on a backup without a vote mark made the original orderer old | fixed |
| [B567](B567-an-audit-gives-up-while-pieces-come.md) | `audit` gave up on a slow link while pieces were still coming | fixed |
| [B568](B568-a-jump-in-delay.md) | The chain stops for over 30 s after a jump in delay | fixed |
| [B569](B569-turns-to-be-signed-alone.md) | Dear junk uses up an honest lane's turns to be signed alone | fixed |
| [B570](B570-two-layouts-of-ids.md) | Two builds with different layouts of ids opened each other's journals, and paid twice | fixed |
| [B571](B571-an-older-record-of-a-paid-file.md) | After two copies were restored in turn, a file that had paid stayed rejected | fixed |
| [B572](B572-check-of-a-forgotten-file.md) | `--check` said that a forgotten file, which had paid, would be signed | fixed |
| [B573](B573-two-payments-with-one-id.md) | Two payments of one file could get the same id, and one was rejected | fixed |
| [B574](B574-a-report-that-did-not-cancel.md) | A new report did not always cancel an abandoned recovery | fixed |
| [B575](B575-the-gateway-refuses-its-own-journal.md) | The gateway refused the only journal that had paid | fixed |
| [B576](B576-more-paths-to-one-folder.md) | Two more stand-ins behind a symbolic link went unnoticed | fixed |
| [B577](B577-a-flipped-kind-of-record.md) | One flipped bit made the opening of a store spin for ever | fixed |
| [B578](B578-a-stack-trace-for-a-damaged-blob.md) | `pay` printed a stack trace for a damaged journal | fixed |
| [B579](B579-a-cut-inside-a-write.md) | A log that was cut inside the write that was being synced passed for whole | fixed |
| [B580](B580-a-damaged-choice-of-journal.md) | A damaged `journal.chosen` kept a sound gateway from starting | fixed |
| [B581](B581-garbage-across-a-block.md) | Garbage across two blocks of a log still made the opening spin | fixed |
| [B582](B582-no-journal-was-chosen.md) | An earlier journal of keys was accepted while the present one had signed nothing new | fixed |
| [B583](B583-a-trial-at-the-same-path.md) | A gateway is refused at a path where a trial has paid since its start | fixed |
| [B590](B590-vouching-after-an-abandoned-recovery.md) | An abandoned recovery let an operator vouch for restored data | fixed |
| [B595](B595-an-earlier-build-connects.md) | An earlier build, with another layout of ids, could pay on a new ledger | fixed |
| [B600](B600-a-folder-above-the-working-one.md) | `pay --dir ..` missed a stand-in behind a symbolic link, and paid twice | fixed |
| [B601](B601-an-old-rejection-in-a-pending-file.md) | During a recovery, a pending file showed `RJCT` for a payment that it had paid | fixed |
| [B602](B602-one-msgid-in-one-second.md) | A paid file got `DU01`, because another folder had used its `MsgId` in the same second | fixed |
| [B610](B610-no-folder-for-the-mark.md) | An orderer without `mark/` stayed halted, even after the folder was made | fixed |
| [B615](B615-a-key-that-has-paid-expires.md) | After two copies were restored in turn, a key that had paid was answered `expired` | fixed |
| [B616](B616-a-forgotten-payment-by-a-spent-route.md) | A forgotten payment that had settled was rejected because its route had run low | fixed |
| [B620](B620-an-old-disk-under-a-running-orderer.md) | A running orderer took up its disk from before a recovery | fixed |
| [B621](B621-a-file-paid-by-a-stand-in.md) | `pay` paid a CSV twice when its own journal came back after a stand-in | fixed |
| [B622](B622-deleted-files-under-a-node.md) | A node whose files were deleted under it made neither its note nor its lock again | fixed |
| [B623](B623-a-hung-disk-and-ready.md) | An orderer whose disk hung stayed `ready` | fixed |
| [B625](B625-a-note-of-no-journal.md) | An idle gateway's note of "no journal" let an earlier journal of keys start | fixed |
| [B626](B626-an-unused-new-journal.md) | The only journal of keys that had paid was refused after an unused new one | fixed |
| [B627](B627-two-journals-with-one-fingerprint.md) | Another gateway's payment under an equal key could pass for a gateway's own | fixed |
| [B630](B630-a-cut-answer-looked-whole.md) | An answer of the gateway that was cut short looked whole | fixed |
| [B631](B631-a-part-of-a-forgotten-file.md) | A part of a forgotten file does not get `DU01` | fixed |
| [B635](B635-a-lost-round-of-echoes.md) | A stall and a reset leave a deadline of 14 s on a perfect network | fixed |
| [B636](B636-steady-reads-at-a-far-gateway.md) | A far gateway that also serves 12 reads a second settles nothing | fixed |
| [B637](B637-hedges-on-a-narrow-link.md) | With thirteen executors, bursts of reads can swamp a narrow link | fixed |
| [B640](B640-two-processes-behind-full-blocks.md) | A member with two processes waits behind full blocks | fixed |
| [B645](B645-a-key-used-elsewhere-was-missed.md) | Another journal's payment was missed if the retry could not be signed, and its refusal was always missed | fixed |
| [B646](B646-a-stopping-gateway-blamed-itself.md) | A gateway that was being stopped answered `internal`, or logged that its journal had failed | fixed |
| [B650](B650-paid-by-number-then-a-moved-iban.md) | A payment that was made by number was made again once its debtor's IBAN had moved | fixed |
| [B651](B651-another-name-for-a-bank.md) | A paid file got `DU01` when it was sent again with another name for a bank | fixed |
| [B652](B652-forgotten-by-number-then-a-moved-iban.md) | A forgotten payment by number is made again by an IBAN that has moved | fixed |
| [B655](B655-report-claimed-a-cancelling.md) | `node report` said that a recovery was cancelled although it could not cancel it | fixed |
| [B656](B656-executor-on-a-given-up-chain.md) | An executor was `ready` on a chain that a recovery had given up, and was then convicted | fixed |
| [B660](B660-two-ways-round-a-rival-run.md) | `pay` still paid twice after a stand-in, if the file was edited or only the journal was restored | fixed |
| [B661](B661-a-restore-beside-a-follower.md) | `pg_restore --clean` beside a running follower doubled every row | fixed |
| [B662](B662-one-target-beside-the-link.md) | `pay --dir ../folder` paid twice if only one of a link's targets lay beside the link | fixed |
| [B663](B663-entries-restored-without-their-cursor.md) | Entries that are restored without their cursor stop the follower | fixed |
| [B664](B664-a-working-folder-that-becomes-a-link.md) | A stand-in is missed if the working folder was no link at first | fixed |
| [B665](B665-a-caught-holder-is-not-replaced.md) | A holder that one fetch had caught was not replaced in the others | fixed |
| [B666](B666-a-backlog-behind-silent-holders.md) | After a stall, a flood's backlog takes longer to run than the bound allows | fixed |
| [B670](B670-a-garbled-row-that-was-paid.md) | `pay` ended with 2 for a paid file whose paid rows were garbled | fixed |
| [B671](B671-two-large-files-share-a-tag.md) | A large file with nothing in common with a forgotten one escaped `DU01` | fixed |
| [B672](B672-advice-that-pays-a-run-again.md) | `pay` advised an earlier run's name for a run that was half paid | fixed |
| [B673](B673-equal-codes-of-two-banks.md) | A number at another bank was paid to a stranger in the ledger | fixed |
| [B675](B675-a-late-check-of-a-forwarded-piece.md) | The simulator took a late check of a forwarded bad piece for an unjust blame | fixed |
| [B676](B676-given-up-blocks-in-the-index.md) | An executor's index kept the entries of blocks that a recovery had given up | fixed |
| [B680](B680-an-attestation-of-a-given-up-block.md) | An attestation of a block that a recovery gave up can convict an honest executor | fixed |
| [B681](B681-one-number-in-two-clearing-systems.md) | Two banks with one number in different clearing systems were taken for one | fixed |
| [B682](B682-advice-names-another-months-run.md) | After a restore, `pay` advised another month's run for a half-paid file | fixed |
| [B683](B683-one-run-advised-among-several.md) | `pay` still chose one run where several had paid rows of a file | fixed |
| [B684](B684-two-gaps-in-the-list-of-runs.md) | `pay`'s list of runs was cut short, and rows that are alike hid a run from it | fixed |
| [B700](B700-a-warning-about-hardware-addresses.md) | Every node and command printed a needless warning where no interface has a hardware address | fixed |
| [B710](B710-refusals-behind-a-silent-peer.md) | One silent peer made each refusal cost a second of state sync | fixed |
| [B740](B740-two-spellings-of-a-key.md) | Two spellings of an idempotency key paid twice | fixed |
| [B741](B741-the-servers-defaults-changed-requests.md) | The HTTP server's defaults changed what a request meant | fixed |
| [B742](B742-accounts-opened-at-once.md) | Of 32 accounts that were opened at once, 31 were refused | fixed |
| [B750](B750-a-bank-of-the-same-name.md) | A number at a bank of the same name was paid to a stranger in the ledger | fixed |
| [B751](B751-next-months-rent-was-paid.md) | A new payment that reused an `EndToEndId` was told that it had been paid | fixed |
| [B760](B760-amounts-that-read-two-ways.md) | An amount that could be read in two ways was guessed | fixed |
| [B761](B761-runs-that-paid-twice.md) | `pay` paid a file twice, by a second folder or by a wrong guess | fixed |
| [B770](B770-a-parcel-watched-while-it-was-filled.md) | Transfers that joined a parcel after a late absence never got an outcome | fixed |
| [B771](B771-a-password-in-an-error.md) | `follow` printed the password of a malformed URL, and took mistakes for outages | fixed |
| [B780](B780-executors-frames-too-large.md) | After a recovery, orderers refused the executors' chain as too large | fixed |
| [B781](B781-cancellations-not-logged.md) | The cancellation of a bank file was in no log of signatures | fixed |
| [B782](B782-a-class-name-in-a-routine-line.md) | `follow` printed a Java class's name for an ordinary outage | fixed |
| [B783](B783-tokens-on-slow-links.md) | On very slow links a gateway serves no token | fixed |
| [B800](B800-a-gateway-restarted-for-ever.md) | systemd would restart for ever a gateway whose genesis is of another protocol | fixed |
| [B801](B801-ready-though-no-token-is-served.md) | `/ready` was 200 while every token got 503 | fixed |
| [B802](B802-a-revoked-token-rejected-payments.md) | A revoked token could take a `MsgId`, and reject pending payments | fixed |
| [B803](B803-a-slash-in-a-name.md) | A paid key with a slash read as unused, and another key was cancelled in its place | fixed |
| [B804](B804-a-header-joined-with-no-space.md) | A key that a proxy had joined with itself was another key | fixed |
| [B820](B820-one-key-of-two-old-gateways.md) | A key that two gateways of 0.2.0 had used kept only one of its answers | fixed |
| [B821](B821-up-gave-up-on-an-unanswered-payment.md) | `up` failed if 0.2.0 had been killed with a payment unanswered | fixed |
| [B822](B822-a-forgotten-refusal-was-paid.md) | A row that 0.2.0 had had refused was signed again unasked | fixed |
| [B823](B823-old-runs-imported-late-or-in-part.md) | An old run could lose its name, or move to other keys | fixed |
| [B824](B824-old-keys-that-name-an-id.md) | An old key that named the caller's own id could be cancelled after it had paid | fixed |
| [B840](B840-a-lost-log-named-its-tip.md) | An executor with a lost log named an old tip to readers | fixed |
| [B841](B841-holders-waited-on-a-given-up-branch.md) | After a recovery, holders waited until the new chain was as high as the one given up | fixed |
| [B842](B842-two-branches-on-one-orderer.md) | A recovery after a fork joined two branches on the orderers' disks | fixed |
| [B843](B843-the-survey-named-no-absent-executor.md) | The survey did not say which executors to keep stopped | fixed |
| [B844](B844-a-floor-from-a-given-up-branch.md) | One lying executor could raise a reader's floor out of reach | fixed |
| [B845](B845-a-header-taken-for-a-piece.md) | The simulator's checker took a batch's header for its piece | fixed |
| [B850](B850-a-cache-from-another-copy.md) | A key cache from another copy of the ledger hid keys | fixed |
| [B851](B851-intact-before-the-sync.md) | A holder called itself intact before a piece was synced | fixed |
| [B860](B860-fresh-seal-from-retired-keys.md) | Retired keys could answer a new client before the handover | fixed |
| [B861](B861-console-without-addresses.md) | The console showed every newcomer as down | fixed |
| [B870](B870-late-receipts-made-more-work.md) | Late receipts made more work, and so more late receipts | fixed |
| [B871](B871-expired-ids-held-up-new-transfers.md) | After a long outage, expired ids held up new transfers | fixed |
| [B872](B872-void-blocks-closed-the-spare.md) | Blocks of void batches closed the spare for two seconds | fixed |
| [B910](B910-a-seated-node-without-an-address.md) | A newcomer could take its seat with no address | fixed |
| [B911](B911-reads-waited-for-the-holders.md) | Reads waited a round trip for the holders every 30 s | fixed |
| [B912](B912-a-hider-was-asked-first-again.md) | An executor that hid results was asked first again | fixed |
| [B930](B930-ready-before-a-second-fence.md) | An orderer said `ready` just before a boundary fenced it again | fixed |
| [B940](B940-a-liar-that-crashes-after-the-first-epoch.md) | The lie `false-root` crashed its teller after the first epoch | fixed |
| [B941](B941-a-leaver-is-blamed-for-a-late-answer.md) | A leaver was blamed for a late answer | fixed |
| [B942](B942-a-gateway-that-missed-its-executors-leaving.md) | A gateway that missed the replacement of all executors never paid again | fixed |
| [B950](B950-recovery-under-the-founders-committees.md) | No joint recovery once a seat is vacant or a layer has been resized | fixed |
| [B951](B951-charter-for-an-ended-epoch.md) | A member could read and sign a charter for an epoch that had begun | fixed |
| [B952](B952-draft-that-could-never-be-pending.md) | A draft could never become pending | fixed |
| [B953](B953-index-setting-in-the-leavers-folder.md) | `node start --index` had no effect on a replaced executor | fixed |
| [B954](B954-local-network-without-its-directory.md) | A local network was unusable without its file `directory` | fixed |
| [B955](B955-handovers-outgrow-the-gateways-limits.md) | Handovers outgrew the gateway's limits | fixed |
| [B956](B956-amend-waits-for-larger-heaps.md) | `amend` never finished adding an executor | fixed |
| [B970](B970-block-0-under-a-later-charter.md) | Block 0 was rebuilt under a later charter | fixed |
| [B971](B971-handovers-outside-the-schema.md) | Proofs of later epochs did not fit the gateway's schema | fixed |
| [B1020](B1020-forced-plan-outvotes-an-attester.md) | A forced plan gave up blocks that an honest executor had attested | fixed |
| [B1021](B1021-claims-judged-by-a-later-epoch.md) | A restarted executor judged one block's claims by a later epoch's keys | fixed |
| [B1040](B1040.md) | A chunk waited a whole timeout for each silent peer | fixed |
| [B1060](B1060-spare-in-debt.md) | A lowered capacity could hold up reserved batches | fixed |
| [B1061](B1061-reports-on-a-full-link.md) | A member with a full link kept to the shortcut, and its reads timed out | fixed |
| [B1100](B1100-a-liar-that-died-at-an-opening-block.md) | The lie `uncertified` crashed its teller at an opening block, unnoticed | fixed |
| [B1120](B1120-ready-before-listing-files.md) | An orderer said that it was ready before it had looked for its files | fixed |
| [B1140](B1140-damaged-copy-fills-the-disk.md) | A node on a disk that was over half full could not repair itself | fixed |
| [B1160](B1160-recovery-retires-needed-leavers.md) | A recovery retired leavers that still had the only pieces | fixed |
| [B1161](B1161-up-waits-for-lost-orderers.md) | `up` waited for orderers that could never come back | fixed |
| [B1162](B1162-repeated-plan-claims-a-proof.md) | A plan that repeated a forced one was called proven | fixed |
| [B1163](B1163-new-member-cannot-offer-a-node.md) | A new member was told that it was none | fixed |
| [B1164](B1164-enacted-charter-called-stale.md) | `charter submit` called a charter refused that it had just enacted | fixed |
| [B1180](B1180-a-restart-forgot-a-wrong-pack.md) | A restart made a holder with a wrong pack `ready` | fixed |
| [B1181](B1181-a-restored-database-swept-unread.md) | A restored database deleted its pieces in favour of packs that it had not read | fixed |
| [B1182](B1182-a-foreign-file-passed-the-scrubber.md) | Another node's file passed an executor's scrubber for ever | fixed |
| [B1183](B1183-a-key-used-twice-across-a-checkpoint.md) | An audit from a checkpoint passed although the member had used a key twice | fixed |
| [B1184](B1184-a-sector-costs-unconverted-history.md) | One bad sector cost all the history that a node had not converted | fixed |
| [B1260](B1260-gateway-on-a-secret.md) | A gateway refused a read-only secret as its folder | fixed |
| [B1261](B1261-statements-without-text-in-aqbanking.md) | AqBanking imported entries without their text | fixed |
| [B1262](B1262-csv-messages-without-a-cause.md) | Some CSV files were refused without their cause | fixed |
| [B1295](B1295-a-busy-liar-ends-no-round.md) | One busy liar kept a request from ever being repeated | fixed |
| [B1296](B1296-a-batch-overtook-a-held-one.md) | At half pace a batch overtook the full one before it | fixed |
| [B1297](B1297-a-recovery-that-no-member-would-sign.md) | A chaos run drafted a recovery that no member would sign | fixed |
| [B1298](B1298-a-newcomer-that-asks-like-a-voter.md) | Orderers blamed an honest newcomer | fixed |
| [B1299](B1299-an-amendment-that-came-too-soon.md) | A chaos run waited for an amendment that every node had refused | fixed |
| [B1300](B1300-a-liars-second-proposal.md) | A checker held a liar's proposal against the seat's honest owner | fixed |
| [B2001](B2001-a-view-that-no-vote-can-have.md) | One unsigned message from one orderer made every executor exit | fixed |
| [B2002](B2002-an-opening-block-without-its-finalization.md) | One lying executor halted the ledger at a change of epoch | fixed |
| [B2003](B2003-offered-route-pays-from-own-account.md) | An offered route paid out of the paying bank's own account | fixed |
| [B2004](B2004-assembler-swaps-an-issuer.md) | The ceremony's assembler could take a member's deposit | fixed |
| [B2005](B2005-send-token-stops-all-payments.md) | A token that may only send stopped all of a gateway's payments | fixed |
| [B2006](B2006-lapsed-bulk-stops-all-payments.md) | A bulk whose `not_after` passed stopped all of a gateway's payments | fixed |
| [B2007](B2007-a-charter-that-nothing-could-overtake.md) | A charter with the greatest deadline blocked every later one | fixed |
| [B2008](B2008-draft-under-a-bystanders-origin.md) | A drafter could cancel the signer's other payment, by the draft's origin | fixed |
| [B2009](B2009-proof-of-absence-shows-a-neighbour.md) | A token for one account read other customers' holds | fixed |
| [B2010](B2010-revoke-on-a-fast-clock.md) | `token revoke` on a fast clock returned while a replica still signed | fixed |
| [B2011](B2011-ibans-filled-the-gateways-heap.md) | With a large `ibans.csv`, look-ups made the gateway run out of memory | fixed |
| [B2012](B2012-a-pending-charter-hidden-from-status.md) | One member could hide a pending charter from `status` | fixed |
| [B2013](B2013-no-warning-in-a-recovery.md) | `recovery read` did not warn of a stranger's key in the signer's name | fixed |
| [B2014](B2014-route-balance-and-metrics-leak.md) | A limited token found a route's balance, and a revoked one read `/metrics` | fixed |
| [B2030](B2030-typescript-believed-any-receipt-for-a-key.md) | A proxy could give TypeScript a false final answer for a key | fixed |
| [B2031](B2031-half-read-cache-of-a-rehearsal.md) | A rehearsal's half-read key cache made an unpaid bulk look settled | fixed |
| [B2032](B2032-half-paid-bulk-called-corrected.md) | A partly paid bulk was answered `corrected` | fixed |
| [B2033](B2033-slow-clock-calls-a-paid-key-a-mistake.md) | A replica with a slow clock answered a settled key with `corrected` | fixed |
| [B2034](B2034-pays-after-corrected.md) | A gateway paid after its sibling had said `corrected` | fixed |
| [B2035](B2035-exit-2-for-what-was-paid.md) | Exit code 2, "no try has sent anything", for what was paid | fixed |
| [B2036](B2036-a-jvm-that-cannot-start.md) | Exit code 1 for a settled payment whose JVM could not start | fixed |
| [B2037](B2037-two-tries-of-one-id.md) | Two tries of one id left the folder saying `refused:conflict` for a hold that it had placed | fixed |
| [B2038](B2038-renewing-a-paid-id.md) | `trade renew` renewed a draft whose id had paid | fixed |
| [B2039](B2039-a-paid-payment-got-ed05.md) | A routed payment that another file had just paid was reported as failed | fixed |
| [B2040](B2040-reads-missed-saved-payments.md) | Reads missed saved payments | fixed |
| [B2041](B2041-retried-bulk-refused-as-no-route.md) | A retried bulk's transfers were refused though their route had the money | fixed |
| [B2042](B2042-one-owner-declines-for-all.md) | One bank's refusal ended a bulk's transfers into every other bank | fixed |
| [B2043](B2043-a-replicas-lack-is-final.md) | A replica that lacked a key or a route refused for good what its sibling would pay | fixed |
| [B2044](B2044-counts-of-another-height.md) | A run's counts were not those of the height that they named | fixed |
| [B2045](B2045-openings-with-own-ids.md) | Openings with their own ids got `already-exists` through two replicas | fixed |
| [B2046](B2046-typescript-cancelled-and-dot-keys.md) | TypeScript never answered for a cancelled key, and took the key `..` for unused | fixed |
| [B2047](B2047-stalled-signer-outlasts-timeout.md) | A stalled signer held keyed calls past their timeouts, and they then paid | fixed |
| [B2048](B2048-java-calls-that-never-end.md) | Java calls never ended after a rejected task, or on a closed runtime | fixed |
| [B2049](B2049-large-request-at-a-busy-gateway.md) | A request of nearly 8,192 bytes got `unanswered` at a busy gateway | fixed |
| [B2050](B2050-ready-without-storage.md) | `/ready` was 200 while nothing could be paid, and a stream fell silent | fixed |
| [B2060](B2060-a-query-deleted-the-damaged-copy.md) | A database that was set aside was deleted within seconds, with gigabytes free | fixed |
| [B2061](B2061-an-unopenable-file-was-replaced.md) | A sound file that could not be opened was replaced by an empty one | fixed |
| [B2062](B2062-ready-with-a-damaged-pack.md) | A holder said `ready` with an empty pack | fixed |
| [B2063](B2063-a-replay-met-lost-results.md) | An executor that lost a file during a replay exited, and again at every start | fixed |
| [B2064](B2064-copy-shares-its-originals-ports.md) | A payment in a stopped local ledger ran on its copy | fixed |
| [B2065](B2065-copy-shares-moved-data.md) | A copy of a local ledger wrote into the original's databases | fixed |
| [B2066](B2066-a-sector-that-cannot-be-read.md) | A sector that could not be read was never mended | fixed |
| [B2067](B2067-sound-key-cache-deleted.md) | A sound key cache was deleted | fixed |
| [B2068](B2068-inspect-read-the-wrong-data.md) | `inspect` found no damage in the wrong folder, or in another seat's pack | fixed |
| [B2069](B2069-an-executors-loss-raised-no-alert.md) | An executor's lost or old disk raised no alert | fixed |
| [B2070](B2070-down-in-a-renamed-folder.md) | `down` stopped nothing if the folder had been renamed | fixed |
| [B2071](B2071-complete-was-never-taken-back.md) | A leaver was called retired while its successors lacked a volume | fixed |
| [B2072](B2072-lost-key-files-were-not-rebuilt.md) | Key files that all executors had lost were not rebuilt | fixed |
| [B2073](B2073-ready-on-the-losing-branch.md) | During a fork, a holder said `ready` without pieces that it had signed for | fixed |
| [B2090](B2090-next-months-file-was-called-settled.md) | Next month's pain.001 got last month's ACSC, and was not paid | fixed |
| [B2091](B2091-a-removed-row-was-paid.md) | A row that an edit had removed was paid when the old file was retried | fixed |
| [B2092](B2092-amounts-with-two-readings.md) | CSV amounts were misread, and a row above the header was skipped | fixed |
| [B2093](B2093-a-quote-swallowed-rows.md) | A quote in a memo swallowed the next rows | fixed |
| [B2094](B2094-a-giro-number-debited-a-stranger.md) | A debtor's giro number debited a stranger's account | fixed |
| [B2095](B2095-follow-left-a-hole.md) | `follow` left a hole for good, and said that it lacked nothing | fixed |
| [B2096](B2096-payments-of-0.2.0-were-made-again.md) | Two kinds of payment of 0.2.0 were made again after the upgrade | fixed |
| [B2097](B2097-a-rounded-account-paid-a-neighbour.md) | A spreadsheet's rounding of an account paid its neighbour | fixed |
| [B2098](B2098-a-sorted-file-was-another.md) | A settled pain.001 was rejected if it was sorted anew, or had a new PmtInfId | fixed |
| [B2099](B2099-a-check-said-rjct.md) | `pay --check` reported RJCT, and the same file then paid | fixed |
| [B2100](B2100-paid-an-hour-early.md) | A timed payment was made early when summer time ended | fixed |
| [B2101](B2101-exit-0-without-the-output.md) | Exit code 0 with an old or cut report | fixed |
| [B2102](B2102-json-without-its-object.md) | `--json` printed nothing for a usage error, and the JVM's warnings went ahead of it | fixed |
| [B2103](B2103-follow-exited-in-a-restore.md) | `follow` exited during a `pg_restore` | fixed |
| [B2104](B2104-a-report-changed-a-padded-id.md) | A pain.002 changed an id that had spaces at its end | fixed |
| [B2105](B2105-import-after-a-local-upgrade.md) | After a local upgrade, 44 of 45 members could never import accounts | fixed |
| [B2106](B2106-generated-clients.md) | Clients that were generated from `openapi.json` misread numbers, or did not compile | fixed |
| [B2120](B2120-lost-blocks-below-a-gap.md) | Recovering from a fork made every orderer exit | fixed |
| [B2121](B2121-holds-of-a-removed-member.md) | No command or gateway could release a hold of a removed member | fixed |
| [B2122](B2122-a-gateway-after-a-rotation.md) | An installed gateway never started after its member's key was rotated | fixed |
| [B2123](B2123-a-settled-draft-after-a-removal.md) | A settled draft could not be read once a member that signed it was removed | fixed |
| [B2124](B2124-a-small-heap-went-unsaid.md) | An executor entered an epoch with too small a heap, and nothing said so | fixed |
| [B2125](B2125-clients-asked-no-orderer.md) | A client that reached only orderers never found moved nodes | fixed |
| [B2126](B2126-an-overtaken-newcomer-could-not-start.md) | A newcomer could not start again after its charter was overtaken | fixed |
| [B2127](B2127-a-second-charter-displaced-signatures.md) | Nodes forgot a member's signatures when it submitted another amendment | fixed |
| [B2128](B2128-a-stale-folder-denied-a-member.md) | A folder that had not seen an admission denied that member for ever | fixed |
| [B2129](B2129-thin-batches-use-up-a-reservation.md) | At a small capacity, waits outlast the outage that began them | fixed |
| [B2150](B2150-warm-up-with-four-seconds-to-spare.md) | `TrialIT` failed by chance, since a shared warm-up had four seconds to spare | fixed |
| [B2151](B2151-a-charter-refused-for-coming-early.md) | Newcomers waited for ever for a charter that no node had taken | fixed |
| [B2152](B2152-an-honest-newcomer-was-blamed.md) | Orderers blamed an honest newcomer | fixed |
| [B2153](B2153-a-simulated-charter-refused-as-unsafe.md) | A chaos run failed on its own amendment, which was refused as `unsafe-layer` | fixed |
| [B2154](B2154-orderers-exited-at-a-fork.md) | Orderers exited when they saw a fork | fixed |
| [B2200](B2200-a-forgotten-stop.md) | A recovery that was not forced lost a saved transfer | fixed |
| [B2201](B2201-a-newcomer-that-stopped-all-storage.md) | One empty message from a newcomer made every storage node exit | fixed |
| [B2202](B2202-signing-overwrote-a-draft.md) | `trade sign` wrote an old draft over a newer one | fixed |
| [B2203](B2203-half-a-character.md) | `KeyedPayer` called an unpaid key paid | fixed |
| [B2204](B2204-a-short-receipt-called-forged.md) | `verify` gave a genuine short receipt a forgery's exit code | fixed |
| [B2205](B2205-a-late-upgrade-rejected-a-paid-file.md) | A second folder's upgrade turned a paid file's ACSC into RJCT | fixed |
| [B2206](B2206-opening-blocks-on-far-parents.md) | A lying leader kept orderers from ever pruning their pending blocks | fixed |
| [B2207](B2207-a-passing-error-erased-attestations.md) | Reads that failed for a few seconds erased sound attestations | fixed |
| [B2208](B2208-one-key-signed-two-plans.md) | One key signed two plans for one stop | fixed |
| [B2209](B2209-locales.md) | One locale category that is not installed made commands refuse arguments beyond ASCII | fixed |
| [B2210](B2210-restored-folder-after-a-reboot.md) | A node's restored folder went unnoticed after a reboot | open |
| [B2211](B2211-a-second-loss-raised-no-alert.md) | A node's second loss raised no alert | fixed |
| [B2212](B2212-rekey-ignored-the-stored-secret.md) | `charter rekey` asked for a `payments.secret` that was there | fixed |
| [B2213](B2213-follow-kept-a-copys-entries.md) | `follow` kept the entries of a copy of the ledger | fixed |
| [B2214](B2214-routed-bulk-of-many-payers.md) | A routed bulk from thousands of payers never paid, and blocked its route | fixed |
| [B2215](B2215-a-refused-payment-used-up-a-route.md) | One debtor's unfunded payment had another's rejected as ED05 | fixed |
| [B2216](B2216-feeds-ended-in-a-halt.md) | Feeds ended in a halt | fixed |
| [B2217](B2217-a-held-try-pays-after-corrected.md) | A held try could still pay after `corrected` | fixed |
| [B2218](B2218-an-owners-replica-lacks-one-route.md) | An owner's replica that lacked one route ended a begun bulk's transfers | fixed |
| [B2219](B2219-a-routed-file-is-not-sent-in-lots.md) | A routed `pain.001` of very many payers was not sent in lots | fixed |
| [B2220](B2220-a-fast-clock-fills-the-send-window.md) | With a fast clock, early transactions filled a gateway's send window | fixed |
| [B2221](B2221-only-seven-numbers-are-guarded.md) | Only seven new accounts' numbers of one request were guarded | fixed |
| [B2222](B2222-a-stale-plan-is-repeated.md) | A transfer is saved after a stop, and every new plan repeats the stale one | fixed |
| [B2223](B2223-a-newcomer-outran-its-predecessors-link.md) | A storage newcomer rebuilt pieces that it could have copied | fixed |
| [B2224](B2224-handovers-from-a-lagging-replica.md) | A lagging replica listed too few handovers | fixed |
| [B2225](B2225-unwanted-transfers-piled-up.md) | Transfers that nobody awaited piled up in a client during an outage of storage | fixed |
| [B2226](B2226-a-leaver-silenced-its-successor.md) | A lying leaver could keep a reader from ever asking its successor again | fixed |
| [B2227](B2227-a-full-disk-stopped-every-command.md) | After a change of epoch, a full disk stopped every command in a gateway's folder | fixed |
| [B2228](B2228-netting-without-a-stranger.md) | `netting draft --without` ignored a member that is not in the scheme | fixed |
| [B2229](B2229-another-members-key.md) | Without `member`, TypeScript's `keyOutcome` could be shown another member's key | fixed |
| [B2230](B2230-dispersers-use-up-the-spare.md) | Nine dispersers used up a small capacity, with no fault | fixed |
| [B2231](B2231-a-given-up-block-was-served.md) | An orderer served blocks that a recovery had given up | fixed |
| [B2232](B2232-a-bad-signature-hid-false-roots.md) | One bad signature hid an executor's false roots from `audit` | fixed |
| [B2233](B2233-a-leavers-evidence-was-not-exported.md) | `evidence export` did not ask leavers | fixed |
| [B2234](B2234-a-restart-cleared-the-alarm-of-a-fork.md) | A restart cleared the alarm of a fork | fixed |
| [B2235](B2235-a-second-fork-left-no-evidence.md) | A fork in a later epoch left no evidence | fixed |
| [B2236](B2236-false-roots-convicted-nobody.md) | An executor signed false roots, and nothing convicted it | fixed |
| [B2240](B2240-a-long-failure-erased-attestations.md) | Reads that failed for over 30 s still erased attestations | fixed |
| [B2241](B2241-a-salvaged-copy-went-unreplaced.md) | A damaged database was deleted before anything had replaced its history | fixed |
| [B2242](B2242-ready-after-a-partial-check.md) | A node said `ready` after checking only a part of a large disk | fixed |
| [B2243](B2243-inspect-passed-foreign-attestations.md) | `inspect` passed another executor's attestations | fixed |
| [B2244](B2244-ready-without-a-checkpoint.md) | An executor said `ready` without a checkpoint that its peers had | fixed |
| [B2245](B2245-a-restored-executor-passed-for-upgraded.md) | An executor on a backup of 0.2.0 said `ready` without its block log | fixed |
| [B2246](B2246-a-draft-was-read-back-from-memory.md) | A new file was read back from memory before its source was deleted | fixed |
| [B2247](B2247-the-scrubber-chased-new-pieces.md) | Under load a holder's scrubber never reached its older pieces | fixed |
| [B2248](B2248-waiting-for-a-checkpoint-that-nobody-has.md) | A wiped executor waited for ever for a checkpoint that every peer had damaged | fixed |
| [B2249](B2249-attestations-after-a-lost-database.md) | An executor that lost its database no longer served its earlier attestations | fixed |
| [B2250](B2250-vouchers-were-not-logged.md) | A voucher was signed with no line in the access log | fixed |
| [B2251](B2251-a-bound-within-a-millisecond.md) | A statement's bounds were cut to milliseconds | fixed |
| [B2252](B2252-ready-while-nothing-could-be-signed.md) | `/ready` was 200 while nothing could be signed | fixed |
| [B2253](B2253-a-wrong-pin-for-each-spelling.md) | A wrong PIN was offered once for each spelling of a token's URI | fixed |
| [B2254](B2254-a-pause-widened-a-budget.md) | A pause widened a node's budget for catching up | fixed |
| [B2255](B2255-shares-compared-only-with-the-first.md) | A merged benchmark compared starting balances only with the first share's | fixed |
| [B2256](B2256-one-stuck-call-ended-all-signing.md) | One call that never returned ended all of an HSM's signing | fixed |
| [B2257](B2257-a-slow-hsm-outlasted-the-wait.md) | A slow HSM kept a bulk long past its `wait` | fixed |
| [B2258](B2258-an-attempt-with-nothing-to-send.md) | A begun bulk with nothing to send yet got 500 | fixed |
| [B2259](B2259-errors-named-a-holds-parties.md) | Errors told a limited token the parties of another's hold | fixed |
| [B2260](B2260-an-owners-refusal-held-up-a-whole-file.md) | A route's owner that declined kept a whole `pain.001` pending | fixed |
| [B2261](B2261-route-commands-lost-an-edit.md) | `route` commands that ran at once lost each other's changes | fixed |
| [B2262](B2262-a-routes-first-keys-were-always-named.md) | A route with several keys could not pay unless its owner's gateway had the first ones | fixed |
| [B2263](B2263-a-row-with-spaces-was-skipped.md) | A row with spaces for separators was still taken for a title | fixed |
| [B2264](B2264-an-earlier-releases-file-was-another.md) | A `pain.001` that an earlier release had paid got `DU01` in another order or spelling | fixed |
| [B2265](B2265-follow-hung-in-a-write.md) | `follow` could hang in a write to a database that had stopped | fixed |
| [B2266](B2266-a-token-cancelled-an-unknown-debtors-payment.md) | A token for one account cancelled another account's pending payment | fixed |
| [B2267](B2267-follow-waited-with-a-retired-key.md) | `follow` waited for ever after its member's key was replaced | fixed |
| [B2268](B2268-a-poolers-refusal-was-an-outage.md) | Behind PgBouncer, `follow` took a wrong password for an outage | fixed |
| [B2270](B2270-a-copy-with-a-retired-node-did-not-start.md) | A copy of a local network that had replaced a node did not start | fixed |
| [B2300](B2300-a-slow-gateway-refused-a-period.md) | A gateway with a slow clock refused a statement's period | fixed |
| [B2320](B2320-keys-with-one-hash-code.md) | An amendment with crafted keys was costly to check | fixed |
| [B2321](B2321-a-bridge-forced-a-recovery.md) | One lying executor could make a recovery need `--force`, which then lost a saved transfer | fixed |
| [B2322](B2322-a-forced-recovery-never-planned.md) | `recovery stop --force` made no plan while ordering went on and an executor was silent | fixed |
| [B2323](B2323-no-hard-links.md) | On a file system without hard links, no draft, order or recovery plan could be written | fixed |
| [B2324](B2324-out-of-memory-never-ended.md) | `pay` never ended after it had run out of memory | fixed |
| [B2325](B2325-replace-forgot-a-move.md) | `node replace` often made a folder with a node's old address | fixed |
| [B2326](B2326-limits-that-no-machine-holds.md) | Executors on shared machines signed *ready* for a heap that no machine had | fixed |
| [B2330](B2330-results-too-large-for-an-answer.md) | At the greatest capacities, no peer served a full block's results | fixed |
| [B2331](B2331-abandoned-watches-filled-the-quota.md) | Abandoned watches filled a member's quota, and it was blamed | fixed |
| [B2332](B2332-brief-answers-won-every-hedge.md) | A liar's brief answers kept a holder from fetching old blocks | fixed |
| [B2333](B2333-abandoned-blocks-filled-the-budget.md) | Abandoned blocks filled the budget for early fetches | fixed |
| [B2334](B2334-heaps-beyond-the-machine.md) | A charter gave an orderer a heap beyond its machine, and `status` advised a useless restart | fixed |
| [B2335](B2335-timers-kept-an-ended-machine.md) | The timers of an ended incarnation kept its state in memory | fixed |
| [B2350](B2350-evidence-was-not-salvaged.md) | Evidence was lost with a damaged database | fixed |
| [B2351](B2351-a-damaged-peak-was-never-repaired.md) | One damaged row kept an executor `refilling` for ever | fixed |
| [B2352](B2352-a-lost-checkpoint-was-being-repaired.md) | A checkpoint that every executor had lost was "being repaired" for ever | fixed |
| [B2353](B2353-a-restart-raised-an-alert.md) | Restarting a node with a large disk raised `GranaryNodeNotReady` | fixed |
| [B2354](B2354-damaged-files-raised-no-alert.md) | A disk that lost files of history raised no alert | fixed |
| [B2355](B2355-given-up-entries-at-an-empty-block.md) | An index of 0.2.0 with given-up entries could be filed as sound | fixed |
| [B2356](B2356-an-empty-key-file.md) | A full disk left an empty key file | fixed |
| [B2357](B2357-a-false-lost-log.md) | A sound node warned that its log was deleted or cut | fixed |
| [B2370](B2370-retired-executors-fooled-typescript.md) | Retired founding executors' keys could fool a TypeScript client for ever | fixed |
| [B2371](B2371-an-absent-owner-held-up-a-file.md) | A route's owner that was away held up a file's payments within the bank | fixed |
| [B2372](B2372-a-bulk-with-four-routes-never-ended.md) | A begun bulk with four or more routes could never end | fixed |
| [B2373](B2373-the-loser-of-an-opening-sent-its-own.md) | A replica that lost a bulk's opening sent transfers without their route | fixed |
| [B2374](B2374-one-key-file-broke-other-requests.md) | One unreadable key file made other requests a 500 | fixed |
| [B2375](B2375-no-number-after-the-highest.md) | A member that had opened its highest number was never given another | fixed |
| [B2376](B2376-a-draft-dated-by-the-gateways-clock.md) | A gateway with a wrong clock made drafts that could not run | fixed |
| [B2377](B2377-one-absent-owner-shut-other-routes.md) | While one route's owner was away, repeats shut the routes into other banks | fixed |
| [B2378](B2378-a-rekey-ended-a-routed-transfer.md) | A payer's rekey during signing ended a begun bulk's routed transfers | fixed |
| [B2379](B2379-a-missing-header-made-a-refusal-final.md) | A missing header made the refusal of a route's owner final | fixed |
| [B2380](B2380-transfer-trusted-a-former-member.md) | Without `member`, TypeScript's `transfer` trusted a member that could not sign for the payer | fixed |
| [B2381](B2381-typescripts-floor-had-no-epoch.md) | TypeScript's floor and scales outlived their epoch | fixed |
| [B2390](B2390-signers-of-a-read-only-draft.md) | Signers of one read-only draft lost each other's signatures | fixed |
| [B2391](B2391-a-copied-key-signed-a-second-plan.md) | A copy of a governance key signed a second plan for one stop | fixed |
| [B2392](B2392-a-cut-number-was-paid.md) | An `ibans.csv` that was cut inside its last number paid another account | fixed |
| [B2393](B2393-an-import-blamed-an-unchanged-row.md) | A repeated import blamed a row that had not changed | fixed |
| [B2394](B2394-a-late-import-moved-a-run.md) | A late import between two first tries of an old run let both pay | fixed |
| [B2395](B2395-a-recovery-step-said-nothing-was-sent.md) | `recovery stop` and `enact` ended with 2 after they had acted | fixed |
| [B2410](B2410-a-recovery-met-a-file-being-listed.md) | An orderer lost blocks if a recovery came just as it filed them | fixed |
| [B2411](B2411-late-copies-waited-for-a-slowed-lane.md) | Copies of late parcels waited for a lane that had slowed down | fixed |
| [B2440](B2440-the-fuzzer-built-with-the-wrong-jdk.md) | `scripts/fuzz` built with the machine's default JDK | fixed |
| [B2441](B2441-executors-keys-erased-storage.md) | Executors' keys alone made every holder delete saved pieces | fixed |
| [B2442](B2442-a-cache-closed-at-once-stayed-open.md) | A key cache that was closed at once stayed open | fixed |
| [B2443](B2443-a-chain-file-was-never-repaired.md) | A stall during a repair put off the rest of it for ten times as long | fixed |
| [B2444](B2444-an-honest-orderer-blamed-at-a-boundary.md) | An executor blamed an honest orderer as an epoch began | fixed |
| [B2450](B2450-key-cache-kept-a-hole-after-a-handover.md) | A key cache kept a hole after a handover, and a key paid twice | fixed |
| [B2451](B2451-a-floor-outlived-its-epoch.md) | A forged height stopped a gateway after the handover | fixed |
| [B2452](B2452-follow-kept-entries-that-a-handover-ruled-out.md) | `follow` called a table complete whose entries a handover had ruled out | fixed |
| [B2453](B2453-assets-and-scales-outlived-their-epoch.md) | An account's asset and an asset's scale outlived the seal that proved them | fixed |
| [B2470](B2470-a-respelt-retry-called-refused.md) | A retry with an option spelt otherwise ended with 1 for an account that it had opened | fixed |
| [B2471](B2471-outvoted-by-retired-keys.md) | An executor that retired keys had outvoted stayed halted after the handover | fixed |
| [B2472](B2472-an-overtaken-plan-called-enacted.md) | `recovery enact` ended with 0 for a plan that another had overtaken | fixed |
| [B2500](B2500-a-forced-plan-ignored-a-running-executor.md) | A forced plan ignored a running executor, and lost a saved transfer | fixed |
| [B2501](B2501-no-recovery-without-the-chain.md) | No recovery keeps the checkpoints of upgraded executors once the chain is lost | fixed |
| [B2502](B2502-rekey-failed-after-it-had-replaced-the-key.md) | `charter rekey --finish` said "bad input" after it had replaced the key | fixed |
| [B2503](B2503-fence-said-to-delete-a-mark.md) | `node fence` said to delete a restored executor's mark | fixed |
| [B2504](B2504-a-half-adopted-plan-made-the-advice-loop.md) | After a half-adopted forced plan, the advice went in a circle | fixed |
| [B2520](B2520-a-wrong-history-said-ready.md) | An executor said `ready` with a block that it had run wrongly | fixed |
| [B2521](B2521-retired-keys-confirmed-a-false-block.md) | Retired keys could stop an executor for good, by confirming a false block | fixed |
| [B2522](B2522-the-count-of-watches-ignored-the-capacity.md) | A client's count of watches did not grow with the capacity | fixed |
| [B2523](B2523-a-rival-handover-strands-a-node.md) | A rival handover from retired keys strands a node | open |
| [B2540](B2540-a-claim-vouched-for-a-forged-log.md) | A claim vouched for a forged log, and paid twice after the handover | fixed |
| [B2541](B2541-a-feeds-reader-skipped-entries.md) | A feed's running readers skipped entries after a forced recovery | fixed |
| [B2542](B2542-a-handover-lowered-an-old-floor.md) | `folderFloor` let a handover lower an earlier release's floor | fixed |
| [B2543](B2543-an-unusable-ibans-file-gave-500.md) | An unusable `ibans.csv` gave a bare 500 | fixed |
| [B2544](B2544-a-replaced-key-only-timed-out.md) | A Java client whose key was replaced only timed out | fixed |
| [B2545](B2545-a-slow-clock-made-dead-drafts.md) | A command with a slow clock made drafts that could not run | fixed |
| [B2546](B2546-a-replaced-key-vouched-for-ever.md) | TypeScript believed a replaced member's key for ever | fixed |
| [B2560](B2560-damaged-proof-files-strand-a-volume.md) | Damaged proof files strand a volume whose pieces are intact | fixed |
| [B2570](B2570-a-relay-kept-a-members-places.md) | A relay at a gone founder's address locked a member out | fixed |
| [B2571](B2571-a-comma-moved-the-amount.md) | An unquoted comma in a reference moved the amount | fixed |
| [B2572](B2572-a-stream-was-silent-between-reads.md) | A stream could be silent for more than 15 s | fixed |
| [B2573](B2573-a-gateway-hid-its-replaced-key.md) | A gateway whose key was replaced blamed the ledger | fixed |
| [B2574](B2574-replacements-were-gathered-by-the-clock.md) | The benchmark split one amendment in two on a busy machine | fixed |
| [B2600](B2600-a-moved-amount-in-other-spellings.md) | A moved amount was still paid, in other spellings and with other separators | fixed |
| [B2601](B2601-retired-keys-raised-a-false-fork-alarm.md) | Retired orderers' keys raised a fork alarm at executors that had the handover | fixed |
| [B2610](B2610-a-rival-handover-ends-a-client-of-the-same-process.md) | A rival handover ends another client of the same process | fixed |
| [B2611](B2611-an-audit-forgets-its-handover.md) | An audit forgets its handover, and accuses every honest executor | fixed |
| [B2620](B2620-a-half-adopted-forced-plan-cannot-be-replaced.md) | A forced plan that f + 1 executors have adopted cannot be replaced | fixed as far as it can be |
| [B2630](B2630-lost-proof-files-beside-liars.md) | Lost proof files can still strand a volume beside liars | open |
| [B2640](B2640-retired-keys-lifted-a-tokens-limits.md) | Retired executors' keys lifted a token's limits | fixed |
| [B2641](B2641-catching-up-lost-every-race.md) | `follow --catch-up` never ended beside a running follower | fixed |
| [B2642](B2642-a-database-that-could-not-fork.md) | `follow` exited when its database could not fork | fixed |
| [B2643](B2643-a-missing-entry-passed-for-another-ledgers.md) | `follow` took a missing entry for another ledger's | fixed |
| [B2644](B2644-feed-kept-its-units-across-epochs.md) | `feed --follow` kept its assets and scales across epochs | fixed |
| [B2645](B2645-netting-sign-hid-the-drafters-text.md) | `netting sign` did not show the reference and memo that it signed | fixed |
| [B2646](B2646-a-label-named-the-retired-key.md) | After `charter rekey --hsm`, the label `member` names the retired key | fixed |
| [B2647](B2647-a-losing-follower-exited-in-a-restore.md) | A follower that had lost every race exited during a restore | fixed |
| [B2648](B2648-an-unsupported-curve-was-called-a-wrong-key.md) | A TLS key on an unsupported curve was called another certificate's | fixed |
| [B2701](B2701-release-lacked-a-module.md) | The installed release crashed on a payment across banks | fixed |
| [B2702](B2702-release-lacked-charsets.md) | The installed release refused an encoding that the checkout pays | fixed |
| [B2703](B2703-a-bulk-with-an-unknown-payee-was-paid.md) | A bulk with a payee that does not exist paid its other rows | fixed |
| [B2704](B2704-crowded-out-gateway-said-ready.md) | Another program's connections stopped a gateway's payments while `/ready` said 200 | fixed |
| [B2705](B2705-work-waited-for-a-log.md) | Work waited for a log, with no bound | fixed |
| [B2706](B2706-dead-links-behind-a-proxy.md) | Behind a TCP proxy, dead links stopped payments for 16 minutes | fixed |
| [B2707](B2707-ready-but-unreachable.md) | A node said `ready` while nobody else could reach it | fixed |
| [B2708](B2708-errors-in-german.md) | In German, a node with a missing file stayed halted | fixed |
| [B2709](B2709-follow-piled-up-sessions.md) | `follow` used up a database's connections | fixed |
| [B2710](B2710-settings-only-in-simplest-form.md) | A volume with `fsGroup`, and a password file with two hosts, did not work | fixed |
| [B2711](B2711-a-mistyped-option-may-have-paid.md) | `pay` with a mistyped option said that it may have paid | fixed |
| [B2712](B2712-lagging-executor-received-everything-twice.md) | An executor that had fallen behind on a busy link never caught up | fixed |
| [B2713](B2713-a-newcomer-counted-itself.md) | A restarted newcomer to ordering was ready below the tip | fixed |
| [B2730](B2730-a-chicago-evening-was-booked-next-day.md) | A `camt.053` booked a Chicago evening on the next day | fixed |
| [B2745](B2745-hedges-went-to-silent-peers.md) | A snapshot's hedges went from one silent peer to the next, and then filled the link | fixed |
| [B2746](B2746-lost-answers-stalled-a-backlog.md) | An executor waited 2 s for pieces whose answers were all lost | fixed |
| [B2750](B2750-blocks-fetched-many-times-on-a-thin-link.md) | On a very thin link, a lagging executor received blocks many times | fixed |
| [B2770](B2770-a-renewed-return-kept-its-old-proof.md) | A renewed return kept the proof of an ended epoch | fixed |
| [B2771](B2771-follow-waited-on-a-replaced-key.md) | `follow` waited for ever on a replaced reading key | fixed |
| [B2800](B2800-a-large-block-could-still-be-hidden.md) | A leader could still keep a large notarized block from the next leaders | fixed |
| [B2802](B2802-one-crowded-voter-let-a-block-be-hidden.md) | One crowded voter let a leader hide a large block | fixed |
| [B2801](B2801-a-clearing-was-drafted-for-a-missing-creditor.md) | `clearing draft` never checked its creditors | fixed |
| [B2803](B2803-an-early-search-fetched-five-copies.md) | The early search for a parcel fetched five copies of its results | fixed |
| [B2990](B2990-a-holder-asked-itself-for-a-damaged-piece.md) | A holder asked itself for a damaged piece, and gave up its database | fixed |
| [B2991](B2991-ready-on-answers-that-did-not-verify.md) | An orderer was ready on answers that it could not verify | fixed |
| [B3050](B3050-liars-could-split-the-manifests.md) | Liars could give honest holders different manifests | fixed |
| [B3051](B3051-a-silent-holder-slowed-packing.md) | A silent holder made packing fall behind | fixed |
| [B3120](B3120-abandoned-batches-fill-the-quota.md) | Batches that nobody waited for kept a member's own lane from ever saving again | fixed |
| [B3150](B3150-holders-replaced-before-packing.md) | Holders could be replaced before their successors had any share of the pruned blocks | fixed |
| [B3151](B3151-ready-before-the-floor-was-synced.md) | A node was ready a moment before its floor was synced | fixed |
| [B3152](B3152-verified-waited-for-later-gaps.md) | On a crowded machine, `verified` waited for gaps that were not its history | fixed |
| [B3153](B3153-a-newcomer-blamed-for-its-leaver.md) | A newcomer was blamed for its leaver's false shard | fixed |
| [B3160](B3160-filing-fell-behind-on-a-crowded-machine.md) | Filing fell behind for good on a crowded machine | fixed |
| [B3161](B3161-crowded-client-stays-with-a-liar.md) | A client on a crowded machine stays with a lying disperser | open |
| [B3201](B3201-draft-acted-on-another-hold.md) | A draft acted on another hold than its signer was shown | fixed |
| [B3202](B3202-list-hid-a-lien.md) | A gateway hid a lien from TypeScript's `list()` | fixed |
| [B3203](B3203-a-day-was-cleared-twice.md) | The same day's file was cleared twice | fixed |
| [B3204](B3204-a-clearing-took-a-later-days-hold.md) | A clearing paid from the hold for a later day, and released today's | fixed |
| [B3205](B3205-a-covered-member-was-called-short.md) | A covered member was said to have set aside 0.00 | fixed |
| [B3206](B3206-a-debtor-stopped-a-clearing.md) | A debtor stopped the whole clearing | fixed |
| [B3207](B3207-a-debtor-was-shown-a-credit.md) | A member that paid 3,125.00 was shown "+1,875.00" | fixed |
| [B3208](B3208-a-cut-file-paid-another-amount.md) | A cut or unquoted file paid another amount, account or reference | fixed |
| [B3209](B3209-a-bulk-of-operations-paid-around-a-mistake.md) | A bulk of operations with a closed or unknown payee paid its other rows | fixed |
| [B3210](B3210-an-expiring-token-had-every-right.md) | A token whose only limit was `--expires` had every right | fixed |
| [B3211](B3211-drafts-outlived-their-token.md) | An expired and revoked token spent two days' limits at once | fixed |
| [B3212](B3212-a-routes-signature-paid-for-a-draft.md) | A token passed its daily limit by asking for a route's signature first | fixed |
| [B3213](B3213-a-token-cancelled-anothers-payments.md) | A token for one account cancelled and read another's payments | fixed |
| [B3214](B3214-an-error-told-anothers-asset.md) | An error told a limited token what any account holds | fixed |
| [B3215](B3215-a-routed-bulk-counted-twice.md) | A routed bulk counted twice against its daily limit, and stopped half paid | fixed |
| [B3216](B3216-an-outage-used-up-a-routes-limit.md) | An outage used up a route's daily limit, with nothing paid | fixed |
| [B3217](B3217-old-proof-hid-a-consent.md) | An issuer was not told that its signature was its consent | fixed |
| [B3218](B3218-far-draft-could-not-be-called-off.md) | A draft that was dated days ahead could not be called off | fixed |
| [B3219](B3219-retry-of-a-return-was-called-reused.md) | `KeyedPayer` called the retry of a return another request | fixed |
| [B3220](B3220-a-statement-booked-entries-on-the-wrong-day.md) | A `camt.053` booked entries on the wrong day, on later pages and across a change of the clocks | fixed |
| [B3221](B3221-a-files-charset-was-ignored.md) | The gateway ignored a payment file's charset, and signed a garbled reference | fixed |
| [B3222](B3222-follow-trusted-what-psql-refuses.md) | `follow` gave a member's entries to a server that `psql` refuses | fixed |
| [B3223](B3223-a-late-clearing-hid-its-id.md) | A late clearing's id was never printed | fixed |
| [B3224](B3224-the-releases-time-zones-were-old.md) | Daily limits started again an hour off, since the release's time zones were old | fixed |
| [B3225](B3225-a-return-lacked-its-payments-id.md) | A return in a `camt.053` never had its payment's `EndToEndId` | fixed |
| [B3226](B3226-drafted-accounts-shared-a-number.md) | Accounts that waited for an issuer's consent all got the same number | fixed |
| [B3227](B3227-typescript-called-the-gateway-a-liar.md) | By its guide, TypeScript called the practice gateway a liar after it had paid | fixed |
| [B3240](B3240-given-up-packs-passed-for-true.md) | Packs that a recovery gave up passed for true, and new pieces were deleted | fixed |
| [B3241](B3241-a-forced-recovery-stranded-history.md) | After a forced recovery no holder served the ended epoch | fixed |
| [B3242](B3242-an-audit-gave-up-during-its-walk.md) | `audit` gave up on a ledger with much pruned history | fixed |
| [B3243](B3243-an-index-outlasted-its-results.md) | A statement ended an archiver that had once had an index | fixed |
| [B3244](B3244-a-refused-charter-was-enacted.md) | A charter that `submit` called refused was enacted | fixed |
| [B3245](B3245-a-pending-charter-stopped-going-back.md) | A pending charter kept a node from going back to 0.4.0 | fixed |
| [B3246](B3246-stragglers-were-not-told.md) | Programs of 0.4.0 were not told that they are too old | fixed |
| [B3247](B3247-nodes-ran-a-replaced-jars-old-code.md) | Nodes ran the old code of a replaced jar | fixed |
| [B3248](B3248-verified-without-pruned-blocks.md) | A holder that had stopped packing stayed verified | fixed |
| [B3249](B3249-lapsed-draft-was-never-proven.md) | With one archiver down, retries never proved that a pruned draft had lapsed | fixed |
| [B3250](B3250-pruned-blocks-timed-out.md) | Pruned blocks took up to 22 s, and got 503 with one archiver down | fixed |
| [B3251](B3251-the-container-runbook-lost-settings.md) | The runbook for containers made a moved node count as restored | fixed |
| [B3252](B3252-the-archive-printed-commands-that-it-lacks.md) | The archive's README and hints gave commands that it lacks | fixed |
| [B3260](B3260-payment-files-ended-the-gateway.md) | Six payment files of one limited token made the gateway run out of memory | fixed |
| [B3261](B3261-a-cached-transaction-kept-its-batch.md) | Looking up old payment keys ended a gateway | fixed |
| [B3262](B3262-pieces-waited-for-the-disk-without-a-bound.md) | Members within their quotas ended a holder whose disk paused | fixed |
| [B3263](B3263-a-hung-volume-hung-the-gateway.md) | A hung volume of tokens hung the whole gateway | fixed |
| [B3264](B3264-a-bulk-of-returns-never-began.md) | A large bulk of returns never began | fixed |
| [B3265](B3265-a-full-bulk-was-called-bad-json.md) | A bulk of 8,000 liens was called malformed JSON | fixed |
| [B3266](B3266-a-streamed-clearing-was-too-large.md) | A clearing got 413 if its sender stated no length | fixed |
| [B3267](B3267-an-absent-owner-held-up-a-large-file.md) | An absent route's owner held up a large file's payments within the bank | fixed |
| [B3268](B3268-a-mistyped-iban-stayed-pending.md) | A payment to a mistyped IBAN stayed pending for ever | fixed |
| [B3269](B3269-typescript-sent-no-draft-with-a-narrow-token.md) | With a token for certain accounts, TypeScript never sent a draft that had a deadline | fixed |
| [B3270](B3270-a-liar-starved-a-far-readers-list.md) | One lying executor kept a distant reader from getting a list | fixed |
| [B3271](B3271-a-far-reader-got-no-changing-list.md) | A distant reader got no list that changes in every block | fixed |
| [B3272](B3272-the-console-failed-on-a-busy-account.md) | The console could not show a busy account's statement | fixed |
| [B3273](B3273-follow-waited-on-a-wrong-url.md) | `follow` took a mistake in its URL for an outage | fixed |
| [B3300](B3300-clearing-hid-a-lien.md) | A clearing's words hid that a lien ended | fixed |
| [B3301](B3301-two-drafts-looked-like-one.md) | Two drafts with one id looked like one | fixed |
| [B3320](B3320-a-forged-return-made-an-unreadable-entry.md) | The return of a forged payment made an entry that nobody could read | fixed |
| [B3321](B3321-full-tickets-stop-a-clearing.md) | A debtor can use up the place that a clearing's ticket needs | open |
| [B3330](B3330-a-restored-file-of-another-branch.md) | An orderer or executor took a file of another branch for its own | fixed |
| [B3331](B3331-an-orderers-floor-outlived-a-recovery.md) | An orderer's pruning floor outlived a forced recovery | fixed |
| [B3350](B3350-a-pending-charter-was-forgotten.md) | A charter that `submit` called pending was forgotten | fixed |
| [B3351](B3351-submit-believed-liars.md) | `charter submit` believed as few nodes as may lie | fixed |
| [B3352](B3352-a-joined-archiver-kept-no-index.md) | `node join` gave no index to a newcomer that its charter made an archiver | fixed |
| [B3353](B3353-an-archiver-could-not-be-expelled.md) | An archiver could not be expelled at once | fixed |
| [B3354](B3354-a-moved-node-could-not-read-its-address.md) | After `node move` by a root with a strict umask, the node did not start | fixed |
| [B3355](B3355-a-tip-that-nobody-signed.md) | At a recovery, TypeScript called an honest gateway a liar | fixed |
| [B3356](B3356-a-fence-from-unverified-answers.md) | A wiped orderer set its fence from answers that it could not verify | fixed |
| [B3357](B3357-lost-manifests-strand-sound-packs.md) | The same manifests lost on every holder strand a pruned volume | open |
| [B3360](B3360-stalled-connections-ended-the-gateway.md) | Stalled TLS connections ended the gateway | fixed |
| [B3361](B3361-a-true-statement-called-false.md) | `verify` called a true statement false when it lacked a handover | fixed |
| [B3362](B3362-a-lying-gateway-froze-node.md) | One reply of a lying gateway froze a TypeScript client's process | fixed |
| [B3363](B3363-an-admitted-member-could-not-open-its-payer.md) | An admitted member's program could not open `KeyedPayer` | fixed |
| [B3364](B3364-a-typescript-read-outlived-its-deadline.md) | A TypeScript read outlived its deadline | fixed |
| [B3365](B3365-a-new-client-key-left-the-hsm.md) | `charter rekey` took a member's key out of its HSM | fixed |
| [B3366](B3366-no-link-to-new-nodes-without-the-hsm.md) | While its HSM is away, a gateway stops reading once executors are replaced | open |
| [B3367](B3367-five-banks-with-a-key-for-each-route.md) | Five banks with a key for each route cannot net | open |
| [B3370](B3370-a-far-ticket-stopped-typescript.md) | One customer's far ticket stopped TypeScript's drafts | fixed |
| [B3371](B3371-a-clearing-leg-took-the-goods.md) | Under version 4, a buyer got the goods and kept the price | fixed |
| [B3372](B3372-a-debtor-faked-a-cleared-day.md) | A debtor made an unpaid day look cleared | fixed |
| [B3373](B3373-a-renewed-day-was-cleared-twice.md) | A day was cleared twice after another member renewed its draft | fixed |
| [B3374](B3374-an-unwritten-draft-blocked-its-day.md) | A draft that was never written blocked its day | fixed |
| [B3375](B3375-small-holds-stopped-a-draft.md) | A covered debtor stopped the draft with small holds | fixed |
| [B3376](B3376-a-shorter-request-was-called-a-retry.md) | `KeyedPayer` called a shorter request a retry | fixed |
| [B3380](B3380-a-files-header-changed-its-keys.md) | The same `pain.001` was paid twice, under two readings of its ids | fixed |
| [B3381](B3381-a-limited-token-could-not-use-what-it-made.md) | A limited token could not use what its own transaction made | fixed |
| [B3382](B3382-a-bulk-paid-around-rows-that-could-never-settle.md) | A bulk paid around rows that could never settle | fixed |
| [B3383](B3383-a-statement-took-a-day-that-does-not-exist.md) | A statement took 31 November for the 30th | fixed |
| [B3384](B3384-a-token-could-test-any-accounts-asset.md) | A token for one account could test which asset any account holds | fixed |
| [B3385](B3385-follow-waited-on-two-more-mistakes.md) | `follow` still took two mistakes in its URL for an outage | fixed |
| [B3390](B3390-stranded-history-outlived-the-upgrade.md) | A pruning ledger that 0.5.0 had stranded stayed so after the upgrade | fixed |
| [B3391](B3391-a-read-of-a-given-up-stripe-stopped-pruning.md) | A holder's read of a stripe that was given up never ended | fixed |
| [B3392](B3392-two-clearings-took-the-wheat.md) | A trade of two clearings was no longer all or nothing | fixed |
| [B3393](B3393-late-nodes-made-a-later-charter-stale.md) | `charter submit` called a charter stale because its nodes were behind | fixed |
| [B3395](B3395-an-enacted-charter-was-called-stale.md) | `charter submit` called an enacted charter stale | fixed |
| [B3396](B3396-one-caller-shuts-out-large-bulks.md) | One caller shuts out another's largest bulks of operations | open |
| [B3397](B3397-a-file-that-had-paid-was-refused.md) | A payment file that had paid was refused, and the advice paid it again | fixed |
| [B3398](B3398-a-debtor-stops-a-day-that-has-a-transfer.md) | A debtor can stop a day whose transaction also has a transfer | open |
| [B3399](B3399-a-part-of-a-day-was-called-cleared.md) | `clearing draft` called a house's day cleared, and it was not | fixed |

## What the fixes cost together

c6cf5506 and 96030637 were timed alternately, three times each, on one quiet machine of 32 cores. Every transfer was saved, with no violation.

    ./granary bench --size full --accounts 200000 --rate 10000 --duration 20 --seed 1 --signing shared

| Median of three, and range | c6cf5506 | 96030637 |
|---|---:|---:|
| Median wait, ms | 197 (196 to 198) | 204 (203 to 207) |
| p99, ms | 261 (258 to 272) | 281 (276 to 285) |
| Worst p99, ms | 292 (285 to 363) | 326 (320 to 333) |
| Orderers' processor time, s | 110 (109 to 110) | 119 (118 to 123) |
| Storage's processor time, s | 94 (93 to 94) | 100 (100 to 104) |
| Executors' processor time, s | 121 (119 to 128) | 123 (119 to 133) |

The added syncs will cost more on a slower disk. Higher rates were not timed, and the gateway is not in this load: [B23](B23-bulk-signed-with-old-keys.md) has its cost.

The later fixes were timed in the same way, as 161867cf against 4a2c7f4e. In the first pair the host kept back processors (339 and 530 s of waiting, against under 10), which gives the high ends of the ranges.

| Median of three, and range | 161867cf | 4a2c7f4e |
|---|---:|---:|
| Median wait, ms | 203 (203 to 399) | 205 (203 to 1,400) |
| p99, ms | 289 (274 to 863) | 285 (271 to 5,760) |
| Worst member's p99, ms | 339 (298 to 1,090) | 356 (331 to 6,970) |
| Orderers' cores | 6.0 (5.8 to 6.9) | 6.3 (6.1 to 7.1) |

So on a quiet machine they cost orderers about 5% more work. Whether they also make a starved machine slower was not separated from the host's noise.

The whole round was then timed in the same way. The host kept back processors in the first pair (359 and 15 s of waiting, against about 2), which gives the high ends of the ranges.

    ./granary bench --size full --accounts 2000000 --rate 10000 --duration 30 --signing shared

| Median of three, and range | c6cf5506 | a00e6986 |
|---|---:|---:|
| Median wait, ms | 196 (195 to 344) | 214 (207 to 356) |
| p99, ms | 258 (256 to 870) | 507 (281 to 1,040) |
| Worst member's p99, ms | 310 (282 to 1,460) | 589 (365 to 1,630) |
| Orderers' cores | 5.3 (5.3 to 6.3) | 7.0 (6.6 to 8.6) |
| Storage's cores | 4.5 (4.5 to 5.0) | 4.9 (4.9 to 5.1) |
| Executors' cores | 5.5 (5.4 to 7.1) | 5.8 (5.5 to 6.7) |

Every transfer was saved, with no violation. So the fixes cost orderers about 30% more work, and the median wait was higher in each pair, by 3 to 10%. The p99 was higher in each too, by 9 to 98%, which three runs cannot narrow.
