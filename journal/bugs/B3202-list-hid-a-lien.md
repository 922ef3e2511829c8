# B3202: a gateway hid a lien from TypeScript's `list()`

Found by independent testing of the clients and connectors, by a model.

## How it showed

A proxy kept the executors' signed keys of an honest answer, and 45 s later joined them to a fresh seal. A new client then found no hold on an account that had a lien of 900,000.

## Cause

A list's keys are signed with a height and no time. The client compared that height with its floor, which is 0 for a new client, and checked the age only of the seal.

## Fix

`list` first reads the record that the list is about, which raises the floor to a seal of the last 30 s. Any token that may read the list may read that record. The floor is now taken after the stored handovers are loaded, so a forced recovery no longer makes an honest gateway look like a liar.

The other reads were gone through. A record, a feed and a statement hang from one seal whose age is checked, and an asset's feed needs keys at its seal's height. Outcomes are final. A payee's receipt came with an account, and so a balance, of any age. That must now be fresh too.

## Options that lost

Requiring the keys at the seal's own height would refuse honest answers, since the search comes before the proof. Signing a time with the keys needs a new message.

## Cost

One more request for each page.

## Tests

`stale-list.test.ts` fails without the fix, and so does a case of `receipt-floor.test.ts`. `liar.test.ts` now alters only the list's reply, and passes the first read on.
