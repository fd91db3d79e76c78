# A leader's work outside the tick path: API requests, archival and blob audits.
tickarena_add_library(sequencer_administration tickarena::sequencer_leadership)
