# B295. A snapshot never arrived over a thin link

Found by a reviewer who was trying to break an earlier fix.

## How it showed

In the simulator, a wiped executor's twelve peers shared a link of 1 MB/s. In 400 s they sent it 450 MB for a register of 49 pages. It gave up 16 downloads and adopted none.

## Cause

The executor asks for up to 24 pages at once. They share the link, so nearly all came after the fixed timeout of 8 s and were thrown away. After 15 s without a page it gave up the download.

## Fix

A peer whose answer comes after its request was given up is waited for twice as long as that took, up to 55 s, until it times out again.
The limit on a download without progress grows by what more than a third of the peers are given, so liars cannot raise it.

## Cost

A liar that answers late can hold its own two requests for 55 s. Those pages are still asked of others after a second.
The number of open requests does not adapt. At 0.5 MB/s a snapshot of 25 pages took six minutes and four tries, and thinner links were not tried with the fix.

## Tests

`ThinLinkTest` fails without the fix.

## Attempts to break it

Only by reading. Liars cannot raise the limit on a download, and a request that they hold is still asked of others. The survey before the download had a flaw, which is [B401](B401-quick-old-offer.md).
