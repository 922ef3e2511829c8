# B741: the HTTP server's defaults changed what a request meant

Javalin decodes the query in the charset of the body. With a charset that it did not know it dropped every parameter, so a read ignored its `floor`.
`HeaderRules` now decodes the query as UTF-8. It also makes Jetty's cache of headers case-sensitive, and refuses `X-HTTP-Method-Override` and the repetition
of any header that decides something. Those three were closed on reading the libraries' defaults, and were not seen to fail.

Test: `HeadersTest`.
