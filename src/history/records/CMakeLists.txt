# Functions on an arena's stored record and history, for the sequencer and for backups and imports.
tickarena_add_library(records tickarena::proto tickarena::formats)
