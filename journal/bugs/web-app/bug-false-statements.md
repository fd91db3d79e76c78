# The page stated what it did not know

CSS showed "None saved yet." for any list without rows, so also while loading and after a failure; the roster did the same. A list now has
a state, and only a response makes it empty. A second kind reported a failed refresh as the failure of the import, deletion, revocation or
permission change before it. "Copy a link" trusted the loaded experiment, and zero hashes "matched".

An imported experiment has only a replay page, which created links but listed none. Tests: `web_statements.test.js`.
