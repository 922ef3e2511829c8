"""One member pays through three gateways and three folders at once, while those are killed, paused, restored, cloned and deleted.

A *subject* is what the ledger must use once: a key, a `MsgId`, an `EndToEndId` or a run. Its *variants* are the rival requests, or the editions
of a run's file. Every try to pay, look up or cancel it is recorded with a *row* for each payment, and judged by the member's final feed.
"""
