cmake_minimum_required(VERSION 3.25)
project(tickarena VERSION 0.5.0 LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
add_compile_options(-Wall -Wextra -Werror -Wno-missing-field-initializers)
# Relative paths in __FILE__ let ccache share objects between checkouts.
add_compile_options(-fmacro-prefix-map=${PROJECT_SOURCE_DIR}/=)

option(TICKARENA_UNITY_BUILD "Compile the sources of a library together, which is faster" ON)

include(cmake/dependencies.cmake)
include(cmake/targets.cmake)

enable_testing()
tickarena_add_subdirectories(proto src/* src/*/* bench tests/* tests/unit/* tests/unit/*/*
                            tests/unit/*/*/*)
include(cmake/package.cmake)
