# Tokens and HTTP against their standards

## Tokens

libjwt 1.10 has only an integer getter for numeric claims, which returns 0 for any other type. A comment said
that no claim allows 0. That is true of `exp` and false of `nbf`, so a fractional or quoted `nbf` meant "valid
since 1970". The same pattern read a numeric `sub` as empty, which turned an identity into a share link. The tests
signed with the same library and with integers only.

The library also refuses any `typ` but `JWT` while it decodes, and the header is signed, so `at+jwt` cannot be
rewritten first. Signatures are now checked with OpenSSL directly, and a claim of the wrong type is an error. The
tests keep libjwt and PyJWT as independent issuers. Accepting every `typ` would have been shorter, but would
accept a service's logout tokens. `iss` is not compared: the configured public keys already name the issuer.

A link used to expire with the token that created it. That protected against a leaked five-minute token, and made
links from a sign-in service useless. Revoking the subject still ends all its links, so the cap went. It stays
for a teacher link made by a guest teacher, who could otherwise renew their own access forever; the response says so.

## HTTP

| Rule | 0.1.0 | Now |
|---|---|---|
| A client may close its half after the request | The end of input closed the stream before the answer | Reading stops until the response has left. With TLS the `close_notify` arrives in the request's own read, which needed a second fix in the runtime. |
| List headers may span lines | Only the first line was read | All lines |
| Absolute targets, percent-encoding, leading empty lines | Refused | Normalized |
| Exactly one `Host` | Not checked | 400 |
| A transfer coding other than `chunked` | Not checked | 400, since a proxy could disagree on where the request ends |
| `If-None-Match` is a list, compared weakly; `If-Match` | String equality; ignored | As specified |
| `HEAD` wherever `GET` works; 405 with `Allow`; `Date` | 404; 404; absent | As specified |
| No `100 Continue` or chunks for HTTP/1.0 | Sent `100 Continue` | As specified |

The old tests sent no `Host` at all, and the simulated network has no half-close.

Known deviations, all of recommendations: an unknown version or transfer coding gets 400 instead of 505 or 501,
and an unknown method 404 or 405 instead of 501.
