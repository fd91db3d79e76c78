# TLS 1.3 records without OpenSSL's record layer: additions

> This entry describes code that was not merged. Its figures, names and fixes do not apply to any release.

## Calling the provider

OpenSSL 3.0's EVP functions look up the key size, the nonce size and the tag by name for every record. `AeadCipher` calls the
provider's functions, which leaves the tag. With hot caches, sealing 120 bytes took 302 ns instead of 413. In the routers of half of
`class_period`, libcrypto and libc fell from 9.6% of the samples to 7.9%.
