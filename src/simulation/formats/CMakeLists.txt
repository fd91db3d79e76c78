# Commands and checkpoint envelopes, for code that must not link the stepper.
tickarena_add_library(formats tickarena::base)
