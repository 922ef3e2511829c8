# Bugs found on separate machines

## After a power cut, some members crawled for five minutes

**Symptom.** Every machine lost power three times at 40,000 a second. The ledger was saving again about 6 s after each
start, and nothing was lost. But after the second cut some members fell behind for good, and when the load had ended one
still learnt only 20 to 50 outcomes a second from an idle ledger. Its slowest transfer took 301 s. The receipts showed that
those transfers had been ordered within seconds.

**Cause.** Three things together. An executor takes connections while it is still loading its accounts, and dropped the
watches that came meanwhile. The client asks again only for its oldest parcel, so that slowness cannot feed itself.
And it sends scouts for just 32 transfers of that parcel: when the first to answer was the very executor that had dropped the
watch, as the nearest usually is, it was not asked for the rest, and the parcel waited for another timeout. So a backlog
came back at one parcel in 2.5 s.

**Fix.** An executor keeps the watches that come while it loads. The first scout to answer is always asked for the rest.
And once a parcel has had to be rescued, the client renews every watch that is more than 2 s older than the rescue, which
also covers an executor that loses watches in any other way.

**Found by** the second run of the power-loss row over three sites. The simulator loads a ledger in no time. Three attempts at a
regression test passed on the old client, and only the fourth failed: it needs large parcels *and* an executor that is nearer than the others.

## A stack trace when a command ended during a name lookup

With host names in genesis, a lookup that finished after the links had closed was handed to a dead event loop. It
harmed nothing, but printed a trace. Loopback addresses need no lookup, so only real hosts showed it.
