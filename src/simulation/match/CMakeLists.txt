# The rules and the scoreboard of a match, for code that must not link the stepper.
tickarena_add_library(match tickarena::formats)
