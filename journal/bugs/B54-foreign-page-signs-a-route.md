# B54: another site's page could have a route's leg signed

Found by the reviewers who listed the bugs of `c6cf5506`.

## How it showed

A page from `origins`, with a token, was admitted to `/v1/routes/sign`.

## Cause

Admission kept such pages only from routes that need the right `sign`.

## Fix

It keeps them from every route that needs `route` or more.

## Cost

None.

## Tests

`GatewayTest.anotherSitesPageMayNotHaveARoutesLegSignedEither`.

## Attempts to break it

The change was read, and nothing was found. Nothing more was run.
