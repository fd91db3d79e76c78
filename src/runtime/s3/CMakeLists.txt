tickarena_add_library(s3 tickarena::runtime CURL::libcurl)
