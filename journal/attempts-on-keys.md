# Attempts to make a payment key pay twice

Somebody who wrote none of [the payment keys](payment-keys.md) read their code, and then tried real processes: three gateways of one member on 4/4/4 nodes from a ceremony.
Each gateway began with only `member.key`, `accounts.key`, `genesis.json` and `gateway.toml`. Nothing paid twice, paid after its cancellation or deadline, or got two final answers.
The faults that did show lay around the keys: [B800](bugs/B800-a-gateway-restarted-for-ever.md) to [B804](bugs/B804-a-header-joined-with-no-space.md).

## What held

| Attempt | Result |
|---|---|
| Fourteen callers sent each request to several gateways at once, while cancelling it or changing its body. There were transfers, own ids, bulks, operations, deadlines of under 0.4 s, routes and overlapping files. The payer was rekeyed and frozen all the while. One gateway lacked the route and a key, and another lacked `ibans.csv`. Gateways were killed and paused, and their caches deleted, restored and cloned while in use. Quorums of each layer were paused | Every final answer agreed with the others and with the member's feed, in three runs of about 600 keys or sets of files each. The last came after the fixes. In the first a rekey lost the payer, so no file paid |
| The whole ledger paused for 299.5 s, and one gateway with it, under 36 requests in flight | All were final 3.3 s after it resumed, alike at all three gateways. The payee gained exactly what they reported |
| 240,000 keys, with old bulks retried while an empty cache was being read, and a kill in the middle | `/ready` was 503 until the last page, the retries agreed, and the payee gained nothing more |
| Cancelling keys with each ASCII character at the start, inside and at the end, and ids in 21 awkward spellings | Each was cancelled under its own name, if it was percent-encoded. An id with a space at its end is refused |
| One id under two keys, before and after its window closed; an id of 30 years ago; deadlines at both ends of time | `refused:conflict` with `look-up`, or `expired`, as is true |
| 96 openings of an account through three gateways; requests that clash with themselves, to make the gateway choose numbers for ever | 96 numbers; a mistake at once |
| Eleven gateways of one member | All paid, and stayed ready |
| Eleven ways in which a creditor's bank can differ from the debtor's | `AC03` |
| A token revoked at one gateway | 401 at all three when `revoke` ended |

A start took 2.9 to 6.6 s until `/ready` while the machine's 32 cores had a load of about 70, 10 s for six at once on a new network, and up to 28 s at over 200, nearly all of it before the gateway listened.
No quiet machine was to be had, so neither the 10 s nor the rate of reading was measured.

## Left as they are

- A new file that has an earlier one's `MsgId`, ids, texts and amounts, and differs only in its date, gets the earlier one's `ACSC`. Callers were promised that a file which is exported again is the same file.
- A gateway that lacks a route, a key or an IBAN can refuse for good what its siblings would have paid. All then give that answer.
- With two of four storage nodes paused, `/ready` stays 200. No other replica could pay either.
- A cache is trusted if its network's hash is right. By reading, one from a copy of the ledger that has since gone its own way would hide keys. That was not tried.
- A wrong clock was not tried on a real process.
