# B803: a paid key with a slash read as unused, and another key was cancelled in its place

Found by naming keys in paths as Python's `quote` does, which leaves `/` as it is. `GET /v1/keys/inv/2027/1` matched no route, and so got the 404
`not-found` of an unused key, though it had paid. `DELETE /v1/keys/inv/` cancelled `inv`, and answered 200, and `inv/` then paid.
The routes of a `MsgId` and an `EndToEndId` were built in the same way.

## Fix

The name is the whole rest of the path. A last slash could be the name's or a framework's, so that is refused.

## Tests

`GatewayTest.aBareSlashIsPartOfANameOrIsRefused`.
