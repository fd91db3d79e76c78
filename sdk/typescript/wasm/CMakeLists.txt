# Builds the portable C++ libraries into ../dist/tickarena.wasm.
cmake_minimum_required(VERSION 3.25)
set(CMAKE_SYSTEM_NAME Generic)
set(CMAKE_CXX_COMPILER clang++-19)
set(CMAKE_CXX_COMPILER_TARGET wasm32-wasi)
set(CMAKE_TRY_COMPILE_TARGET_TYPE STATIC_LIBRARY)
project(tickarena_wasm LANGUAGES CXX)

cmake_path(SET source_directory NORMALIZE ${PROJECT_SOURCE_DIR}/../../../src)

# Header-only libraries of the host, linked one by one so that its C library stays out of the path.
set(include_directory ${PROJECT_BINARY_DIR}/include)
file(MAKE_DIRECTORY ${include_directory})
foreach(name fmt hwy nlohmann tl xxhash.h)
  file(CREATE_LINK /usr/include/${name} ${include_directory}/${name} SYMBOLIC)
endforeach()

add_compile_options(-std=c++20 -O2 -fno-exceptions -fvisibility=hidden -msimd128 -mbulk-memory
                    -fno-c++-static-destructors)
add_compile_definitions(NDEBUG FMT_STATIC_THOUSANDS_SEPARATOR=',')
include(${source_directory}/simulation/scene/match_templates.cmake)
include_directories(${source_directory} ${PROJECT_BINARY_DIR})
include_directories(SYSTEM ${include_directory})

foreach(name base client/core client/protocol simulation/formats simulation/frozen/*
             simulation/match simulation/physics simulation/scene simulation/sensor
             simulation/view simulation/world)
  file(GLOB library_sources CONFIGURE_DEPENDS ${source_directory}/${name}/*.cpp)
  list(APPEND sources ${library_sources})
endforeach()
# These need zstd, toml++ or a file system.
list(FILTER sources EXCLUDE REGEX
     "/base/(address|compression|config_file|file_descriptor|node_config|text_file)\\.cpp$")
add_library(portable STATIC fmt.cpp ${sources})
target_precompile_headers(portable PRIVATE <algorithm> <chrono> <deque> <fmt/core.h> <functional>
                          <map> <optional> <span> <tl/expected.hpp> <variant> <vector>)

file(GLOB binding_sources CONFIGURE_DEPENDS ${source_directory}/client/binding/*.cpp)
add_executable(tickarena ${binding_sources})
target_link_libraries(tickarena PRIVATE portable)
target_precompile_headers(tickarena REUSE_FROM portable)
target_link_options(tickarena PRIVATE -mexec-model=reactor -fno-exceptions
                    LINKER:--export=malloc,--export=free,--strip-all
                    LINKER:--stack-first,-z,stack-size=1048576)
# --export-dynamic would also export, and so keep, much of libc++.
foreach(name binding replay_binding simulation_binding)
  set(header ${source_directory}/client/binding/${name}.hpp)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${header})
  file(READ ${header} declarations)
  string(REGEX MATCHALL "tickarena_[a-z_]+" exports "${declarations}")
  list(TRANSFORM exports PREPEND LINKER:--export=)
  target_link_options(tickarena PRIVATE ${exports})
endforeach()
set_target_properties(tickarena PROPERTIES SUFFIX .wasm
                      RUNTIME_OUTPUT_DIRECTORY ${PROJECT_SOURCE_DIR}/../dist)
