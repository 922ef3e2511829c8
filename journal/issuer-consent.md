# An issuer's consent and freeze

**The problem.** A cooperative opened two accounts in a bank's dollars without asking, and moved 4,000.00 between them. The bank could not freeze either.
The fix had to leave old records their bytes, and a plain transfer its cost.

## Where consent is kept, and when it is checked

Only the last option was built. The others were judged by reasoning.

| Option | Why not |
|---|---|
| A record for each consent | A new kind of record needs a limit of its own, and somebody's room. A draft would need one more proof for each opening |
| Anybody opens, and the account works once the issuer has approved it | Strangers would fill the issuer's list of holders with accounts that it never wanted |
| Consent to a member is checked only at an opening | Withdrawing it would leave that member's accounts working. Stopping 100,000 of them takes 3,125 transactions |
| Every payment reads its asset's record | It decodes an account and searches a tree for each transfer |
| **The asset's record lists members, and the account's status byte has two more bits** | |

The list takes 3 bytes for each member. The status byte is zero exactly if nobody has stopped the account, so a transfer compares two bytes where it used to decode two statuses.
A payment reads the asset's record only if that issuing member has withdrawn consent from the payee's member, in some asset. A bit set remembers those pairs. A first design had one
bit for each holding member, but then any member could have slowed all payments by withdrawing consent to a worthless asset from everybody.

`LedgerCost zipf` with 200,000 accounts, on a busy machine, took 2.94, 2.64 and 2.82 µs of thread time a transfer before the change, and 3.09, 2.56 and 2.55 after it.
Both allocated 2.6 kB, and reached the same root after 3 million transfers.

Consent to one new account is the issuer's signature on its opening, so drafts carry it with no new request. Such an issuer is never chosen as the origin. Whether it must sign depends on the asset's state,
and a retry under another origin could run twice.

## What a freeze stops

- **Posting a hold,** although the member's freeze of a payer does not. Otherwise a holder would keep its money in a hold for an accomplice. The price is that an escrow can expire during a freeze.
- **Not the account's keys.** A bank's issuer account may hold another member's asset. If that member's freeze counted as the bank's own does, it would stop the bank from issuing its dollars.

A withdrawal of consent leaves earlier holds collectable, or it would destroy a lender's liens.

## A mistake on the way

The first transfer rule returned at once if either status byte was not zero. A payer without consent may still pay, so that path skipped the check of its funds.
`TradePropertiesTest` found it on its first run, before it was committed, when the executor's own guard against overdrafts stopped the ledger. It is now a planted bug.

## Powers are declared, and never added

As first built, every issuer could restrict and freeze, in old assets too, and a new currency was restricted by default. A model that tried the ledger as a bank would found the flaw: a freeze stops a hold from being posted,
so a cooperative could keep a bank from collecting its lien for ever. That version is commit `c653abc9`, and was never released.

| Option | Why not |
|---|---|
| A freeze spares the holds that are already placed | A holder would keep its money in a hold for an accomplice, as above |
| A freeze lapses, and must be renewed | The issuer renews it |
| Powers may be added, and bind only later accounts or holds | Each account and hold would need a record of its terms, and one asset's units would differ in worth |
| Currencies have both powers by default | A request that 0.4.0 documents would define another asset than before, and be refused on a ledger of version 2 |
| **The definition declares the powers, and the default is none** | |

A lender now needs one look at a record that cannot change. The price is that a bank which wants these powers over its existing currency must define a new one, and have its holders move.

The powers are one byte of bits after a tag, and an asset without any has neither byte. The six other bits are malformed, so a later version can give one to a new power, with its fields after that byte.
Drafts name the powers wherever an account is opened or a hold placed. A proof of an ended epoch could hide them, so the present must bear them out, as it does an asset's scale.
