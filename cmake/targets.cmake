# Adds every directory that matches one of the glob patterns and has a CMakeLists.txt.
function(tickarena_add_subdirectories)
  foreach(pattern ${ARGN})
    file(GLOB list_files CONFIGURE_DEPENDS ${pattern}/CMakeLists.txt)
    foreach(list_file ${list_files})
      cmake_path(GET list_file PARENT_PATH directory)
      add_subdirectory(${directory})
    endforeach()
  endforeach()
endfunction()

# Defines the static library `tickarena::<name>` from the .cpp files of the current directory,
# except main.cpp. The remaining arguments are its dependencies.
#
# Its headers are included by their path below src, or as "<name>/header.hpp" outside src. The include
# directory holds one symbolic link, so an include of a library that is not a dependency fails to compile.
function(tickarena_add_library name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp *.hpp)
  list(FILTER sources EXCLUDE REGEX "/main\\.cpp$")
  set(include_directory ${PROJECT_BINARY_DIR}/include/${name})
  file(RELATIVE_PATH include_prefix ${PROJECT_SOURCE_DIR}/src ${CMAKE_CURRENT_SOURCE_DIR})
  if(include_prefix MATCHES "^\\.\\.")
    set(include_prefix ${name})
  endif()
  cmake_path(GET include_prefix PARENT_PATH parent_prefix)
  file(MAKE_DIRECTORY ${include_directory}/${parent_prefix})
  file(CREATE_LINK ${CMAKE_CURRENT_SOURCE_DIR} ${include_directory}/${include_prefix} SYMBOLIC)
  add_library(tickarena_${name} STATIC ${sources})
  add_library(tickarena::${name} ALIAS tickarena_${name})
  set_target_properties(tickarena_${name} PROPERTIES LINKER_LANGUAGE CXX)
  target_include_directories(tickarena_${name} PUBLIC ${include_directory})
  target_link_libraries(tickarena_${name} PUBLIC ${ARGN})
  # base and physics have sources that select an instruction set, which must not share a compilation.
  # tickarena_python replaces two objects of binding with its own.
  if(TICKARENA_UNITY_BUILD AND NOT name MATCHES "^(base|physics|binding)$")
    set_target_properties(tickarena_${name} PROPERTIES UNITY_BUILD ON UNITY_BUILD_BATCH_SIZE 0)
    # The warning is meant for headers, and takes an included source for one.
    target_compile_options(tickarena_${name} PRIVATE $<$<CXX_COMPILER_ID:GNU>:-Wno-subobject-linkage>)
  endif()
  # These instantiate large template libraries and are on no hot path: -O1 shortens the build.
  if(name MATCHES "^(cli|controller|local_cluster|monitoring)$")
    target_compile_options(tickarena_${name} PRIVATE -O1)
  endif()
endfunction()

# Defines the GoogleTest executable `<name>_test` from the .cpp files of the current directory and
# registers it with CTest. The remaining arguments are its dependencies.
function(tickarena_add_test name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_executable(${name}_test ${sources})
  target_link_libraries(${name}_test PRIVATE ${ARGN} GTest::gmock GTest::gtest_main)
  add_test(NAME ${name} COMMAND ${name}_test --gtest_brief=1)
endfunction()
