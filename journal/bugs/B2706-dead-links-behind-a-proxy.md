# B2706: behind a TCP proxy, dead links stopped payments for 16 minutes

**Fixed.** Found by a model, on unchanged processes.

**Cause.** Only TCP keepalive judged a link, and a proxy answers that itself.

**Fix.** An end that has received something answers within 6 s, and an end that has sent and hears nothing for 24 s drops the link. See [the journal](../surroundings.md#links-that-prove-that-they-live). A link to a node or client of 0.4.0 is still judged by TCP alone.

**Tests.** `ProxiedLinksTest` and `LinkLivenessTest`.
