# A token of a deleted key obtained a link of the new key

**Found by.** An independent fault test.

**How it showed.** `POST /v1/tokens` waited at a gateway that was cut off, and returned a teacher link that outlived the deletion of the caller's key.

**Cause.** The request was checked only before its wait, and the link was signed afterwards with the key that was enabled by then. The
[check after the controller's answer](bug-revocation-missed-on-new-link.md) left the second wait, for the arena's leader. Other changes that wait there began before the revocation
was answered, and return no credential.

**Fix.** The caller is checked again when the link is signed. The stored link then has no token.

**Test.** `RevocationPaths.LinkThatIsBeingStoredIsNotSigned`.
