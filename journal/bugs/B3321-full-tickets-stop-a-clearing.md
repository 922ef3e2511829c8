# B3321: a debtor can use up the place that a clearing's ticket needs

**Open.** Found by a model that read the rules while it fixed [B3206](B3206-a-debtor-stopped-a-clearing.md). It breaks P120. It was shown on the ledger's rules, and not on real processes.

## How it shows

A debtor has 13 accounts at the member that manages the house, and calls off 200 drafts from each. At the standard limits, that fills the customers' 2,500 places for tickets.
A clearing that was drafted with `--until` then gets `tickets-full` until those deadlines pass, which may be after its own. No money moves, and the holds stay.
A draft of the same day without `--until` needs no place.

## Cause

To `TicketRules`, a house is a customer like any other. The other half of the places needs the member's signature, and no command or route lets a member sign a draft for its ticket's sake.

## Options

None of these was built.

| Option | What stands in its way |
|---|---|
| Keep some places for clearings | Any account can be a house, so the debtor would fill those too |
| File no ticket for a clearing that settles, since its holds already keep it from settling twice | The ticket's use is how `trade status` and the next `clearing draft` learn that the series ran, and under which id |
| Give every account one place of its own | A member could have 100,000 uses in place of 5,000, and they would no longer fit in the places of its ended holds. A house that has called off one draft would still be stopped |
| Have the house's member sign a clearing that has a deadline | This is the likeliest fix, and the rules allow it already. It adds a signer to the draft, so both clients and the exchange's daily steps must change. There was no time for that |

## Test

`ClearingTicketsTest.noDebtorStopsAClearingByCallingOffDraftsOfItsOwn`, which is marked as a known bug. In its control the debtor is at another member.
A fix that adds the member as a signer must replace it with a test of the commands.
