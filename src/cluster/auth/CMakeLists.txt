# Tokens, their keys, revocations and limits per identity.
tickarena_add_library(auth tickarena::net OpenSSL::Crypto)
