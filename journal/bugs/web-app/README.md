# Bugs: web-app

The web app and its code panel.

- [An older tab overwrote a newer draft](bug-3.17-draft-overwritten.md)
- [A reset ended the plot and the CSV](bug-3.18-reset-ends-plot.md)
- [Experiments had another range than was marked, and Create was not repeatable](bug-3.20-recorded-range-and-repeated-create.md)
- [Faults of the code panel](bug-5.23-code-panel.md)
- [A dead shortcut, clipped axis labels and blank names](bug-5.24-shortcuts-labels-blank-names.md)
- ["Approve all" published hidden names and those of removed students](bug-approve-all-shows-hidden-names.md)
- [88 bytes of blocks froze the teacher's page](bug-blocks-freeze-page.md)
- [A slow loop in a browser read the view of its previous iteration](bug-browser-loop-reads-old-view.md)
- [A client in the code panel read another client's rays](bug-code-panel-clients-share-sensors.md)
- [`close()` did not close a program's arena](bug-code-panel-close.md)
- [The code panel cut a line without a notice](bug-code-panel-cuts-line.md)
- [A client in the code panel disabled another client's sensors](bug-code-panel-disables-other-sensors.md)
- [The code panel lacked the status event `closed` and the SDK's error class](bug-code-panel-lacks-closed-status.md)
- [The code panel lost the error of a function that was not awaited](bug-code-panel-loses-error.md)
- [The code panel ran no program while its page's gateway was down](bug-code-panel-needs-gateway.md)
- [A slow program read an old view as live](bug-code-panel-outdated-view.md)
- [Queries in the code panel returned the view's own objects](bug-code-panel-shares-results.md)
- [The SDKs changed some names in CSV](bug-csv-names-differ.md)
- [The web app copied a link that no longer worked](bug-dashboard-copies-dead-link.md)
- [Students with one name read and overwrote each other's programs](bug-drafts-shared-by-name.md)
- [A drawn race started students next to its finish](bug-drawn-race-starts-anywhere.md)
- [The page stated what it did not know](bug-false-statements.md)
- [A finished round's CSV said `playing`](bug-finished-round-says-playing.md)
- [In Firefox, "Not you?" did nothing](bug-firefox-keeps-previous-student.md)
- [A fork's plot followed the wrong body through a reset](bug-fork-plot-follows-wrong-body.md)
- [Keys meant for a dialog or an editor drove the rover, and one key had two effects](bug-keys-act-twice.md)
- [Large stored blocks no longer opened](bug-large-blocks-do-not-open.md)
- [A page stayed closed after a key rotation or a restore](bug-lead-page-stays-closed.md)
- [A replay from before the retained history got 400](bug-lead-replay-before-first-tick.md)
- [A login page confirmed a revocation](bug-login-page-confirms-request.md)
- [A lesson overwrote the previous lesson's program](bug-one-draft-per-name.md)
- [A page that was loaded during an outage stayed closed](bug-page-does-not-retry.md)
- [Practice did not repeat itself](bug-practice-does-not-repeat.md)
- [Some valid programs differ in the page from the SDKs (open)](bug-programs-differ-from-sdks.md)
- [The Push tool made light bodies oscillate](bug-push-oscillates.md)
- [The page's Python rounded, padded and changed case differently from CPython](bug-python-formats-differ.md)
- [Python in the page skipped actions and printed "Finished."](bug-python-skips-waits.md)
- [Messages were raw, false or missing](bug-raw-or-missing-messages.md)
- [The Results dialog credited the wrong team, counted a correction twice, and went stale](bug-results-dialog-miscounts.md)
- [A ring around a race ended the round before the last racer could finish](bug-ring-ends-race-early.md)
- [The page said "saved" for text that the servers lacked, and lost edits](bug-saved-without-newest-version.md)
- [Every position, size and color field of the scene editor failed](bug-scene-editor-fields-fail.md)
- [A teacher's second browser created another student link](bug-second-browser-creates-link.md)
- [On a slow connection, the editor opened JavaScript instead of the student's program](bug-slow-list-opens-wrong-language.md)
- [A second tab stored a run's text again](bug-second-tab-repeats-versions.md)
- [Stop did not brake wheel speeds that were set during the countdown](bug-stop-misses-early-wheel-speeds.md)
- [A short title in Cyrillic was refused without a usable reason](bug-title-limit-unclear.md)
- [A wait emitted a status event](bug-wait-emits-status.md)
- [Small windows hid results, and lists lost clicks](bug-small-windows-and-lost-clicks.md)
- [A reload at the name form continued as the previous student](bug-reload-at-name-form.md)
- [Results omitted a program if its page was left during an outage](bug-reports-lost-with-page.md)
- [Saved programs that did not open again, and a wrong error mark](bug-unreachable-programs.md)
