# Nothing said whose rovers an experiment shows

The arena's record keeps every participant's latest name, but the roster omits cleared students and all but 2,000 offline ones.
`GET /participants` pages through all of them for teachers, so experiments of earlier releases get names without a migration.
Names in the history or the file would reach students and spectators, who may download both; so an import has none. Test: `participant_names.test.js`.
