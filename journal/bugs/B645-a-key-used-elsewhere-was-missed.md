# B645: another journal's payment was missed if the retry could not be signed, and its refusal was always missed

Found by a tester of earlier fixes, on real processes.

## How it showed

A journal in another folder stood in for a gateway's own, which was then restored and recovered in full. The retry of a key that the stand-in had paid got `no-route` if that payment had drained the route,
and `missing-signer`, "use a draft", if the payer had been rekeyed. A caller that took that advice paid again. A key that the stand-in had refused for lack of funds was paid, once the funds had come.

## Cause

The second fix of [B555](B555-an-earlier-journal-of-keys-comes-back.md) looked for other journals' transactions only after a signing had succeeded, and only for those that had settled.

## Fix

A request notes its payers once the caller is known to be granted them. If it then cannot be signed, the same look is made for those payers, and its answer comes before the mistake.
The look also finds refusals that used their ids, which no stranger can cause. They get `key-used-elsewhere` too, with a `detail` that says that nothing moved.
`missing-signer` was found before the wait for a recovery, so it could hide a payment of the journal's own as well. It now waits.

As in B555, a journal finds only what a recovery or the check at its start has stored. A request for operations whose draft cannot even be made has no known payer, and keeps its mistake.

## Cost

Gateways that share a payer and a key get `key-used-elsewhere` after a refusal too, and the error's title has changed to cover that. During a recovery, `missing-signer` becomes `unanswered`.
Each new key makes one more scan of the journal. The effect on speed was not measured.

## Tests

`RestoredJournalsIT.onACopyOfTheJournalsAloneWhatTheyHaveIsServedAtOnceAndTheRestIsRecovered` retries a rekeyed payer's key, during the recovery and after it, and a refused key. All three failed without the fix.
An unused key still gets `missing-signer`. The drained route was tried only by the tester's script.

## Attempts to break it

Another tester's six retries got `key-used-elsewhere`, also after a drained route, a rekey and a refusal. `/v1/operations` was not tried.
