# Large stored blocks no longer opened

**Found by** a review of the [limit on loading](bug-blocks-freeze-page.md). Without that limit, as in 0.4.0, 210 variables opened in 0.5 s, 80 functions in 0.6 s, 700 loose blocks in 4 s and 1,500 in 20 s.
So 0.4.0 could store and open programs that were then called damaged.

**Fix.** Up to ten times the limit, the page asks, and then also permits edits up to that size. The 128 KiB of a source hold about 2,000 loose blocks, a third of it.

**Cost.** A user who agrees can stop their page for a minute, and is asked again after a reload.

**Regression.** An independent browser test found that after Cancel the editor showed the starter or the previous version as "saved". Run then stored the starter, or ran the previous version and reported the newest.
Until the draft opens or is edited, the status now says "not opened", Run is refused, and the editor's text is not stored. An edit of the shown blocks still becomes the next version.

**Tests.** "a stored program with more blocks than an edit may add" and "large blocks that were declined" in `web_stored_programs.test.js`.
