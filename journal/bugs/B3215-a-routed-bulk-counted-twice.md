# B3215: a routed bulk counted twice against its daily limit, and stopped half paid

Fixed. Found by independent testing of the connectors, by a model. It broke P104.

## How it showed

With no fault, a bulk of 30,000 from 300 payers paid 14,400, and used up a route's limit of 40,000.

## Cause

The payer had its first lot signed as a check, threw that away, and had it signed again under new ids. The owner charged every new body, and so any retry too.

## Fix

The payer sends the first lot as it was signed. The owner lets a further try of a payment join the charge of the earlier one, once the route's statement proves that both cannot settle.
That also mends a payer of 0.5.0. [The design](../one-gate.md#charging-a-routed-payment-once) has the options that lost.

## Cost

A retry's signature takes one statement more. A retry at another replica of the owner still counts twice until the earlier try has expired, which takes five minutes.

## Tests

`InterbankIT.aBulkOfManyPayersIsSentInLotsAsItsRoutesOwnerSigns` now has a limit with no room to spare. `PaymentGateIT` has `aPaymentIsChargedOnceHoweverOftenItIsSignedAndNoneGoesBeyondTheLimit`, and `aPaymentThatHasRunIsNoCoverForAnotherUnderItsKey` for a payer that cheats.
