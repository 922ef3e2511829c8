# B2803: the early search for a parcel fetched five copies of its results

Fixed before its release. Found by `RefusalsOnASlowLinkTest`. It cost bytes and time only.

A client asks a quorum about a [promised parcel](../promised-parcels.md) a round trip before its deadline. If part of the parcel had run, the rest counted as withheld, and five executors were asked for all of it.
But a large parcel is often cut into two batches. In the test the rest came 53 ms later, and five copies of 50 kB then delayed a page of refusals on a slow link.

Before its deadline, a large parcel that no later one has overtaken is now sampled like one of which nothing has run. A liar could already choose that case, so the bound is the same.
The test is unchanged, and was seen to fail without the fix.
