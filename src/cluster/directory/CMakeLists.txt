# Requests to partition leaders and to the owner directory, for gateways and sequencers.
tickarena_add_library(directory tickarena::cluster tickarena::records)
