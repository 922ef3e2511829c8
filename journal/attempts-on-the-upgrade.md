# Attempts on the upgrade from 0.2.0, and on `pay`

Somebody who wrote neither tried to make them pay twice, answer wrongly or get stuck, on real processes. That found [B820 to B824](bugs/README.md).
All five were first suspected from the code, by asking what each old payer had kept to itself. The attempts below found nothing.

| Tried | What happened |
|---|---|
| A ledger of 0.2.0 with 26 keys, a bank file, a run, holds and 10,008 accounts, opened in place, from `cp -r` and from `tar` | Every answer, balance and receipt was the same, and `audit` passed |
| Three members' network, killed while it paid 40,000 rows. One executor and one storage node were wiped, one journal was stale and one lost | It went on. Two `pay`s finished the run at once, while five folders' upgrades were each killed four times. The balance was exact |
| `up` killed at eight moments, once with all the nodes | The next `up` finished, and all old answers stood |
| A flipped log, a flipped table, a missing table and a cut `.run` file | Each was named. With all moved away, all old answers stood |
| The old `gateway`, `payments` and `revoked-tokens` put back after the upgrade and a further revocation | Nothing paid again, and both tokens stayed revoked |
| Old nodes under the new `up` and `pay`; an old gateway under `upgrade`; new payers before it | Each was told why. An old payer blames addresses or "another build", which only 0.2.0 could change |
| A caller's own id dated a day ahead, to hold up the import | A wrong guess: 0.2.0 refused it |
| The tutorial and the integrator's guide of 0.2.0, with the new clients | All 11 and all 9 examples ran as printed |
| Two `pay`s of 50,000 rows, an edit and a cancellation at once, while two nodes were killed | All four reported 6,213 rows as settled, and the balance agreed |
| One job twice, each time in a new folder with an empty `/dev/shm` | It paid once, with no wait |
| Resaved, archived and corrected files; 15 spellings of an amount | None paid twice. Every amount that reads two ways was refused |

Two things were left. `1, 250.00` with a space is two cells. A line above the header that lacks the header's separator is skipped as a title, even if it was meant as a row.
