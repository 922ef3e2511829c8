# B3220: a `camt.053` booked entries on the wrong day, on later pages and across a change of the clocks

**Fixed.** Found by independent testing of the connectors and of suspected failures, by a model, on real processes. It broke Q61, and is what [B2730](B2730-a-chicago-evening-was-booked-next-day.md) left.

The later pages of a local day were in UTC. A week across a change of the clocks booked a payment of 00:30 on the day before. A bound of `24:00:00-06:00` gave UTC.

**Cause.** The `Link` header wrote both bounds in UTC, and the zone was taken from them. Two offsets do not say when the clocks changed, and the first was used throughout. The bounds and the zone were parsed by different rules.

**Fix.** One format parses the gateway's bounds and their zone, and a bound may name its zone as in RFC 9557. For two offsets, `StatementZone` asks the tz database which places have both, and books an entry only on a day on which they all agree.
Otherwise the statement is refused, and the error says how to name the zone. The link keeps the zone in its bounds, or the period's own end in `period_end`.

If no place has both offsets and one is `Z`, the other holds. If neither is, the first day has the first offset and the last day the second, and any other day that depends on the choice is refused.
That takes the caller's word for its first and last day. It would be wrong by an hour for a place that the database does not know, if its clocks changed on one of those very days.

**Options that lost.** Refusing every period with two offsets would break a monthly statement twice a year, though North America's and Western Europe's are never in doubt. Taking the nearer bound's offset is a guess.

**Cost.** A period with two offsets loads the rules of all zones once. A link with a zone's name or `period_end` is refused by a gateway of 0.5.0. A period with one offset at both ends has that offset throughout, so a whole year needs the zone's name.

**Tests.** `StatementZoneTest`, and `BankFilesIT.everyPageOfAStatementHasTheZoneOfItsPeriod`.
