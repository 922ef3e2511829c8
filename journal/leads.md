# Leads

A lead is a fault that somebody suspected, and did not show. This page says what became of each since `936464d3`. All the reading and testing was done by models. [The list of bugs](bugs/README.md) has the numbered ones.

## Shown, and numbered

| Lead | Bugs |
|---|---|
| A holder on a fork's losing branch says `ready`, and a low fork raises no alarm | B2073, B2120 |
| A liar raises a reader's floor after a fork | B2040 |
| A restored folder after a reboot, and a backup of 0.2.0 with an emptied mark | B2210, B2245 |
| `ready` does not wait for checkpoints | B2071, B2244 |
| A pack is read back from memory, and the scrubber never reaches old pieces | B2246, B2247 |
| A late import of 0.2.0's files | B2205 |
| Revoked tokens come back, or a limited one cancels others' payments | B2010, B2266 |
| Half a surrogate pair in a key, and two signers of one draft | B2203, B2202 |
| A leaver's evidence, and alarms after a restart | B2233, B2234 |
| An address with the greatest serial number | B2007 |
| Limits that no machine can hold | B2326 |
| A lost `payments.secret` | B2212 |
| Two payers in one cache's folder | B2067 |
| The requester's budget drifts | B2254 |
| `follow` in a stuck write, after a rekey, or behind a pooler | B2265, B2267, B2268 |
| Streams end in an outage | B2216 |
| Locales | B2208, B2209 |
| A second loss raises no alert | B2211 |
| Timed-out transfers stay in a client's heap | B2225 |
| A leaver's unverified piece | B2226 |
| `netting draft --without` a stranger | B2228 |
| Keys with one hash code | B2320 |
| `pay` runs out of memory | B2324 |

## No bug

| Lead | Why | By |
|---|---|---|
| Repair drops a chain file's finalizations | Any later one serves in their place | `LostFinalizationsTest` |
| Members stay in their own lanes after a backlog | They return within 2 s: [the figures](the-tail.md) | The simulator only |
| Late imports of 0.2.0's runs pay twice | They did not. Races were not tried | One real run |
| `follow` exits behind a pooler in transaction mode | Two followers stored all 400 entries | PgBouncer 1.18 |
| `follow` takes a password in an argument | Nothing needs one there, and one in the URL is never printed | Reading |
| A limited token cancels any unused key | A key has no owner until it is used, and the token could use it up by paying | Reading |
| The Java client's queue has no limit | It holds only its own application's open calls, each until its timeout | Reading |
| `GranaryChainStalled` misses a stall of execution | `GranaryLayerStopped` paged within 194 s | One real run |
| The alerts' margin counts a convicted node as ready | It is what nodes say of themselves, and `GranaryPeerMisbehaves` names the liar | Reading |
| A predecessor slows its replacement with late, empty answers | Late true pieces do the same, and about as much as the tenfold that P11 allows | Reading |
| A false "the log was deleted or cut" | It costs one flush. Its race was not found | Reading |
| A statement too large for `verify` | The manual gives the limit, and `verify` names it | Reading |
| `netting sign` shows no window | A netting is at par and hands back what it pays for, whenever it runs | Reading |

## Not yet settled

- Under [another schedule](bugs/B2240-a-long-failure-erased-attestations.md), light members waited 2.05 s in `NoCliffTest`'s overload, and a snapshot of 33 MB took 40.2 MB. Both tests may hold only for some seeds.
- `InterbankIT.aRoutesOwnerThatIsSlowHoldsUpNoOtherSendersFile` failed once, at a load average of about 250. Its file had probably used up its 5 s before the owner was asked.
- A chaos seed, 619 of the size `between`, that failed once. A real executor that once signed other roots. The four unexplained failures of the full-size runs and drills.
- Forgeries with retired keys, junk against the early fetches' budget, and repair under a heavy flood, on real processes. The simulator's `OutrunRepairTest` has the last.
- Retries in an outage may fill a member's watches. Four cores did not show it.
- Above about 315,000 a second, a full block's results may not fit in an answer, and `EntryLog.expect` may overflow. Above about 89,000, a payee's receipt may be charged too little.
- An index of 0.2.0 with blocks that were given up.
- After B2326, `status` advises a restart that cannot give the heap.
- A pending charter raises an orderer's heap with no cap.
- A liar's short answers may win every hedge of `BlockDescent` on a slow link.
- An ended incarnation's timers may keep its ledger in memory.
- Two signers of one *read-only* draft share their lock, so one signature may be lost. `trade submit` would then name it.
- A copied or hard-linked governance key has notes of its own, and so can sign a second plan.
- An ISO id of over 17 characters beyond the BMP is refused, though the standard allows 35.
- `/v1/drafts` dates a draft by the gateway's clock alone. A key file of mode 644 makes a draft a 500, and `open-account` after a member's highest number is a 400.
- A finished `account import`, repeated with another accounts key, says that an account was not imported as its row says.
- A route's owner that is away holds up a file's domestic payments.
- `DatabaseCheck` retries damaged closed rows without limit. Evidence, and the open volume's attestations, are not salvaged.
- Nothing recomputes a checkpoint that every executor has lost. No alert counts damaged files of history. A full disk can leave an empty key file.
- An `ibans.csv` that is cut inside its last number looks like a whole one with no line end.
