# `tickarena migrate`: gives the data directories of earlier releases a cluster history.
tickarena_add_library(migration tickarena::offline)
