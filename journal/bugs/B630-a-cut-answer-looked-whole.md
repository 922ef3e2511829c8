# B630: an answer of the gateway that was cut short looked whole

Found by the check of the promises, run by a developer, on real processes.

## How it showed

The gateway was paused for 34 s. A caller then got a `pain.002` that lacked its last line, and no HTTP error. Pausing a real gateway between the report's two writes showed it again, and with the fix that caller got an error. The caller's library hid nothing: it reports a missing last chunk.

Under `Connection: close` or HTTP/1.0, any long answer could be cut unnoticed, by a pause, a stop or a slow reader. A CSV statement of 810 kB ended after 192 kB with status 200, and so did a page of a feed.

## Cause

The pause ran out the connection's idle timeout, so a write failed. `ApiCall.stream` took that to mean that the caller had gone, and returned. The server then sent the last chunk. An error after the head had left ended the answer in the same way.

On a connection that it was going to close, the server sent neither chunks nor a length, so that the connection's end marked the answer's.

## Fix

`ResponseBody` writes every answer, and every problem. A long one is sent in chunks under HTTP/1.1, and with its length under HTTP/1.0. Any failure while it is written, and any problem after the head has left, closes the connection before the end is marked.

The feed's stream has no end to mark. Its events end with an empty line, and a failed write closes its connection too.

The clients needed no change, by reading. Both take a broken body, and JSON that does not parse, for no answer.

## Cost

Under HTTP/1.0 a statement or a report is made twice, first for its length. A failure while one is being made closes the connection, where an early one gave status 500.

## Tests

Both tests of `ResponseBodyTest` fail without the fix. They try short, long and streamed answers and problems, and a timeout, a problem and an error of the JVM halfway.

## Attempts to break it

By its author, on real processes: pauses of 34 s in the middle of answers, readers that stall, and a stop, under HTTP/1.1, `Connection: close` and HTTP/1.0. Every cut was an error for the caller.

Another tester cut 28 answers, in four modes of HTTP, with and without TLS, and every cut showed.
