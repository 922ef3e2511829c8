# B3216: an outage used up a route's daily limit, with nothing paid

Fixed. Found by independent testing of the rules, by a model. It broke P104.

## How it showed

Storage was away for 50 s while one payment of 100.00 was retried. Afterwards 201.00 was counted and 101.00 paid.

## Cause

A request that gave up left its charge's note on its way. Only a request that saw its note settle began the watch that gives amounts back.

## Fix

A note is followed in the background to its end, and the request only waits for that. A retry waits for the same note, and then joins its charge. The watch and the note that gives back now outlast an outage too, and drafts are given back like routed payments.
Ending the note with the request's wait lost, because it can still settle just before that, unseen.

## Cost

Each open charge takes a virtual thread, and a watched draft one read every 15 s. What is open when the gateway stops stays counted, as before.

## Tests

`PaymentGateIT.aChargeWhoseRequestGaveUpIsStillGivenBack`, `aPaymentThatIsRefusedIsNotCharged` and `aDraftThatIsCalledOffIsGivenBack`.
